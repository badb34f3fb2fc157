package dev.headstart.core.config;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.message.MatchEvent;
import dev.headstart.core.message.MatchEventType;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The {@code autoscaler.signals} section.
 *
 * @param sentiment whether a sentiment swing opens an alert
 * @param keywordVelocity whether a rise in the share of any tokens opens an alert
 * @param warningEvents names of the match events that open an alert
 * @param cancelEvents for each event that cancels a warning, the name of the event that it reverses
 * @param ignoredEvents further names that are accepted and have no effect; "*" accepts every name
 * @param keywords words that are also counted together, so that a rise spread over them is detected
 *     sooner; words outside this list are detected too
 * @param minKeywordShare smallest share of a match's messages on a new topic that fires
 * @param noiseMargin multiple of a text test's noise floor, the share of a match's messages on a
 *     new topic at ordinary times, that is added to its thresholds. 0 adds nothing; above 1,
 *     drifting topics cost less but can hide a warning
 * @param warningShare share of a match's messages on a new topic at which a signal is strong
 * @param minWarningDuration time for which a text signal must stay near its peak if its alert is to
 *     last until {@code max_lead}; 0s treats every firing as a full warning
 * @param maxSilence time after a text warning stops firing at which its alert ends. Unset by
 *     default, because a warning that fades before its burst would lose its hedge. Set it, to 10s
 *     for example, if recorded traffic shows that text warnings last until the onset: decoys then
 *     cost less. See journal/hedge.md.
 */
public record SignalsConfig(
    boolean sentiment,
    boolean keywordVelocity,
    List<String> warningEvents,
    Map<String, String> cancelEvents,
    List<String> ignoredEvents,
    List<String> keywords,
    double minKeywordShare,
    double noiseMargin,
    double warningShare,
    Duration minWarningDuration,
    Optional<Duration> maxSilence) {
  public static final SignalsConfig DEFAULTS =
      new SignalsConfig(
          true,
          true,
          List.of(
              "goal", "own_goal", "score_change", "wicket", "red_card", "penalty", "var_review"),
          Map.of("goal_disallowed", "goal"),
          List.of(),
          List.of("goal", "gol", "golazo", "penalty", "penal", "red", "roja", "foul", "scores"),
          0.04,
          1,
          0.1,
          Duration.ofMillis(6500),
          Optional.empty());

  public SignalsConfig {
    warningEvents = warningEvents.stream().map(MatchEvent::normalizeName).toList();
    ignoredEvents = ignoredEvents.stream().map(MatchEvent::normalizeName).toList();
    Map<String, String> reversedNames = new TreeMap<>();
    cancelEvents.forEach(
        (name, reversedName) ->
            reversedNames.put(
                MatchEvent.normalizeName(name), MatchEvent.normalizeName(reversedName)));
    cancelEvents = Collections.unmodifiableMap(reversedNames);
    keywords = List.copyOf(keywords);
    ConfigChecks.require(
        minKeywordShare > 0 && minKeywordShare <= 0.4,
        "min_keyword_share",
        "must be greater than 0 and at most 0.4");
    ConfigChecks.require(
        noiseMargin >= 0 && noiseMargin <= 100, "noise_margin", "must be between 0 and 100");
    ConfigChecks.require(
        warningShare > 0 && warningShare <= 0.8,
        "warning_share",
        "must be greater than 0 and at most 0.8");
  }

  /** The effect of a match event on its match's alert. */
  public enum EventAction {
    WARN,
    CANCEL,
    IGNORE
  }

  /** Returns the action of an event. A name in {@code ignored_events} is ignored in any case. */
  public EventAction getEventAction(String name) {
    if (ignoredEvents.contains(name)) {
      return EventAction.IGNORE;
    }
    if (warningEvents.contains(name)) {
      return EventAction.WARN;
    }
    return cancelEvents.containsKey(name) ? EventAction.CANCEL : EventAction.IGNORE;
  }

  /**
   * Returns whether {@code ignored_events} covers {@code name}, so that it has no effect at all.
   */
  public boolean isEventIgnored(String name) {
    return ignoredEvents.contains(name)
        || (getEventAction(name) == EventAction.IGNORE
            && Stream.of(MatchEventType.values())
                .noneMatch(type -> type.getWireName().equals(name)));
  }

  /** Throws {@link InvalidInputException} unless {@code name} is standard or configured. */
  public void checkEventName(String name) {
    Set<String> names = new TreeSet<>(warningEvents);
    names.addAll(cancelEvents.keySet());
    names.addAll(ignoredEvents);
    Stream.of(MatchEventType.values()).map(MatchEventType::getWireName).forEach(names::add);
    if (!names.contains(name) && !ignoredEvents.contains("*")) {
      throw new InvalidInputException(
          "unknown event '"
              + name
              + "'; expected one of "
              + names
              + ". Add other names to warning_events, cancel_events or ignored_events in"
              + " autoscaler.signals");
    }
  }
}
