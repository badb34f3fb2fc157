package dev.headstart.workload.audit;

import dev.headstart.report.Report;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The outcome of an audit.
 *
 * @param unknownOutcome messages of batches that were neither acknowledged nor refused
 * @param recheckedRecords records that a second consumer read and compared
 * @param longestStallsMs per shard, the longest time without output while a message was due
 */
public record AuditResult(
    long acknowledged,
    long unknownOutcome,
    long recheckedRecords,
    Map<Violation, Long> violations,
    List<String> examples,
    Map<Integer, Long> longestStallsMs) {

  public Report.Audit toReportAudit() {
    return new Report.Audit(
        acknowledged,
        countViolations(Violation.LOST),
        countViolations(Violation.DUPLICATED),
        countViolations(
            Violation.PRODUCER_ORDER, Violation.ACKNOWLEDGEMENT_ORDER, Violation.CONSUMER_ORDER),
        countViolations(Violation.KEY_SEQUENCE, Violation.KEY_SCORE, Violation.WRONG_SHARD),
        countViolations(Violation.REFUSED_APPEARED, Violation.ALTERED, Violation.OFFSET));
  }

  /** Combines the audits of different messages. */
  public AuditResult mergeWith(AuditResult other) {
    Map<Violation, Long> mergedViolations = new TreeMap<>(violations);
    other.violations.forEach((kind, count) -> mergedViolations.merge(kind, count, Long::sum));
    Map<Integer, Long> mergedStallsMs = new TreeMap<>(longestStallsMs);
    other.longestStallsMs.forEach(
        (shard, stallMs) -> mergedStallsMs.merge(shard, stallMs, Math::max));
    return new AuditResult(
        acknowledged + other.acknowledged,
        unknownOutcome + other.unknownOutcome,
        recheckedRecords + other.recheckedRecords,
        mergedViolations,
        Stream.concat(examples.stream(), other.examples.stream()).toList(),
        mergedStallsMs);
  }

  /**
   * Returns the outcome of comparing what the readers of shared shards missed with what their
   * senders were refused.
   *
   * @param hasAllOutcomes false if a part stopped early, so that a missing message may be unsent
   */
  public static AuditResult compareRanges(
      long acknowledged,
      List<NumberRange> missing,
      List<NumberRange> refused,
      boolean hasAllOutcomes) {
    Findings findings = new Findings();
    long unknownCount = 0;
    for (NumberRange range : NumberRange.subtractRanges(missing, refused)) {
      if (hasAllOutcomes) {
        findings.addViolations(Violation.LOST, range);
      } else {
        unknownCount += range.end() - range.start();
      }
    }
    NumberRange.subtractRanges(refused, missing)
        .forEach(range -> findings.addViolations(Violation.REFUSED_APPEARED, range));
    return new AuditResult(
        acknowledged, unknownCount, 0, findings.getCounts(), findings.getExamples(), Map.of());
  }

  private long countViolations(Violation... kinds) {
    return Arrays.stream(kinds).mapToLong(kind -> violations.getOrDefault(kind, 0L)).sum();
  }
}
