package dev.headstart.autoscaler.forecast;

import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.stream.Collectors;

/**
 * The forecast over all matches. Rates are in messages per second.
 *
 * @param phase the most urgent phase of any match
 * @param measuredRate the rate of the last two seconds, as the brokers counted it
 * @param offeredRate the rate of the latest second, with the pauses of producers filled
 * @param baselineRate the recent rate outside bursts
 * @param load the smoothed offered rate
 * @param lastingLoad {@code load} without the part of a burst that is about to decay
 * @param forecastRate the highest rate expected within one resume delay, without the hedge
 * @param inWarnedBurst whether {@code load} includes a burst that began during an alert
 * @param driftDeviation standard deviation of the load's change over 10 s, without bursts
 * @param alertAgeMs age of the oldest open warning, less its signal's extra lead; empty until a
 *     hedge is due
 * @param complete whether every broker's traffic is known
 * @param paused whether producers pause in the matches that have most of the load
 */
public record ClusterForecast(
    Phase phase,
    double measuredRate,
    double offeredRate,
    double baselineRate,
    double load,
    double lastingLoad,
    double forecastRate,
    Rise rise,
    boolean inWarnedBurst,
    double driftDeviation,
    OptionalLong alertAgeMs,
    boolean complete,
    boolean paused,
    List<MatchForecast> matches,
    BurstRoom room) {
  private static final int MAX_DESCRIBED_MATCH_COUNT = 3;

  /** Returns the number of matches with an active warning. */
  public long countAlertedMatches() {
    return matches.stream().filter(match -> !match.alertSignals().isEmpty()).count();
  }

  /** Describes the phase and its causes, as in {@code alert on m1 (keyword, event)}. */
  public String describePhase() {
    String name = phase.name().toLowerCase(Locale.ROOT);
    if (phase == Phase.QUIET || matches.stream().noneMatch(match -> match.phase() == phase)) {
      return name;
    }
    return matches.stream()
        .filter(match -> match.phase() == phase)
        .limit(MAX_DESCRIBED_MATCH_COUNT)
        .map(ClusterForecast::describeMatch)
        .collect(Collectors.joining(", ", name + " on ", ""));
  }

  private static String describeMatch(MatchForecast match) {
    return match.alertSignals().isEmpty()
        ? match.match()
        : match.alertSignals().stream()
            .map(signal -> signal.name().toLowerCase(Locale.ROOT))
            .collect(Collectors.joining(", ", match.match() + " (", ")"));
  }
}
