package dev.headstart.broker.control;

import dev.headstart.autoscaler.pool.ZoneLayout;
import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.Rate;
import dev.headstart.core.control.FleetStatus;
import dev.headstart.core.control.ZoneStatus;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Says whether the workers that outlast any one zone could score the planned peak. Pure. */
final class WorkerZoneReadiness {
  /** The share of the peak that the noise of measured rates explains. */
  private static final double TOLERANCE = 0.025;

  private WorkerZoneReadiness() {}

  /** Returns nothing for a cluster in which neither this broker nor any agent has a zone. */
  static Optional<String> findProblem(HeadstartConfig config, FleetStatus fleet) {
    List<ZoneStatus> zones = fleet.zones();
    if (fleet.agents() == 0
        || config.cluster().shadow()
        || config.autoscaler().zoneCover() == AutoscalerConfig.ZoneCover.NONE
        || (zones.isEmpty() && config.node().zone().isEmpty())) {
      return Optional.empty();
    }
    int unzonedCount =
        fleet.agents()
            - zones.stream().filter(zone -> zone.zone() != null).mapToInt(ZoneStatus::agents).sum();
    if (unzonedCount > 0) {
      return Optional.of(
          "%d of %d agents have no node.zone, so the reserve may not cover the loss of a zone."
              .formatted(unzonedCount, fleet.agents()));
    }
    ZoneStatus largest =
        Collections.max(zones, Comparator.comparingDouble(ZoneStatus::reserveCapacity));
    double survivingCapacity =
        zones.stream().mapToDouble(ZoneStatus::reserveCapacity).sum()
            - largest.reserveCapacity()
            + (fleet.functions() == null ? 0 : fleet.functions().reliedCapacity());
    if (fleet.reserveReleased() || survivingCapacity >= (1 - TOLERANCE) * fleet.plannedPeak()) {
      return Optional.empty();
    }
    return Optional.of(
        "Without zone %s, the hot and warm workers could score %s of the planned peak of %s. %s"
            .formatted(
                largest.zone(),
                new Rate(Math.rint(survivingCapacity)),
                new Rate(Math.rint(fleet.plannedPeak())),
                describeRemedy(config, fleet)));
  }

  private static String describeRemedy(HeadstartConfig config, FleetStatus fleet) {
    List<Integer> slotCounts = fleet.zones().stream().map(ZoneStatus::slots).toList();
    double neededCount = Math.ceil(fleet.plannedPeak() / fleet.workerRate());
    ZoneLayout layout = ZoneLayout.compute(slotCounts, neededCount, Double.POSITIVE_INFINITY);
    if (layout.getSurvivorCount() < neededCount - TOLERANCE) {
      return "Start agents, or add slots, in the other zones.";
    }
    return layout.totalCount() > config.autoscaler().maxWorkers()
        ? "With agents in %d zones, that needs an autoscaler.max_workers of %.0f."
            .formatted(slotCounts.size(), Math.ceil(layout.totalCount()))
        : "The controller launches the missing workers where launches succeed.";
  }
}
