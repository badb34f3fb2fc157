package dev.headstart.worker.agent;

import static dev.headstart.core.control.WorkerTarget.HOT;
import static dev.headstart.core.control.WorkerTarget.WARM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.AgentConfig;
import dev.headstart.core.config.WarmTier;
import dev.headstart.core.control.AgentCommand;
import dev.headstart.core.control.AgentReport;
import dev.headstart.core.control.LaunchFailures;
import dev.headstart.core.control.LogPosition;
import dev.headstart.core.control.TierSettings;
import dev.headstart.core.control.WorkerIds;
import dev.headstart.core.control.WorkerIntent;
import dev.headstart.core.control.WorkerReport;
import dev.headstart.core.control.WorkerState;
import dev.headstart.core.control.WorkerTarget;
import dev.headstart.worker.process.WorkerDirective;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AgentCoreTest implements FenceStore {
  private final FakeDriver driver = new FakeDriver();
  private final List<AgentEvent> history = new ArrayList<>();
  private final List<AgentReport> replies = new ArrayList<>();
  private Fence fence = new Fence(null, 1, LogPosition.ORIGIN);
  private FenceStore fenceStore = this;
  private boolean diskFull;
  private List<TierSettings> tiers = List.of();
  private String tierName = "";
  private AgentCore core = createCore("machine");
  private long nowMs;

  @Test
  void appliesTheColdStartAndResumeDelays() {
    sendCommand(1, 1, HOT);
    assertStateAfter(59_900, WorkerState.STARTING);
    assertStateAfter(300, WorkerState.HOT);
    sendCommand(1, 2, WARM);
    assertStateAfter(600_000, WorkerState.WARM);
    sendCommand(2, 3, HOT);
    assertStateAfter(9_900, WorkerState.RESUMING);
    assertStateAfter(300, WorkerState.HOT);
    sendCommand(2, 4);
    assertStateAfter(0, WorkerState.STOPPING);
    assertStateAfter(200);

    assertThat(driver.calls)
        .containsExactly("launch w0", "suspend w0", "resume w0", "terminate w0");
  }

  @Test
  void appliesTheMinimumAgeAndTheDelaysOfEachTier() {
    tiers =
        List.of(
            new TierSettings("frozen", WarmTier.Kind.FROZEN, 1000, 0, 0),
            new TierSettings("stopped", WarmTier.Kind.STOPPED, 36_000, 20_000, 120_000));
    tierName = "stopped";
    sendCommand(1, 1, WARM);
    assertStateAfter(119_000, WorkerState.HOT);
    assertStateAfter(2000, WorkerState.SUSPENDING);
    sendCommand(1, 2, HOT);
    assertStateAfter(18_000, WorkerState.SUSPENDING);
    assertStateAfter(36_000, WorkerState.RESUMING);
    assertStateAfter(2000, WorkerState.HOT);

    sendCommand(1, 3, WARM);
    assertStateAfter(21_000, WorkerState.WARM);
    tierName = "frozen";
    sendCommand(1, 4, WARM);
    assertStateAfter(37_000, WorkerState.WARM);
    sendCommand(1, 5, HOT);
    assertStateAfter(900, WorkerState.RESUMING);
    assertStateAfter(300, WorkerState.HOT);
  }

  @Test
  void rejectsStaleCommandsAlsoAfterARestart() {
    sendCommand(5, 9);
    core = createCore("machine");
    sendCommand(4, 10, HOT);
    sendCommand(5, 8, HOT);

    assertThat(driver.calls).isEmpty();
    assertThat(history).extracting("reason").containsExactly(null, "stale_epoch", "stale_position");
    assertThat(replies).extracting(AgentReport::rejectedCommands).containsExactly(0L, 1L, 2L);
  }

  @Test
  void keepsOneFenceForTheClusterThatItFollows() {
    sendCommand(1, 500);
    core.followCluster("first");
    sendCommand(1, 499);
    sendCommand(1, 501);
    core = createCore("machine");
    core.followCluster("recreated");
    sendCommand(1, 0);
    sendCommand(1, 2, HOT);
    sendCommand(1, 1);

    assertThat(history)
        .filteredOn(AgentEvent.Command.class::isInstance)
        .extracting("accepted")
        .containsExactly(true, false, true, true, true, false);
    assertThat(history).containsOnlyOnce(new AgentEvent.Reset("recreated"));
    assertThat(driver.calls).containsExactly("launch w0");
  }

  @Test
  void rejectsAStaleControllerAfterServingAnotherCluster(@TempDir Path directory)
      throws IOException {
    for (String clusterId : List.of("first", "second", "first")) {
      fenceStore = new AgentStateFile(directory);
      core = createCore("machine");
      core.followCluster(clusterId);
      sendCommand(history.isEmpty() ? 2 : 1, 500);
    }

    assertThat(history)
        .filteredOn(AgentEvent.Command.class::isInstance)
        .extracting("accepted")
        .containsExactly(true, true, false);
  }

  @Test
  void actsOnlyAfterTheFenceIsSaved() {
    diskFull = true;
    sendCommand(1, 1, HOT);
    assertThat(driver.calls).isEmpty();

    diskFull = false;
    sendCommand(1, 1, HOT);
    assertThat(driver.calls).containsExactly("launch w0");
  }

  @Test
  void obeysOnlyTheTerminationsOfCurrentCommandsWhileItCannotSaveTheFence() {
    sendCommand(1, 1, HOT, HOT);
    advanceTime(61_000);
    driver.calls.clear();
    diskFull = true;

    sendCommand(3, 2, WARM);
    sendCommand(2, 3);

    assertStateAfter(1000, WorkerState.HOT);
    assertThat(driver.calls).containsExactly("terminate w1");
  }

  @Test
  void rejectsAWorkerIdThatIsAPath() {
    LogPosition position = new LogPosition(1, 1);
    core.onCommand(
        new AgentCommand(
            1, position, List.of(new WorkerIntent("../w", HOT, position, "")), List.of()),
        replies::add,
        0);

    assertThat(history).extracting("reason").containsExactly("invalid_worker_id");
  }

  @Test
  void launchesEachIdOnceAndWithinItsSlots() {
    sendCommand(1, 1, HOT, HOT, HOT);
    core.onWorkerExit("w0", "exit_code 137", nowMs);
    sendCommand(1, 1, HOT, HOT, HOT);
    sendCommand(2, 2, HOT, HOT, HOT);

    assertThat(driver.calls).containsExactly("launch w0", "launch w1");
  }

  @Test
  void suspendsWithoutTrafficAfterWaitingForALiveTask() {
    driver.trafficPresent = false;
    sendCommand(1, 1, WARM);

    assertStateAfter(61_000, WorkerState.HOT);
    assertStateAfter(ManagedWorker.LIVE_TASK_TIMEOUT_MS, WorkerState.WARM);
  }

  @Test
  void releasesAWorkerThatNeverStarts() {
    driver.silentIds.add("w0");
    sendCommand(1, 1, HOT);

    assertStateAfter(114_000, WorkerState.STARTING);
    assertStateAfter(2_000);
    assertThat(driver.workers).isEmpty();
  }

  @Test
  void releasesAHotWorkerThatLosesEveryBroker() {
    startHotWorker();
    assertStateAfter(600_000, WorkerState.HOT);
    driver.brokersReachable = false;

    assertStateAfter(114_000, WorkerState.HOT);
    assertStateAfter(2_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void terminatesAFrozenWorker(boolean draining) {
    startHotWorker();
    driver.silentIds.add("w0");
    sendCommand(1, 2, draining ? WARM : HOT);

    assertStateAfter(10_200);
    assertThat(driver.calls).containsExactly("launch w0", "terminate w0");
  }

  @Test
  void stoppingAgentWaitsOnlyWhileAControllerSendsCommands() {
    startHotWorker();
    assertStateAfter(60_000, WorkerState.HOT);
    assertThat(core.isReadyToStop(/* hasBrokerMajority= */ false, nowMs)).isFalse();

    core.beginStop(nowMs);
    assertThat(core.isReadyToStop(/* hasBrokerMajority= */ false, nowMs)).isTrue();
    for (int count = 0; count < 5; count++) {
      assertStateAfter(14_000, WorkerState.HOT);
      assertThat(core.isReadyToStop(/* hasBrokerMajority= */ true, nowMs)).isFalse();
      sendCommand(1, 1, HOT);
    }

    assertStateAfter(15_000, WorkerState.HOT);
    assertThat(core.isReadyToStop(/* hasBrokerMajority= */ true, nowMs)).isTrue();
  }

  @Test
  void keepsHotWorkersAfterItsOwnPause() {
    startHotWorker();
    nowMs += 300_000;
    core.runCycle(nowMs);

    assertStateAfter(20_000, WorkerState.HOT);
  }

  @Test
  void cancelsASuspensionWithoutTheResumeDelay() {
    startHotWorker();
    sendCommand(1, 2, WARM);
    sendCommand(1, 3, HOT);

    assertStateAfter(300, WorkerState.HOT);
    assertThat(driver.calls).containsExactly("launch w0");
  }

  @Test
  void terminatesAfterAFailedCallUntilItSucceeds() {
    driver.failingVerbs.addAll(List.of("launch", "terminate"));
    sendCommand(1, 1, HOT);
    assertStateAfter(5_000, WorkerState.STOPPING);

    driver.failingVerbs.clear();
    assertStateAfter(1_100);
  }

  @Test
  void terminatesOrphansAndForgetsMissingWorkers() {
    startCloudWorkers(WARM, HOT);
    driver.workers.put("orphan", new WorkerDirective(3, true));
    driver.workers.remove("w0");
    driver.retriedCalls.add("resume w0");
    assertStateAfter(3 * InventoryPoller.INTERVAL_MS, WorkerState.HOT);
    assertThat(history)
        .filteredOn(AgentEvent.Transition.class::isInstance)
        .extracting("reason")
        .contains("orphan", "missing");
    assertThat(driver.workers).containsOnlyKeys("w1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "w1"})
  void ignoresListsThatOmitAScoringWorker(String listedId) {
    startCloudWorkers(HOT, WARM);
    driver.isListed = listedId::equals;
    assertStateAfter(600_000, WorkerState.HOT, WorkerState.WARM);
    assertThat(driver.calls).isEmpty();
  }

  @Test
  void probesAnUnlistedSuspendedWorkerOnce() {
    startCloudWorkers(HOT, WARM);
    driver.isListed = workerId -> !driver.silentIds.contains(workerId);
    assertStateAfter(600_000, WorkerState.HOT, WorkerState.WARM);
    assertThat(driver.calls).containsExactly("resume w1", "suspend w1");
  }

  @Test
  void keepsThePoolThroughACapacityShortageAndReportsIt() {
    startCloudWorkers(WARM, WARM);
    driver.retriedCalls.add("resume");
    sendCommand(1, 2, HOT, HOT);
    assertStateAfter(600_000, WorkerState.RESUMING, WorkerState.RESUMING);
    assertThat(core.getWorkerReports()).allMatch(WorkerReport::unavailable);
    assertThat(getLaunchFailures()).isEqualTo(new LaunchFailures(2, "no capacity"));
    driver.retriedCalls.clear();
    assertStateAfter(500, WorkerState.HOT, WorkerState.HOT);
    assertThat(getLaunchFailures()).isEqualTo(LaunchFailures.NONE);
  }

  @Test
  void terminatesAMachineThatCannotResumeWhileAnotherCan() {
    startCloudWorkers(WARM, WARM);
    driver.retriedCalls.add("resume w0");
    sendCommand(1, 2, HOT, HOT);
    assertStateAfter(116_000, WorkerState.HOT);
  }

  @Test
  void waitsUntilAMachineCanHibernateAndUsesItAtOnceMeanwhile() {
    startCloudWorkers(HOT, HOT);
    driver.retriedCalls.add("suspend");
    sendCommand(1, 2, WARM, WARM);
    assertStateAfter(10_000, WorkerState.SUSPENDING, WorkerState.SUSPENDING);
    sendCommand(1, 3, HOT, WARM);
    assertStateAfter(300, WorkerState.HOT, WorkerState.SUSPENDING);
    advanceTime(600_000);
    driver.retriedCalls.clear();
    assertStateAfter(5000, WorkerState.HOT, WorkerState.WARM);
    assertThat(driver.silentIds).containsExactly("w1");
  }

  @Test
  void reportsASuspensionThatKeepsFailing() {
    startCloudWorkers(HOT);
    driver.retriedCalls.add("suspend");
    sendCommand(1, 2, WARM);
    advanceTime(ManagedWorker.SUSPEND_FAILURE_REPORT_MS - 1000);
    assertThat(getLaunchFailures()).isEqualTo(LaunchFailures.NONE);

    advanceTime(2000);
    assertThat(getLaunchFailures()).isEqualTo(new LaunchFailures(1, "no capacity"));
  }

  @Test
  void givesNoTasksToAMachineThatIsStillStopping() {
    startCloudWorkers(HOT, HOT);
    sendCommand(1, 2, WARM, HOT);
    assertStateAfter(500, WorkerState.WARM, WorkerState.HOT);
    driver.silentIds.clear();
    driver.retriedCalls.add("resume");
    sendCommand(1, 3, HOT, HOT);
    assertStateAfter(5000, WorkerState.RESUMING, WorkerState.HOT);
    driver.silentIds.add("w0");
    advanceTime(40_000);
    driver.retriedCalls.clear();
    assertStateAfter(500, WorkerState.HOT, WorkerState.HOT);
  }

  @Test
  void repeatsASuspensionThatHadNoEffect() {
    startCloudWorkers(WARM);
    driver.silentIds.clear();
    assertStateAfter(1000, WorkerState.WARM);
    assertThat(driver.silentIds).containsExactly("w0");
  }

  @Test
  void replacesADeadMachineThatIsStillListed() {
    startCloudWorkers(HOT, HOT);
    driver.silentIds.add("w0");
    advanceTime(3000);
    assertThat(core.getWorkerReports())
        .extracting(WorkerReport::unavailable)
        .containsExactly(true, false);
    assertStateAfter(7000, WorkerState.HOT);
  }

  @Test
  void keepsRemoteWorkersThatAllWereSilentAndReturnOneByOne() {
    startCloudWorkers(HOT, HOT);
    driver.silentIds.addAll(List.of("w0", "w1"));
    advanceTime(60_000);
    driver.silentIds.remove("w0");
    assertStateAfter(5000, WorkerState.HOT, WorkerState.HOT);
  }

  @Test
  void givesUpAFailingLaunchUnlessItIsThrottled() {
    driver.retriedCalls.add("launch");
    driver.throttled = true;
    sendCommand(1, 1, HOT);
    assertStateAfter(60_000, WorkerState.STARTING);
    driver.throttled = false;
    assertStateAfter(100);
    assertThat(getLaunchFailures())
        .isEqualTo(new LaunchFailures(1, "provisioner_failure: no capacity"));
    advanceTime(AgentHealth.FAILURE_RETENTION_MS);
    assertThat(getLaunchFailures()).isEqualTo(LaunchFailures.NONE);
  }

  @Property(seed = "5", tries = 100)
  void convergesOnTheLastCommand(@ForAll Random random) {
    WorkerTarget target = HOT;
    for (int index = 1; index < 30; index++) {
      target = random.nextBoolean() ? HOT : WARM;
      sendCommand(1, index, target);
      advanceTime(random.nextInt(random.nextBoolean() ? 300 : 20_000));
    }

    assertStateAfter(75_000, target == HOT ? WorkerState.HOT : WorkerState.WARM);
  }

  @Test
  void stopsCountingASilentWarmWorkerThatWasNotStopped() {
    driver.stopsSuspendedWorkers = false;
    startCloudWorkers(HOT, WARM);
    driver.silentIds.add("w1");
    advanceTime(60_000);

    assertThat(core.createReport(nowMs).workers())
        .noneMatch(worker -> worker.state() == WorkerState.WARM && !worker.unavailable());
  }

  @Test
  void launchesNoExistingInstanceAgainAfterLosingItsDataDirectory() {
    startCloudWorkers(HOT, WARM);
    fence = Fence.INITIAL;
    core = createCore(null);

    sendCommand(1, 1, HOT, WARM);

    assertThat(driver.calls).doesNotContain("launch w0", "launch w1");
  }

  @Test
  void reusesNoIdOfALocalWorkerAfterLosingItsDataDirectory() {
    fence = Fence.INITIAL;

    sendCommand(1, 1, HOT);

    assertThat(driver.calls).isEmpty();
  }

  @Test
  void refusedAgentEndsItsWorkersOnlyIfTheOtherHasALaterCommand() {
    startHotWorker();
    core.onRefusal(new LogPosition(1, 1), nowMs);
    assertStateAfter(1000, WorkerState.HOT);

    core.onRefusal(new LogPosition(1, 2), nowMs);

    assertStateAfter(1000);
  }

  @Test
  void unusedSecondAgentWithTheSameIdTerminatesNothing() {
    startCloudWorkers(HOT, WARM);
    fence = Fence.INITIAL;
    core = createCore(null);

    advanceTime(3 * InventoryPoller.INTERVAL_MS);

    assertThat(driver.calls).isEmpty();
  }

  @Test
  void reportsAHangingResumeCallBeforeTheControllersResumeTimeout() {
    startCloudWorkers(WARM, WARM);
    driver.retriedCalls.add("resume");
    driver.attemptsHang = true;

    sendCommand(1, 2, HOT, HOT);
    advanceTime(29_000);

    assertThat(core.getWorkerReports())
        .extracting(WorkerReport::unavailable)
        .containsExactly(true, true);
  }

  @Test
  void terminatesAMachineThatCannotResumeWhileAnotherResumesAtOnce() {
    tiers = List.of(new TierSettings("frozen", WarmTier.Kind.FROZEN, 1000, 0, 0));
    tierName = "frozen";
    startCloudWorkers(WARM, WARM);
    driver.retriedCalls.add("resume w0");

    sendCommand(1, 2, HOT, HOT);

    assertStateAfter(120_000, WorkerState.HOT);
  }

  @Test
  void keepsIdleWarmWorkersThroughASilenceOfAllUntilTheAssignmentTimeout() {
    driver.stopsSuspendedWorkers = false;
    startCloudWorkers(WARM, WARM);
    driver.silentIds.addAll(List.of("w0", "w1"));

    assertStateAfter(60_000, WorkerState.WARM, WorkerState.WARM);
    assertThat(core.getWorkerReports()).allMatch(WorkerReport::unavailable);
    assertStateAfter(56_000);
  }

  @Test
  void terminatesExistingInstancesInsteadOfLaunchingThemWithAnOldDataDirectory() {
    startCloudWorkers(HOT, WARM);
    fence = new Fence(null, 1, new LogPosition(1, 0));
    core = createCore(null);
    sendCommand(1, 1, HOT, WARM);
    advanceTime(5000);

    assertThat(driver.calls).containsExactlyInAnyOrder("terminate w0", "terminate w1");
  }

  @Test
  void reusesNoIdOfAnEndedInstanceAfterLosingItsDataDirectory() {
    startCloudWorkers(HOT, WARM);
    driver.workers.clear();
    fence = Fence.INITIAL;
    core = createCore(null);
    sendCommand(1, 1, HOT, WARM);

    assertThat(driver.calls).isEmpty();
  }

  @Test
  void terminatesOrphansWithoutAControllerAfterARestart() {
    startCloudWorkers(HOT);
    core = createCore(null);
    advanceTime(5000);

    assertThat(driver.calls).containsExactly("terminate w0");
  }

  @Test
  void refusedAgentTerminatesOrphansOnlyAfterACommand() {
    startCloudWorkers(HOT);
    core = createCore(null);
    for (int second = 0; second < 30; second++) {
      advanceTime(1000);
      core.onRefusal(fence.position(), nowMs);
    }
    advanceTime(60_000);
    assertThat(driver.calls).isEmpty();

    sendCommand(1, 2);
    advanceTime(100);
    assertThat(driver.calls).containsExactly("terminate w0");
  }

  @Test
  void isolatedAgentTerminatesOnlyTheOrphansOfItsPreviousRun() {
    fence = new Fence("first", 1, new LogPosition(1, 5));
    String ownId = addInstance("first", 5);
    String earlySuccessorId = addInstance("first", 6);
    core = createCore(null);
    String lateSuccessorId = addInstance("first", 7);
    for (int second = 0; second < 60; second++) {
      core.onBrokersUnreachable(nowMs);
      advanceTime(1000);
    }
    assertThat(driver.calls).containsExactly("terminate " + ownId);

    advanceTime(InventoryPoller.INTERVAL_MS + 3000);
    assertThat(driver.calls)
        .containsExactly(
            "terminate " + ownId, "terminate " + earlySuccessorId, "terminate " + lateSuccessorId);
  }

  @Test
  void keepsTheInstancesOfAnotherClusterWithTheSameAgentId() {
    fence = new Fence("first", 1, new LogPosition(1, 5));
    addInstance("first", 3);
    addInstance("first", 9);
    String foreignId = addInstance("second", 3);
    for (String releasedId : List.of("w1-4-0", "w1-8-0-fffff")) {
      driver.workers.put(releasedId, new WorkerDirective(0, false));
    }
    core = createCore(null);
    sendCommand(1, 10);
    advanceTime(60_000);

    assertThat(driver.workers).containsOnlyKeys(foreignId);
  }

  @Test
  void terminatesTheInstancesOfItsPreviousRunAfterTheBrokersWereRecreated() {
    fence = new Fence("first", 1, new LogPosition(1, 5));
    addInstance("first", 3);
    core = createCore(null);
    core.followCluster("recreated");
    sendCommand(1, 1);
    advanceTime(60_000);

    assertThat(driver.workers).isEmpty();
  }

  @Test
  void terminatesItsInstancesOfAFormerClusterThatItsFirstListingOmitted() {
    fence = new Fence("first", 1, new LogPosition(1, 5));
    core = createCore(null);
    addInstance("first", 3);
    core.followCluster("recreated");
    advanceTime(60_000);

    assertThat(driver.workers).isEmpty();
  }

  @Test
  void terminatesOnlyItsOwnInstancesOfAFormerClusterAfterAnotherRestart(@TempDir Path directory)
      throws IOException {
    AgentStateFile stateFile = new AgentStateFile(directory);
    stateFile.saveFence(new Fence("first", 1, new LogPosition(1, 5)));
    stateFile.saveFence(new Fence("recreated", 1, new LogPosition(1, 9)));
    addInstance("first", 5);
    String successorId = addInstance("first", 6);
    String foreignId = addInstance("second", 3);
    fenceStore = new AgentStateFile(directory);
    core = createCore(null);
    advanceTime(60_000);

    assertThat(driver.workers).containsOnlyKeys(successorId, foreignId);
  }

  private String addInstance(String clusterId, long launchIndex) {
    String workerId =
        WorkerIds.formatId(
            new LogPosition(1, launchIndex), 0, WorkerIds.formatSuffix(clusterId, nowMs));
    driver.workers.put(workerId, new WorkerDirective(0, false));
    return workerId;
  }

  @Override
  public Fence getFence() {
    return fence;
  }

  @Override
  public void saveFence(Fence next) throws IOException {
    if (diskFull) {
      throw new IOException("No space left on device");
    }
    fence = next;
  }

  private AgentCore createCore(String machineId) {
    AgentConfig config =
        new AgentConfig(
            Optional.empty(),
            Optional.of(2),
            Duration.ofSeconds(60),
            Duration.ofSeconds(10),
            AgentConfig.DEFAULTS.assignmentTimeout(),
            AgentConfig.DEFAULTS.stopTimeout());
    return new AgentCore(
        new AgentSettings("a", machineId, null, 1, config, Duration.ofSeconds(10)),
        fenceStore,
        driver,
        report -> {},
        history::add);
  }

  private LaunchFailures getLaunchFailures() {
    return core.createReport(nowMs).launchFailures();
  }

  private void startCloudWorkers(WorkerTarget... targets) {
    core = createCore(null);
    sendCommand(1, 0);
    sendCommand(1, 1, targets);
    advanceTime(70_000);
    driver.calls.clear();
  }

  private void startHotWorker() {
    sendCommand(1, 1, HOT);
    assertStateAfter(61_000, WorkerState.HOT);
  }

  private void sendCommand(long epoch, long index, WorkerTarget... targets) {
    List<WorkerIntent> intents =
        IntStream.range(0, targets.length)
            .mapToObj(
                slot ->
                    new WorkerIntent("w" + slot, targets[slot], new LogPosition(1, 1), tierName))
            .toList();
    core.onCommand(
        new AgentCommand(epoch, new LogPosition(epoch, index), intents, tiers),
        replies::add,
        nowMs);
  }

  private void advanceTime(long durationMs) {
    for (long endMs = nowMs + durationMs; nowMs < endMs; ) {
      nowMs += 100;
      driver.reportStatuses(core, nowMs);
      core.runCycle(nowMs);
    }
  }

  private void assertStateAfter(long durationMs, WorkerState... expected) {
    advanceTime(durationMs);
    assertThat(core.createReport(nowMs).workers())
        .extracting(WorkerReport::state)
        .containsExactly(expected);
  }
}
