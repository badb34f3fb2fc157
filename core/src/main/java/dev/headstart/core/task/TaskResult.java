package dev.headstart.core.task;

import java.nio.ByteBuffer;

/**
 * A worker's response to one {@link TaskRequest}.
 *
 * @param credits the most tasks that the broker may now have outstanding on this worker; an
 *     absolute limit, so no accounting error can accumulate
 * @param ratePerSecond the worker's recent messages per second of busy time
 * @param busyMicros the time spent on this task
 * @param scores one for each text, NaN where the text by itself failed the scorer
 */
@SuppressWarnings("ArrayRecordComponent") // Results are never compared.
public record TaskResult(
    long attemptId, int credits, double ratePerSecond, long busyMicros, float[] scores) {
  public byte[] encode() {
    ByteBuffer buffer = ByteBuffer.allocate(3 * Long.BYTES + Integer.BYTES * (2 + scores.length));
    buffer.putLong(attemptId).putInt(credits).putDouble(ratePerSecond).putLong(busyMicros);
    buffer.putInt(scores.length);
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
                buffer.getInt(),
                Payloads.readRate(buffer),
                buffer.getLong(),
                readScores(buffer)));
  }

  /** Returns whether {@code score} is in [-1, 1], which excludes NaN. */
  public static boolean isValidScore(float score) {
    return Math.abs(score) <= 1;
  }

  private static float[] readScores(ByteBuffer buffer) {
    float[] scores = new float[Payloads.readLength(buffer, Float.BYTES)];
    for (int index = 0; index < scores.length; index++) {
      scores[index] = buffer.getFloat();
    }
    return scores;
  }
}
