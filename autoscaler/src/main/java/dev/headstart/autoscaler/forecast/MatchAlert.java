package dev.headstart.autoscaler.forecast;

import dev.headstart.autoscaler.feedback.SignalStatistics;
import dev.headstart.autoscaler.signal.SignalKind;
import dev.headstart.autoscaler.signal.TextFiring;
import dev.headstart.autoscaler.signal.TextSignals;
import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.SignalsConfig;
import dev.headstart.core.message.MatchEvent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The open warnings of one match. The match is alerted while any of them is active. Not
 * thread-safe.
 *
 * <p>A warning stays open until a burst that began now would peak later than {@code max_lead} after
 * it. Only an unambiguous cancellation closes it sooner. A burst does not, because a higher step
 * may follow it.
 */
final class MatchAlert {
  private static final int MAX_WARNING_COUNT = 16;
  private static final long ONSET_DETECTION_MS = 2000;
  // From these sizes, any burst and a warned one explain the texts that began with them.
  private static final double LARGE_BURST_OF_CEILING = 0.5;
  private static final double REACTION_RISE_OF_CEILING = 1.0 / 3;
  // A firing that begins later in a rise differs from the reactions.
  private static final long REACTION_DETECTION_MS = 9000;

  private final SignalsConfig config;
  private final long lifetimeMs;
  private final SignalStatistics statistics;
  private final List<OpenWarning> warnings = new ArrayList<>();
  private EventHistory history = new EventHistory();
  private List<TextFiring> previousFirings = List.of();
  private List<Warning> activeWarnings = List.of();
  private boolean muted;

  MatchAlert(AutoscalerConfig config, SignalStatistics statistics) {
    this.config = config.signals();
    this.lifetimeMs =
        config.maxLead().minus(config.getShortestRise()).toMillis() + ONSET_DETECTION_MS;
    this.statistics = statistics;
  }

  /** Adds an event's or another controller's warning, or renews the same one if it is open. */
  void addConfirmedWarning(Warning added, long nowMs) {
    warnings.stream()
        .filter(open -> open.warning.isDuplicateOf(added))
        .findFirst()
        .ifPresentOrElse(
            open -> {
              open.warning = open.warning.renewAt(added.renewedMs());
              open.confirmed = true;
            },
            () -> addWarning(new OpenWarning(added, true, nowMs)));
    updateActiveWarnings(nowMs);
  }

  void addEvent(MatchEvent event, long nowMs) {
    Warning added = new Warning(SignalKind.EVENT, event, nowMs, nowMs);
    switch (config.getEventAction(event.event())) {
      case WARN -> {
        history.addEvent(added);
        addConfirmedWarning(added, nowMs);
      }
      case CANCEL ->
          findReversedEvent(added, event)
              .ifPresent(reversed -> closeWarnings(open -> open.warning.isDuplicateOf(reversed)));
      case IGNORE -> {}
    }
  }

  /** Adds {@code event} only to the history, from which later cancellations are resolved. */
  void restoreEvent(MatchEvent event, long timeMs) {
    Warning restored = new Warning(SignalKind.EVENT, event, timeMs, timeMs);
    switch (config.getEventAction(event.event())) {
      case WARN -> history.addEvent(restored);
      case CANCEL -> findReversedEvent(restored, event);
      case IGNORE -> {}
    }
  }

  boolean isWithinLifetime(long warningAgeMs) {
    return warningAgeMs <= lifetimeMs;
  }

  void clearEvents() {
    history = new EventHistory();
    warnings.removeIf(OpenWarning::isEvent);
  }

  private Optional<Warning> findReversedEvent(Warning cancellation, MatchEvent event) {
    return history.findReversedEvent(
        cancellation, Objects.requireNonNull(config.cancelEvents().get(event.event())));
  }

  /** Opens one warning for each signal of a new incident, and updates the others. */
  void addFirings(List<TextFiring> firings, long nowMs) {
    for (TextFiring firing : firings) {
      Predicate<OpenWarning> matchesFiring =
          open ->
              open.warning.signal() == firing.signal()
                  && open.warning.startMs() == firing.startMs();
      // A continued firing without a warning has been closed. A new one can have an old startMs.
      boolean continued =
          previousFirings.stream()
              .anyMatch(
                  previous ->
                      previous.signal() == firing.signal()
                          && previous.startMs() == firing.startMs());
      if (!continued && warnings.stream().noneMatch(matchesFiring)) {
        Warning warning = new Warning(firing.signal(), null, firing.startMs(), firing.startMs());
        addWarning(new OpenWarning(warning, statistics.hasDismissedHit(), nowMs));
      }
      for (OpenWarning open : warnings) {
        if (matchesFiring.test(open)) {
          open.confirmed |= firing.confirmed();
          open.lastFiringMs = nowMs;
          // A real warning may have joined a decoy's incident, at least its own duration ago.
          open.warning =
              open.warning.renewAt(
                  Math.min(
                      firing.startMs() + TextSignals.SAME_INCIDENT_MS,
                      nowMs - config.minWarningDuration().toMillis()));
        }
      }
    }
    previousFirings = firings;
  }

  /**
   * Records a burst that has peaked, and closes the warnings that are only its reactions.
   *
   * @param riseOfCeiling the burst's added rate, as a fraction of the ceiling
   */
  void resolveBurst(long onsetMs, double riseOfCeiling) {
    List<OpenWarning> earlier =
        warnings.stream().filter(open -> !isReaction(open, onsetMs)).toList();
    boolean hedged = earlier.stream().anyMatch(open -> open.isActive(config, onsetMs));
    // Texts that began with a small rise may be a warning that raised the rate.
    if (riseOfCeiling >= (hedged ? REACTION_RISE_OF_CEILING : LARGE_BURST_OF_CEILING)) {
      warnings.retainAll(earlier);
    }
    List<OpenWarning> causes =
        earlier.stream()
            .filter(open -> open.warning.startMs() <= onsetMs)
            .filter(open -> open.isActive(config, onsetMs) == hedged)
            .toList();
    Set<SignalKind> signals = EnumSet.noneOf(SignalKind.class);
    for (OpenWarning open : causes) {
      if (!open.followedByBurst && signals.add(open.warning.signal())) {
        open.followedByBurst = true;
        statistics.recordHit(open.warning.signal(), onsetMs - open.warning.startMs(), hedged);
      }
    }
  }

  void expireWarnings(long nowMs) {
    closeWarnings(
        open ->
            nowMs - open.warning.renewedMs() > lifetimeMs
                && (open.isEvent() || open.lastFiringMs < nowMs));
  }

  void updateActiveWarnings(long nowMs) {
    activeWarnings =
        warnings.isEmpty() || muted
            ? List.of()
            : warnings.stream()
                .filter(open -> open.isActive(config, nowMs))
                .map(open -> open.warning)
                .toList();
  }

  /** While {@code muted}, warnings stay open but are not hedged. */
  void setMuted(boolean muted) {
    this.muted = muted;
  }

  /** Returns the hedged warnings as of the latest update, oldest first. */
  List<Warning> getActiveWarnings() {
    return activeWarnings;
  }

  private static boolean isReaction(OpenWarning open, long onsetMs) {
    long delayMs = open.warning.startMs() - onsetMs;
    return !open.isEvent() && delayMs >= -ONSET_DETECTION_MS && delayMs < REACTION_DETECTION_MS;
  }

  private void closeWarnings(Predicate<OpenWarning> condition) {
    for (OpenWarning open : warnings) {
      if (condition.test(open) && !open.followedByBurst) {
        statistics.recordFalseAlarm(open.warning.signal());
      }
    }
    warnings.removeIf(condition);
  }

  private void addWarning(OpenWarning open) {
    if (warnings.size() == MAX_WARNING_COUNT) {
      // The oldest warning sizes the hedge and the newest one ends it.
      warnings.remove(MAX_WARNING_COUNT / 2);
    }
    warnings.add(open);
    warnings.sort(Comparator.comparingLong(element -> element.warning.startMs()));
  }
}
