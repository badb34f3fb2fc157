package dev.headstart.broker.control.state;

import dev.headstart.core.message.MatchEvent;

/**
 * A match event, with the wall-clock time at which a broker received it.
 *
 * @param stale whether it was too old on arrival to affect an alert
 */
public record RecordedEvent(long timeMs, MatchEvent event, boolean stale) {
  public RecordedEvent(long timeMs, MatchEvent event) {
    this(timeMs, event, false);
  }
}
