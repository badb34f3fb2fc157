package dev.headstart.cli;

import static dev.headstart.cli.local.LocalProfile.REFERENCE_BURST_FACTOR;

import dev.headstart.autoscaler.FleetSizing;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.ByteSize;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.Rate;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "plan",
    description = {
      "Prints the fleet, reserve and disks that the ceiling needs, and their cost.",
      "Exits 1 if autoscaler.max_workers cannot reach the ceiling."
    })
final class PlanCommand implements Callable<Integer> {
  @Mixin ConfigOptions configOptions = new ConfigOptions();

  @Option(
      names = "--baseline",
      paramLabel = "RATE",
      description = "The load between bursts (default: 1/15 of the ceiling).")
  @Nullable Rate baselineOption;

  @Option(
      names = "--mean-rate",
      paramLabel = "RATE",
      description = "The mean load over one retention period (default: the baseline).")
  @Nullable Rate meanRateOption;

  @Option(
      names = "--message-size",
      paramLabel = "SIZE",
      description = "The stored size of a message (default: ${DEFAULT-VALUE}).")
  ByteSize messageSize = new ByteSize(80);

  @Option(
      names = "--core-hour-price",
      paramLabel = "PRICE",
      description = "The price of one core for one hour (default: ${DEFAULT-VALUE}).")
  double coreHourPrice = 0.04;

  @Override
  public Integer call() {
    HeadstartConfig config = configOptions.loadConfig();
    Rate ceiling = config.admission().ceiling();
    Rate baseline =
        baselineOption == null
            ? new Rate(ceiling.perSecond() / REFERENCE_BURST_FACTOR)
            : baselineOption;
    if (baseline.perSecond() > ceiling.perSecond()) {
      throw new InvalidInputException(
          "--baseline " + baseline + " exceeds admission.ceiling " + ceiling);
    }
    if (!(coreHourPrice >= 0)) {
      throw new InvalidInputException(
          "--core-hour-price must not be negative, found " + coreHourPrice);
    }
    FleetSizing fleet =
        FleetSizing.compute(
            config.autoscaler(), config.admission(), config.prices(), baseline.perSecond());
    printFleet(config, fleet, baseline);
    printDisks(config, meanRateOption == null ? baseline : meanRateOption);
    if (fleet.reachesCeiling()) {
      return ExitCode.OK;
    }
    System.out.printf(
        Locale.ROOT,
        "%nThe cluster cannot reach its ceiling: autoscaler.max_workers is %d, and %d are needed.%n",
        config.autoscaler().maxWorkers(),
        fleet.peakWorkers());
    return ExitCode.SOFTWARE;
  }

  private void printFleet(HeadstartConfig config, FleetSizing fleet, Rate baseline) {
    AutoscalerConfig autoscaler = config.autoscaler();
    int reservedCount = fleet.hotWorkers() + fleet.warmWorkers();
    System.out.printf(
        Locale.ROOT,
        """
        Ceiling %s, baseline %s, %s per worker.
        Cold start %d s, resume %d s, a warm worker costs %.0f%% of a hot one.

        Worker slots: %d, of which %d are in use between bursts.

        State    Hot   Warm  Billed cores  Cost per hour
        """,
        config.admission().ceiling(),
        baseline,
        autoscaler.workerRate(),
        autoscaler.coldStart().toSeconds(),
        autoscaler.resume().toSeconds(),
        100 * config.prices().warm() / config.prices().hot(),
        fleet.peakWorkers(),
        reservedCount);
    printState("quiet", fleet.hotWorkers(), fleet.warmWorkers(), fleet.quietCores());
    printState(
        "alert",
        fleet.alertHotWorkers(),
        Math.max(0, reservedCount - fleet.alertHotWorkers()),
        fleet.alertCores());
    printState(
        "peak", Math.min(fleet.peakWorkers(), autoscaler.maxWorkers()), 0, fleet.peakCores());
    System.out.printf(
        Locale.ROOT,
        "Billed cores include %.0f broker cores, at %s per core-hour.%n",
        config.prices().brokerCores(),
        coreHourPrice);
  }

  private void printState(String state, int hotCount, int warmCount, double billedCores) {
    System.out.printf(
        Locale.ROOT,
        "%-5s %6d %6d %13.1f %14.2f%n",
        state,
        hotCount,
        warmCount,
        billedCores,
        billedCores * coreHourPrice);
  }

  /** One hot key can put nearly all traffic on any broker, so each disk is sized for all of it. */
  private void printDisks(HeadstartConfig config, Rate meanRate) {
    double retentionSeconds = (double) config.storage().retention().toSeconds();
    long replicaBytes = Math.round(meanRate.perSecond() * retentionSeconds * messageSize.bytes());
    System.out.printf(
        Locale.ROOT,
        """

        Disks, for %.1f h of retention at a mean of %s and %s per message:
          %s in all, on %d replicas
          up to %s on each broker, with storage.min_free_disk
          %s/s of writes on each broker at the ceiling, half of it with fsync
        """,
        retentionSeconds / 3600,
        meanRate,
        messageSize,
        new ByteSize(replicaBytes * ClusterConfig.REPLICA_COUNT),
        ClusterConfig.REPLICA_COUNT,
        new ByteSize(replicaBytes + config.storage().minFreeDisk().bytes()),
        new ByteSize(
            Math.round(2 * config.admission().ceiling().perSecond() * messageSize.bytes())));
  }
}
