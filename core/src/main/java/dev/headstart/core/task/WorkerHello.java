package dev.headstart.core.task;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;

/**
 * Offers a worker to one dispatcher, with its measured messages per second of busy time. The worker
 * repeats it whenever {@code scorerState} changes.
 */
public record WorkerHello(String workerId, double ratePerSecond, ScorerState scorerState) {
  public WorkerHello(String workerId, double ratePerSecond) {
    this(workerId, ratePerSecond, ScorerState.READY);
  }

  public byte[] encode() {
    byte[] id = workerId.getBytes(UTF_8);
    ByteBuffer buffer = ByteBuffer.allocate(Integer.BYTES + id.length + Double.BYTES + 1);
    buffer.putInt(id.length).put(id).putDouble(ratePerSecond);
    return buffer.put(Payloads.encodeEnum(scorerState)).array();
  }

  public static WorkerHello decode(byte[] payload) {
    return Payloads.decode(
        payload,
        "worker hello",
        buffer ->
            new WorkerHello(
                new String(Payloads.readBytes(buffer), UTF_8),
                Payloads.readRate(buffer),
                Payloads.readEnum(buffer, ScorerState.values())));
  }
}
