package dev.headstart.broker.control.state;

import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.message.MatchEvent;

/**
 * A match event, with the wall-clock time at which a broker received it.
 *
 * @param stale whether it was too old on arrival to affect an alert
 * @param retained whether it enters {@link ControlState#earlierEvents}: false for an ignored event,
 *     and before format version 4
 */
public record RecordedEvent(long timeMs, MatchEvent event, boolean stale, boolean retained) {
  // Longer than a match. A feed may reuse its match and event ids on another night.
  private static final long DUPLICATE_WINDOW_MS = 12 * 3_600_000L;

  boolean isDuplicateOf(RecordedEvent earlier) {
    return !earlier.stale
        && event.hasSameId(earlier.event)
        && timeMs - earlier.timeMs < DUPLICATE_WINDOW_MS;
  }

  public ClusterStatus.Event toStatus() {
    return new ClusterStatus.Event(timeMs, event.match(), event.event(), event.player());
  }
}
