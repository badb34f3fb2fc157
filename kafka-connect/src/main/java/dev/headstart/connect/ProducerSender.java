package dev.headstart.connect;

import dev.headstart.client.HeadstartClient.TargetSource;
import dev.headstart.client.RequestRejectedException;
import dev.headstart.connect.MessageForwarder.RequestSender;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Sends one producer's batches. Each names its timeline, so a restored cluster registers no
 * sequence above the records that it has lost, which every later task would skip. Each also carries
 * its age, in case the cluster has evicted the producer. Thread-safe.
 */
final class ProducerSender implements RequestSender {
  /** The next batch may have twice the size, and the other partitions share its link. */
  private static final int TIMEOUT_PER_SAVE_DURATION = 4;

  private static final long MAX_BATCH_TIMEOUT_MS = 20_000;

  interface BatchTransport {
    void sendBatch(long sequence, TargetSource target, byte[] body, Duration minTimeout)
        throws RequestRejectedException, InterruptedException;
  }

  private final BatchTransport transport;
  private final ContinuityCheck continuity;

  /** Follows the last save's duration, because an upload that times out only wastes bandwidth. */
  private volatile long batchTimeoutMs;

  ProducerSender(BatchTransport transport, ContinuityCheck continuity) {
    this.transport = transport;
    this.continuity = continuity;
  }

  @Override
  public void sendBatch(long sequence, String target, byte[] body)
      throws RequestRejectedException, InterruptedException {
    String prefix =
        target
            + (target.contains("?") ? "&" : "?")
            + "timeline="
            + ClusterConnection.encodeComponent(continuity.getTimelineId());
    long firstStartMs = System.currentTimeMillis();
    AtomicLong lastStartMs = new AtomicLong(firstStartMs);
    TargetSource attempts =
        () -> {
          lastStartMs.set(System.currentTimeMillis());
          // An empty batch can be repeated at any age.
          return body.length == 0
              ? prefix
              : prefix + "&age_ms=" + Math.max(0, lastStartMs.get() - firstStartMs);
        };
    try {
      transport.sendBatch(sequence, attempts, body, Duration.ofMillis(batchTimeoutMs));
    } catch (RequestRejectedException e) {
      if (e.getStatus() == 410) {
        throw continuity.recordUnknownOutcome();
      } else if (e.isTimelineChanged()) {
        throw continuity.createTimelineError();
      }
      throw e;
    }
    if (body.length > 0) {
      long durationMs = System.currentTimeMillis() - lastStartMs.get();
      batchTimeoutMs = Math.min(MAX_BATCH_TIMEOUT_MS, TIMEOUT_PER_SAVE_DURATION * durationMs);
    }
  }
}
