package dev.headstart.cli;

import static dev.headstart.cli.local.LocalProfile.REFERENCE_BURST_FACTOR;

import dev.headstart.autoscaler.FleetSizing;
import dev.headstart.cli.common.ConfigOptions;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.ByteSize;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.Rate;
import dev.headstart.core.config.ReplicationConfig;
import dev.headstart.core.config.WarmTier;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "plan",
    description = {
      "Prints the fleet, reserve, brokers and disks that the ceiling needs, and a month's cost of each shipped deployment.",
      "Exits 1 if max_workers cannot reach the ceiling, or the simulated night misses the contract."
    })
final class PlanCommand implements Callable<Integer> {
  /** Whole segments expire, and each spans up to an eighth of the retention. */
  private static final double RETENTION_OVERSHOOT = 1.125;

  /** A Raft log also holds the current snapshot interval and part of an older one. */
  private static final int PARTIAL_SNAPSHOT_INTERVALS = 2;

  /** The fields that the output adds to a message's line. */
  private static final int OUTPUT_FIELD_BYTES = 100;

  /** The series store this much for each player and second with a message. */
  private static final int SERIES_ROW_BYTES = 35;

  private static final double HISTORY_BYTES_PER_SECOND = 50e6 / Duration.ofDays(1).toSeconds();

  @Spec @Nullable CommandSpec spec;

  @Mixin ConfigOptions configOptions = new ConfigOptions();

  @Mixin NightCostEstimate night = new NightCostEstimate();
  @Mixin MonthCostEstimate month = new MonthCostEstimate();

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
      names = "--players",
      paramLabel = "COUNT",
      description =
          "The mean number of players, over all matches, who get a message in one second (default: ${DEFAULT-VALUE}).")
  int playerCount = 90;

  @Option(
      names = "--message-size",
      paramLabel = "SIZE",
      description = "The size of a compressed message and its score (default: ${DEFAULT-VALUE}).")
  ByteSize messageSize = new ByteSize(64);

  @Option(
      names = "--line-size",
      paramLabel = "SIZE",
      description = "The size of a message as a line of JSON (default: ${DEFAULT-VALUE}).")
  ByteSize lineSize = new ByteSize(140);

  @Option(
      names = "--core-hour-price",
      paramLabel = "PRICE",
      description = "The price of one core for one hour (default: ${DEFAULT-VALUE}).")
  double coreHourPrice = 0.04;

  @Option(
      names = "--disk-month-price",
      paramLabel = "PRICE",
      description = "The price of one GiB of disk for one month (default: ${DEFAULT-VALUE}).")
  double diskMonthPrice = 0.08;

  @Override
  public Integer call() {

    HeadstartConfig config = month.applyZones(configOptions.loadConfig());
    Rate ceiling = config.admission().ceiling();
    Rate baseline =
        baselineOption == null
            ? new Rate(ceiling.perSecond() / REFERENCE_BURST_FACTOR)
            : baselineOption;
    if (baseline.perSecond() > ceiling.perSecond()) {
      throw new InvalidInputException(
          "--baseline " + baseline + " exceeds admission.ceiling " + ceiling);
    }
    if (playerCount < 1) {
      throw new InvalidInputException("--players must be at least 1, found " + playerCount);
    }
    checkPrice("--core-hour-price", coreHourPrice);
    checkPrice("--disk-month-price", diskMonthPrice);
    night.checkOptions();
    month.checkOptions(night.duration);
    FleetSizing fleet = FleetSizing.compute(config, baseline.perSecond());
    NightCostEstimate.Estimate estimate = night.estimateCost(config, baseline, coreHourPrice);
    printFleet(config, fleet, baseline);
    getOutput().printf("%n%s%n", estimate.description());
    getOutput()
        .printf("%n%s%n", BrokerSizing.compute(config).describeSize(config.prices().brokerCores()));
    double diskCost = printDisks(config, meanRateOption == null ? baseline : meanRateOption);
    printNetwork(ceiling, config.cluster().replicas() - 1);
    MonthCostEstimate.Inputs inputs =
        new MonthCostEstimate.Inputs(
            estimate.night(),
            coreHourPrice,
            diskCost,
            (config.cluster().replicas() - 1.0) * messageSize.bytes(),
            3.0 * lineSize.bytes() + OUTPUT_FIELD_BYTES);
    getOutput()
        .printf(
            "%n%s%n",
            month.describeMonth(
                estimate.configured().trial().config(),
                inputs,
                estimate.configured(),
                estimate.peakFleet()));
    if (fleet.reachesCeiling()) {
      return estimate.configured().contractHeld() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
    getOutput()
        .printf(
            Locale.ROOT,
            "%nThe cluster cannot reach its ceiling: autoscaler.max_workers is %d, and %d are needed.%n",
            config.autoscaler().maxWorkers(),
            fleet.peakWorkers());
    return ExitCode.SOFTWARE;
  }

  static void checkPrice(String option, double price) {
    if (!(price >= 0)) {
      throw new InvalidInputException(option + " must not be negative, found " + price);
    }
  }

  private void printFleet(HeadstartConfig config, FleetSizing fleet, Rate baseline) {
    AutoscalerConfig autoscaler = config.autoscaler();
    int reservedCount = fleet.hotWorkers() + fleet.warmWorkers();
    getOutput()
        .printf(
            Locale.ROOT,
            """
        Ceiling %s, baseline %s, %s per worker.
        Cold start %d s. Warm tiers:
          %s

        Worker slots: %d, of which %d are in use between bursts.

        State    Hot   Warm  Billed cores  Cost per hour
        """,
            config.admission().ceiling(),
            baseline,
            autoscaler.workerRate(),
            autoscaler.coldStart().toSeconds(),
            config.listWarmTiers().stream()
                .map(WarmTier::describeTier)
                .collect(Collectors.joining("\n  ")),
            Math.max(fleet.peakWorkers(), reservedCount),
            reservedCount);
    printState("quiet", fleet.hotWorkers(), fleet.warmWorkers(), fleet.quietCores());
    printState(
        "alert",
        fleet.alertHotWorkers(),
        Math.max(0, reservedCount - fleet.alertHotWorkers()),
        fleet.alertCores());
    printState(
        "peak",
        Math.min(fleet.peakWorkers(), autoscaler.maxWorkers()),
        Math.max(0, reservedCount - fleet.peakWorkers()),
        fleet.peakCores());
    printZones(config, fleet, reservedCount);
    if (config.functions().isEnabled()) {
      getOutput()
          .printf(
              "Functions (%s) %s.%n",
              config.functions().describeTier(),
              fleet.functions().reliedCapacity() > 0
                  ? "score the bursts; "
                      + fleet.functions().quietInstances()
                      + " instances are ready between them"
                  : "are not used, because the pools are cheaper");
    }
    getOutput()
        .printf(
            Locale.ROOT,
            "Billed cores include %.0f broker cores, at %s per core-hour.%n",
            config.prices().brokerCores(),
            coreHourPrice);
  }

  private void printZones(HeadstartConfig config, FleetSizing fleet, int reservedCount) {
    int zoneCount = config.simulation().zoneCount();
    if (zoneCount == 1) {
      return;
    }
    int zoneWorkerCount = (reservedCount + zoneCount - 1) / zoneCount;
    int survivorCount = reservedCount - zoneWorkerCount;
    double survivingCapacity =
        survivorCount * config.autoscaler().workerRate().perSecond()
            + fleet.functions().reliedCapacity();
    getOutput()
        .printf(
            "Each of %d zones needs %d slots. After the loss of one, %d workers remain%s.%n",
            zoneCount,
            zoneWorkerCount,
            survivorCount,
            survivingCapacity
                    >= config
                        .autoscaler()
                        .maxPeak()
                        .orElse(config.admission().ceiling())
                        .perSecond()
                ? ""
                : ", which CANNOT score the peak: see autoscaler.max_workers and autoscaler.zone_cover");
  }

  private void printState(String state, int hotCount, int warmCount, double billedCores) {
    getOutput()
        .printf(
            Locale.ROOT,
            "%-5s %6d %6d %13.1f %14.2f%n",
            state,
            hotCount,
            warmCount,
            billedCores,
            billedCores * coreHourPrice);
  }

  /**
   * One hot key can put nearly all traffic on any broker, so each disk is sized for all of it.
   * Returns the price of all disks for a month.
   */
  private double printDisks(HeadstartConfig config, Rate meanRate) {
    double retentionSeconds = (double) config.storage().retention().toSeconds();
    long segmentBytes =
        Math.round(
            meanRate.perSecond() * retentionSeconds * RETENTION_OVERSHOOT * messageSize.bytes());
    double seriesSeconds =
        Math.max(retentionSeconds, (double) config.storage().seriesRetention().toSeconds());
    double rowsPerSecond = Math.min(playerCount, meanRate.perSecond());
    long seriesBytes =
        Math.round(
            (rowsPerSecond * SERIES_ROW_BYTES + HISTORY_BYTES_PER_SECOND)
                * seriesSeconds
                * RETENTION_OVERSHOOT);
    long logBytes = computeLogBytes(config);
    ByteSize minFreeDisk = config.storage().minFreeDisk();
    long diskBytes = segmentBytes + seriesBytes + logBytes + minFreeDisk.bytes();
    getOutput()
        .printf(
            Locale.ROOT,
            """

        Disk on each broker: %s
          %s for %.1f h of retention at a mean of %s and %s per message
          %s for %.1f h of series and history, with %d players a second
          %s for the Raft logs
          %s for storage.min_free_disk
        Writes on each broker at the ceiling: %s/s, half of it with fsync
        """,
            new ByteSize(diskBytes),
            new ByteSize(segmentBytes),
            retentionSeconds / 3600,
            meanRate,
            messageSize,
            new ByteSize(seriesBytes),
            seriesSeconds / 3600,
            playerCount,
            new ByteSize(logBytes),
            minFreeDisk,
            new ByteSize(
                Math.round(2 * config.admission().ceiling().perSecond() * messageSize.bytes())));
    double totalGibibytes = diskBytes / 0x1p30 * config.cluster().brokers().size();
    getOutput()
        .printf(
            Locale.ROOT,
            "The %d disks cost %.2f per hour, at %s per GiB-month.%n",
            config.cluster().brokers().size(),
            totalGibibytes * diskMonthPrice / MonthCostEstimate.HOURS_PER_MONTH,
            diskMonthPrice);
    return totalGibibytes * diskMonthPrice;
  }

  /** A hot shard keeps more than its retained intervals while a replica catches up. */
  private long computeLogBytes(HeadstartConfig config) {
    long intervalBytes = config.replication().snapshotLogSize().bytes();
    long retainedBytes = intervalBytes * ReplicationConfig.RETAINED_SNAPSHOT_COUNT;
    long catchUpBytes =
        Math.round(config.admission().ceiling().perSecond() * messageSize.bytes())
            * ReplicationConfig.MAX_CATCH_UP_RETENTION.toSeconds();
    return (retainedBytes + intervalBytes * PARTIAL_SNAPSHOT_INTERVALS) * config.cluster().shards()
        + Math.max(0, catchUpBytes - retainedBytes);
  }

  /** The leader of a hot shard sends nearly every message to each follower and to a worker. */
  private void printNetwork(Rate ceiling, int followerCount) {
    getOutput()
        .printf(
            Locale.ROOT,
            """

        Network from the busiest broker at the ceiling:
          %s/s to replicas and workers
          %s/s more for each consumer that reads without compression
        """,
            new ByteSize(
                Math.round(
                    ceiling.perSecond()
                        * (followerCount * messageSize.bytes() + lineSize.bytes()))),
            new ByteSize(
                Math.round(ceiling.perSecond() * (lineSize.bytes() + OUTPUT_FIELD_BYTES))));
  }

  private PrintWriter getOutput() {
    return Objects.requireNonNull(spec).commandLine().getOut();
  }
}
