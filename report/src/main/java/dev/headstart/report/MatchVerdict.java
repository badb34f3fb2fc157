package dev.headstart.report;

/**
 * Whether every window of one match held.
 *
 * @param unknown true if no window missed, but the brokers cannot know whether all held
 * @param onTime the others of {@code offered} were late or refused
 */
public record MatchVerdict(
    String match, boolean held, boolean unknown, long offered, long refused, long onTime) {}
