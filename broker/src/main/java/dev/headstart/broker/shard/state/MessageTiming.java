package dev.headstart.broker.shard.state;

import org.jspecify.annotations.Nullable;

/**
 * The times of consecutive messages that were saved and scored together.
 *
 * @param offeredSecond the Unix second of their first attempt
 * @param stageMs the time in each {@link LatencyStage}; null in an entry before version 6
 * @param bucketKey see {@link LatencyBuckets#computeKey}
 */
@SuppressWarnings("ArrayRecordComponent") // Timings are never compared.
record MessageTiming(
    long offeredSecond,
    boolean isRetried,
    long latencyMs,
    long @Nullable [] stageMs,
    long bucketKey) {
  MessageTiming(long offeredSecond, boolean isRetried, long latencyMs, long @Nullable [] stageMs) {
    this(
        offeredSecond,
        isRetried,
        latencyMs,
        stageMs,
        LatencyBuckets.computeKey(offeredSecond, isRetried, latencyMs, stageMs));
  }
}
