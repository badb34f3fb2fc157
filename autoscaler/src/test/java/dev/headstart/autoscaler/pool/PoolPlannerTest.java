package dev.headstart.autoscaler.pool;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.HeadstartConfig;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PoolPlannerTest {
  private final List<PoolWorker> workers = new ArrayList<>();
  private final Map<String, Double> rates = new HashMap<>();
  private PoolPlanner planner = new PoolPlanner(AutoscalerConfig.DEFAULTS);
  private int coldSlotCount = 1000;

  private void addWorkers(int count, PoolState state, double rate) {
    for (int index = 0; index < count; index++) {
      rates.put("w" + workers.size(), rate);
      workers.add(new PoolWorker("w" + workers.size(), state, 0));
    }
  }

  private PoolPlan planFleet(double hotCapacity, double totalCapacity, long nowMs) {
    return planner.plan(
        new PoolTarget(hotCapacity, totalCapacity, 1, true, "test"),
        new Fleet(workers, coldSlotCount, id -> rates.getOrDefault(id, 1000.0)),
        nowMs);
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
    assertThat(planActions(1000, 5000, PoolPlanner.WARM_UP_MS)).containsExactly("SUSPEND 4");
  }

  @Test
  void keepsHotWorkersUntilTheirReplacementsScore() {
    addWorkers(4, PoolState.HOT, 1000);
    addWorkers(6, PoolState.RESUMING, 1000);
    assertThat(planActions(4000, 10_000, 0)).isEmpty();
  }

  @Test
  void terminatesTheSurplusBeyondTheWarmLimit() {
    planner =
        new PoolPlanner(
            HeadstartConfig.DEFAULTS.with("autoscaler.max_warm_workers", "3").autoscaler());
    addWorkers(10, PoolState.HOT, 1000);
    assertThat(planActions(2000, 10_000, 0)).containsExactly("SUSPEND 3", "TERMINATE 5");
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

  @Property(seed = "15", tries = 300)
  void neverShrinksBelowTheTargetOrActsTwiceOnAWorker(@ForAll long seed) {
    Random random = new Random(seed);
    workers.clear();
    planner = new PoolPlanner(AutoscalerConfig.DEFAULTS);
    for (PoolState state : PoolState.values()) {
      addWorkers(random.nextInt(20), state, 500 + random.nextInt(1000));
    }
    double target = random.nextInt(40_000);
    List<String> affectedIds =
        planFleet(target, random.nextInt(3) * 30_000, 0).actions().stream()
            .flatMap(action -> action.workerIds().stream())
            .toList();
    double hotBefore = new Fleet(workers, 0, rates::get).getCapacity(PoolState.HOT);
    workers.removeIf(worker -> affectedIds.contains(worker.id()));

    assertThat(affectedIds).doesNotHaveDuplicates();
    assertThat(new Fleet(workers, 0, rates::get).getCapacity(PoolState.HOT))
        .isGreaterThanOrEqualTo(Math.min(target, hotBefore));
  }
}
