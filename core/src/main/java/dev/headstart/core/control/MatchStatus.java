package dev.headstart.core.control;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The detectors' view of one match.
 *
 * @param offeredRate messages per second
 * @param signals each signal's strength by name, scaled so that 1 is its firing threshold
 * @param alert whether a warning for this match is in force
 * @param terms the terms of a text alert, which are users' words
 */
public record MatchStatus(
    String match,
    double offeredRate,
    Map<String, Double> signals,
    boolean alert,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> terms) {
  public MatchStatus {
    terms = Objects.requireNonNullElse(terms, List.of());
  }

  public MatchStatus(String match, double offeredRate, Map<String, Double> signals, boolean alert) {
    this(match, offeredRate, signals, alert, List.of());
  }

  public MatchStatus withoutTerms() {
    return new MatchStatus(match, offeredRate, signals, alert);
  }
}
