package dev.headstart.cli.local;

import dev.headstart.autoscaler.FleetSizing;
import dev.headstart.core.config.HeadstartConfig;

/** The starting configurations of a cluster on one machine. */
public enum LocalProfile {
  /** The real model on three quarters of the cores, with no added delays. */
  MACHINE,
  /** The real model with the reference delays, rate-capped so that a 15x burst fits the machine. */
  DEMO,
  /** The reference parameters, with {@code paced} workers. */
  REFERENCE;

  /** The ratio of the reference ceiling to the reference baseline. */
  public static final int REFERENCE_BURST_FACTOR = 15;

  /**
   * Sets {@link #MACHINE}'s {@code admission.ceiling} and initial {@code autoscaler.worker_rate}.
   * It is far below the default scorer's rate; the controller learns that rate, but the ceiling
   * stays.
   */
  private static final int MACHINE_RATE_PER_CORE = 500;

  /** Leaves most of each core to the brokers and the replayer. */
  private static final int DEMO_RATE_PER_CORE = 200;

  /** Returns the configuration for a machine with {@code coreCount} cores. */
  public HeadstartConfig createConfig(int coreCount) {
    return SmallMachine.adjustConfig(createBaseConfig(coreCount), coreCount);
  }

  private HeadstartConfig createBaseConfig(int coreCount) {
    return switch (this) {
      case MACHINE ->
          createFleetConfig(Math.max(2, coreCount * 3 / 4), MACHINE_RATE_PER_CORE)
              .with("autoscaler.cold_start", "3s")
              .with("autoscaler.resume", "1s");
      case DEMO -> {
        int workerCount = Math.max(8, Math.min(32, 4 * coreCount));
        // Brokers and the replayer need more than a core even at a low rate.
        double workerCores = Math.max(0.5, Math.min(coreCount, workerCount) - 1.25);
        int workerRate = (int) (DEMO_RATE_PER_CORE * workerCores / workerCount);
        // On a busy machine, a worker's measured rate is up to a tenth below its cap.
        yield addReferenceDelays(createFleetConfig(workerCount, workerRate))
            .with("worker.max_rate", Math.ceil(1.1 * workerRate) + "/s");
      }
      case REFERENCE ->
          addReferenceDelays(HeadstartConfig.DEFAULTS)
              .with("worker.scorer", "paced")
              .with(
                  "agent.slots",
                  String.valueOf(HeadstartConfig.DEFAULTS.autoscaler().maxWorkers()));
    };
  }

  /**
   * Returns a fleet of workers that are capped at {@code workerRate}, and the ceiling it covers.
   */
  public static HeadstartConfig createCappedFleetConfig(int workerCount, int workerRate) {
    return createFleetConfig(workerCount, workerRate).with("worker.max_rate", workerRate + "/s");
  }

  private static HeadstartConfig createFleetConfig(int workerCount, int workerRate) {
    HeadstartConfig base = HeadstartConfig.DEFAULTS;
    double coveredRate =
        workerCount * workerRate / FleetSizing.getPeakCapacity(base.autoscaler(), 1);
    return base.with("agent.slots", String.valueOf(workerCount))
        .with("autoscaler.worker_rate", workerRate + "/s")
        .with("admission.ceiling", Math.floor(coveredRate / 10) * 10 + "/s")
        .with("prices.broker_cores", String.valueOf(base.cluster().brokers().size()));
  }

  /**
   * Adds the reference delays, and a hot floor that scores the baseline: a trace opens at that rate
   * with no warning, sooner than a warm worker could resume.
   */
  private static HeadstartConfig addReferenceDelays(HeadstartConfig config) {
    double baselineRate = config.admission().ceiling().perSecond() / REFERENCE_BURST_FACTOR;
    FleetSizing fleet = FleetSizing.compute(config, baselineRate);
    return config
        .with("agent.cold_start_delay", "60s")
        .with("agent.resume_delay", "10s")
        .with("autoscaler.min_workers", String.valueOf(fleet.hotWorkers()));
  }
}
