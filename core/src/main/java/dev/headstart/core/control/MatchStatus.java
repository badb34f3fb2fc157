package dev.headstart.core.control;

import java.util.Map;

/**
 * The detectors' view of one match.
 *
 * @param offeredRate messages per second
 * @param signals each signal's strength by name, scaled so that 1 is its firing threshold
 * @param alert whether a warning for this match is in force
 */
public record MatchStatus(
    String match, double offeredRate, Map<String, Double> signals, boolean alert) {}
