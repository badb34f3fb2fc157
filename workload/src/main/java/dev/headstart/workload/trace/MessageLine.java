package dev.headstart.workload.trace;

/** Stands for {@code weight} messages, spread evenly until the match's next message line. */
public record MessageLine(long timeMs, String match, String player, String text, double weight)
    implements TraceLine {}
