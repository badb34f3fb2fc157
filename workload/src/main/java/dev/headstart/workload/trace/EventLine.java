package dev.headstart.workload.trace;

/** A match event. {@code event} is its lower-case name in the HTTP API, such as {@code goal}. */
public record EventLine(long timeMs, String match, String player, String event)
    implements TraceLine {}
