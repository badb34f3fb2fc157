package dev.headstart.connect;

import dev.headstart.client.HeadstartClient.TargetSource;
import dev.headstart.client.RequestRejectedException;
import dev.headstart.connect.ContinuityCheck.TimelineSource;
import dev.headstart.connect.MessageForwarder.RequestSender;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;

/**
 * Sends one producer's batches, and guards each attempt that follows an interval without answers.
 * Thread-safe.
 *
 * <p>The cluster may have been restored in that interval. A sequence registered there would make
 * every later task skip the lost records below it, so the attempt waits until the producer's shard
 * answers a probe, and the timeline id is unchanged. The cluster may also have forgotten the
 * producer, so a retry and its probe carry {@code age_ms}.
 */
final class ProducerSender implements RequestSender {
  /** Shorter than any restore, which starts the brokers and then runs a command. */
  private static final long MAX_SILENCE_MS = 2000;

  /** The next batch may have twice the size, and the other partitions share its link. */
  private static final int TIMEOUT_PER_SAVE_DURATION = 4;

  private static final long MAX_BATCH_TIMEOUT_MS = 20_000;

  interface BatchTransport {
    void sendBatch(String method, TargetSource target, byte[] body, Duration minTimeout)
        throws RequestRejectedException, InterruptedException;
  }

  private final String probeTarget;
  private final BatchTransport transport;
  private final ContinuityCheck continuity;
  private final TimelineSource timeline;

  /** A Unix time at which the producer's shard was available in the expected timeline. */
  private volatile long verifiedMs;

  /** Follows the last save's duration, because an upload that times out only wastes bandwidth. */
  private volatile long batchTimeoutMs;

  ProducerSender(
      String producerId,
      BatchTransport transport,
      ContinuityCheck continuity,
      TimelineSource timeline) {
    probeTarget = MessageForwarder.formatTarget(producerId, 0);
    this.transport = transport;
    this.continuity = continuity;
    this.timeline = timeline;
  }

  @Override
  public void sendRequest(String method, String target, byte[] body)
      throws RequestRejectedException, InterruptedException {
    Attempts attempts = new Attempts(target, body.length > 0);
    try {
      transport.sendBatch(method, attempts, body, Duration.ofMillis(batchTimeoutMs));
      verifiedMs = attempts.lastStartMs;
      if (attempts.hasRecords) {
        long durationMs = System.currentTimeMillis() - attempts.lastStartMs;
        batchTimeoutMs = Math.min(MAX_BATCH_TIMEOUT_MS, TIMEOUT_PER_SAVE_DURATION * durationMs);
      }
    } catch (RequestRejectedException e) {
      if (e.getStatus() == 410) {
        throw continuity.recordUnknownOutcome();
      }
      throw e;
    }
  }

  private final class Attempts implements TargetSource {
    private final String target;
    private final boolean hasRecords;
    private long firstStartMs;
    private long lastStartMs;

    Attempts(String target, boolean hasRecords) {
      this.target = target;
      this.hasRecords = hasRecords;
    }

    @Override
    public String prepareTarget() throws IOException {
      if (Math.abs(System.currentTimeMillis() - verifiedMs) > MAX_SILENCE_MS) {
        try {
          verifyTimeline();
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
          throw new InterruptedIOException("the thread was interrupted");
        }
      }
      lastStartMs = System.currentTimeMillis();
      firstStartMs = firstStartMs == 0 ? lastStartMs : firstStartMs;
      return appendAge(target);
    }

    /** The probe comes first, because a restored broker has the old id until it is recovered. */
    private void verifyTimeline() throws RequestRejectedException, InterruptedException {
      try {
        transport.sendBatch(
            "PUT", () -> appendAge(probeTarget), new byte[0], Duration.ofMillis(batchTimeoutMs));
      } catch (RequestRejectedException e) {
        if (e.findLatestSequence().isEmpty()) {
          throw e;
        }
      }
      long probeEndMs = System.currentTimeMillis();
      continuity.checkTimelineId(timeline.fetchTimelineId());
      verifiedMs = probeEndMs;
    }

    private String appendAge(String baseTarget) {
      long ageMs = hasRecords && firstStartMs > 0 ? System.currentTimeMillis() - firstStartMs : 0;
      return ageMs <= MAX_SILENCE_MS
          ? baseTarget
          : baseTarget + (baseTarget.contains("?") ? "&" : "?") + "age_ms=" + ageMs;
    }
  }
}
