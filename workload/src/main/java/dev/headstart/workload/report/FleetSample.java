package dev.headstart.workload.report;

/**
 * The worker pools in one second.
 *
 * @param starting workers that are cold-starting or resuming
 * @param coldStarts workers launched during this second
 * @param capacityPerSecond the messages per second that the hot workers can score
 */
public record FleetSample(
    int hot, int starting, int warm, int coldStarts, double capacityPerSecond) {}
