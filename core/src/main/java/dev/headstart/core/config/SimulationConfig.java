package dev.headstart.core.config;

import java.time.Duration;
import java.util.Optional;

/**
 * The {@code simulation} section: how the simulated machines really behave. The controller is told
 * only the {@code autoscaler} section, so a difference between the two tests its feedback loop.
 *
 * @param workerSpeed the workers' true mean rate, as a multiple of {@code autoscaler.worker_rate}
 * @param rateSpread the fastest worker's rate divided by the slowest one's
 * @param textCostShare the share of a 75-byte text's scoring time that is proportional to its
 *     length. The reference worker and the paced scorer have 0; set 0.85 to model the default
 *     scorer (journal/capacity-in-work.md).
 * @param coldStart the true time from launch to scoring; by default {@code autoscaler.cold_start}
 * @param resume the true time from resume to scoring, in every tier; by default the configured one
 * @param resumeFailureShare the share of resumes that hang, billed, until the two-minute rule ends
 *     them
 * @param pipelineLatency a message's latency without queueing: batching, replication, scoring,
 *     delivery
 * @param commandDelay the time from a decision until an agent acts on it
 * @param startRate the refill rate of the provider's token bucket for resumes of hibernated and
 *     stopped machines; by default they are not limited
 * @param startBurst the size of that bucket
 * @param machineCount the machines over which workers are spread; by default each has its own
 * @param machineFailure when the machine with the most hot workers fails, from the trace's start
 * @param zoneCount the zones over which workers are spread; with 1, the agents have no zone
 * @param zoneFailure when the zone with the most hot workers is lost for good, from the trace's
 *     start. Scoring then stops for 2 s, and every launch is refused for two minutes.
 * @param failoverStall how long scoring stops in every burst, when its backlog is largest
 * @param seed selects the workers' rates and the failing resumes
 */
public record SimulationConfig(
    double workerSpeed,
    double rateSpread,
    double textCostShare,
    Optional<Duration> coldStart,
    Optional<Duration> resume,
    double resumeFailureShare,
    Duration pipelineLatency,
    Duration commandDelay,
    Optional<Rate> startRate,
    int startBurst,
    Optional<Integer> machineCount,
    Optional<Duration> machineFailure,
    int zoneCount,
    Optional<Duration> zoneFailure,
    Duration failoverStall,
    SimulatedProviderConfig functions,
    long seed) {
  public static final SimulationConfig DEFAULTS =
      new SimulationConfig(
          1,
          1,
          0,
          Optional.empty(),
          Optional.empty(),
          0,
          Duration.ofMillis(200),
          Duration.ofMillis(100),
          Optional.empty(),
          1000,
          Optional.empty(),
          Optional.empty(),
          1,
          Optional.empty(),
          AutoscalerConfig.DEFAULTS.failoverStall(),
          SimulatedProviderConfig.DEFAULTS,
          1);

  public SimulationConfig {
    ConfigChecks.requirePositive(workerSpeed, "worker_speed");
    ConfigChecks.require(rateSpread >= 1, "rate_spread", "must be at least 1");
    ConfigChecks.requireFraction(resumeFailureShare, "resume_failure_share");
    ConfigChecks.require(
        textCostShare >= 0 && textCostShare < 1,
        "text_cost_share",
        "must be at least 0 and below 1");
    startRate.ifPresent(rate -> ConfigChecks.requirePositive(rate.perSecond(), "start_rate"));
    ConfigChecks.requirePositive(startBurst, "start_burst");
    ConfigChecks.require(
        machineCount.map(count -> count >= 2 && count <= 10_000).orElse(true),
        "machine_count",
        "must be between 2 and 10000");
    ConfigChecks.require(
        zoneCount >= 1 && zoneCount <= 20, "zone_count", "must be between 1 and 20");
    ConfigChecks.require(
        machineCount.orElse(zoneCount) >= zoneCount, "zone_count", "must not exceed machine_count");
    ConfigChecks.require(
        zoneFailure.isEmpty() || zoneCount > 1, "zone_failure", "needs a zone_count of at least 2");
  }
}
