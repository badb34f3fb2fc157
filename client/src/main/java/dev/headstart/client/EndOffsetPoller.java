package dev.headstart.client;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Samples the end offsets for all consumers of a client, on its own thread. It asks the brokers in
 * turn, because a slow broker's offsets may be stale. A failed poll marks no broker. Thread-safe.
 */
final class EndOffsetPoller implements AutoCloseable {
  static final String TARGET = "/v1/scores?follow=false&from=latest";

  private static final Logger LOG = LoggerFactory.getLogger(EndOffsetPoller.class);
  private static final long POLL_INTERVAL_MS = 100;
  private static final long IDLE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

  final EndOffsetHistory history = new EndOffsetHistory();
  private final HttpTransport transport;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          task -> HttpTransport.createDaemon("headstart-end-offsets", task));
  private volatile long activeUntilNs = System.nanoTime();
  private int pollCount;

  EndOffsetPoller(HttpTransport transport) {
    this.transport = transport;
    HttpTransport.scheduleTask(executor, this::pollEndOffsets, POLL_INTERVAL_MS);
  }

  /** Keeps polling for another second. A client that receives no records sends no polls. */
  void extendPolling(long nowNs) {
    activeUntilNs = nowNs + IDLE_TIMEOUT_NS;
  }

  private void pollEndOffsets() {
    if (System.nanoTime() - activeUntilNs > 0) {
      return;
    }
    Endpoint endpoint =
        transport.endpoints.selectEndpointInAnyZone(new Affinity(pollCount++, List.of()));
    if (endpoint.isRateLimited(System.nanoTime())) {
      return;
    }
    try (Attempt attempt =
        transport.createAttempt(endpoint, Request.ofGet(Role.CONSUME, TARGET), getPollTimeout())) {
      transport.startAttempt(attempt);
      if (attempt.readResponse().isSuccess()) {
        endpoint.recordPoll(System.nanoTime());
        history.addSample(
            System.nanoTime(), attempt.parsePosition("Headstart-End-Offsets").copyOffsets());
      }
    } catch (IOException e) {
      LOG.debug("Polling the end offsets at {} failed: {}", endpoint.getUrl(), e.getMessage());
    }
  }

  /**
   * A short timeout keeps a frozen broker from delaying the polls of the others. With one URL it
   * would only discard the responses that a saturated link queues.
   */
  private Duration getPollTimeout() {
    Duration timeout = transport.config.attemptTimeout();
    return transport.endpoints.hasMultipleMembers() ? timeout.dividedBy(3) : timeout;
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
