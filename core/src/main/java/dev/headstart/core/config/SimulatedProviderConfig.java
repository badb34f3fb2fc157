package dev.headstart.core.config;

import java.time.Duration;
import java.util.Optional;

/**
 * The {@code simulation.functions} section: how the simulated provider of functions differs from
 * what the {@code functions} section expects.
 *
 * @param faultTime from when {@code start}, {@code maxInstances} and {@code refusesStarts} apply
 * @param start the true start time of an instance
 * @param maxInstances the true limit, beyond which calls are throttled
 * @param lifetime the mean time after which the provider reclaims an instance
 * @param reclaimTime when the provider reclaims every instance at once
 */
public record SimulatedProviderConfig(
    Duration faultTime,
    Optional<Duration> start,
    Optional<Integer> maxInstances,
    boolean refusesStarts,
    Optional<Duration> lifetime,
    Optional<Duration> reclaimTime) {
  public static final SimulatedProviderConfig DEFAULTS =
      new SimulatedProviderConfig(
          Duration.ZERO,
          Optional.empty(),
          Optional.empty(),
          false,
          Optional.of(Duration.ofHours(2)),
          Optional.empty());

  public SimulatedProviderConfig {
    ConfigChecks.require(maxInstances.orElse(0) >= 0, "max_instances", "must not be negative");
    lifetime.ifPresent(duration -> ConfigChecks.requirePositive(duration, "lifetime"));
  }
}
