package dev.headstart.broker.shard;

/**
 * The offsets from {@code firstOffset} up to {@code endOffset}, none of which has a given match.
 */
public record OffsetGap(long firstOffset, long endOffset) {}
