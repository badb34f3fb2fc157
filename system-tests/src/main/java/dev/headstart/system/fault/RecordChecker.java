package dev.headstart.system.fault;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks every record of one shard, in offset order, against what was sent. One thread calls it.
 */
final class RecordChecker {
  /** Covers the decimal rounding of a 32-bit score. */
  private static final double KEY_SCORE_TOLERANCE = 1e-7;

  private final int shard;
  private final Map<Integer, Batch> batchesBySequence;
  private final Violations violations;
  private final KeyState[] keys = new KeyState[BatchContent.KEY_COUNT];
  private final Map<String, Double> scoresByText = new HashMap<>();
  private long receivedMs = OutputRecord.NO_TIME;
  private volatile boolean hasHotKey;

  private static final class KeyState {
    long keySequence;
    double keyScore = Double.NaN;
    long latestCreatedMs = -1;
    final Map<Integer, Integer> lastIndexBySequence = new HashMap<>();
  }

  RecordChecker(int shard, Map<Integer, Batch> batchesBySequence, Violations violations) {
    this.shard = shard;
    this.batchesBySequence = batchesBySequence;
    this.violations = violations;
    Arrays.setAll(keys, key -> new KeyState());
  }

  /** Any thread may call this. */
  boolean hasHotKey() {
    return hasHotKey;
  }

  void checkRecord(OutputRecord record, long expectedOffset, long nowMs) {
    if (record.shard() != shard || record.offset() != expectedOffset) {
      violations.addViolation(
          Promise.CONTIGUOUS_OFFSETS, "expected " + shard + ":" + expectedOffset + ": " + record);
    }
    if (record.receivedMs() < receivedMs) {
      violations.addViolation(
          Promise.MONOTONIC_TIME, "follows received_ms " + receivedMs + ": " + record);
    }
    receivedMs = record.receivedMs();
    String id = record.id();
    int separator = id.indexOf('-');
    Batch batch;
    int index;
    try {
      batch = batchesBySequence.get(Integer.parseInt(id, 0, Math.max(0, separator), 10));
      index = Integer.parseUnsignedInt(id, separator + 1, id.length(), 10);
    } catch (NumberFormatException e) {
      violations.addViolation(Promise.NO_UNEXPECTED_RECORD, "malformed id: " + record);
      return;
    }
    if (batch == null || !matchesMessage(record, batch.getContent(), index)) {
      violations.addViolation(Promise.NO_UNEXPECTED_RECORD, "never sent: " + record);
      return;
    }
    if (!batch.addDelivery(index, !record.hasError(), nowMs)) {
      violations.addViolation(Promise.NO_DUPLICATE, record.toString());
    }
    boolean validScore =
        record.hasError()
            ? batch.getContent().isInjected(index)
            : Math.abs(record.score()) <= 1
                && scoresByText.computeIfAbsent(record.text(), text -> record.score())
                    == record.score();
    if (!validScore) {
      violations.addViolation(Promise.VALID_SCORE, record.toString());
    }
    int key = batch.getContent().getKey(index);
    if (key == BatchContent.HOT_KEY && !hasHotKey) {
      hasHotKey = true;
    }
    checkOrder(keys[key], record, batch, index);
    checkKeyState(keys[key], record);
  }

  private static boolean matchesMessage(OutputRecord record, BatchContent content, int index) {
    int key = content.getKey(index);
    return index < content.messageCount()
        && record.match().equals(BatchContent.getMatch(key))
        && record.player().equals(BatchContent.getPlayer(key))
        && record.text().equals(content.getText(index))
        && record.language().equals(content.getLanguage(index))
        && record.tags().equals(content.getTags(index));
  }

  private void checkOrder(KeyState state, OutputRecord record, Batch batch, int index) {
    Integer lastIndex = state.lastIndexBySequence.put(batch.getContent().sequence(), index);
    if (lastIndex != null && lastIndex > index) {
      violations.addViolation(
          Promise.KEY_ORDER, "follows index " + lastIndex + " of its batch: " + record);
    }
    if (batch.getAcknowledgedMs() < state.latestCreatedMs) {
      violations.addViolation(
          Promise.KEY_ORDER, "follows a message that was sent after its 200: " + record);
    }
    state.latestCreatedMs = Math.max(state.latestCreatedMs, batch.getCreatedMs());
  }

  private void checkKeyState(KeyState state, OutputRecord record) {
    double expectedScore = state.keyScore;
    if (!record.hasError()) {
      // Releases before 0.3 named no model, and had a constant weight.
      double weight = Math.max(0.01, record.hasModel() ? 1.0 / (state.keySequence + 1) : 0);
      expectedScore =
          Double.isNaN(state.keyScore)
              ? record.score()
              : state.keyScore + weight * (record.score() - state.keyScore);
    }
    boolean scoreMatches =
        Double.isNaN(expectedScore)
            ? Double.isNaN(record.keyScore())
            : Math.abs(expectedScore - record.keyScore()) <= KEY_SCORE_TOLERANCE;
    long expectedSequence = state.keySequence + 1;
    if (!scoreMatches || record.keySequence() != expectedSequence) {
      violations.addViolation(
          Promise.KEY_STATE,
          "expected key_sequence %d and key_score %s: %s"
              .formatted(expectedSequence, expectedScore, record));
    }
    state.keySequence = record.keySequence();
    state.keyScore = record.keyScore();
  }
}
