package dev.headstart.cli;

import dev.headstart.autoscaler.FleetSizing;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.simulator.Outcome;
import dev.headstart.simulator.Simulator;
import dev.headstart.simulator.Trial;
import dev.headstart.simulator.traffic.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The part of {@code plan} that prices a month of each deployment. Fixtures are taken to be
 * scheduled, so only {@code min_workers} run between nights.
 */
final class MonthCostEstimate {
  static final int HOURS_PER_MONTH = 730;

  private static final int DEFAULT_TRAFFIC_ZONE_COUNT = 3;
  private static final double SECONDS_PER_HOUR = 3600;

  /** The controller launches the reserve this long before a fixture. */
  private static final Duration FIXTURE_LEAD = Duration.ofMinutes(3);

  @Option(
      names = "--nights",
      paramLabel = "N",
      description = "Nights in a month (default: ${DEFAULT-VALUE}).")
  int nightCount = 12;

  @Option(
      names = "--zones",
      paramLabel = "N",
      description =
          "The zones over which brokers, workers and clients are spread, one of which may be lost. Without it, the fleet covers no zone's loss, and traffic is priced for 3.")
  @Nullable Integer zoneCountOption;

  @Option(
      names = "--zone-traffic-price",
      paramLabel = "PRICE",
      description =
          "The price of one GiB between zones, both directions together (default: ${DEFAULT-VALUE}).")
  double zoneTrafficPrice = 0.02;

  /**
   * What every deployment has in common.
   *
   * @param diskCost the price of all disks for a month
   * @param replicatedBytes the bytes of one message that go to the other replicas
   * @param routedBytes its other bytes: from a producer, to a worker and to one consumer
   */
  record Inputs(
      Workload night,
      double coreHourPrice,
      double diskCost,
      double replicatedBytes,
      double routedBytes) {}

  /** {@code directory} is null for a row that is no shipped deployment. */
  private record Row(
      String name, @Nullable String directory, double workerCoreHours, boolean contractHeld) {}

  /** {@code configured} and {@code peakFleet} are the outcomes of one night with {@code config}. */
  String describeMonth(
      HeadstartConfig config, Inputs inputs, Outcome configured, Outcome peakFleet) {
    Workload night = inputs.night();
    double peakCores = peakFleet.cost().hot() / night.getDurationS();
    List<Row> rows = new ArrayList<>();
    rows.add(
        new Row(
            "A static fleet, all month",
            "deploy/systemd",
            peakCores * HOURS_PER_MONTH,
            peakFleet.contractHeld()));
    rows.add(
        new Row(
            "A static fleet, started for each night",
            null,
            nightCount * sumWorkerCost(peakFleet) / SECONDS_PER_HOUR,
            peakFleet.contractHeld()));
    rows.addAll(
        Arrays.stream(ShippedDeployment.values())
            .parallel()
            .map(
                deployment ->
                    createRow(
                        deployment.getDescription(),
                        deployment.getDirectory(),
                        Simulator.runTrial(
                            night, Trial.ofConfiguredPolicy(deployment.applySettings(config))),
                        night))
            .toList());
    rows.add(createRow("This configuration's tiers, if you have them", null, configured, night));
    return formatRows(rows, config, inputs, (double) nightCount * peakFleet.totals().offered());
  }

  /** Returns {@code config} with the zones of {@code --zones}. */
  HeadstartConfig applyZones(HeadstartConfig config) {
    if (zoneCountOption != null && (zoneCountOption < 1 || zoneCountOption > 20)) {
      throw new InvalidInputException("--zones must be between 1 and 20, found " + zoneCountOption);
    }
    return zoneCountOption == null
        ? config
        : config.with("simulation.zone_count", zoneCountOption.toString());
  }

  void checkOptions(Duration nightDuration) {
    long maxCount = Duration.ofHours(HOURS_PER_MONTH).dividedBy(nightDuration);
    if (nightCount < 1 || nightCount > maxCount) {
      throw new InvalidInputException(
          "--nights must be between 1 and " + maxCount + ", found " + nightCount);
    }

    PlanCommand.checkPrice("--zone-traffic-price", zoneTrafficPrice);
  }

  /** The reserve is also held before each night, and until {@code idle_timeout} after it. */
  private Row createRow(String name, @Nullable String directory, Outcome outcome, Workload night) {
    HeadstartConfig config = outcome.trial().config();
    double otherSeconds =
        HOURS_PER_MONTH * SECONDS_PER_HOUR - (double) nightCount * night.getDurationS();
    double reserveSeconds =
        Math.min(
            otherSeconds,
            (double) nightCount * FIXTURE_LEAD.plus(config.autoscaler().idleTimeout()).toSeconds());
    double reserveCores =
        FleetSizing.compute(config, 0).quietCores() - config.prices().brokerCores();
    double coreSeconds =
        nightCount * sumWorkerCost(outcome)
            + reserveSeconds * reserveCores
            + (otherSeconds - reserveSeconds)
                * config.autoscaler().minWorkers()
                * config.prices().hot();
    return new Row(name, directory, coreSeconds / SECONDS_PER_HOUR, outcome.contractHeld());
  }

  private String formatRows(
      List<Row> rows, HeadstartConfig config, Inputs inputs, double messageCount) {
    int zoneCount =
        zoneCountOption == null && config.simulation().zoneCount() == 1
            ? DEFAULT_TRAFFIC_ZONE_COUNT
            : config.simulation().zoneCount();
    double brokerCost = config.prices().brokerCores() * HOURS_PER_MONTH * inputs.coreHourPrice();
    // With three zones, each replica has its own. Other traffic stays in its zone only by chance.
    double crossingBytes =
        inputs.replicatedBytes() * Math.min(1, (zoneCount - 1) * 2.0 / config.cluster().replicas())
            + inputs.routedBytes() * (zoneCount - 1) / zoneCount;
    double trafficCost = messageCount * crossingBytes / 0x1p30 * zoneTrafficPrice;
    double sharedCost = brokerCost + inputs.diskCost() + trafficCost;
    StringBuilder text =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                """
                A month with %d such nights, simulated:
                  Every deployment pays %.2f: %.2f for brokers, %.2f for disks, %.2f for traffic between %d zones.
                  %-45s %10s %10s
                """,
                nightCount,
                sharedCost,
                brokerCost,
                inputs.diskCost(),
                trafficCost,
                zoneCount,
                "Deployment",
                "Workers",
                "Total"));
    for (Row row : rows) {
      double workerCost = row.workerCoreHours() * inputs.coreHourPrice();
      text.append(
          String.format(
              Locale.ROOT,
              "  %-45s %10.2f %10.2f%s%n",
              row.name(),
              workerCost,
              workerCost + sharedCost,
              row.contractHeld() ? "" : "  MISSES the contract"));
    }
    return text
        + rows.stream()
            .filter(row -> row.directory() != null && row.contractHeld())
            .min(Comparator.comparingDouble(Row::workerCoreHours))
            .map(
                row ->
                    "The cheapest shipped deployment that holds the contract: %s (%s)."
                        .formatted(row.name(), row.directory()))
            .orElse("No shipped deployment holds the contract with these settings.");
  }

  private static double sumWorkerCost(Outcome outcome) {
    return outcome.getCoreSeconds() - outcome.cost().broker();
  }
}
