package dev.headstart.core.config;

import java.time.Duration;
import java.util.Optional;

/**
 * The {@code simulation} section: how the simulated machines really behave. The controller is told
 * only the {@code autoscaler} section, so a difference between the two tests its feedback loop.
 *
 * @param workerSpeed the workers' true mean rate, as a multiple of {@code autoscaler.worker_rate}
 * @param rateSpread the fastest worker's rate divided by the slowest one's
 * @param coldStart the true time from launch to scoring; by default {@code autoscaler.cold_start}
 * @param resume the true time from resume to scoring; by default {@code autoscaler.resume}
 * @param resumeFailureShare the share of resumes that hang, billed, until the two-minute rule ends
 *     them
 * @param pipelineLatency a message's latency without queueing: batching, replication, scoring,
 *     delivery
 * @param commandDelay the time from a decision until an agent acts on it
 * @param seed selects the workers' rates and the failing resumes
 */
public record SimulationConfig(
    double workerSpeed,
    double rateSpread,
    Optional<Duration> coldStart,
    Optional<Duration> resume,
    double resumeFailureShare,
    Duration pipelineLatency,
    Duration commandDelay,
    long seed) {
  public static final SimulationConfig DEFAULTS =
      new SimulationConfig(
          1,
          1,
          Optional.empty(),
          Optional.empty(),
          0,
          Duration.ofMillis(200),
          Duration.ofMillis(100),
          1);

  public SimulationConfig {
    ConfigChecks.requirePositive(workerSpeed, "worker_speed");
    ConfigChecks.require(rateSpread >= 1, "rate_spread", "must be at least 1");
    ConfigChecks.requireFraction(resumeFailureShare, "resume_failure_share");
  }
}
