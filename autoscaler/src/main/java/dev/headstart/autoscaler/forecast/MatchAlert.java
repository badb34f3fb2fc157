package dev.headstart.autoscaler.forecast;

import dev.headstart.autoscaler.feedback.SignalStatistics;
import dev.headstart.autoscaler.signal.SignalKind;
import dev.headstart.autoscaler.signal.SignalReading;
import dev.headstart.autoscaler.signal.TextFiring;
import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.SignalsConfig;
import dev.headstart.core.message.MatchEvent;
import dev.headstart.core.message.MatchEventType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The open warnings of one match. The match is alerted while any of them is active. Not
 * thread-safe.
 *
 * <p>A warning stays open until its burst has peaked, or until a burst that began now would peak
 * later than {@code max_lead} after it.
 */
final class MatchAlert {
  private static final int MAX_WARNING_COUNT = 16;
  private static final long DUPLICATE_WINDOW_MS = 15_000;
  private static final long REVIEW_WINDOW_MS = 30_000;
  private static final long REVERSAL_WINDOW_MS = 300_000;
  private static final long SAME_INCIDENT_MS = 5000;
  private static final long STEEP_ONSET_DETECTION_MS = 2000;
  private static final long ONSET_DETECTION_MS = 3000;

  private final SignalsConfig config;
  private final long lifetimeMs;
  private final long minLeadMs;
  private final SignalStatistics statistics;
  private final List<OpenWarning> warnings = new ArrayList<>();
  private final List<Warning> recentGoals = new ArrayList<>();
  private final Map<SignalKind, OpenWarning> firingWarnings = new EnumMap<>(SignalKind.class);
  private List<Warning> activeWarnings = List.of();

  MatchAlert(AutoscalerConfig config, SignalStatistics statistics) {
    this.config = config.signals();
    this.lifetimeMs =
        config.maxLead().minus(config.getShortestRise()).toMillis() + STEEP_ONSET_DETECTION_MS;
    this.minLeadMs = config.minLead().toMillis();
    this.statistics = statistics;
  }

  /** Adds an event's or another controller's warning, or renews the same one if it is open. */
  void addConfirmedWarning(Warning added, long nowMs) {
    for (OpenWarning open : warnings) {
      Warning warning = open.getWarning();
      if (isDuplicate(warning, added)) {
        if (added.event() != null) {
          open.renewAt(Math.max(warning.renewedMs(), added.renewedMs()));
        }
        return;
      }
    }
    addWarning(new OpenWarning(added, true, config, nowMs));
    updateActiveWarnings(nowMs);
  }

  void addEvent(MatchEvent event, long nowMs) {
    recentGoals.removeIf(goal -> nowMs - goal.startMs() > REVERSAL_WINDOW_MS);
    if (event.event() == MatchEventType.GOAL_DISALLOWED) {
      reverseGoal(event.player());
    } else if (event.event() == MatchEventType.GOAL) {
      recordGoal(new Warning(SignalKind.EVENT, event, nowMs, nowMs));
    }
    // A review of an event that is already hedged announces no further burst.
    boolean reviewsOpenEvent =
        event.event() == MatchEventType.VAR_REVIEW
            && warnings.stream()
                .map(OpenWarning::getWarning)
                .anyMatch(
                    warning ->
                        warning.event() != null && nowMs - warning.startMs() <= REVIEW_WINDOW_MS);
    if (config.warningEvents().contains(event.event()) && !reviewsOpenEvent) {
      addConfirmedWarning(new Warning(SignalKind.EVENT, event, nowMs, nowMs), nowMs);
    }
  }

  /** Opens one warning for each firing of a text signal, and keeps it up to date. */
  void addReading(SignalReading reading, long nowMs) {
    firingWarnings
        .values()
        .removeIf(open -> reading.firings().stream().noneMatch(open::isOpenedBy));
    for (TextFiring firing : reading.firings()) {
      OpenWarning open = firingWarnings.get(firing.signal());
      if (open == null) {
        Warning warning = new Warning(firing.signal(), null, firing.startMs(), firing.startMs());
        open = new OpenWarning(warning, statistics.hasDismissedHit(), config, nowMs);
        firingWarnings.put(firing.signal(), open);
        addWarning(open);
      }
      open.addFiring(firing, nowMs);
    }
  }

  /**
   * Closes the oldest warning of each signal, and the text warnings that the burst itself caused.
   * An event that is younger than {@code min_lead} stays open, because its burst is yet to peak.
   */
  void resolveBurst(long onsetMs, long nowMs) {
    warnings.removeIf(
        open ->
            open.getWarning().signal() != SignalKind.EVENT
                && open.getWarning().startMs() >= onsetMs - ONSET_DETECTION_MS);
    List<OpenWarning> candidates =
        warnings.stream()
            .filter(open -> open.getWarning().startMs() <= onsetMs)
            .filter(
                open ->
                    open.getWarning().event() == null
                        || nowMs - open.getWarning().renewedMs() > minLeadMs)
            .toList();
    boolean hedged = candidates.stream().anyMatch(open -> open.isActive(onsetMs));
    Set<SignalKind> resolved = EnumSet.noneOf(SignalKind.class);
    for (OpenWarning open : candidates) {
      if (open.isActive(onsetMs) == hedged && resolved.add(open.getWarning().signal())) {
        warnings.remove(open);
        statistics.recordHit(
            open.getWarning().signal(), onsetMs - open.getWarning().startMs(), hedged);
      }
    }
  }

  void expireWarnings(long nowMs) {
    closeAsFalseAlarms(
        open -> nowMs - open.getWarning().renewedMs() > lifetimeMs && !isFiring(open));
  }

  void updateActiveWarnings(long nowMs) {
    activeWarnings =
        warnings.isEmpty()
            ? List.of()
            : warnings.stream()
                .filter(open -> open.isActive(nowMs))
                .map(OpenWarning::getWarning)
                .toList();
  }

  /** Returns the hedged warnings as of the latest update, oldest first. */
  List<Warning> getActiveWarnings() {
    return activeWarnings;
  }

  private void recordGoal(Warning goal) {
    if (recentGoals.stream().noneMatch(recent -> isDuplicate(recent, goal))) {
      if (recentGoals.size() == MAX_WARNING_COUNT) {
        recentGoals.remove(0);
      }
      recentGoals.add(goal);
    }
  }

  /**
   * Closes the warning of the goal that a {@code goal_disallowed} for {@code player} refers to, and
   * the text warnings that only this goal explains. An ambiguous reversal closes nothing, because
   * the feed may delay or repeat the reversal of an earlier goal.
   */
  private void reverseGoal(@Nullable String player) {
    List<Warning> openEvents =
        warnings.stream()
            .map(OpenWarning::getWarning)
            .filter(open -> open.event() != null)
            .toList();
    List<Warning> candidates =
        Stream.concat(recentGoals.stream(), openEvents.stream())
            .filter(warning -> isGoalOf(warning, player) || isUnnamedGoal(warning))
            .toList();
    if (candidates.isEmpty()) {
      return;
    }
    Warning goal = candidates.get(0);
    // A goal that only another controller saw may have had predecessors.
    if (recentGoals.contains(goal)
        && isGoalOf(goal, player)
        && candidates.stream().allMatch(candidate -> isDuplicate(candidate, goal))) {
      closeAsFalseAlarms(
          open ->
              isCausedBy(open.getWarning(), goal)
                  && openEvents.stream()
                      .filter(other -> !isDuplicate(other, goal))
                      .noneMatch(other -> isCausedBy(open.getWarning(), other)));
    }
  }

  /** Returns whether {@code warning} is a goal of {@code player}; null matches every player. */
  private static boolean isGoalOf(Warning warning, @Nullable String player) {
    MatchEvent event = warning.event();
    return event != null
        && event.event() == MatchEventType.GOAL
        && (player == null || player.isEmpty() || player.equals(event.player()));
  }

  private static boolean isUnnamedGoal(Warning warning) {
    MatchEvent event = warning.event();
    return event != null
        && event.event() == MatchEventType.GOAL
        && (event.player() == null || event.player().isEmpty());
  }

  private static boolean isCausedBy(Warning warning, Warning event) {
    return warning.event() == null
        ? Math.abs(warning.renewedMs() - event.startMs()) <= SAME_INCIDENT_MS
        : isDuplicate(warning, event);
  }

  private static boolean isDuplicate(Warning first, Warning second) {
    return first.signal() == second.signal()
        && Objects.equals(first.event(), second.event())
        && Math.abs(first.startMs() - second.startMs()) <= DUPLICATE_WINDOW_MS;
  }

  private boolean isFiring(OpenWarning open) {
    return firingWarnings.containsValue(open);
  }

  private void closeAsFalseAlarms(Predicate<OpenWarning> condition) {
    for (Iterator<OpenWarning> iterator = warnings.iterator(); iterator.hasNext(); ) {
      OpenWarning open = iterator.next();
      if (condition.test(open)) {
        iterator.remove();
        statistics.recordFalseAlarm(open.getWarning().signal());
      }
    }
  }

  private void addWarning(OpenWarning open) {
    if (warnings.size() == MAX_WARNING_COUNT) {
      // The oldest warning sizes the hedge and the newest one ends it.
      warnings.remove(MAX_WARNING_COUNT / 2);
    }
    warnings.add(open);
    warnings.sort(Comparator.comparingLong(element -> element.getWarning().startMs()));
  }
}
