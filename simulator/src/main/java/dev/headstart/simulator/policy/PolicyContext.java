package dev.headstart.simulator.policy;

import dev.headstart.autoscaler.FleetSizing;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.simulator.cluster.MachineModel;
import dev.headstart.simulator.traffic.Workload;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What a policy is built from.
 *
 * @param values the parameters that differ from the policy's defaults
 */
public record PolicyContext(Workload workload, HeadstartConfig config, Map<String, Double> values) {
  double getValue(Parameter parameter, double defaultValue) {
    return values.getOrDefault(parameter.name(), defaultValue);
  }

  long getMillis(Parameter parameter, double defaultSeconds) {
    return Math.round(1000 * getValue(parameter, defaultSeconds));
  }

  /** Baselines are given the true rates and delays, which the production policy has to learn. */
  MachineModel getMachines() {
    return MachineModel.fromConfig(config);
  }

  /** Returns the fleet for the ceiling, with the same headroom as the production reserve. */
  int countPeakWorkers() {
    double peakCapacity =
        FleetSizing.addZoneCover(
            config,
            FleetSizing.getPeakCapacity(
                config.autoscaler(), config.admission().ceiling().perSecond()));
    return Math.min(
        config.autoscaler().maxWorkers(),
        (int) Math.ceil(peakCapacity / getMachines().workerRate() - 1e-6));
  }

  /** Returns the workers that the opening rate keeps fully busy. */
  double getOpeningLoad() {
    return workload.getOpeningRate() / getMachines().workerRate();
  }

  /**
   * Returns how long the whole fleet takes to become hot: a resume if the warm pool can hold it.
   */
  long getScaleUpDelayMs() {
    MachineModel machines = getMachines();
    int[] counts = new ReserveLayout(this).distributeWorkers(countPeakWorkers());
    return Arrays.stream(counts).sum() == countPeakWorkers()
        ? getResumeDelayMs()
        : machines.commandDelayMs() + machines.coldStartMs();
  }

  /** Returns the time from a decision until the slowest tier in use has resumed. */
  long getResumeDelayMs() {
    int[] counts = new ReserveLayout(this).distributeWorkers(countPeakWorkers());
    int tierIndex =
        IntStream.range(0, counts.length).filter(index -> counts[index] > 0).max().orElse(0);
    MachineModel machines = getMachines();
    return machines.commandDelayMs() + machines.resumeDelaysMs().get(tierIndex);
  }

  Parameter createMinWorkersParameter() {
    return Parameter.ofRange("min_workers", 1, countPeakWorkers(), 1);
  }
}
