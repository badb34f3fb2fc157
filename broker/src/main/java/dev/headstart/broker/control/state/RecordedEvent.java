package dev.headstart.broker.control.state;

import dev.headstart.core.message.MatchEvent;

/** A match event, with the wall-clock time at which a broker received it. */
public record RecordedEvent(long timeMs, MatchEvent event) {}
