package dev.headstart.broker.cluster.topology;

import org.jspecify.annotations.Nullable;

/**
 * The failure domains of one broker.
 *
 * @param zone null if the broker has no {@code node.zone}
 */
public record Site(String machineId, @Nullable String zone) {}
