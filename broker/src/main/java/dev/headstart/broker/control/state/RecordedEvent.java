package dev.headstart.broker.control.state;

import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.message.MatchEvent;

/**
 * A match event, with the wall-clock time at which a broker received it.
 *
 * @param stale whether it was too old on arrival to affect an alert
 */
public record RecordedEvent(long timeMs, MatchEvent event, boolean stale) {
  public ClusterStatus.Event toStatus() {
    return new ClusterStatus.Event(timeMs, event.match(), event.event(), event.player());
  }

  public RecordedEvent(long timeMs, MatchEvent event) {
    this(timeMs, event, false);
  }
}
