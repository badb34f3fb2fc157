package dev.headstart.autoscaler;

import dev.headstart.autoscaler.feedback.LearnedValues;
import dev.headstart.autoscaler.feedback.SignalOutcome;
import dev.headstart.autoscaler.forecast.Warning;
import dev.headstart.autoscaler.function.FunctionTierState;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a new controller needs to continue its predecessor's alerts, holds and learning.
 *
 * <p>Times are relative to the moment of saving, so the controllers' clocks need not agree.
 * Detector baselines are not saved; they are relearned within seconds.
 *
 * @param warnings the open warnings by match
 * @param bursting whether any match's rate is rising
 * @param idleMs time since a match was last live
 * @param coverHoldMs how much longer workers that do not fit in the warm pool stay hot
 * @param learned the measured values, or null to start from the configuration
 * @param wallClockMs Unix time of the saving, from which {@code learned} ages; 0 in release 0.2
 * @param resetId the {@link RuntimeSettings#resetId} since which {@code learned} was measured
 * @param functions null without a function tier
 */
public record AutoscalerState(
    Map<String, List<Warning>> warnings,
    boolean bursting,
    long idleMs,
    long coverHoldMs,
    @Nullable LearnedValues learned,
    List<SignalOutcome> signalOutcomes,
    long wallClockMs,
    long resetId,
    @Nullable FunctionTierState functions) {
  public static final AutoscalerState INITIAL =
      new AutoscalerState(Map.of(), false, 0, 0, null, List.of(), 0, 0, null);
}
