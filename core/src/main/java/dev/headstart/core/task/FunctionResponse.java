package dev.headstart.core.task;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;

/**
 * A function's answer to one {@link FunctionRequest}.
 *
 * @param instanceId random for each process, so that the controller can count instances
 * @param firstCall whether the instance has answered no earlier call
 * @param scores for each text a score, or the code of another {@link TextOutcome}
 */
@SuppressWarnings("ArrayRecordComponent") // Responses are never compared.
public record FunctionResponse(int instanceId, boolean firstCall, String model, float[] scores) {
  public byte[] encode() {
    byte[] modelBytes = model.getBytes(UTF_8);
    ByteBuffer buffer =
        ByteBuffer.allocate(2 + modelBytes.length + Integer.BYTES * (3 + scores.length));
    buffer.put(FunctionRequest.VERSION).putInt(instanceId).put((byte) (firstCall ? 1 : 0));
    buffer.putInt(modelBytes.length).put(modelBytes).putInt(scores.length);
    buffer.asFloatBuffer().put(scores);
    return buffer.array();
  }

  public static FunctionResponse decode(byte[] payload) {
    return Payloads.decode(
        payload,
        "function response",
        buffer -> {
          FunctionRequest.checkVersion(buffer);
          return new FunctionResponse(
              buffer.getInt(),
              buffer.get() != 0,
              new String(Payloads.readBytes(buffer), UTF_8),
              TaskResult.readScores(buffer));
        });
  }
}
