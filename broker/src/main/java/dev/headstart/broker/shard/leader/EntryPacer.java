package dev.headstart.broker.shard.leader;

import java.time.Duration;

/**
 * A token bucket that limits a group to one log entry per interval on average. Waiting saves CPU
 * only if commands share entries, so each command of the recent entries allows 10 ms, up to {@code
 * storage.entry_interval}. A lone producer thus waits least. While commits take longer, the
 * interval follows them, which saves CPU on brokers that lack it. See journal/shard-count.md. Not
 * thread-safe.
 */
public final class EntryPacer {
  /** A batch takes three commits in a row: registration, messages and scores. */
  private static final int BUCKET_CAPACITY = 3;

  private static final int MAX_INTERVAL_MULTIPLIER = 3;
  private static final int COMMIT_LATENCY_SAMPLE_COUNT = 16;

  private static final int COMMAND_SAMPLE_COUNT = 8;
  private static final long INTERVAL_PER_COMMAND_NS = Duration.ofMillis(10).toNanos();

  private final long configuredIntervalNs;
  private long earnedIntervalNs;
  private long meanCommitLatencyNs;
  private long bucketFullAtNs;

  public EntryPacer(Duration entryInterval, long nowNs) {
    configuredIntervalNs = entryInterval.toNanos();
    earnedIntervalNs = configuredIntervalNs;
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

  /** Records how many clients' commands an entry had. */
  public void recordCommandCount(int count) {
    earnedIntervalNs += (count * INTERVAL_PER_COMMAND_NS - earnedIntervalNs) / COMMAND_SAMPLE_COUNT;
  }

  long getIntervalNs() {
    long minIntervalNs =
        Math.min(configuredIntervalNs, Math.max(INTERVAL_PER_COMMAND_NS, earnedIntervalNs));
    return Math.max(
        minIntervalNs, Math.min(meanCommitLatencyNs, MAX_INTERVAL_MULTIPLIER * minIntervalNs));
  }
}
