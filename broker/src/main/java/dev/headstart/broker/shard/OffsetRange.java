package dev.headstart.broker.shard;

/**
 * The readable offsets of a shard.
 *
 * @param earliest the first offset that retention has not removed
 * @param end the offset after the last scored record
 */
public record OffsetRange(long earliest, long end) {}
