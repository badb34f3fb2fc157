package dev.headstart.core.task;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;

/**
 * Offers a worker to one dispatcher, with its measured messages per second of busy time. The worker
 * repeats it whenever {@code scorerState} or {@code model} changes.
 *
 * @param model the name and version of the scorer, for the records of the results that follow
 * @param zone the worker's {@code node.zone}, or an empty string
 */
public record WorkerHello(
    String workerId, double ratePerSecond, ScorerState scorerState, String model, String zone) {
  public WorkerHello(String workerId, double ratePerSecond, ScorerState scorerState, String model) {
    this(workerId, ratePerSecond, scorerState, model, "");
  }

  public WorkerHello(String workerId, double ratePerSecond) {
    this(workerId, ratePerSecond, ScorerState.READY, "");
  }

  public byte[] encode() {
    byte[] id = workerId.getBytes(UTF_8);
    byte[] modelBytes = model.getBytes(UTF_8);
    byte[] zoneBytes = zone.getBytes(UTF_8);
    ByteBuffer buffer =
        ByteBuffer.allocate(
            3 * Integer.BYTES
                + id.length
                + Double.BYTES
                + 1
                + modelBytes.length
                + zoneBytes.length);
    buffer.putInt(id.length).put(id).putDouble(ratePerSecond);
    return buffer
        .put(Payloads.encodeEnum(scorerState))
        .putInt(modelBytes.length)
        .put(modelBytes)
        .putInt(zoneBytes.length)
        .put(zoneBytes)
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
                new String(Payloads.readBytes(buffer), UTF_8),
                new String(Payloads.readBytes(buffer), UTF_8)));
  }
}
