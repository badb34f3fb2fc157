package dev.headstart.autoscaler;

import dev.headstart.core.message.MatchEvent;

/** An event that another autoscaler has handled, with the Unix time of its arrival. */
public record PastEvent(MatchEvent event, long wallClockMs) {}
