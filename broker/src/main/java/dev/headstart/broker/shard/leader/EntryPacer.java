package dev.headstart.broker.shard.leader;

import java.time.Duration;

/**
 * A token bucket that limits a shard to one log entry per {@code storage.entry_interval} on
 * average. While commits take longer, the interval follows them, which saves CPU on brokers that
 * lack it. Not thread-safe.
 */
public final class EntryPacer {
  /** A batch takes three commits in a row: registration, messages and scores. */
  private static final int BUCKET_CAPACITY = 3;

  private static final int MAX_INTERVAL_MULTIPLIER = 3;
  private static final int COMMIT_LATENCY_SAMPLE_COUNT = 16;

  private final long minIntervalNs;
  private long meanCommitLatencyNs;
  private long bucketFullAtNs;

  public EntryPacer(Duration entryInterval, long nowNs) {
    minIntervalNs = entryInterval.toNanos();
    bucketFullAtNs = nowNs;
  }

  /** Returns the time until the next entry is allowed. */
  public long getDelayNs(long nowNs) {
    return Math.max(0, bucketFullAtNs - nowNs - (BUCKET_CAPACITY - 1) * getIntervalNs());
  }

  /** An entry that did not wait, because it was full, delays no later one beyond one interval. */
  public void recordEntry(long nowNs) {
    bucketFullAtNs =
        nowNs
            + Math.min(
                BUCKET_CAPACITY * getIntervalNs(),
                Math.max(0, bucketFullAtNs - nowNs) + getIntervalNs());
  }

  public void recordCommitLatency(long latencyNs) {
    meanCommitLatencyNs += (latencyNs - meanCommitLatencyNs) / COMMIT_LATENCY_SAMPLE_COUNT;
  }

  long getIntervalNs() {
    return Math.max(
        minIntervalNs, Math.min(meanCommitLatencyNs, MAX_INTERVAL_MULTIPLIER * minIntervalNs));
  }
}
