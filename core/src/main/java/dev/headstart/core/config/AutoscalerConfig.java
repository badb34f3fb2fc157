package dev.headstart.core.config;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/**
 * The {@code autoscaler} section. The defaults are the reference parameters.
 *
 * @param policy "signal", or "feedback" to ignore every leading signal
 * @param workerRate expected rate of one worker, used until real rates are measured
 * @param minWorkers hot workers that remain without any traffic
 * @param maxWorkers upper bound of all pools together
 * @param maxWarmWorkers upper bound of the warm pool; 0 disables it
 * @param coldStart expected time from launch to scoring, used until it is measured
 * @param resume expected time from resume to scoring, used until it is measured
 * @param headroom hot capacity above the load outside alerts, as a fraction of the load
 * @param reserveHeadroom hot plus warm capacity above the ceiling, as a fraction of the ceiling
 * @param zoneCover where the workers are held that replace a lost zone's, if the agents have zones.
 *     "hot" also spares the refusals of one resume delay, and is not the default because it raises
 *     every pool by half in three zones; set it if a zone's loss must refuse nothing. See
 *     journal/zone-cover.md.
 * @param alertHedge multiplier of the hedge that is held during an alert
 * @param standingHedge multiplier of the hedge that is held whenever a match is live. At 1, a burst
 *     without a warning is scored on time without refusals. It is 0 by default because it about
 *     doubles the cost of a night; set it when such a burst must not be refused. See
 *     journal/hedge.md.
 * @param unwarnedRise the rise within 10 s that is covered without a warning on volatile traffic,
 *     as a fraction of the ceiling; 0 also disables learning from such rises. See
 *     journal/unwarned-rises.md.
 * @param maxPeak highest expected total rate, which sizes the hedge and the reserve; by default the
 *     ceiling
 * @param maxBurstRatio highest expected peak of a match, as a multiple of its rate at the warning.
 *     It halves the cost of a night of hundreds of matches. There is none by default, because a
 *     burst above it is partly refused; set it above the largest ratio of your past nights. See
 *     journal/many-matches.md.
 * @param minRamp shortest expected time from a burst's onset to the ceiling, on a ramp that begins
 *     at twice the linear slope
 * @param maxRamp longest expected time from the onset to the peak of a burst with {@code minLead}
 * @param minLead shortest expected time from a warning to its burst's peak
 * @param maxLead longest expected time from a warning to its burst's peak
 * @param signalLeads {@code minLead} of the signals that warn earlier, by {@code keyword}, {@code
 *     sentiment} or the name of an event
 * @param failoverStall time for which one failover stops scoring; every plan leaves room for it
 * @param idleTimeout time without traffic, events or fixtures after which the reserve is released;
 *     a standby remains unless a fixture is scheduled
 * @param signals the detectors
 */
public record AutoscalerConfig(
    Policy policy,
    Rate workerRate,
    int minWorkers,
    int maxWorkers,
    int maxWarmWorkers,
    Duration coldStart,
    Duration resume,
    double headroom,
    double reserveHeadroom,
    ZoneCover zoneCover,
    double alertHedge,
    double standingHedge,
    double unwarnedRise,
    Optional<Rate> maxPeak,
    Optional<Double> maxBurstRatio,
    Duration minRamp,
    Duration maxRamp,
    Duration minLead,
    Duration maxLead,
    Map<String, Duration> signalLeads,
    Duration failoverStall,
    Duration idleTimeout,
    SignalsConfig signals) {
  public static final AutoscalerConfig DEFAULTS =
      new AutoscalerConfig(
          Policy.SIGNAL,
          new Rate(1000),
          2,
          1000,
          1000,
          Duration.ofSeconds(60),
          Duration.ofSeconds(10),
          0.1,
          0.05,
          ZoneCover.WARM,
          1,
          0,
          0.25,
          Optional.empty(),
          Optional.empty(),
          Duration.ofSeconds(10),
          Duration.ofSeconds(20),
          Duration.ofSeconds(30),
          Duration.ofSeconds(90),
          Map.of(),
          Duration.ofMillis(600),
          Duration.ofMinutes(20),
          SignalsConfig.DEFAULTS);

  /** How the fleet prepares for the loss of a zone. */
  public enum ZoneCover {
    /** Workers are only spread over the zones. */
    NONE,
    /** The other zones' hot and warm workers suffice for the peak. */
    WARM,
    /** Each pool keeps its planned capacity without any one zone. */
    HOT
  }

  /** The inputs from which capacity is planned. */
  public enum Policy {
    /** Leading signals, the offered rate and the backlog. */
    SIGNAL,
    /** The offered rate and the backlog only. */
    FEEDBACK
  }

  public AutoscalerConfig {
    ConfigChecks.requirePositive(workerRate.perSecond(), "worker_rate");
    ConfigChecks.requirePositive(minWorkers, "min_workers");
    ConfigChecks.require(
        maxWorkers >= minWorkers,
        "max_workers",
        "must be at least min_workers (" + minWorkers + ")");
    ConfigChecks.require(maxWarmWorkers >= 0, "max_warm_workers", "must not be negative");
    ConfigChecks.require(headroom >= 0 && headroom <= 100, "headroom", "must be between 0 and 100");
    ConfigChecks.requireFraction(reserveHeadroom, "reserve_headroom");
    ConfigChecks.require(
        alertHedge >= 0 && alertHedge <= 2, "alert_hedge", "must be between 0 and 2");
    ConfigChecks.require(
        standingHedge >= 0 && standingHedge <= 2, "standing_hedge", "must be between 0 and 2");
    AgentConfig.requireAssignableDelay(coldStart, "cold_start");
    AgentConfig.requireAssignableDelay(resume, "resume");
    ConfigChecks.requirePositive(minRamp, "min_ramp");
    ConfigChecks.requirePositive(maxRamp, "max_ramp");
    ConfigChecks.requireFraction(unwarnedRise, "unwarned_rise");
    maxPeak.ifPresent(rate -> ConfigChecks.requirePositive(rate.perSecond(), "max_peak"));
    maxBurstRatio.ifPresent(
        ratio ->
            ConfigChecks.require(
                ratio > 1 && Double.isFinite(ratio),
                "max_burst_ratio",
                "must be a number above 1, found " + ratio));
    ConfigChecks.requirePositive(minLead, "min_lead");
    ConfigChecks.require(
        maxLead.compareTo(minLead) >= 0
            && (maxLead.compareTo(minRamp) > 0 || maxLead.compareTo(maxRamp) > 0),
        "max_lead",
        "must be at least min_lead and longer than min_ramp or max_ramp");
    ConfigChecks.require(
        signalLeads.values().stream()
            .allMatch(lead -> lead.compareTo(minLead) >= 0 && lead.compareTo(maxLead) <= 0),
        "signal_leads",
        "must be between min_lead and max_lead");
    ConfigChecks.requirePositive(idleTimeout, "idle_timeout");
  }

  /** Returns by how much {@code signal} warns earlier than {@code minLead}. */
  public long getExtraLeadMs(String signal) {
    return Math.max(0, signalLeads.getOrDefault(signal, minLead).minus(minLead).toMillis());
  }

  /** Returns the shortest time from an onset to its peak. A ramp may end below the ceiling. */
  public Duration getShortestRise() {
    return minRamp.compareTo(maxRamp) < 0 ? minRamp : maxRamp;
  }
}
