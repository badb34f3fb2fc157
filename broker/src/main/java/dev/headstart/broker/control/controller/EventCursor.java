package dev.headstart.broker.control.controller;

import dev.headstart.autoscaler.PastEvent;
import dev.headstart.broker.control.state.ControlState;
import dev.headstart.broker.control.state.RecordedEvent;
import dev.headstart.core.config.SignalsConfig;
import dev.headstart.core.message.MatchEvent;
import java.util.List;
import java.util.stream.Stream;

/**
 * Selects the recorded events that the autoscaler has yet to handle. Not thread-safe.
 *
 * <p>The autoscaler does not know stale events. A cancellation that may refer to one is withheld,
 * or it would close a later event's alert.
 */
final class EventCursor {
  private final SignalsConfig config;
  private long handledCount;

  EventCursor(SignalsConfig config) {
    this.config = config;
  }

  /**
   * Continues after {@code eventCount} events that another autoscaler has handled, and returns the
   * retained ones.
   */
  List<PastEvent> resumeAfter(long eventCount, ControlState state) {
    handledCount = eventCount;
    List<RecordedEvent> known = state.streamKnownEvents().toList();
    return selectEffective(known.subList(0, known.size() - listUnhandled(state).size()), state)
        .map(recorded -> new PastEvent(recorded.event(), recorded.timeMs()))
        .toList();
  }

  long getHandledCount() {
    return handledCount;
  }

  List<MatchEvent> pollEvents(ControlState state) {
    List<RecordedEvent> added = listUnhandled(state);
    handledCount = state.events().totalCount();
    return selectEffective(added, state).map(RecordedEvent::event).toList();
  }

  private List<RecordedEvent> listUnhandled(ControlState state) {
    return state.events().getLastItems(state.events().totalCount() - handledCount);
  }

  private Stream<RecordedEvent> selectEffective(
      List<RecordedEvent> candidates, ControlState state) {
    return candidates.stream()
        .filter(recorded -> !recorded.stale() && !mayCancelUnknownEvent(recorded, state));
  }

  private boolean mayCancelUnknownEvent(RecordedEvent recorded, ControlState state) {
    String name = recorded.event().event();

    return config.getEventAction(name) == SignalsConfig.EventAction.CANCEL
        && state
            .streamKnownEvents()
            .filter(RecordedEvent::stale)
            .filter(
                unknown ->
                    recorded.timeMs() - unknown.timeMs() <= MatchEvent.MAX_CANCELLATION_DELAY_MS)
            .map(RecordedEvent::event)
            .filter(unknown -> unknown.match().equals(recorded.event().match()))
            .map(MatchEvent::event)
            .anyMatch(other -> other.equals(name) || other.equals(config.cancelEvents().get(name)));
  }
}
