package dev.headstart.autoscaler.forecast;

import dev.headstart.autoscaler.signal.SignalKind;
import dev.headstart.autoscaler.signal.SignalReading;
import java.util.List;

/**
 * One match's readings and forecast.
 *
 * @param measuredRate the offered messages per second of the last two seconds, in which no pause is
 *     filled
 * @param forecastRate messages per second that the match needs from the hot pool
 * @param alertSignals the signals that fired during the open alert; empty without an alert
 * @param alertTerms the terms of a text alert, which are users' words
 */
public record MatchForecast(
    String match,
    Phase phase,
    SignalReading signals,
    double measuredRate,
    double forecastRate,
    List<SignalKind> alertSignals,
    List<String> alertTerms) {
  public MatchForecast(
      String match,
      Phase phase,
      SignalReading signals,
      double measuredRate,
      double forecastRate,
      List<SignalKind> alertSignals) {
    this(match, phase, signals, measuredRate, forecastRate, alertSignals, List.of());
  }

  MatchForecast withAlertTerms(List<String> terms) {
    return terms.equals(alertTerms)
        ? this
        : new MatchForecast(match, phase, signals, measuredRate, forecastRate, alertSignals, terms);
  }
}
