package dev.headstart.simulator.cluster;

import dev.headstart.autoscaler.feedback.WorkerRateEstimator;
import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.SimulationConfig;
import dev.headstart.core.config.WarmTier;
import java.util.List;

/**
 * The true behaviour of the simulated machines, resolved from the configuration.
 *
 * @param workerRate mean messages per second of one worker, on texts of the reference length
 * @param coldStartMs from an agent's launch to scoring
 * @param tiers the configured warm tiers, fastest first
 * @param resumeDelaysMs the true resume delay of each tier
 * @param inFlightMs how long a message that does not queue counts as backlog: the part of the
 *     pipeline latency between its admission and its committed score
 */
public record MachineModel(
    double workerRate,
    double textCostShare,
    long coldStartMs,
    List<WarmTier> tiers,
    List<Long> resumeDelaysMs,
    long commandDelayMs,
    long pipelineLatencyMs,
    long inFlightMs) {
  public static MachineModel fromConfig(HeadstartConfig config) {
    SimulationConfig simulation = config.simulation();
    AutoscalerConfig expected = config.autoscaler();
    return new MachineModel(
        expected.workerRate().perSecond() * simulation.workerSpeed(),
        simulation.textCostShare(),
        simulation.coldStart().orElse(expected.coldStart()).toMillis(),
        config.listWarmTiers(),
        config.listWarmTiers().stream()
            .map(tier -> simulation.resume().orElse(tier.resume()).toMillis())
            .toList(),
        simulation.commandDelay().toMillis(),
        simulation.pipelineLatency().toMillis(),
        simulation.pipelineLatency().toMillis() / 2);
  }

  /** Returns the scoring time of a text, as a multiple of that of a reference text. */
  double computeWork(double textBytes) {
    return 1 + textCostShare * (textBytes / WorkerRateEstimator.REFERENCE_TEXT_BYTES - 1);
  }

  /** Returns the index of the tier {@code name}; an unknown name means the first tier. */
  int findTierIndex(String name) {
    for (int index = 1; index < tiers.size(); index++) {
      if (tiers.get(index).name().equals(name)) {
        return index;
      }
    }
    return 0;
  }
}
