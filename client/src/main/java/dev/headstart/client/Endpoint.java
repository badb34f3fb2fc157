package dev.headstart.client;

import java.net.URI;
import java.util.concurrent.TimeUnit;

/** One broker URL and what this client has observed of it. Thread-safe. */
final class Endpoint {
  private static final long MIN_PROBE_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MAX_PROBE_DELAY_NS = TimeUnit.SECONDS.toNanos(16);

  private final URI url;
  private long lastWriteNs = System.nanoTime() - TimeUnit.DAYS.toNanos(1);
  private volatile long lastPollNs = lastWriteNs;
  private long lastFailureNs;
  private long nextProbeNs;
  private long probeDelayNs = MIN_PROBE_DELAY_NS;
  private boolean suspected;
  private volatile boolean lagging;

  Endpoint(URI url) {
    this.url = url;
  }

  URI getUrl() {
    return url;
  }

  /** Records an acknowledged write, which proves that the broker reaches a quorum. */
  synchronized void recordWrite(long nowNs) {
    lastWriteNs = nowNs;
    probeDelayNs = MIN_PROBE_DELAY_NS;
    suspected = false;
  }

  /** Records an answered poll of the end offsets, which proves that every shard has a leader. */
  void recordPoll(long nowNs) {
    lastPollNs = nowNs;
  }

  boolean hasPollSince(long timeNs) {
    return lastPollNs - timeNs >= 0;
  }

  /** Each failure that follows a passed probe, with no write between, doubles the probe delay. */
  synchronized void recordFailure(long nowNs) {
    if (!suspected) {
      suspected = true;
      nextProbeNs = nowNs + probeDelayNs;
      probeDelayNs = Math.min(2 * probeDelayNs, MAX_PROBE_DELAY_NS);
    }
    lastFailureNs = nowNs;
  }

  /** Returns whether a readiness probe is due, and if so schedules the next one. */
  synchronized boolean claimProbe(long nowNs) {
    if (!suspected || nowNs - nextProbeNs < 0) {
      return false;
    }
    nextProbeNs = nowNs + 2 * MIN_PROBE_DELAY_NS;
    return true;
  }

  synchronized void recordPassedProbe() {
    lagging = false;
    suspected = false;
  }

  synchronized boolean isSuspected() {
    return suspected || lagging;
  }

  /** A lagging broker still answers, but slowly, because it reads through other brokers. */
  void setLagging(boolean lagging) {
    this.lagging = lagging;
  }

  synchronized boolean hasFailed() {
    return suspected;
  }

  boolean isLagging() {
    return lagging;
  }

  synchronized boolean hasWriteSince(long timeNs) {
    return lastWriteNs - timeNs >= 0;
  }

  synchronized long getFailureAgeNs(long nowNs) {
    return nowNs - lastFailureNs;
  }
}
