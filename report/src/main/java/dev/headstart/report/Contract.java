package dev.headstart.report;

/** The limits that a run is judged by: the latency deadline and the ceiling in messages/s. */
public record Contract(long deadlineMs, double ceilingPerSecond) {}
