package dev.headstart.broker.control.shadow;

import dev.headstart.broker.shard.ShardStatistics;
import dev.headstart.core.config.HeadstartConfig;
import java.util.List;

/**
 * The backlog that a shadow cluster would have: what all brokers admit, less what the simulated hot
 * workers score. Every broker computes it from the same reports. Thread-safe.
 */
final class ShadowQueue implements ScoringModel {
  private final double workerRate;
  private final long pipelineLatencyMs;
  private int workerCount;
  private double admittedCount;
  private double reportedCount;
  private double scoredCount;
  private long advancedMs;
  private long backlogSinceMs;

  ShadowQueue(HeadstartConfig config, long nowMs) {
    workerRate = config.autoscaler().workerRate().perSecond();
    pipelineLatencyMs = config.simulation().pipelineLatency().toMillis();
    advancedMs = nowMs;
    backlogSinceMs = nowMs;
  }

  @Override
  public boolean hasRealWorkers() {
    return false;
  }

  @Override
  public synchronized void addMessages(double count) {
    reportedCount += count;
  }

  @Override
  public synchronized void setWorkerCount(int count) {
    workerCount = count;
  }

  @Override
  public synchronized int getSimulatedWorkerCount() {
    return workerCount;
  }

  /** Scores the messages of the interval that ends at {@code nowMs}. */
  @Override
  public synchronized void finishInterval(long nowMs) {
    admittedCount = reportedCount;
    scoredCount =
        Math.min(
            admittedCount, scoredCount + workerCount * workerRate * (nowMs - advancedMs) / 1000);
    advancedMs = nowMs;
    backlogSinceMs = scoredCount < admittedCount ? backlogSinceMs : nowMs;
  }

  @Override
  public synchronized Long getSimulatedLatencyMs() {
    double waitMs =
        workerCount == 0
            ? advancedMs - backlogSinceMs
            : 1000 * (admittedCount - scoredCount) / (workerCount * workerRate);
    return pipelineLatencyMs + (long) waitMs;
  }

  /** Replaces the counts in the real shards' statistics with equal shares of the simulated ones. */
  @Override
  public synchronized List<ShardStatistics> adjustStatistics(List<ShardStatistics> shards) {
    long latencyMs = getSimulatedLatencyMs();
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
