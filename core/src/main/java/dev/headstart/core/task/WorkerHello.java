package dev.headstart.core.task;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;

/**
 * Offers a worker to one dispatcher, with its measured messages per second of busy time. The worker
 * repeats it whenever {@code scorerState} or {@code model} changes.
 *
 * @param model the name and version of the scorer, for the records of the results that follow
 */
public record WorkerHello(
    String workerId, double ratePerSecond, ScorerState scorerState, String model) {
  public WorkerHello(String workerId, double ratePerSecond) {
    this(workerId, ratePerSecond, ScorerState.READY, "");
  }

  public byte[] encode() {
    byte[] id = workerId.getBytes(UTF_8);
    byte[] modelBytes = model.getBytes(UTF_8);
    ByteBuffer buffer =
        ByteBuffer.allocate(2 * Integer.BYTES + id.length + Double.BYTES + 1 + modelBytes.length);
    buffer.putInt(id.length).put(id).putDouble(ratePerSecond);
    return buffer
        .put(Payloads.encodeEnum(scorerState))
        .putInt(modelBytes.length)
        .put(modelBytes)
        .array();
  }

  public static WorkerHello decode(byte[] payload) {
    return Payloads.decode(
        payload,
        "worker hello",
        buffer ->
            new WorkerHello(
                new String(Payloads.readBytes(buffer), UTF_8),
                Payloads.readRate(buffer),
                Payloads.readEnum(buffer, ScorerState.values()),
                new String(Payloads.readBytes(buffer), UTF_8)));
  }
}
