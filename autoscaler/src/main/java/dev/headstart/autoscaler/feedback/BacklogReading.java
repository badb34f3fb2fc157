package dev.headstart.autoscaler.feedback;

/**
 * The cluster's admitted and unscored messages.
 *
 * @param messageCount sum over all shards, messages at workers included
 * @param oldestMessageAgeMs time since the oldest of them was admitted; 0 without a backlog
 * @param readingAgeMs age of the oldest shard report in the sum
 */
public record BacklogReading(double messageCount, long oldestMessageAgeMs, long readingAgeMs) {
  /** The reading to use while a shard has not reported. The fleet does not shrink on it. */
  public static final BacklogReading UNKNOWN = new BacklogReading(0, 0, Integer.MAX_VALUE);
}
