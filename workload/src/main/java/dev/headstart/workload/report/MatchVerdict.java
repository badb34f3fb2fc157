package dev.headstart.workload.report;

/**
 * Whether every window of one match held.
 *
 * @param onTime the others of {@code offered} were late or refused
 */
public record MatchVerdict(String match, boolean held, long offered, long refused, long onTime) {}
