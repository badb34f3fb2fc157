package dev.headstart.broker.control.shadow;

import dev.headstart.broker.shard.ShardStatistics;
import dev.headstart.core.config.HeadstartConfig;
import java.util.List;

/**
 * The backlog that a shadow cluster would have: what all brokers admit, less what the simulated hot
 * workers score. Every broker computes it from the same reports. Thread-safe.
 */
public final class ShadowQueue {
  private final double workerRate;
  private final long pipelineLatencyMs;
  private int workerCount;
  private double admittedCount;
  private double reportedCount;
  private double scoredCount;
  private long advancedMs;
  private long backlogSinceMs;

  public ShadowQueue(HeadstartConfig config, long nowMs) {
    workerRate = config.autoscaler().workerRate().perSecond();
    pipelineLatencyMs = config.simulation().pipelineLatency().toMillis();
    advancedMs = nowMs;
    backlogSinceMs = nowMs;
  }

  public synchronized void addMessages(double count) {
    reportedCount += count;
  }

  public synchronized void setWorkerCount(int count) {
    workerCount = count;
  }

  public synchronized int getWorkerCount() {
    return workerCount;
  }

  /** Scores the messages of the interval that ends at {@code nowMs}. */
  public synchronized void finishInterval(long nowMs) {
    admittedCount = reportedCount;
    scoredCount =
        Math.min(
            admittedCount, scoredCount + workerCount * workerRate * (nowMs - advancedMs) / 1000);
    advancedMs = nowMs;
    backlogSinceMs = scoredCount < admittedCount ? backlogSinceMs : nowMs;
  }

  /** Returns the latency of a message that is admitted now. */
  public synchronized long getLatencyMs() {
    double waitMs =
        workerCount == 0
            ? advancedMs - backlogSinceMs
            : 1000 * (admittedCount - scoredCount) / (workerCount * workerRate);
    return pipelineLatencyMs + (long) waitMs;
  }

  /** Replaces the counts in the real shards' statistics with equal shares of the simulated ones. */
  public synchronized List<ShardStatistics> simulateStatistics(List<ShardStatistics> shards) {
    long latencyMs = getLatencyMs();
    return shards.stream()
        .map(
            shard ->
                new ShardStatistics(
                    shard.shard(),
                    shard.leaderId(),
                    shard.ageMs(),
                    shard.commitAgeMs(),
                    (long) admittedCount / shards.size(),
                    (long) scoredCount / shards.size(),
                    scoredCount < admittedCount ? latencyMs : 0,
                    0,
                    latencyMs,
                    shard.retention(),
                    shard.usage()))
        .toList();
  }
}
