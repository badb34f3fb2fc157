package dev.headstart.report;

import dev.headstart.core.config.Tenant;
import dev.headstart.core.config.TenantSettings;
import dev.headstart.core.control.CostStatus;
import dev.headstart.core.history.HistoryNote;
import dev.headstart.core.history.LatencyPage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Divides the messages and the cost of a run between the tenants. Seconds count from the run's
 * start. Not thread-safe.
 *
 * <p>Each second's cost is divided by itself, from that second and the minute before it, so the
 * parts add up to the whole, and adjacent ranges add up to their union:
 *
 * <ul>
 *   <li>The idle workers that alerts have added go to the tenants with an alert, in proportion to
 *       their ceilings.
 *   <li>The busy workers and the functions go by the messages that were accepted in that second.
 *   <li>The reserve and the brokers go by the messages of the last minute. Without any, they go to
 *       the tenants with an alert, or else to the default tenant.
 * </ul>
 */
final class TenantLedger {
  private static final int WINDOW_S = 60;
  private static final int MAX_CACHED_MATCH_COUNT = 1 << 14;
  private static final long[] NO_COUNTS = {};

  private record SecondCost(double total, double running, double functions) {}

  private final TenantSettings settings;
  private final long startSecond;
  private final List<String> names = new ArrayList<>();
  private final Map<String, Integer> indexesByName = new HashMap<>();
  private final Map<String, List<TenantSettings.Ownership>> ownershipsByMatch = new HashMap<>();
  private final Map<Integer, long[]> acceptedBySecond = new HashMap<>();
  private final Map<Integer, long[]> refusedBySecond = new HashMap<>();

  /** The ceiling of each tenant that has an alert, rounded up. */
  private final Map<Integer, long[]> alertCeilingsBySecond = new HashMap<>();

  private final Map<Integer, SecondCost> costsBySecond = new HashMap<>();

  /** {@code startSecond} is the Unix second of the run's start. */
  TenantLedger(TenantSettings settings, long startSecond) {
    this.settings = settings;
    this.startSecond = startSecond;
    Stream.concat(
            Stream.of(Tenant.DEFAULT_NAME),
            settings.ownerships().stream().map(TenantSettings.Ownership::tenant).sorted())
        .distinct()
        .forEach(
            name -> {
              indexesByName.put(name, names.size());
              names.add(name);
            });
  }

  /** Adds the counts of the shards' logs from the Unix second {@code firstSecond} on. */
  void addPage(LatencyPage page, long firstSecond) {
    long fromSecond = Math.max(firstSecond, startSecond - WINDOW_S);
    for (LatencyPage.Row row : page.rows()) {
      if (row.second() >= fromSecond) {
        addAccepted(row.match(), (int) (row.second() - startSecond), row.count());
      }
    }
    for (LatencyPage.RefusalRow row : page.refusals()) {
      if (row.second() >= fromSecond) {
        addRefused(row.match(), (int) (row.second() - startSecond), row.count());
      }
    }
  }

  /** Adds the counts of a shadow cluster, or the refusals of a release before 0.5. */
  void addNotedTraffic(int second, HistoryNote.Traffic traffic) {
    addRefused(traffic.match(), second, traffic.countRefused());
    if (traffic.simulatedLatencyMs() != null) {
      addAccepted(traffic.match(), second, traffic.offered() - traffic.countRefused());
    }
  }

  void addAccepted(String match, int second, long count) {
    addCount(acceptedBySecond, findOwner(match, second), second, count);
  }

  void addRefused(String match, int second, long count) {
    addCount(refusedBySecond, findOwner(match, second), second, count);
  }

  /** {@code ceiling} is the lower of the tenant's and the cluster's. */
  void setAlert(String tenant, int second, double ceiling) {
    alertCeilingsBySecond
            .computeIfAbsent(second, unused -> new long[names.size()])[
            indexesByName.getOrDefault(tenant, 0)] =
        (long) Math.ceil(ceiling);
  }

  /** Spreads {@code cost} evenly over the seconds from {@code startS} until {@code endS}. */
  void setCost(int startS, int endS, CostStatus cost) {
    int durationS = endS - startS;
    SecondCost part =
        new SecondCost(
            cost.coreSeconds() / durationS,
            (cost.hot() + cost.starting()) / durationS,
            cost.functions() / durationS);
    for (int second = startS; second < endS; second++) {
      costsBySecond.put(second, part);
    }
  }

  /** Spreads the cost of a run that has only a total: that of running workers by their count. */
  void spreadCost(Report.Cost cost, FleetHistory fleets, int durationS) {
    double workerSeconds =
        IntStream.range(0, durationS)
            .mapToDouble(second -> countRunning(fleets.getSample(second)))
            .sum();
    double runningCost = workerSeconds == 0 ? 0 : cost.hot() + cost.starting();
    for (int second = 0; second < durationS; second++) {
      double running =
          runningCost * countRunning(fleets.getSample(second)) / Math.max(1, workerSeconds);
      costsBySecond.put(
          second,
          new SecondCost(
              running + (cost.coreSeconds() - runningCost) / durationS,
              running,
              cost.functions() / durationS));
    }
  }

  /**
   * Returns a result for each tenant that existed, or was charged, in the first {@code durationS}
   * seconds.
   */
  List<TenantResult> computeResults(
      List<MatchVerdict> verdicts, FleetHistory fleets, int durationS) {
    double[] costs = divideCosts(fleets, durationS);
    long[] accepted = sumSeconds(acceptedBySecond, 0, durationS);
    long[] refused = sumSeconds(refusedBySecond, 0, durationS);
    Set<String> missedNames = new HashSet<>();
    Set<String> unknownNames = new HashSet<>();
    for (MatchVerdict verdict : verdicts) {
      if (!verdict.held()) {
        (verdict.unknown() ? unknownNames : missedNames)
            .addAll(listOwners(verdict.match(), durationS));
      }
    }
    Set<String> existingNames = new HashSet<>(Set.of(Tenant.DEFAULT_NAME));
    settings.ownerships().stream()
        .filter(
            ownership ->
                ownership.lastSecond() == null
                    || ownership.overlapsSeconds(startSecond, startSecond + durationS))
        .forEach(ownership -> existingNames.add(ownership.tenant()));
    List<TenantResult> results = new ArrayList<>();
    for (int index = 0; index < names.size(); index++) {
      String name = names.get(index);
      if (existingNames.contains(name) || costs[index] != 0) {
        boolean isMissed = missedNames.contains(name);
        boolean isUnknown = !isMissed && unknownNames.contains(name);
        results.add(
            new TenantResult(
                name,
                !isMissed && !isUnknown,
                isUnknown,
                accepted[index],
                refused[index],
                costs[index]));
      }
    }
    return results;
  }

  private double[] divideCosts(FleetHistory fleets, int durationS) {
    double[] costs = new double[names.size()];
    long[] recent = sumSeconds(acceptedBySecond, -WINDOW_S, 0);
    for (int second = 0; second < durationS; second++) {
      long[] accepted = acceptedBySecond.getOrDefault(second, NO_COUNTS);
      addCounts(recent, accepted, 1);
      addCounts(recent, acceptedBySecond.getOrDefault(second - WINDOW_S, NO_COUNTS), -1);
      SecondCost cost = costsBySecond.get(second);
      if (cost == null) {
        continue;
      }
      FleetSample fleet = fleets.getSample(second);
      long[] alerts = alertCeilingsBySecond.getOrDefault(second, NO_COUNTS);
      double workerCost = cost.running() / Math.max(1, countRunning(fleet));
      double busyCount =
          fleet.hot()
              * Math.min(1, LongStream.of(accepted).sum() / Math.max(1, fleet.capacityPerSecond()));
      Integer plannedCount = fleet.workersWithoutAlerts();
      double addedCount =
          plannedCount == null
              ? 0
              : Math.max(0, countRunning(fleet) - Math.max(busyCount, plannedCount));
      double rest = cost.total();
      rest -= chargeTenants(costs, alerts, workerCost * addedCount);
      rest -= chargeTenants(costs, accepted, workerCost * busyCount + cost.functions());
      rest -= chargeTenants(costs, recent, rest);
      rest -= chargeTenants(costs, alerts, rest);
      costs[0] += rest;
    }
    return costs;
  }

  /** Divides {@code cost} by {@code weights} and returns it, or returns 0 if all weights are 0. */
  private static double chargeTenants(double[] costs, long[] weights, double cost) {
    long weightSum = LongStream.of(weights).sum();
    if (weightSum <= 0) {
      return 0;
    }
    for (int index = 0; index < weights.length; index++) {
      costs[index] += cost * weights[index] / weightSum;
    }
    return cost;
  }

  private static int countRunning(FleetSample fleet) {
    return fleet.hot() + fleet.starting();
  }

  private long[] sumSeconds(Map<Integer, long[]> countsBySecond, int startS, int endS) {
    long[] sums = new long[names.size()];
    for (int second = startS; second < endS; second++) {
      addCounts(sums, countsBySecond.getOrDefault(second, NO_COUNTS), 1);
    }
    return sums;
  }

  private static void addCounts(long[] sums, long[] counts, int sign) {
    for (int index = 0; index < counts.length; index++) {
      sums[index] += sign * counts[index];
    }
  }

  private void addCount(
      Map<Integer, long[]> countsBySecond, String tenant, int second, long count) {
    if (second >= -WINDOW_S && count != 0) {
      countsBySecond
              .computeIfAbsent(second, unused -> new long[names.size()])[
              indexesByName.getOrDefault(tenant, 0)] +=
          count;
    }
  }

  /** Returns the tenants that owned {@code match} in the first {@code durationS} seconds. */
  Set<String> listOwners(String match, int durationS) {
    Set<String> owners =
        new HashSet<>(List.of(findOwner(match, 0), findOwner(match, Math.max(0, durationS - 1))));
    listOwnerships(match).stream()
        .filter(ownership -> ownership.overlapsSeconds(startSecond, startSecond + durationS))
        .forEach(ownership -> owners.add(ownership.tenant()));
    return owners;
  }

  private String findOwner(String match, int second) {
    for (TenantSettings.Ownership ownership : listOwnerships(match)) {
      if (ownership.includesSecond(startSecond + second)) {
        return ownership.tenant();
      }
    }
    return Tenant.DEFAULT_NAME;
  }

  private List<TenantSettings.Ownership> listOwnerships(String match) {
    if (ownershipsByMatch.size() >= MAX_CACHED_MATCH_COUNT) {
      ownershipsByMatch.clear();
    }
    return ownershipsByMatch.computeIfAbsent(match, settings::listOwnerships);
  }
}
