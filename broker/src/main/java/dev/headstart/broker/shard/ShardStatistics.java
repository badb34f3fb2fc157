package dev.headstart.broker.shard;

import java.util.List;

/**
 * One shard as its leader reported it.
 *
 * @param ageMs the time since the report; a large value means that the figures are unknown
 * @param commitAgeMs the time from the latest applied entry to the report
 * @param admittedCount the messages committed since the shard was created
 * @param scoredCount the scores committed since the shard was created
 * @param oldestUnscoredAgeMs the time since the oldest unscored message was admitted, or 0
 * @param lateCount the messages that this leader has scored after the deadline, in its current term
 * @param latencyP99Ms the 99th percentile from admission to committed score, over the last 1 to 2
 *     s; 0 if nothing was scored
 * @param retention the shard's copy of the retention override
 */
public record ShardStatistics(
    int shard,
    int leaderId,
    long ageMs,
    long commitAgeMs,
    long admittedCount,
    long scoredCount,
    long oldestUnscoredAgeMs,
    long lateCount,
    long latencyP99Ms,
    RetentionOverride retention,
    List<StateUsage> usage) {
  /** Returns the number of committed messages without a committed score. */
  public long getBacklog() {
    return admittedCount - scoredCount;
  }

  public ShardStatistics withAgeMs(long newAgeMs) {
    return new ShardStatistics(
        shard,
        leaderId,
        newAgeMs,
        commitAgeMs,
        admittedCount,
        scoredCount,
        oldestUnscoredAgeMs,
        lateCount,
        latencyP99Ms,
        retention,
        usage);
  }
}
