package dev.headstart.autoscaler.pool;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.HeadstartConfig;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PoolPlannerTest {
  private static final String TWO_TIERS =
      "[{name: fast, kind: frozen, resume: 1s, price: 0.35},"
          + " {name: slow, kind: hibernated, resume: 10s, price: 0.1, suspend: 30s,"
          + " min_billing: 60s, min_age: 2m}]";

  private final List<PoolWorker> workers = new ArrayList<>();
  private final Map<String, Double> rates = new HashMap<>();
  private HeadstartConfig config = HeadstartConfig.DEFAULTS;
  private PoolPlanner planner = new PoolPlanner(config);
  private int coldSlotCount = 1000;
  private double survivingCapacity;
  private double maxSuspendingCapacity = Double.POSITIVE_INFINITY;

  private void applySetting(String key, String value) {
    config = config.with(key, value);
    planner = new PoolPlanner(config);
  }

  private void addWorkers(int count, PoolState state, double rate) {
    for (int index = 0; index < count; index++) {
      rates.put("w" + workers.size(), rate);
      workers.add(new PoolWorker("w" + workers.size(), state, 0));
    }
  }

  private void addWorkers(int count, PoolState state, String tier, String machineId) {
    for (int index = 0; index < count; index++) {
      workers.add(new PoolWorker(machineId + workers.size(), state, 0, tier, machineId));
    }
  }

  private Fleet createFleet() {
    return new Fleet(
        workers,
        coldSlotCount,
        config.listWarmTiers(),
        tier -> tier.resume().toMillis(),
        tier -> false,
        id -> rates.getOrDefault(id, 1000.0));
  }

  private PoolPlan planLevels(PoolTarget.Shrink shrink, long nowMs, Double... levels) {
    return planner.planActions(
        new PoolTarget(
            List.of(levels), survivingCapacity, 1, maxSuspendingCapacity, shrink, "test"),
        createFleet(),
        nowMs);
  }

  private PoolPlan planFleet(double hotCapacity, double totalCapacity, long nowMs) {
    return planLevels(
        totalCapacity == 0 ? PoolTarget.Shrink.RELEASE : PoolTarget.Shrink.TERMINATE,
        nowMs,
        hotCapacity,
        Math.max(hotCapacity, totalCapacity));
  }

  private List<String> planTierActions(long nowMs, Double... levels) {
    return planLevels(PoolTarget.Shrink.TERMINATE, nowMs, levels).actions().stream()
        .map(action -> (action.type() + " " + action.count() + " " + action.tier()).strip())
        .toList();
  }

  /** Returns the sorted machine ids, of one letter each, of the workers that the plan affects. */
  private String listAffectedMachines(double hotCapacity) {
    return planFleet(hotCapacity, 1000.0 * workers.size(), 0).actions().stream()
        .flatMap(action -> action.workerIds().stream())
        .map(id -> id.substring(0, 1))
        .sorted()
        .collect(Collectors.joining());
  }

  private List<String> planActions(double hotCapacity, double totalCapacity, long nowMs) {
    return planFleet(hotCapacity, totalCapacity, nowMs).actions().stream()
        .map(action -> action.type() + " " + action.count())
        .toList();
  }

  @Test
  void countsPendingWorkersInsteadOfLaunchingAgain() {
    assertThat(planActions(2000, 10_000, 0)).containsExactly("LAUNCH 10");
    addWorkers(10, PoolState.STARTING, 1000);
    assertThat(planActions(2000, 10_000, 250)).isEmpty();
  }

  @Test
  void resumesTheFastestWarmWorkersFirst() {
    addWorkers(1, PoolState.HOT, 1000);
    addWorkers(2, PoolState.WARM, 600);
    addWorkers(2, PoolState.WARM, 1200);
    assertThat(planFleet(3400, 4600, 0).actions())
        .singleElement()
        .satisfies(action -> assertThat(action.workerIds()).containsExactlyInAnyOrder("w3", "w4"));
  }

  @Test
  void suspendsALaunchedWorkerOnlyAfterItsWarmUp() {
    addWorkers(5, PoolState.STARTING, 1000);
    assertThat(planActions(1000, 5000, 0)).isEmpty();
    workers.clear();
    addWorkers(5, PoolState.HOT, 1000);
    assertThat(planActions(1000, 5000, 250)).isEmpty();
    assertThat(planActions(1000, 5000, SurplusPlanner.WARM_UP_MS)).containsExactly("SUSPEND 4");
  }

  @Test
  void keepsHotWorkersUntilTheirReplacementsScore() {
    addWorkers(4, PoolState.HOT, 1000);
    addWorkers(6, PoolState.RESUMING, 1000);
    assertThat(planActions(4000, 10_000, 0)).isEmpty();
  }

  @Test
  void terminatesTheSurplusBeyondTheWarmLimit() {
    applySetting("autoscaler.max_warm_workers", "3");
    addWorkers(10, PoolState.HOT, 1000);
    assertThat(planActions(2000, 5000, 0)).containsExactly("SUSPEND 3", "TERMINATE 5");
  }

  @Test
  void ignoresASmallFallInMeasuredRates() {
    addWorkers(100, PoolState.HOT, 985);
    assertThat(planActions(100_000, 100_000, 0)).isEmpty();
  }

  @Test
  void trimsAnOversizedReserveAfterADelayAndReleasesAnUnneededOneAtOnce() {
    addWorkers(1, PoolState.HOT, 1000);
    addWorkers(19, PoolState.WARM, 1000);
    assertThat(planActions(1000, 0, 0)).containsExactly("TERMINATE 19");
    assertThat(planActions(1000, 10_000, 0)).isEmpty();
    assertThat(planActions(1000, 10_000, PoolPlanner.TRIM_DELAY_MS))
        .containsExactly("TERMINATE 10");
  }

  @Test
  void namesTheLimitsThatReduceALaunch() {
    coldSlotCount = 7;
    assertThat(planFleet(2e6, 2e6, 0).limits()).containsExactly("max_workers", "cold_slots");
    assertThat(planActions(2e6, 2e6, 0)).containsExactly("LAUNCH 7");
  }

  @Test
  void resumesAndSuspendsEvenlyOverMachines() {
    addWorkers(4, PoolState.HOT, "", "a");
    addWorkers(1, PoolState.HOT, "", "b");
    List.of("a", "b", "c").forEach(machineId -> addWorkers(5, PoolState.WARM, "", machineId));
    assertThat(listAffectedMachines(10_000)).isEqualTo("bbccc");
    assertThat(listAffectedMachines(2000)).isEqualTo("aaa");
  }

  @Test
  void holdsEnoughOnOtherMachinesToLoseTheLargest() {
    survivingCapacity = 4000;
    addWorkers(4, PoolState.HOT, "", "a");
    addWorkers(5, PoolState.WARM, "", "a");
    assertThat(listAffectedMachines(4000)).isEmpty();
    List.of("b", "c").forEach(machineId -> addWorkers(5, PoolState.WARM, "", machineId));
    assertThat(listAffectedMachines(4000)).isEqualTo("bbcc");
    List.of("b", "c").forEach(machineId -> addWorkers(2, PoolState.HOT, "", machineId));
    assertThat(listAffectedMachines(4000)).isEqualTo("aa");
  }

  @Test
  void addsSparesToMachinesOfEqualSize() {
    survivingCapacity = 3000;
    for (String machineId : List.of("a", "b")) {
      addWorkers(2, PoolState.HOT, "", machineId);
      addWorkers(5, PoolState.WARM, "", machineId);
    }
    assertThat(listAffectedMachines(4000)).isEqualTo("ab");
  }

  @Test
  void resumesASuspendingWorkerOnlyAfterEverySuspendedOne() {
    addWorkers(1, PoolState.HOT, "", "a");
    addWorkers(2, PoolState.WARM, "", "a");
    addWorkers(2, PoolState.SUSPENDING, "", "b");
    assertThat(listAffectedMachines(3000)).isEqualTo("aa");
    assertThat(listAffectedMachines(4000)).isEqualTo("aab");
  }

  @Test
  void fillsAFastTierFromASlowOneAndEmptiesItAfterTheBreakEvenTime() {
    applySetting("warm_pool.tiers", TWO_TIERS);
    addWorkers(2, PoolState.HOT, "", "a");
    addWorkers(8, PoolState.WARM, "slow", "a");
    assertThat(planTierActions(0, 2000.0, 7000.0, 10_000.0)).containsExactly("RESUME 5 slow");
    addWorkers(6, PoolState.HOT, "", "a");
    assertThat(planTierActions(0, 2000.0, 7000.0, 16_000.0))
        .containsExactly("SUSPEND 5 fast", "SUSPEND 1 slow");
    addWorkers(6, PoolState.WARM, "fast", "a");
    assertThat(planTierActions(0, 8000.0, 8000.0, 22_000.0)).isEmpty();
    assertThat(planTierActions(103_000, 8000.0, 8000.0, 22_000.0)).isEmpty();
    assertThat(planTierActions(105_000, 8000.0, 8000.0, 22_000.0)).containsExactly("RESUME 5 fast");
  }

  @Test
  void keepsAWorkerHotForItsMinimumBillingTime() {
    applySetting("warm_pool.tiers", TWO_TIERS);
    addWorkers(3, PoolState.RESUMING, "slow", "a");
    planTierActions(0, 1000.0, 1000.0, 3000.0);
    workers.clear();
    addWorkers(3, PoolState.HOT, "", "a");
    assertThat(planTierActions(59_000, 1000.0, 1000.0, 3000.0)).isEmpty();
    assertThat(planTierActions(60_000, 1000.0, 1000.0, 3000.0)).containsExactly("SUSPEND 2 slow");
  }

  @Test
  void usesAFasterTierForAWorkerThatIsTooNewForTheCheapest() {
    applySetting("warm_pool.tiers", TWO_TIERS);
    addWorkers(3, PoolState.STARTING, "", "a");
    planTierActions(60_000, 1000.0, 1000.0, 3000.0);
    workers.clear();
    addWorkers(3, PoolState.HOT, "", "a");
    assertThat(planTierActions(70_000, 1000.0, 1000.0, 3000.0)).containsExactly("SUSPEND 2 fast");
    assertThat(planTierActions(120_000, 1000.0, 1000.0, 3000.0)).containsExactly("SUSPEND 2 slow");
  }

  @Test
  void limitsTheCapacityInSlowSuspensions() {
    applySetting("warm_pool.tiers", TWO_TIERS);
    maxSuspendingCapacity = 5000;
    addWorkers(10, PoolState.HOT, "", "a");
    addWorkers(3, PoolState.SUSPENDING, "slow", "a");
    assertThat(planTierActions(0, 1000.0, 1000.0, 13_000.0)).containsExactly("SUSPEND 2 slow");
  }

  @Property(seed = "15", tries = 300)
  void neverShrinksBelowTheTargetOrActsTwiceOnAWorker(@ForAll long seed) {
    Random random = new Random(seed);
    workers.clear();
    planner = new PoolPlanner(config);
    for (PoolState state : PoolState.values()) {
      addWorkers(random.nextInt(20), state, 500 + random.nextInt(1000));
    }
    double target = random.nextInt(40_000);
    List<String> affectedIds =
        planFleet(target, random.nextInt(3) * 30_000, 0).actions().stream()
            .flatMap(action -> action.workerIds().stream())
            .toList();
    double hotBefore = createFleet().getCapacity(PoolState.HOT);
    workers.removeIf(worker -> affectedIds.contains(worker.id()));

    assertThat(affectedIds).doesNotHaveDuplicates();
    assertThat(createFleet().getCapacity(PoolState.HOT))
        .isGreaterThanOrEqualTo(Math.min(target, hotBefore));
  }
}
