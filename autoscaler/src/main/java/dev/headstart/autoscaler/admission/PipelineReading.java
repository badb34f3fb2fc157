package dev.headstart.autoscaler.admission;

import java.util.Map;

/**
 * What one broker measures of the path from admission to a committed score.
 *
 * @param backlogByShard unscored messages of the shards that this broker leads
 * @param backlogAgeMs the time since {@code backlogByShard} was read
 * @param longestSaveMs the longest time from admission to acknowledgement in the interval, with
 *     unfinished saves
 * @param scoringP99Ms the highest recent 99th percentile of those shards, from a message's commit
 *     to its score's; 0 without traffic
 * @param workerBusyMs the time that all workers have spent on this broker's tasks in the interval
 * @param outputBlocked whether a shard waits for a failing text, so that new messages would be late
 *     however short the backlog is
 */
public record PipelineReading(
    Map<Integer, Double> backlogByShard,
    long backlogAgeMs,
    long longestSaveMs,
    long scoringP99Ms,
    double workerBusyMs,
    boolean outputBlocked) {}
