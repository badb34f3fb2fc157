package dev.headstart.broker.shard.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Chooses how many scores one log entry may hold. The entries in flight bound a shard's rate, so
 * they should be large. But a leader whose entries take long to apply resigns as too slow, exactly
 * while it works off a backlog, and a score takes from 30 ns with a few keys to 1 µs with a
 * million. See journal/score-window.md. The apply thread records; any thread may read.
 */
public final class ScoreEntrySizer {
  /** From this count on, an entry is full and does not wait for the {@link EntryPacer}. */
  static final int MIN_SCORE_COUNT = 1 << 16;

  /** G1 allocates an array of 1 MiB or more outside its young generation. */
  static final int MAX_SCORE_COUNT = 240_000;

  private static final long MAX_APPLY_NS = MILLISECONDS.toNanos(60);

  private double recentNs;
  private double recentCount;
  private volatile int maxScoreCount = MIN_SCORE_COUNT;

  /** Records that an entry with {@code scoreCount} new scores took {@code durationNs} to apply. */
  public void recordEntry(long scoreCount, long durationNs) {
    double weight = Math.exp(-(double) scoreCount / MAX_SCORE_COUNT);
    recentNs = weight * recentNs + durationNs;
    recentCount = weight * recentCount + scoreCount;
    maxScoreCount =
        (int)
            Math.max(
                MIN_SCORE_COUNT,
                Math.min(MAX_SCORE_COUNT, MAX_APPLY_NS * recentCount / Math.max(1, recentNs)));
  }

  int getMaxScoreCount() {
    return maxScoreCount;
  }
}
