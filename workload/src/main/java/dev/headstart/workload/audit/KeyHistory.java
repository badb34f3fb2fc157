package dev.headstart.workload.audit;

import dev.headstart.client.ScoredMessage;
import org.jspecify.annotations.Nullable;

/**
 * Recomputes one key's state from its records. After a mismatch it adopts the record's values, so
 * one fault counts once. Not thread-safe.
 */
final class KeyHistory {
  private static final double TOLERANCE = 1e-9;

  /** The latest send among this key's records so far, and its producer. */
  long latestSendTick;

  int latestProducer;

  private boolean stateKnown;
  private long sequence;
  private @Nullable Double keyScore;

  /** With {@code stateKnown} false, the key may have records from before the audit began. */
  KeyHistory(boolean stateKnown) {
    this.stateKnown = stateKnown;
  }

  void checkRecord(ScoredMessage message, Findings findings) {
    if (stateKnown || message.keySequence() <= 1) {
      if (message.keySequence() != sequence + 1) {
        findings.addViolation(
            Violation.KEY_SEQUENCE, message, message.keySequence() + " follows " + sequence);
      }
      Double expected = computeKeyScore(message);
      Double actual = message.keyScore();
      boolean matches =
          expected == null
              ? actual == null
              : actual != null && Math.abs(expected - actual) <= TOLERANCE;
      if (!matches) {
        findings.addViolation(Violation.KEY_SCORE, message, actual + ", expected " + expected);
      }
    }
    stateKnown = true;
    sequence = message.keySequence();
    keyScore = message.keyScore();
  }

  private @Nullable Double computeKeyScore(ScoredMessage message) {
    Float score = message.score();
    if (score == null) {
      return keyScore;
    }
    double weight = Math.max(0.01, 1.0 / message.keySequence());
    return keyScore == null ? score.doubleValue() : keyScore + weight * (score - keyScore);
  }
}
