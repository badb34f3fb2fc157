package dev.headstart.autoscaler.admission;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The time up to which every shard has scored its committed messages. Not thread-safe.
 *
 * <p>A message counts as drained only when the frontier passes it. The plain sum of the shards'
 * scores would hide one slow shard behind the others, although most batches span all of them.
 */
final class ScoringFrontier {
  /**
   * The progress since the previous reading.
   *
   * @param pendingCount committed messages that the frontier has not passed
   * @param lagMs how far the frontier is behind the shards' readings
   * @param ageMs the age of the oldest reading
   */
  record Reading(double drainedCount, double pendingCount, long lagMs, long ageMs) {}

  private static final class Shard {
    final CountHistory committed;
    double drainedCount;

    Shard(ShardProgress progress, long nowMs) {
      committed = new CountHistory((double) progress.committedCount(), nowMs - progress.ageMs());
      drainedCount = (double) progress.scoredCount();
    }
  }

  private Map<Integer, Shard> shards = new HashMap<>();

  Reading readProgress(List<ShardProgress> readings, long nowMs) {
    Map<Integer, Shard> current = new HashMap<>();
    long frontierMs = nowMs;
    long lagMs = 0;
    long ageMs = 0;
    for (ShardProgress progress : readings) {
      Shard shard = shards.get(progress.shard());
      // A restore can lower the counts.
      if (shard == null || progress.committedCount() < shard.committed.getLastCount()) {
        shard = new Shard(progress, nowMs);
      }
      current.put(progress.shard(), shard);
      shard.committed.addSample((double) progress.committedCount(), nowMs - progress.ageMs());
      ageMs = Math.max(ageMs, progress.ageMs());
      if (progress.scoredCount() < progress.committedCount()) {
        long scoredUntilMs = shard.committed.findTimeMs((double) progress.scoredCount());
        frontierMs = Math.min(frontierMs, scoredUntilMs);
        lagMs = Math.max(lagMs, nowMs - progress.ageMs() - scoredUntilMs);
      }
    }
    shards = current;
    double drainedCount = 0;
    double pendingCount = 0;
    for (ShardProgress progress : readings) {
      Shard shard = requireNonNull(shards.get(progress.shard()));
      double passedCount =
          Math.min((double) progress.scoredCount(), shard.committed.getCountAt(frontierMs + 1));
      drainedCount += Math.max(0, passedCount - shard.drainedCount);
      shard.drainedCount = Math.max(passedCount, shard.drainedCount);
      pendingCount += progress.committedCount() - shard.drainedCount;
      shard.committed.discardBefore(frontierMs);
    }
    return new Reading(drainedCount, pendingCount, lagMs, ageMs);
  }
}
