package dev.headstart.core.control;

import org.jspecify.annotations.Nullable;

/**
 * The usable agents and workers of one zone.
 *
 * @param zone null for the agents that have none
 * @param starting includes the resuming workers
 * @param reserveCapacity the messages per second of its workers that need no cold start
 */
public record ZoneStatus(
    @Nullable String zone,
    int agents,
    int slots,
    int hot,
    int starting,
    int warm,
    double reserveCapacity) {}
