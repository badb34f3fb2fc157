package dev.headstart.autoscaler;

import dev.headstart.autoscaler.feedback.LearnedValues;
import dev.headstart.autoscaler.forecast.ClusterForecast;
import dev.headstart.autoscaler.function.FunctionDecision;
import dev.headstart.autoscaler.function.FunctionTier;
import dev.headstart.autoscaler.function.FunctionTierState;
import dev.headstart.autoscaler.pool.PoolTarget;
import dev.headstart.autoscaler.pool.ReserveHolds;
import dev.headstart.core.config.HeadstartConfig;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Connects a {@link FunctionTier} to the autoscaler. For instances that are billed while they
 * exist, it runs a second {@link CapacityPolicy}, in which a start takes the role of a resume. Not
 * thread-safe.
 */
final class FunctionPolicy {
  private final FunctionTier tier;
  private final ReserveHolds elasticHolds;
  private final Optional<CapacityPolicy> elasticPolicy;

  FunctionPolicy(HeadstartConfig config) {
    tier = new FunctionTier(config);
    elasticHolds = new ReserveHolds(config.autoscaler().idleTimeout().toMillis());
    elasticPolicy =
        FunctionTier.createElasticConfig(config)
            .map(elastic -> new CapacityPolicy(elastic, elasticHolds));
  }

  FunctionTier getTier() {
    return tier;
  }

  void adoptState(AutoscalerState state, List<PastEvent> handledEvents, long nowMs) {
    tier.adoptState(
        Objects.requireNonNullElse(state.functions(), FunctionTierState.INITIAL), nowMs);
    elasticHolds.restoreHolds(state.idleMs(), state.coverHoldMs(), !state.warnings().isEmpty());
    elasticPolicy.ifPresent(policy -> handledEvents.forEach(policy::restoreEvent));
  }

  /** {@code inputs} gave {@code poolTarget}. */
  FunctionDecision decide(
      CapacityPolicy.Inputs inputs,
      PoolTarget poolTarget,
      double peakRate,
      boolean reserveNeeded,
      long nowMs) {
    Observation observation = inputs.observation();
    ClusterForecast forecast = inputs.forecast();
    return tier.decide(
        new FunctionTier.Inputs(
            poolTarget,
            elasticPolicy
                .map(policy -> policy.chooseTarget(replaceDelay(inputs), nowMs))
                .orElse(null),
            inputs.fleet(),
            inputs.learned(),
            forecast.complete() ? forecast.load() : Double.NaN,
            inputs.ceiling(),
            peakRate,
            forecast.countAlertedMatches(),
            reserveNeeded,
            observation.wallClockMs()),
        nowMs);
  }

  private CapacityPolicy.Inputs replaceDelay(CapacityPolicy.Inputs inputs) {
    LearnedValues learned = inputs.learned();
    long delayMs = tier.getDelayMs();
    return new CapacityPolicy.Inputs(
        inputs.observation(),
        inputs.forecast(),
        new LearnedValues(
            learned.workerRate(),
            learned.coldStartMs(),
            delayMs,
            Map.of(FunctionTier.TIER_NAME, delayMs),
            0,
            learned.rampMs(),
            learned.traffic()),
        inputs.fleet(),
        inputs.ceiling(),
        inputs.functionCapacity(),
        inputs.elapsedMs());
  }
}
