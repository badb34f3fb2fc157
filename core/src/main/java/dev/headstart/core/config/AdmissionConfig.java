package dev.headstart.core.config;

import java.time.Duration;

/**
 * The {@code admission} section.
 *
 * @param ceiling highest admitted rate, over all matches and brokers
 * @param deadline time within which an admitted message must be scored
 * @param burstAllowance messages admitted above the ceiling after a lull, as time at the ceiling
 * @param refuseOverCapacity whether to refuse a batch that could not be scored within the deadline
 */
public record AdmissionConfig(
    Rate ceiling, Duration deadline, Duration burstAllowance, boolean refuseOverCapacity) {
  public static final AdmissionConfig DEFAULTS =
      new AdmissionConfig(new Rate(600_000), Duration.ofSeconds(2), Duration.ofSeconds(2), true);

  public AdmissionConfig {
    ConfigChecks.requirePositive(ceiling.perSecond(), "ceiling");
    ConfigChecks.requirePositive(deadline, "deadline");
    ConfigChecks.requirePositive(burstAllowance, "burst_allowance");
  }
}
