package dev.headstart.simulator.cluster;

import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.SimulationConfig;

/**
 * The true behaviour of the simulated machines, resolved from the configuration.
 *
 * @param coldStartMs from an agent's launch to scoring
 * @param inFlightMs how long a message that does not queue counts as backlog: the part of the
 *     pipeline latency between its admission and its committed score
 */
public record MachineModel(
    double workerRate,
    long coldStartMs,
    long resumeMs,
    long commandDelayMs,
    long pipelineLatencyMs,
    long inFlightMs) {
  public static MachineModel fromConfig(HeadstartConfig config) {
    SimulationConfig simulation = config.simulation();
    AutoscalerConfig expected = config.autoscaler();
    return new MachineModel(
        expected.workerRate().perSecond() * simulation.workerSpeed(),
        simulation.coldStart().orElse(expected.coldStart()).toMillis(),
        simulation.resume().orElse(expected.resume()).toMillis(),
        simulation.commandDelay().toMillis(),
        simulation.pipelineLatency().toMillis(),
        simulation.pipelineLatency().toMillis() / 2);
  }
}
