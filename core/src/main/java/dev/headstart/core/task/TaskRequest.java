package dev.headstart.core.task;

import java.nio.ByteBuffer;

/**
 * Texts for one worker to score.
 *
 * @param attemptId unique within one dispatcher
 * @param deferrable false once the texts have been deferred for too long; a temporary failure then
 *     counts like any other
 * @param ageMs how long the first text was queued in the dispatcher before its first attempt
 */
public record TaskRequest(
    long attemptId, TaskKind kind, boolean deferrable, long ageMs, TextBatch texts) {
  public byte[] encode() {
    ByteBuffer buffer = ByteBuffer.allocate(2 * Long.BYTES + 2 + texts.getEncodedSize());
    buffer.putLong(attemptId).put(Payloads.encodeEnum(kind)).put((byte) (deferrable ? 1 : 0));
    texts.writeTo(buffer.putLong(ageMs));
    return buffer.array();
  }

  public static TaskRequest decode(byte[] payload) {
    return Payloads.decode(
        payload,
        "task",
        buffer ->
            new TaskRequest(
                buffer.getLong(),
                Payloads.readEnum(buffer, TaskKind.values()),
                buffer.get() != 0,
                buffer.getLong(),
                TextBatch.readFrom(buffer)));
  }
}
