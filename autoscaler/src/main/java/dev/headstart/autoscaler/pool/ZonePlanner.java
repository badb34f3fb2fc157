package dev.headstart.autoscaler.pool;

import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.AutoscalerConfig.ZoneCover;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Makes the reserve outlast the loss of a zone: it raises the target, and moves workers to the
 * zones that lack their share. With fewer than two zones it changes nothing. Not thread-safe.
 *
 * <p>Launches go to the emptiest zone that accepts them, so the others replace a zone that is lost
 * or refuses launches. See journal/zone-cover.md.
 */
public final class ZonePlanner {
  /**
   * A lost zone counts for this long, or each restart of an agent would size the fleet for fewer
   * zones.
   */
  private static final long ABSENT_ZONE_RETENTION_MS = 600_000;

  /** Workers that are only briefly unavailable must not have others terminated. */
  private static final long TERMINATION_DELAY_MS = 15_000;

  // A zone gets room for a multiple of what it has launched, so one that refuses costs little.
  private static final double MIN_MOVE_OF_LEVEL = 0.05;
  private static final double MOVE_OF_LAUNCHED = 3;

  /** The fraction of a worker that the noise of measured rates explains. */
  private static final double MIN_DEFICIT = 0.25;

  private static final String REASON = "the reserve does not cover the loss of a zone";

  private record KnownZone(int slotCount, long seenMs) {}

  private final AutoscalerConfig config;
  private final HotZoneBalancer hotBalancer = new HotZoneBalancer();
  private final Map<String, KnownZone> knownZones = new TreeMap<>();
  private List<ZoneSlots> usableZones = List.of();
  private @Nullable ZoneLayout layout;
  private double peakCapacity;
  private long uncoveredSinceMs = Long.MAX_VALUE;

  public ZonePlanner(AutoscalerConfig config) {
    this.config = config;
  }

  /**
   * Returns {@code target} with the workers that replace a zone's.
   *
   * @param neededCapacity the messages per second that must outlast a zone; 0 while no match is
   *     live
   */
  public PoolTarget extendTarget(
      PoolTarget target, double neededCapacity, List<ZoneSlots> zones, Fleet fleet, long nowMs) {
    usableZones = zones;
    zones.forEach(zone -> knownZones.put(zone.zone(), new KnownZone(zone.slotCount(), nowMs)));
    knownZones.values().removeIf(zone -> nowMs - zone.seenMs() > ABSENT_ZONE_RETENTION_MS);
    peakCapacity = Math.min(neededCapacity, target.getTotalCapacity());
    layout = null;
    if (zones.isEmpty()
        || knownZones.size() < 2
        || peakCapacity <= 0
        || config.zoneCover() == ZoneCover.NONE) {
      return target;
    }
    double rate = fleet.getNewWorkerRate();
    layout = computeLayout(peakCapacity, rate);
    double maxCapacity = rate * zones.stream().mapToLong(ZoneSlots::slotCount).sum();
    List<Double> levels = new ArrayList<>(target.levels());
    for (int index = config.zoneCover() == ZoneCover.HOT ? 0 : levels.size() - 1;
        index < levels.size();
        index++) {
      double capacity = levels.get(index);
      double covered = rate * computeLayout(Math.min(capacity, peakCapacity), rate).totalCount();
      levels.set(index, Math.max(capacity, Math.min(covered, maxCapacity)));
    }
    return target.withLevels(levels);
  }

  /** Adds to {@code plan}, which meets the extended {@code target}, what levels the zones. */
  public void planMoves(PoolTarget target, Fleet fleet, PoolPlan plan, long nowMs) {
    planReserveMoves(target, fleet, plan, nowMs);
    hotBalancer.planResumes(target, usableZones.size(), fleet, plan, nowMs);
  }

  /**
   * Launches the workers that a zone lacks. At {@code max_workers}, it first terminates surplus
   * workers of the fullest zones.
   */
  private void planReserveMoves(PoolTarget target, Fleet fleet, PoolPlan plan, long nowMs) {
    if (layout == null) {
      uncoveredSinceMs = Long.MAX_VALUE;
      return;
    }
    double rate = fleet.getNewWorkerRate();
    Map<String, Double> capacities = fleet.sumCapacityByZone();
    double survivingCapacity =
        fleet.getTotalCapacity() - capacities.values().stream().reduce(0.0, Math::max);
    if (survivingCapacity >= PoolPlanner.REFILL_BELOW * rate * layout.getSurvivorCount()) {
      uncoveredSinceMs = Long.MAX_VALUE;
      return;
    }
    uncoveredSinceMs = Math.min(uncoveredSinceMs, nowMs);
    int missingCount = 0;
    double launchedCount = 0;
    for (ZoneSlots zone : usableZones) {
      double count = capacities.getOrDefault(zone.zone(), 0.0) / rate;
      double deficit = Math.min(layout.level(), zone.slotCount()) - count;
      if (zone.acceptsLaunches() && deficit > MIN_DEFICIT) {
        missingCount += (int) Math.max(1, Math.round(deficit));
        launchedCount += count;
      }
    }
    if (missingCount == 0 || !plan.actions().isEmpty()) {
      return;
    }
    int freeCount = Math.min(fleet.getColdSlotCount(), config.maxWorkers() - fleet.getTotalCount());
    if (freeCount > 0) {
      plan.actions()
          .add(
              new PoolAction(
                  PoolAction.Type.LAUNCH, Math.min(missingCount, freeCount), List.of(), REASON));
    } else if (target.shrink() == PoolTarget.Shrink.TERMINATE
        && fleet.getCount(PoolState.STARTING) == 0
        && nowMs - uncoveredSinceMs >= TERMINATION_DELAY_MS) {
      double maxCount =
          Math.max(MIN_MOVE_OF_LEVEL * layout.level(), MOVE_OF_LAUNCHED * launchedCount);
      List<PoolWorker> surplus =
          selectSurplus(
              target,
              fleet,
              rate * layout.level(),
              Math.min(missingCount, (int) Math.ceil(maxCount)));
      plan.addAction(
          PoolAction.Type.TERMINATE, surplus, REASON + ", and max_workers is reached", "");
    }
  }

  private ZoneLayout computeLayout(double survivingCapacity, double rate) {
    return ZoneLayout.compute(
        knownZones.values().stream().map(KnownZone::slotCount).toList(),
        Math.ceil(survivingCapacity / rate - Fleet.EPSILON),
        config.maxWorkers());
  }

  /** Selects workers above {@code levelCapacity} in their zone that the peak does not need. */
  private List<PoolWorker> selectSurplus(
      PoolTarget target, Fleet fleet, double levelCapacity, int maxCount) {
    boolean hasWarm = fleet.getCount(PoolState.WARM) > 0;
    PoolState state = hasWarm ? PoolState.WARM : PoolState.HOT;
    double spareCapacity = fleet.getTotalCapacity() - peakCapacity;
    int spareCount = maxCount;
    if (!hasWarm) {
      spareCapacity =
          Math.min(
              spareCapacity,
              fleet.getCapacity(state) - Math.min(peakCapacity, target.getHotCapacity()));
      spareCount = Math.min(maxCount, fleet.getCount(state) - target.minHotWorkers());
    }
    Map<String, Double> capacities = fleet.sumCapacityByZone();
    List<PoolWorker> selected = new ArrayList<>();
    for (PoolWorker worker :
        MachineShares.ofAllWorkers(fleet)
            .sortForBalance(fleet.getWorkers(state), Comparator.comparingInt(unused -> 0), -1)) {
      double rate = fleet.getRate(worker) - Fleet.EPSILON;
      if (selected.size() < spareCount
          && rate <= spareCapacity
          && capacities.getOrDefault(worker.zone(), 0.0) - rate >= levelCapacity) {
        selected.add(worker);
        spareCapacity -= rate;
        capacities.merge(worker.zone(), -rate, Double::sum);
      }
    }
    return selected;
  }
}
