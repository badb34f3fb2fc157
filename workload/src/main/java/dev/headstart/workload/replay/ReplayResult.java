package dev.headstart.workload.replay;

import dev.headstart.report.Report;
import dev.headstart.report.ReportSummary;
import dev.headstart.workload.audit.AuditResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;

/**
 * The outcome of a replay.
 *
 * @param failures why the replay stopped early; empty if it ran to its end
 * @param hasVerdict false for one of several parts that share a shard: only their merge can judge
 */
public record ReplayResult(
    Report report, AuditResult audit, List<String> failures, boolean hasVerdict) {
  static final String LATE_SCORES_PARAMETER = "scored_late_by_cluster";

  static String getDelayedParameter(Measurement.Side side) {
    return "delayed_by_replay_" + side.getName() + "s";
  }

  static String getMaxDelayParameter(Measurement.Side side) {
    return "longest_replay_" + side.getName() + "_delay_ms";
  }

  public boolean isSuccess() {
    return (hasVerdict ? report.contractHeld() : audit.violations().isEmpty())
        && failures.isEmpty();
  }

  public String formatSummary() {
    List<String> lines = new ArrayList<>();
    failures.forEach(
        failure ->
            lines.add(
                "Stopped early, so unsent messages count as late and unread ones as lost: "
                    + failure));
    audit
        .examples()
        .forEach(example -> lines.add("Violation: " + example.replaceAll("\\p{Cc}", "?")));
    lines.add(
        "Longest output stall per shard, in ms: "
            + new TreeMap<>(audit.longestStallsMs()).values());
    if (report.parameters().get(LATE_SCORES_PARAMETER) instanceof Long lateScores) {
      lines.add(
          String.format(
              Locale.ROOT,
              "Scored late inside the cluster, without the time in producers and consumers: %,d",
              lateScores));
    }
    for (Measurement.Side side : Measurement.Side.values()) {
      if (report.parameters().get(getDelayedParameter(side)) instanceof Long count && count > 0) {
        lines.add(
            String.format(
                Locale.ROOT,
                "The replayer's own %ss, not the cluster, delayed %,d messages by over a tenth of the deadline, and by up to %s ms. Give the replayer more CPU.",
                side.getName(),
                count,
                report.parameters().get(getMaxDelayParameter(side))));
      }
    }
    lines.add(
        hasVerdict
            ? ReportSummary.formatSummary(report)
            : String.format(
                Locale.ROOT,
                "Audit: %,d acknowledged in this part. The parts share a shard, so `headstart merge-replay` gives the verdict and the report.",
                audit.acknowledged()));
    return String.join("\n", lines);
  }
}
