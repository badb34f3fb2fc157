package dev.headstart.broker.control.controller;

import dev.headstart.broker.control.state.RecentItems;
import dev.headstart.broker.control.state.RecordedEvent;
import dev.headstart.core.config.SignalsConfig;
import dev.headstart.core.message.MatchEvent;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Selects the recorded events that the autoscaler has yet to handle. Not thread-safe.
 *
 * <p>The autoscaler knows neither stale events nor those that its predecessor handled. A
 * cancellation that may refer to one of them is withheld, or it would close a later event's alert.
 */
final class EventCursor {
  private final SignalsConfig config;
  private long handledCount;
  private long inheritedCount;

  EventCursor(SignalsConfig config) {
    this.config = config;
  }

  /** Continues after {@code eventCount} events that another autoscaler has handled. */
  void resumeAfter(long eventCount) {
    handledCount = eventCount;
    inheritedCount = eventCount;
  }

  long getHandledCount() {
    return handledCount;
  }

  List<MatchEvent> pollEvents(RecentItems<RecordedEvent> events) {
    List<RecordedEvent> added = events.getLastItems(events.totalCount() - handledCount);
    handledCount = events.totalCount();
    return added.stream()
        .filter(recorded -> !recorded.stale() && !mayCancelUnknownEvent(recorded, events))
        .map(RecordedEvent::event)
        .toList();
  }

  private boolean mayCancelUnknownEvent(RecordedEvent recorded, RecentItems<RecordedEvent> events) {
    String name = recorded.event().event();
    List<RecordedEvent> items = events.items();
    long firstKnownIndex = inheritedCount - (events.totalCount() - items.size());
    return config.getEventAction(name) == SignalsConfig.EventAction.CANCEL
        && IntStream.range(0, items.size())
            .filter(index -> index < firstKnownIndex || items.get(index).stale())
            .mapToObj(items::get)
            .filter(
                unknown ->
                    recorded.timeMs() - unknown.timeMs() <= MatchEvent.MAX_CANCELLATION_DELAY_MS)
            .map(RecordedEvent::event)
            .filter(unknown -> unknown.match().equals(recorded.event().match()))
            .map(MatchEvent::event)
            .anyMatch(other -> other.equals(name) || other.equals(config.cancelEvents().get(name)));
  }
}
