package dev.headstart.system.fault;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks a {@link History} against the promises that do not depend on timing. */
final class HistoryChecker {
  private static final Set<String> REFUSAL_REASONS = Set.of("ceiling", "quota", "capacity", "disk");

  private static final int MAX_STALLED_SECONDS = 5;

  private HistoryChecker() {}

  static Map<Promise, Violations.Summary> checkHistory(History history) {
    Violations violations = new Violations(history.recordViolations());
    for (History.BatchOutcome batch : history.batches()) {
      if (batch.wasAcknowledged() && batch.deliveredCount() < batch.messageCount()) {
        violations.addViolation(Promise.NO_LOSS, batch.toString());
      }
      if ((batch.wasRefused()
              || batch.wasAccepted(History.Body.EMPTY)
              || batch.listStatuses().equals(List.of(501)))
          && batch.deliveredCount() > 0) {
        violations.addViolation(
            Promise.NO_UNEXPECTED_RECORD, "refused or cancelled, but saved: " + batch);
      }
      checkAttempts(batch, history.keysRequiredFromMs(), violations);
    }
    checkGaps(history, violations);
    Map<Long, Integer> controllersByEpoch = new HashMap<>();
    for (History.StatusSample sample : history.samples()) {
      Integer previous = controllersByEpoch.putIfAbsent(sample.epoch(), sample.controller());
      if (previous != null && previous != sample.controller()) {
        violations.addViolation(
            Promise.ONE_CONTROLLER_PER_EPOCH, "expected controller " + previous + ": " + sample);
      }
    }
    return violations.getSummaries();
  }

  /**
   * Finds a shard that scores nothing while batches are acknowledged and the other shards score.
   */
  private static void checkGaps(History history, Violations violations) {
    List<History.OutputGap> gaps =
        history.gaps().stream().filter(gap -> gap.endMs() - gap.startMs() >= 1000).toList();
    for (History.OutputGap gap : gaps) {
      long stalledSeconds =
          history.batches().stream()
              .flatMap(batch -> batch.attempts().stream())
              .filter(attempt -> attempt.acceptedCount() > 0 && gap.containsTime(attempt.startMs()))
              .mapToLong(History.Attempt::endMs)
              .filter(
                  timeMs ->
                      gaps.stream()
                          .allMatch(other -> other.containsTime(timeMs) == other.equals(gap)))
              .map(timeMs -> timeMs / 1000)
              .distinct()
              .count();
      if (stalledSeconds > MAX_STALLED_SECONDS) {
        violations.addViolation(
            Promise.PROGRESS, "only one shard scored nothing for " + stalledSeconds + " s: " + gap);
      }
    }
  }

  private static void checkAttempts(
      History.BatchOutcome batch, long keysRequiredFromMs, Violations violations) {
    boolean acknowledged = false;
    for (History.Attempt attempt : batch.attempts()) {
      if (attempt.body() == History.Body.FOREIGN && Set.of(200, 409).contains(attempt.status())) {
        violations.addViolation(
            Promise.TENANT_ISOLATION, "batch " + batch.sequence() + ": " + attempt);
        continue;
      }
      // The recorder sends only valid batches, so 400 and 413 are wrong answers.
      boolean documented =
          switch (attempt.status()) {
            case 0, 200, 408, 500 -> true;
            case 403 -> attempt.body() == History.Body.FOREIGN;
            case 409 -> attempt.body() != History.Body.MESSAGES;
            case 429 ->
                attempt.body() != History.Body.EMPTY
                    && attempt.hasRetryAfter()
                    && REFUSAL_REASONS.contains(attempt.reason());
            case 501 ->
                batch.format().route() == BatchFormat.Route.KEYED
                    && attempt.startMs() < keysRequiredFromMs
                    && !acknowledged;
            case 503 -> attempt.hasRetryAfter();
            default -> false;
          };
      if (!documented) {
        violations.addViolation(
            Promise.EXPLICIT_REFUSAL, "batch " + batch.sequence() + ": " + attempt);
      }
      int expectedCount = attempt.body() == History.Body.MESSAGES ? batch.messageCount() : 0;
      boolean partlySaved = acknowledged || batch.firstDeliveryMs() < attempt.startMs();
      if ((attempt.status() == 200 && attempt.acceptedCount() != expectedCount)
          || (attempt.status() == 429 && partlySaved)) {
        violations.addViolation(
            Promise.IDEMPOTENT_RETRY, "batch " + batch.sequence() + ": " + attempt);
      }
      acknowledged |= attempt.status() == 200;
    }
  }
}
