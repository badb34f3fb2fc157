package dev.headstart.broker.control.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.AgentCommand;
import dev.headstart.core.control.DrainRequest;
import dev.headstart.core.control.WorkerTarget;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The fleet has three agents of eight slots. */
class DrainPlannerTest {
  private static final DrainRequest STRICT = new DrainRequest(DrainRequest.Mode.STRICT, null);
  private static final DrainRequest FORCED = new DrainRequest(DrainRequest.Mode.FORCED, null);

  private ControllerHarness harness = startFleet(ControllerHarness.CONFIG);

  @Test
  void keepsHotAndWarmWorkersUntilTheirReplacementsHaveStarted() {
    int totalCount = countWorkers("a") + countWorkers("b") + countWorkers("c");
    int leavingCount = countWorkers("a");
    assertThat(harness.commands.get("a").workers())
        .anyMatch(worker -> worker.target() == WorkerTarget.WARM);

    harness.launchesPending = true;
    harness.drains.put("a", STRICT);
    harness.advanceTime(60_000);
    assertThat(countWorkers("a")).isEqualTo(leavingCount);
    assertThat(countWorkers("b") + countWorkers("c")).isEqualTo(totalCount);

    harness.launchesPending = false;
    harness.advanceTime(1000);
    assertThat(countWorkers("a")).isZero();
    harness.advanceTime(600_000);
    assertThat(countWorkers("a")).isZero();
    assertThat(harness.update.fleet().reserveComplete()).isTrue();
    assertThat(harness.update.workers().warm()).isPositive();
  }

  @Test
  void resumesWarmWorkersElsewhereWithoutWaitingForAColdStart() {
    int hotCount = harness.update.workers().hot();
    String agentId =
        harness.commands.keySet().stream()
            .filter(id -> countHotWorkers(id) > 0)
            .findFirst()
            .orElseThrow();
    Set<String> oldIds = Set.copyOf(harness.state.fleet().workers().keySet());

    harness.launchesPending = true;
    harness.drains.put(agentId, FORCED);
    harness.advanceTime(2000);

    assertThat(harness.state.fleet().workers().values())
        .filteredOn(
            worker ->
                !worker.agentId().equals(agentId) && oldIds.contains(worker.intent().workerId()))
        .filteredOn(worker -> worker.intent().target() == WorkerTarget.HOT)
        .hasSizeGreaterThanOrEqualTo(hotCount);
  }

  @Test
  void burstResumesTheWarmWorkersOfADrainingAgent() {
    harness.launchesPending = true;
    harness.drains.put("a", STRICT);
    harness.advanceTime(2000);
    assertThat(countHotWorkers("a")).isLessThan(countWorkers("a"));

    harness.offeredPerInterval = 2500;
    harness.advanceTime(3000);

    assertThat(countHotWorkers("a")).isEqualTo(countWorkers("a")).isPositive();
  }

  @Test
  void replacesAFleetThatIsAtMaxWorkers() {
    harness = startFleet(ControllerHarness.CONFIG.with("autoscaler.max_workers", "6"));

    harness.launchesPending = true;
    harness.drains.put("a", STRICT);
    harness.advanceTime(30_000);
    assertThat(countWorkers("a")).isEqualTo(2);

    harness.launchesPending = false;
    harness.advanceTime(1000);
    assertThat(countWorkers("a")).isZero();
    assertThat(countWorkers("b") + countWorkers("c")).isEqualTo(6);
  }

  @Test
  void refusesAStrictDrainWithoutEnoughSlots() {
    int leavingCount = countWorkers("a");
    limitOtherSlots();

    harness.drains.put("a", STRICT);
    harness.advanceTime(30_000);

    assertThat(harness.drains.get("a").refusal()).endsWith("and have 1 free slots");
    assertThat(countWorkers("a")).isEqualTo(leavingCount);
  }

  @Test
  void countsTheSlotOfAWorkerThatHasJustFailed() {
    int totalCount = harness.state.fleet().workers().size();
    harness.slotCounts.put("b", totalCount - countWorkers("c"));
    harness.slotCounts.put("c", countWorkers("c"));

    harness.unavailableWorkers.add(harness.commands.get("c").workers().get(0).workerId());
    harness.drains.put("a", STRICT);
    harness.advanceTime(60_000);

    assertThat(harness.drains.get("a")).isEqualTo(STRICT);
    assertThat(countWorkers("a")).isZero();
  }

  @Test
  void forcedDrainReplacesWhatFitsBeforeItEndsTheRest() {
    int stayingCount = countWorkers("b") + countWorkers("c");
    limitOtherSlots();

    harness.launchesPending = true;
    harness.drains.put("a", FORCED);
    harness.advanceTime(30_000);
    assertThat(countWorkers("a")).isPositive();

    harness.launchesPending = false;
    harness.advanceTime(1000);
    assertThat(countWorkers("a")).isZero();
    assertThat(countWorkers("b") + countWorkers("c")).isEqualTo(stayingCount + 1);
  }

  @Test
  void forcedDrainWithoutSlotsWaitsForTheEndOfABurst() {
    limitOtherSlots();
    harness.offeredPerInterval = 2500;
    harness.advanceTime(3000);

    harness.drains.put("a", FORCED);
    harness.advanceTime(10_000);
    assertThat(countWorkers("a")).isPositive();

    harness.offeredPerInterval = 250;
    harness.advanceTime(300_000);
    assertThat(countWorkers("a")).isZero();
  }

  @Test
  void agentsThatAllStopDoNotWaitForEachOther() {
    harness.reportingAgents.forEach(id -> harness.drains.put(id, FORCED));
    harness.advanceTime(500);

    assertThat(harness.state.fleet().workers()).isEmpty();
  }

  @Test
  void waitsForTheSlotsOfAnAgentThatIsRestarting() {
    harness.drains.put("a", STRICT);
    harness.advanceTime(5000);

    harness.drains.put("b", STRICT);
    harness.advanceTime(2000);
    harness.drains.remove("a");
    harness.incarnations.put("a", 2);
    harness.advanceTime(5000);

    assertThat(harness.drains.get("b")).isEqualTo(STRICT);
    assertThat(countWorkers("b")).isZero();
  }

  @Test
  void nextControllerContinuesTheDrainWithoutFurtherLaunches() {
    harness.launchesPending = true;
    harness.drains.put("a", STRICT);
    harness.advanceTime(2000);
    Set<String> workerIds = Set.copyOf(harness.state.fleet().workers().keySet());

    harness.replaceWithStandby();
    harness.advanceTime(2000);
    harness.electController();
    harness.advanceTime(10_000);
    assertThat(harness.state.fleet().workers()).containsOnlyKeys(workerIds);

    harness.launchesPending = false;
    harness.advanceTime(1000);
    assertThat(countWorkers("a")).isZero();
  }

  @Test
  void stoppingAgentGetsCommandsWhileItsReplacementsStart() {
    harness.launchesPending = true;
    harness.drains.put("a", FORCED);
    harness.advanceTime(2000);

    for (int count = 0; count < 20; count++) {
      AgentCommand previous = harness.commands.get("a");
      harness.advanceTime(DrainRequest.HEARTBEAT_INTERVAL.toMillis());
      assertThat(harness.commands.get("a")).isNotSameAs(previous);
    }
  }

  @Test
  void refusedDrainDoesNotEndAnEarlierOne() {
    harness.launchesPending = true;
    harness.drains.put("b", STRICT);
    harness.advanceTime(2000);

    harness.drains.put("a", STRICT);
    harness.advanceTime(10_000);
    assertThat(harness.drains.get("a").refusal()).isNotNull();
    assertThat(harness.drains.get("b")).isEqualTo(STRICT);

    harness.launchesPending = false;
    harness.advanceTime(1000);
    assertThat(countWorkers("b")).isZero();
  }

  @Test
  void drainWhoseLaunchesFailDoesNotKeepTheFleetHotAfterABurst() {
    int quietHotCount = harness.update.workers().hot();
    int leavingCount = countWorkers("a");
    harness.refusingAgents.addAll(List.of("b", "c"));
    harness.drains.put("a", STRICT);
    harness.offeredPerInterval = 2500;
    harness.advanceTime(5000);
    assertThat(harness.update.workers().warm()).isZero();

    harness.offeredPerInterval = 250;
    harness.advanceTime(600_000);
    long resumeCount = harness.state.fleet().resumes();
    harness.advanceTime(60_000);

    assertThat(harness.update.workers().hot()).isBetween(quietHotCount, 2 * quietHotCount);
    assertThat(harness.state.fleet().resumes()).isEqualTo(resumeCount);
    assertThat(countWorkers("a")).isEqualTo(leavingCount);

    harness.refusingAgents.clear();
    harness.advanceTime(1000);
    assertThat(countWorkers("a")).isZero();
  }

  @Test
  void replacementsStayInTheZoneOfTheDrainingAgent() {
    harness = new ControllerHarness(ControllerHarness.CONFIG);
    harness.reportingAgents.add("a2");
    harness.reportingAgents.forEach(id -> harness.zonesByAgent.put(id, id.substring(0, 1)));
    harness.electController();
    harness.advanceTime(120_000);
    int zoneCount = countWorkers("a") + countWorkers("a2");

    harness.drains.put("a", STRICT);
    harness.advanceTime(1000);

    assertThat(countWorkers("a")).isZero();
    assertThat(countWorkers("a2")).isEqualTo(zoneCount);
  }

  private static ControllerHarness startFleet(HeadstartConfig config) {
    ControllerHarness started = new ControllerHarness(config);
    started.electController();
    started.advanceTime(120_000);
    return started;
  }

  private void limitOtherSlots() {
    harness.slotCounts.put("b", countWorkers("b") + 1);
    harness.slotCounts.put("c", countWorkers("c"));
  }

  private int countWorkers(String agentId) {
    return harness.commands.get(agentId).workers().size();
  }

  private long countHotWorkers(String agentId) {
    return harness.commands.get(agentId).workers().stream()
        .filter(worker -> worker.target() == WorkerTarget.HOT)
        .count();
  }
}
