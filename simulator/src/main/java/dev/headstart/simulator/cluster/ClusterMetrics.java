package dev.headstart.simulator.cluster;

import dev.headstart.autoscaler.feedback.BacklogReading;
import dev.headstart.autoscaler.function.FunctionReading;

/**
 * What the cluster measured during one control interval.
 *
 * @param utilization the share of the hot workers' time that was spent scoring
 */
public record ClusterMetrics(
    double offeredRate,
    double utilization,
    double scoredCount,
    double scoredTextBytes,
    BacklogReading backlog,
    double capacityRefusedCount,
    long maxWaitMs,
    FunctionReading functions) {}
