package dev.headstart.core.task;

import java.nio.ByteBuffer;

/**
 * A worker's response to one {@link TaskRequest}.
 *
 * @param queuedMicros the time for which this task waited on the worker
 * @param busyMicros the time spent on this task
 * @param scores for each text a score, or the code of another {@link TextOutcome}
 */
@SuppressWarnings("ArrayRecordComponent") // Results are never compared.
public record TaskResult(
    long attemptId, WorkerLoad load, long queuedMicros, long busyMicros, float[] scores) {

  /**
   * Returns whether the worker finished every text, so that {@code busyMicros} measures its rate.
   */
  public static boolean isComplete(float[] scores) {
    for (float score : scores) {
      TextOutcome outcome = TextOutcome.fromCode(score);
      if (outcome == TextOutcome.CRASHED
          || outcome == TextOutcome.INTERRUPTED
          || outcome == TextOutcome.RETRY) {
        return false;
      }
    }
    return scores.length > 0;
  }

  public int countScores() {
    int count = 0;
    for (float score : scores) {
      count += isValidScore(score) ? 1 : 0;
    }
    return count;
  }

  public byte[] encode() {
    ByteBuffer buffer =
        ByteBuffer.allocate(
            3 * Long.BYTES + WorkerLoad.ENCODED_BYTES + Integer.BYTES * (1 + scores.length));
    load.writeTo(buffer.putLong(attemptId));
    buffer.putLong(queuedMicros).putLong(busyMicros).putInt(scores.length);
    for (float score : scores) {
      buffer.putFloat(score);
    }
    return buffer.array();
  }

  public static TaskResult decode(byte[] payload) {
    return Payloads.decode(
        payload,
        "task result",
        buffer ->
            new TaskResult(
                buffer.getLong(),
                WorkerLoad.readFrom(buffer),
                buffer.getLong(),
                buffer.getLong(),
                readScores(buffer)));
  }

  /** Returns whether {@code score} is in [-1, 1], which excludes NaN. */
  public static boolean isValidScore(float score) {
    return Math.abs(score) <= 1;
  }

  static float[] readScores(ByteBuffer buffer) {
    float[] scores = new float[Payloads.readLength(buffer, Float.BYTES)];
    for (int index = 0; index < scores.length; index++) {
      scores[index] = buffer.getFloat();
    }
    return scores;
  }
}
