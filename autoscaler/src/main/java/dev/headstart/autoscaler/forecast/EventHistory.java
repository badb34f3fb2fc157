package dev.headstart.autoscaler.forecast;

import static java.util.Objects.requireNonNull;

import dev.headstart.core.message.MatchEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * One match's recent warning and cancelling events, as warnings. Bounded; not thread-safe.
 *
 * <p>A feed may delay or repeat a cancellation, so one that could refer to two events reverses
 * neither. Identical events without an id may be two events.
 */
final class EventHistory {
  private static final int MAX_EVENT_COUNT = 256;

  private final List<Warning> events = new ArrayList<>();

  void addEvent(Warning event) {
    events.removeIf(
        other -> event.startMs() - other.startMs() > MatchEvent.MAX_CANCELLATION_DELAY_MS);
    if (events.size() == MAX_EVENT_COUNT) {
      events.remove(0);
    }
    events.add(event);
  }

  /** Adds {@code cancellation}, and returns the only event named {@code reversedName} that fits. */
  Optional<Warning> findReversedEvent(Warning cancellation, String reversedName) {
    MatchEvent cancel = requireNonNull(cancellation.event());
    boolean repeated = events.stream().anyMatch(earlier -> cancel.equals(earlier.event()));
    addEvent(cancellation);
    List<Warning> candidates = listEvents(reversedName, cancel);
    if (candidates.isEmpty()
        || repeated
        || !candidates.stream().allMatch(candidates.get(0)::isDuplicateOf)
        || (candidates.size() > 1 && requireNonNull(candidates.get(0).event()).id() == null)
        || (cancel.player() != null
            && requireNonNull(candidates.get(0).event()).player() == null)) {
      return Optional.empty();
    }
    // The control group drops the repeats of a cancellation with an id.
    if (cancel.id() != null) {
      events.removeAll(candidates);
      events.remove(cancellation);
    }
    return Optional.of(candidates.get(0));
  }

  private List<Warning> listEvents(String name, MatchEvent cancel) {
    return events.stream()
        .filter(
            warning -> {
              MatchEvent event = requireNonNull(warning.event());
              return event.event().equals(name)
                  && event.match().equals(cancel.match())
                  && (event.player() == null
                      || cancel.player() == null
                      || event.player().equals(cancel.player()));
            })
        .toList();
  }
}
