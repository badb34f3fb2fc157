package dev.headstart.broker.shard;

/** A read of one match's sums from the Unix second {@code fromSecond} up to {@code endSecond}. */
public record WindowQuery(String match, long fromSecond, long endSecond) {}
