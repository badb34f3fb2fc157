package dev.headstart.report;

/** One match's messages, counted in the second of their scheduled send time. */
public record MatchCounts(long offered, long refused, long onTime) {}
