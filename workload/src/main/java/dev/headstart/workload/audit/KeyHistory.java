package dev.headstart.workload.audit;

/**
 * Recomputes one key's state from its records. After a mismatch it adopts the record's values, so
 * one fault counts once. Not thread-safe.
 */
final class KeyHistory {
  private static final double TOLERANCE = 1e-9;

  final String match;

  /** The latest send among this key's records so far, and its producer. */
  long latestSendTick;

  int latestProducer;

  /** The part and batch of this key's latest record with a {@link SharedId}, and its index. */
  long latestSharedBatch = -1;

  int latestSharedIndex;

  private boolean stateKnown;
  private long sequence;
  private long latestReceivedMs;

  /** NaN until the key has a score. */
  private double keyScore = Double.NaN;

  /** With {@code stateKnown} false, the key may have records from before the audit began. */
  KeyHistory(String match, boolean stateKnown) {
    this.match = match;
    this.stateKnown = stateKnown;
  }

  void checkRecord(InspectedRecords records, int index, long retentionMs, Findings findings) {
    long keySequence = records.keySequences[index];
    double actual = records.keyScores[index];
    long receivedMs = records.receivedTimesMs[index];
    if (keySequence == 1 && receivedMs - latestReceivedMs >= retentionMs) {
      // The shard has deleted the state of this idle key.
      sequence = 0;
      keyScore = Double.NaN;
    }
    latestReceivedMs = receivedMs;
    if (stateKnown || keySequence <= 1) {
      if (keySequence != sequence + 1) {
        findings.addViolation(
            Violation.KEY_SEQUENCE,
            records.messages.get(index),
            keySequence + " follows " + sequence);
      }
      double expected = computeKeyScore(records.scores[index], keySequence);
      if (!(Double.isNaN(expected)
          ? Double.isNaN(actual)
          : Math.abs(expected - actual) <= TOLERANCE)) {
        findings.addViolation(
            Violation.KEY_SCORE, records.messages.get(index), actual + ", expected " + expected);
      }
    }
    stateKnown = true;
    sequence = keySequence;
    keyScore = actual;
  }

  private double computeKeyScore(float score, long keySequence) {
    if (Float.isNaN(score)) {
      return keyScore;
    }
    double weight = Math.max(0.01, 1.0 / keySequence);
    return Double.isNaN(keyScore) ? score : keyScore + weight * (score - keyScore);
  }
}
