package dev.headstart.core.task;

import java.nio.ByteBuffer;

/**
 * Texts for one worker to score.
 *
 * @param attemptId unique within one dispatcher
 * @param isolated whether the worker must score one text at a time and announce each with a {@link
 *     TaskProgress}, so that the dispatcher knows which text ended the process
 * @param ageMs how long the first text was queued in the dispatcher before its first attempt
 */
public record TaskRequest(long attemptId, boolean isolated, long ageMs, TextBatch texts) {
  public byte[] encode() {
    ByteBuffer buffer = ByteBuffer.allocate(2 * Long.BYTES + 1 + texts.getEncodedSize());
    texts.writeTo(buffer.putLong(attemptId).put((byte) (isolated ? 1 : 0)).putLong(ageMs));
    return buffer.array();
  }

  public static TaskRequest decode(byte[] payload) {
    return Payloads.decode(
        payload,
        "task",
        buffer ->
            new TaskRequest(
                buffer.getLong(), buffer.get() != 0, buffer.getLong(), TextBatch.readFrom(buffer)));
  }
}
