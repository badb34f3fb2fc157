package dev.headstart.broker.cluster.core;

/**
 * What one broker's configuration requires of the cluster's groups.
 *
 * @param replicaCount the voters of each group
 * @param laneCount the active lanes, for the current number of brokers
 */
public record GroupTargets(int replicaCount, int laneCount) {}
