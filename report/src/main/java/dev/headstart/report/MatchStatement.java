package dev.headstart.report;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.history.HistorySource;
import dev.headstart.core.message.Identifiers;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * The part of a report that can go to one match's broadcaster. It has no cost and no other match.
 */
public record MatchStatement(
    String mode,
    long startMs,
    int durationS,
    long deadlineMs,
    MatchVerdict verdict,
    List<ContractWindow> windows) {
  /** Reads the other matches only as sums. See {@link RangeReport#buildReport}. */
  public static MatchStatement buildStatement(
      HistorySource source,
      String match,
      long fromMs,
      long toMs,
      Duration maxDuration,
      long maxBytes)
      throws IOException {
    return of(
        RangeReport.buildReport(
            source, fromMs, toMs, maxDuration, maxBytes, MatchMerger.NONE.selectMatch(match)),
        match);
  }

  public static MatchStatement of(Report report, String match) {
    String name = Identifiers.normalize(match);
    MatchVerdict verdict = requireVerdict(report.matches(), match);
    return new MatchStatement(
        report.mode(),
        report.getStartMs(),
        report.timeline().size(),
        report.contract().deadlineMs(),
        verdict,
        ContractEvaluator.selectWindows(
            report.windows(),
            name,
            second ->
                report
                    .timeline()
                    .get(second)
                    .matches()
                    .getOrDefault(name, new MatchCounts(0, 0, 0))));
  }

  static MatchVerdict requireVerdict(List<MatchVerdict> verdicts, String match) {
    String name = Identifiers.normalize(match);
    return verdicts.stream()
        .filter(candidate -> candidate.match().equals(name))
        .findAny()
        .orElseThrow(
            () ->
                new InvalidInputException("match \"" + match + "\" has no message in this range"));
  }
}
