package dev.headstart.autoscaler.pool;

/**
 * The usable agents of one zone.
 *
 * @param zone empty for the agents without a zone in a fleet where others have one
 * @param slotCount the most workers that they can run
 * @param acceptsLaunches whether one of them has a free slot, and no recent failure
 */
public record ZoneSlots(String zone, int slotCount, boolean acceptsLaunches) {}
