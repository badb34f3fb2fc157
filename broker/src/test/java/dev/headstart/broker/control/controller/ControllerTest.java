package dev.headstart.broker.control.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.headstart.autoscaler.AutoscalerState;
import dev.headstart.autoscaler.RuntimeSettings;
import dev.headstart.autoscaler.feedback.WorkerThroughput;
import dev.headstart.autoscaler.forecast.Phase;
import dev.headstart.broker.control.state.ControlCodec;
import dev.headstart.broker.control.state.ControlEntry;
import dev.headstart.broker.control.state.ControlState;
import dev.headstart.broker.control.state.FleetIntent;
import dev.headstart.broker.control.state.RecordedEvent;
import dev.headstart.core.control.AgentCommand;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.CostStatus;
import dev.headstart.core.control.FleetStatus;
import dev.headstart.core.control.LaunchFailures;
import dev.headstart.core.control.TierStatus;
import dev.headstart.core.control.WorkerIds;
import dev.headstart.core.control.WorkerIntent;
import dev.headstart.core.control.WorkerTarget;
import dev.headstart.core.message.MatchEvent;
import dev.headstart.core.message.MatchEventType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ControllerTest {
  private static final ControlEntry GOAL =
      new ControlEntry.AddEvent(
          1,
          new RecordedEvent(
              0,
              new MatchEvent("m1", MatchEventType.GOAL, "p9"),
              /* stale= */ false,
              /* retained= */ true));

  private ControllerHarness harness = new ControllerHarness(ControllerHarness.CONFIG);

  @Test
  void keepsTheFleetWhileDelayedAcknowledgementsHideTheLoad() {
    harness.offeredPerInterval = 2250;
    harness.electController();
    harness.advanceTime(360_000);
    int hotCount = harness.update.workers().hot();

    harness.offeredPerInterval = 250;
    harness.producersDelayed = true;
    harness.advanceTime(60_000);
    assertThat(harness.update.workers().hot()).isGreaterThanOrEqualTo(hotCount);

    harness.producersDelayed = false;
    harness.advanceTime(20_000);
    assertThat(harness.update.workers().hot()).isLessThan(hotCount);
  }

  @Test
  void standbyHasNoEffects() {
    harness.advanceTime(10_000);

    assertThat(harness.state).isSameAs(ControlState.INITIAL);
    assertThat(harness.commands).isEmpty();
    assertThat(harness.update).isNull();
  }

  @Test
  void commandsNoLaunchBeforeItsCommitAndLaunchesOnceDespiteRetries() {
    harness.advanceTime(250);
    harness.committing = false;
    harness.electController();
    harness.advanceTime(5000);
    assertThat(harness.uncommitted).hasSizeGreaterThan(1);
    assertThat(harness.commands.values())
        .isNotEmpty()
        .allMatch(command -> command.workers().isEmpty());
    int launchCount = harness.uncommitted.get(0).change().launchAgentIds().size();

    harness.committing = true;
    harness.advanceTime(5000);

    assertThat(harness.state.fleet().coldStarts()).isPositive().isEqualTo(launchCount);
  }

  @Test
  void buildsTheReserveAcrossAgentsAndPricesIt() {
    buildReserve();
    CostStatus before = harness.update.cost();
    harness.advanceTime(10_000);

    ClusterStatus.Workers workers = harness.update.workers();
    assertThat(workers.hot() + workers.warm()).isBetween(10, 12);
    assertThat(harness.commands.values())
        .allSatisfy(command -> assertThat(command.workers()).hasSizeBetween(3, 4));
    assertThat(harness.update.cost().minus(before).coreSeconds())
        .isCloseTo(10 * (workers.hot() + 0.1 * workers.warm() + 24), within(1e-6));
    assertThat(harness.update.load().admittedRate()).isCloseTo(1000, within(1e-6));
    assertThat(harness.update.load().scoredRate()).isCloseTo(1000, within(1e-6));
  }

  @Test
  void successorContinuesACommittedAlertWithoutFleetChanges() {
    buildReserve();
    harness.commitEntry(GOAL);
    harness.advanceTime(12_000);
    FleetIntent hedged = harness.state.fleet();
    assertThat(hedged.resumes()).isPositive();

    harness.replaceWithStandby();
    harness.advanceTime(1000);
    harness.electController();
    harness.advanceTime(3000);

    assertThat(harness.update.controller().epoch()).isEqualTo(2);
    assertThat(harness.update.phase()).isEqualTo(Phase.ALERT);
    assertThat(harness.state.fleet()).isEqualTo(hedged);
    assertThat(harness.commands.values()).allMatch(command -> command.epoch() == 2);
  }

  @Test
  void successorHandlesAnEventThatItsPredecessorNeverSaw() {
    buildReserve();
    harness.commitEntry(GOAL);
    harness.replaceWithStandby();
    harness.electController();
    harness.advanceTime(500);

    assertThat(harness.update.phase()).isEqualTo(Phase.ALERT);
  }

  @ParameterizedTest
  @CsvSource({"none,QUIET", "stale,ALERT", "failover,ALERT", "calibration,ALERT"})
  void cancelsAGoalOnlyIfNoEarlierGoalFits(String earlierGoal, Phase expectedPhase) {
    buildReserve();
    if (!earlierGoal.equals("none")) {
      commitEvent(MatchEventType.GOAL, earlierGoal.equals("stale"));
    }
    harness.advanceTime(120_000);
    if (earlierGoal.equals("failover")) {
      harness.replaceWithStandby();
      harness.electController();
    } else if (earlierGoal.equals("calibration")) {
      harness.commitEntry(new ControlEntry.SetCalibration(-1, "min_ramp: 12s"));
    }
    harness.advanceTime(30_000);
    commitEvent(MatchEventType.GOAL, false);
    commitEvent(MatchEventType.GOAL_DISALLOWED, false);

    assertThat(harness.update.phase()).isEqualTo(expectedPhase);
  }

  private void commitEvent(MatchEventType type, boolean stale) {
    harness.commitEntry(
        new ControlEntry.AddEvent(
            harness.state.events().totalCount(),
            new RecordedEvent(harness.nowMs, new MatchEvent("m1", type, null), stale, true)));
    harness.advanceTime(1000);
  }

  @Test
  void successorDoesNotReplaceWorkersWhoseAgentReportsLate() {
    long coldStarts = buildReserve();
    harness.replaceWithStandby();
    harness.reportingAgents.remove("a");
    harness.electController();
    harness.advanceTime(3000);
    harness.reportingAgents.add("a");
    harness.advanceTime(60_000);

    assertThat(harness.state.fleet().coldStarts()).isEqualTo(coldStarts);
    assertThat(harness.state.fleet().failedWorkers()).isZero();
  }

  @Test
  void briefSilenceOfAnAgentCausesNoColdStart() {
    long coldStarts = buildReserve();
    harness.reportingAgents.remove("a");
    harness.advanceTime(FleetTracker.REPLACEMENT_DELAY_MS);

    assertThat(harness.update.fleet().agents()).isEqualTo(2);
    assertThat(harness.state.fleet().coldStarts()).isEqualTo(coldStarts);
  }

  @Test
  void replacesExitedWorkers() {
    long coldStarts = buildReserve();
    harness.exitWorkers("a");
    harness.advanceTime(1000);

    assertThat(harness.state.fleet().failedWorkers()).isEqualTo(harness.exitedWorkers.size());
    assertThat(harness.state.fleet().coldStarts())
        .isEqualTo(coldStarts + harness.exitedWorkers.size());
  }

  @Test
  void restoresTheReserveElsewhereWhenOneAgentsWorkersKeepExiting() {
    long reserveSize = buildReserve();
    for (int second = 0; second < 10; second++) {
      harness.exitWorkers("a");
      harness.advanceTime(1000);
    }

    assertThat(harness.commands.get("a").workers()).isEmpty();
    assertThat(harness.state.fleet().workers()).hasSize((int) reserveSize);
  }

  @Test
  void launchesOnAHealthyAgentRatherThanOnOneThatFailuresHaveEmptied() {
    buildReserve();
    harness.exitWorkers("a");
    harness.advanceTime(1000);

    harness.commitEntry(new ControlEntry.SetCeiling(1, 13_000.0));
    long coldStarts = harness.state.fleet().coldStarts();
    harness.advanceTime(1000);

    assertThat(harness.state.fleet().coldStarts()).isGreaterThan(coldStarts);
    assertThat(harness.commands.get("a").workers()).isEmpty();

    harness.commitEntry(new ControlEntry.SetCeiling(2, 20_000.0));
    harness.advanceTime(1000);
    assertThat(harness.commands.get("a").workers()).isNotEmpty();
  }

  @Test
  void successorDoesNotWaitForOneStalledAgentOfMany() {
    buildReserve();
    IntStream.range(0, 100).forEach(index -> harness.reportingAgents.add("spare" + index));
    harness.commitEntry(GOAL);
    harness.replaceWithStandby();
    harness.advanceTime(1000);
    long resumes = harness.state.fleet().resumes();
    harness.reportingAgents.remove("spare0");

    harness.electController();
    harness.advanceTime(250);

    assertThat(harness.state.fleet().resumes()).isGreaterThan(resumes);
  }

  @Test
  void agentThatReturnsAfterItsExpiryIsToldToReleaseItsWorkers() {
    long coldStarts = buildReserve();
    harness.reportingAgents.remove("a");
    harness.advanceTime(AgentTable.EXPIRY_MS + 2000);
    harness.reportingAgents.add("a");
    harness.advanceTime(1000);

    assertThat(harness.commands.get("a").workers()).isEmpty();
    assertThat(harness.state.fleet().workers()).hasSize((int) coldStarts);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a,b,c", "a,b"})
  void keepsUnreplacedWorkersWhileItIsCutOffFromTheirAgents(String silentAgents) {
    buildReserve();
    Set<String> expectedIds = harness.state.fleet().workers().keySet();
    List<String> silentIds = List.of(silentAgents.split(",", -1));
    harness.reportingAgents.removeAll(silentIds);
    harness.advanceTime(600_000);
    harness.reportingAgents.addAll(silentIds);
    harness.advanceTime(30_000);
    assertThat(harness.state.fleet().workers().keySet()).containsAll(expectedIds);
  }

  @Test
  void replacesLostWorkersAtMaxWorkersAndRestoresTheLimitWhenTheyReturn() {
    harness = new ControllerHarness(ControllerHarness.CONFIG.with("autoscaler.max_workers", "9"));
    buildReserve();
    harness.reportingAgents.remove("a");
    harness.advanceTime(AgentTable.REPORT_TIMEOUT_MS + FleetTracker.REPLACEMENT_DELAY_MS + 1000);
    assertThat(harness.state.fleet().coldStarts()).isEqualTo(12);
    harness.reportingAgents.add("a");
    harness.advanceTime(2000);
    assertThat(harness.state.fleet().workers()).hasSize(9);
  }

  @Test
  void launchesElsewhereWhenAnAgentReportsButAppliesNoCommand() {
    buildReserve();
    harness.rejectingAgents.add("a");
    harness.commitEntry(new ControlEntry.SetCeiling(1, 15_000.0));
    harness.advanceTime(20_000);
    assertThat(harness.update.workers().hot() + harness.update.workers().warm()).isGreaterThan(15);
  }

  @Test
  void staysWithinMaxWorkersWhenAnAgentCannotSaveItsFence() {
    ControllerHarness limited =
        new ControllerHarness(ControllerHarness.CONFIG.with("autoscaler.max_workers", "11"));
    limited.electController();
    limited.advanceTime(60_000);
    limited.rejectingAgents.add("a");
    limited.commitEntry(new ControlEntry.SetPin(1, new RuntimeSettings.Pin(11, Long.MAX_VALUE)));
    limited.advanceTime(300_000);

    assertThat(limited.update.workers().hot() + limited.update.workers().warm())
        .isLessThanOrEqualTo(11);
  }

  @Test
  void asksTheOtherAgentsToTerminateTheInstancesOfALostOneUntilItReturns() {
    harness.workersRemote = true;
    buildReserve();
    List<String> lostIds =
        harness.commands.get("a").workers().stream().map(WorkerIntent::workerId).sorted().toList();
    harness.reportingAgents.remove("a");
    harness.advanceTime(25_000);
    assertThat(harness.commands.get("b").abandonedWorkerIds()).isEmpty();

    harness.advanceTime(60_000);
    assertThat(lostIds).isNotEmpty();
    assertThat(harness.commands.get("b").abandonedWorkerIds()).isEqualTo(Map.of("a", lostIds));

    harness.reportingAgents.add("a");
    harness.advanceTime(5000);
    assertThat(harness.commands.get("a").abandonedWorkerIds()).isEmpty();
  }

  @Test
  void learnsNoResumeDelayFromASuspensionThatAnAgentCancelsLate() {
    buildReserve();
    harness.state.fleet().workers().values().stream()
        .filter(worker -> worker.intent().target() == WorkerTarget.HOT)
        .forEach(worker -> harness.resumingWorkers.add(worker.intent().workerId()));
    harness.advanceTime(250);
    harness.resumingWorkers.clear();
    harness.advanceTime(1000);

    assertThat(harness.update.fleet().learned()).containsEntry("resume_ms.warm", 10_000.0);
  }

  @Test
  void resumesASubstituteForAnUnavailableWorkerWithoutTerminatingIt() {
    long coldStarts = buildReserve();
    FleetIntent before = harness.state.fleet();
    before.workers().values().stream()
        .filter(worker -> worker.intent().target() == WorkerTarget.HOT)
        .forEach(worker -> harness.unavailableWorkers.add(worker.intent().workerId()));
    harness.advanceTime(1000);
    assertThat(harness.state.fleet().resumes()).isGreaterThan(before.resumes());
    assertThat(harness.state.fleet().workers()).containsOnlyKeys(before.workers().keySet());
    assertThat(harness.state.fleet().coldStarts()).isEqualTo(coldStarts);
  }

  @Test
  void spreadsLaunchesEvenlyOverMachinesOfDifferentSizes() {
    harness.slotCounts.put("a", 100);
    buildReserve();
    assertThat(harness.commands.values())
        .allSatisfy(command -> assertThat(command.workers()).hasSizeBetween(3, 4));
  }

  @Test
  void spreadsLaunchesOverAgentsThatAllHadAFailure() {
    List.of("a", "b", "c").forEach(agentId -> harness.slotCounts.put(agentId, 100));
    buildReserve();
    for (String agentId : List.of("a", "b", "c")) {
      harness.exitedWorkers.add(harness.commands.get(agentId).workers().get(0).workerId());
      harness.advanceTime(1000);
    }
    harness.commitEntry(new ControlEntry.SetCeiling(1, 30_000.0));
    harness.advanceTime(1000);
    assertThat(harness.commands.values())
        .allSatisfy(command -> assertThat(command.workers()).hasSizeBetween(10, 11));
  }

  @Test
  void movesTheReserveToAgentsThatStartLateWithoutShrinkingIt() {
    harness.slotCounts.put("a", 100);
    harness.reportingAgents.retainAll(List.of("a"));
    long reserveSize = buildReserve();
    harness.reportingAgents.addAll(List.of("b", "c"));
    for (int second = 0; second < 1200; second++) {
      harness.advanceTime(1000);
      assertThat(harness.state.fleet().workers()).hasSizeGreaterThanOrEqualTo((int) reserveSize);
    }
    assertThat(harness.commands.values())
        .allSatisfy(command -> assertThat(command.workers()).hasSizeBetween(3, 5));
    assertThat(harness.state.fleet().coldStarts()).isEqualTo(reserveSize + 6);
  }

  @Test
  void stopsCountingAMachineAfterOneMissedReportIfItsWorkersAreGoneToo() {
    buildReserve();
    harness.commitEntry(
        new ControlEntry.SetPin(1, new RuntimeSettings.Pin(11, harness.nowMs + 60_000)));
    harness.advanceTime(1000);
    harness.reportingAgents.removeAll(List.of("a", "b"));
    harness.dispatch =
        new LoadReport.Dispatch(
            harness.commands.get("b").workers().stream()
                .map(intent -> new WorkerThroughput(intent.workerId(), 0, 0, 0))
                .toList(),
            List.of(),
            0,
            0,
            Map.of());
    harness.advanceTime(2000);
    assertThat(harness.update.fleet().agents()).isEqualTo(2);
  }

  @Test
  void commandsAndCountsSeveralTiers() {
    harness =
        new ControllerHarness(
            ControllerHarness.CONFIG.with(
                "warm_pool.tiers",
                "[{name: off, kind: stopped, resume: 20s, price: 1%, max_workers: 3}, {name: fast, kind: frozen, resume: 1s, price: 35%}]"));
    buildReserve();

    Map<String, Integer> commandedCounts = new HashMap<>();
    for (AgentCommand command : harness.commands.values()) {
      command.workers().stream()
          .filter(intent -> intent.target() == WorkerTarget.WARM)
          .forEach(
              intent ->
                  commandedCounts.merge(
                      command.resolveTier(intent.tier()).name(), 1, Integer::sum));
    }
    assertThat(commandedCounts).containsOnlyKeys("fast", "off");
    assertThat(harness.update.fleet().tiers())
        .containsExactly(
            new TierStatus("fast", 0.35, commandedCounts.get("fast"), 0, 0),
            new TierStatus("off", 0.01, commandedCounts.get("off"), 0, 0));
  }

  @Test
  void learnedValuesSurviveIdleHoursAndARestartFromStorage() {
    buildReserve();
    harness.commitEntry(GOAL);
    harness.advanceTime(20_000);
    harness.offeredPerInterval = 2000;
    harness.advanceTime(30_000);
    harness.offeredPerInterval = 0;
    harness.advanceTime(300_000);
    AutoscalerState expected = harness.state.checkpoint().autoscaler();

    harness.advanceTime(6 * 3_600_000);
    harness.state =
        ControlCodec.decodeValue(ControlCodec.encodeValue(harness.state), ControlState.class);
    harness.replaceWithStandby();
    harness.advanceTime(1000);
    harness.electController();
    harness.advanceTime(60_000);

    AutoscalerState actual = harness.state.checkpoint().autoscaler();
    assertThat(expected.learned().traffic()).isNotNull();
    assertThat(expected.signalOutcomes()).isNotEmpty();
    assertThat(actual.learned())
        .usingRecursiveComparison()
        .ignoringFields("traffic.peakRate")
        .isEqualTo(expected.learned());
    // Six hours of a half-life of 28 days.
    assertThat(actual.learned().traffic().peakRate() / expected.learned().traffic().peakRate())
        .isBetween(0.993, 0.994);
    assertThat(actual.signalOutcomes()).isEqualTo(expected.signalOutcomes());
  }

  @Test
  void publishesTheLaunchFailuresOfAllAgents() {
    harness.launchFailures = new LaunchFailures(2, "no capacity");
    buildReserve();
    assertThat(harness.update.fleet().recentLaunchFailures()).isEqualTo(6);
    assertThat(harness.update.fleet().lastLaunchError()).isEqualTo("no capacity");
  }

  @Test
  void wallClockStepsChangeNeitherTheAlertNorTheFleet() {
    buildReserve();
    harness.commitEntry(GOAL);
    harness.advanceTime(12_000);
    FleetIntent hedged = harness.state.fleet();

    for (long offsetMs : List.of(300_000L, -300_000L)) {
      harness.wallClockOffsetMs = offsetMs;
      harness.advanceTime(2000);
      assertThat(harness.update.phase()).isEqualTo(Phase.ALERT);
      assertThat(harness.state.fleet()).isEqualTo(hedged);
    }
  }

  @Test
  void pinHoldsTheHotPoolUntilItExpires() {
    buildReserve();
    harness.commitEntry(
        new ControlEntry.SetPin(1, new RuntimeSettings.Pin(9, harness.nowMs + 30_000)));
    harness.advanceTime(29_000);
    assertThat(harness.update.workers().hot()).isEqualTo(9);

    harness.advanceTime(60_000);
    assertThat(harness.update.workers().hot()).isLessThan(5);
  }

  @Test
  void billsTheWorkersThatRanWhileEveryBrokerWasDown() {
    buildReserve();
    double expectedCoreSeconds = harness.update.cost().hot() + 60 * harness.update.workers().hot();

    harness.nowMs += 60_000;
    harness.replaceWithStandby();
    harness.electController();
    harness.advanceTime(5000);

    assertThat(harness.update.cost().hot()).isGreaterThanOrEqualTo(expectedCoreSeconds);
    assertThat(harness.update.cost().hot())
        .isLessThanOrEqualTo(expectedCoreSeconds + 6 * harness.update.workers().hot());
  }

  @Test
  void billsTheWorkersThatRanWhileEveryBrokerWasPaused() {
    buildReserve();
    double expectedCoreSeconds = harness.update.cost().hot() + 60 * harness.update.workers().hot();

    harness.nowMs += 59_750;
    harness.advanceTime(250);

    assertThat(harness.update.cost().hot()).isEqualTo(expectedCoreSeconds);
  }

  @Test
  void billsNoSimulatedWorkerForAShutdown() {
    harness = new ControllerHarness(ControllerHarness.CONFIG.with("cluster.shadow", "true"));
    buildReserve();

    harness.nowMs += 3_600_000;
    harness.replaceWithStandby();
    harness.electController();
    harness.advanceTime(5000);

    assertThat(harness.update.cost().estimated()).isZero();
  }

  @Test
  void billsNothingForAShutdownThatNoWorkerOutlasted() {
    buildReserve();
    harness.reportingAgents.forEach(harness::exitWorkers);

    harness.nowMs += 3_600_000;
    harness.replaceWithStandby();
    harness.electController();
    harness.advanceTime(5000);

    assertThat(harness.update.cost().estimated()).isZero();
  }

  /** With both flags set, readiness does not compare the capacity with the ceiling. */
  @Test
  void reportsAShortfallWhenMostWorkersHangAtMaxWorkers() {
    harness =
        new ControllerHarness(
            ControllerHarness.CONFIG
                .with("admission.ceiling", "3600/s")
                .with("autoscaler", "{min_workers: 4, max_workers: 4, max_warm_workers: 0}"));
    harness.electController();
    harness.advanceTime(60_000);
    harness.state.fleet().workers().keySet().stream()
        .limit(3)
        .forEach(harness.unavailableWorkers::add);
    for (int second = 0; second < 40; second++) {
      harness.advanceTime(1000);
      FleetStatus fleet = harness.update.fleet();
      assertThat(
              fleet.reserveComplete() && fleet.ceilingReachable() && fleet.reserveCapacity() < 3600)
          .as("%s is complete below the ceiling", fleet)
          .isFalse();
    }
  }

  @Test
  void calibrationRemovesAConfiguredSignalLead() {
    harness =
        new ControllerHarness(
            ControllerHarness.CONFIG.with("autoscaler.signal_leads", "{goal: 80s}"));
    buildReserve();
    harness.commitEntry(new ControlEntry.SetCalibration(-1, "signal_leads: {}"));
    harness.advanceTime(1000);
    long resumeCount = harness.state.fleet().resumes();

    harness.commitEntry(GOAL);
    harness.advanceTime(12_000);

    assertThat(harness.state.fleet().resumes()).isGreaterThan(resumeCount);
  }

  @Test
  void publishesNoOfferedLoadAfterTheTrafficStops() {
    buildReserve();
    harness.offeredPerInterval = 0;
    harness.advanceTime(8000);

    assertThat(harness.update.load().offeredRate()).isLessThan(100);
  }

  @Test
  void keepsTheFleetSpreadDuringARollingRestartOfTheAgents() {
    List<String> agentIds = List.of("a", "b", "c");
    harness.workersRemote = true;
    agentIds.forEach(agentId -> harness.slotCounts.put(agentId, 100));
    int reserveSize = (int) buildReserve();

    for (String agentId : agentIds) {
      assertThat(harness.commands.get(agentId).workers().size())
          .as("workers that end with agent %s", agentId)
          .isLessThanOrEqualTo(2 * reserveSize / 3);
      harness.exitWorkers(agentId);
      harness.incarnations.put(agentId, 2);
      harness.advanceTime(60_000);
    }
  }

  @Test
  void replacesAFleetAtMaxWorkersWhoseInstancesHaveAllCrashed() {
    startFullyLoadedFleet(6);

    harness.unavailableWorkers.addAll(harness.state.fleet().workers().keySet());
    harness.advanceTime(FleetTracker.REPLACEMENT_DELAY_MS + 5000);

    assertThat(harness.state.fleet().coldStarts()).isGreaterThan(6);
  }

  @Test
  void restoresMaxWorkersUnderLoadWhenReplacedWorkersReturn() {
    startFullyLoadedFleet(6);

    harness.reportingAgents.remove("a");
    harness.advanceTime(25_000);
    harness.reportingAgents.add("a");
    harness.advanceTime(60_000);

    assertThat(harness.state.fleet().workers().size()).isEqualTo(6);
  }

  @Test
  void successorCancelsAGoalThatItsPredecessorHandled() {
    buildReserve();
    commitEvent(MatchEventType.GOAL, false);
    harness.replaceWithStandby();
    harness.electController();
    harness.advanceTime(3000);

    commitEvent(MatchEventType.GOAL_DISALLOWED, false);

    assertThat(harness.update.phase()).isEqualTo(Phase.QUIET);
  }

  @ParameterizedTest
  @ValueSource(strings = {"[heartbeat]", "['*']"})
  void launchesNothingForAnIgnoredEventInAnIdleCluster(String ignoredEvents) {
    harness =
        new ControllerHarness(
            ControllerHarness.CONFIG.with("autoscaler.signals.ignored_events", ignoredEvents));
    long coldStarts = buildReserve();
    harness.offeredPerInterval = 0;
    harness.advanceTime(1_500_000);

    harness.commitEntry(
        new ControlEntry.AddEvent(
            1,
            new RecordedEvent(
                0,
                new MatchEvent("m1", "heartbeat", null, null),
                /* stale= */ false,
                /* retained= */ true)));
    harness.advanceTime(10_000);

    assertThat(harness.state.fleet().coldStarts()).isEqualTo(coldStarts);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 8})
  void releasesSilentWorkersForTheirReplacements(int slotCount) {
    startFullyLoadedFleet(6);
    harness.reportingAgents.forEach(agentId -> harness.slotCounts.put(agentId, slotCount));
    harness.unavailableWorkers.addAll(harness.state.fleet().workers().keySet());
    harness.advanceTime(FleetTracker.REPLACEMENT_DELAY_MS - 1000);
    assertThat(harness.state.fleet().workers()).containsOnlyKeys(harness.unavailableWorkers);

    harness.advanceTime(5000);
    assertThat(harness.state.fleet().workers().keySet())
        .hasSize(6)
        .doesNotContainAnyElementsOf(harness.unavailableWorkers);
  }

  @Test
  void namesItsClusterInEachWorkerId() {
    buildReserve();

    assertThat(harness.state.fleet().workers().keySet())
        .noneMatch(id -> WorkerIds.namesOtherCluster(id, ControllerHarness.CLUSTER_ID))
        .allMatch(id -> WorkerIds.namesOtherCluster(id, "other"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsTheWorkersOfASilentAgentOnlyWhileADispatcherHasThem(boolean isConnected) {
    harness.reportingAgents.retainAll(Set.of("a"));
    harness.electController();
    harness.advanceTime(60_000);
    int hotCount = harness.update.workers().hot();
    assertThat(hotCount).isPositive();

    harness.reportingAgents.clear();
    harness.dispatch =
        new LoadReport.Dispatch(
            harness.state.fleet().workers().keySet().stream()
                .filter(id -> isConnected)
                .map(id -> new WorkerThroughput(id, 0, 0, 0))
                .toList(),
            List.of(),
            0,
            0,
            Map.of());
    harness.advanceTime(AgentTable.REPORT_TIMEOUT_MS + 500);

    assertThat(harness.update.workers().hot()).isEqualTo(isConnected ? hotCount : 0);
  }

  @Test
  void rebalancesRemoteAgentsAfterALongRestart() {
    harness.workersRemote = true;
    long reserveSize = buildReserve();
    harness.exitWorkers("a");
    harness.reportingAgents.remove("a");
    harness.advanceTime(60_000);
    harness.incarnations.put("a", 2);
    harness.reportingAgents.add("a");
    harness.advanceTime(5000);
    assertThat(harness.commands.get("a").workers()).hasSizeGreaterThanOrEqualTo(3);

    harness.advanceTime(1_200_000);
    assertThat(harness.commands.values())
        .allSatisfy(command -> assertThat(command.workers()).hasSizeBetween(3, 5));
    assertThat(harness.state.fleet().coldStarts()).isLessThan(2 * reserveSize);
  }

  @Test
  void avoidsAnAgentThatKeepsRestarting() {
    buildReserve();
    for (int incarnation = 2; incarnation <= 3; incarnation++) {
      harness.exitWorkers("a");
      harness.incarnations.put("a", incarnation);
      harness.advanceTime(20_000);
    }

    assertThat(harness.commands.get("a").workers()).isEmpty();
  }

  /** Starts {@code maxWorkers} workers under a load that keeps all of them hot. */
  private void startFullyLoadedFleet(int maxWorkers) {
    harness =
        new ControllerHarness(
            ControllerHarness.CONFIG.with("autoscaler.max_workers", String.valueOf(maxWorkers)));
    harness.offeredPerInterval = 2250;
    harness.electController();
    harness.advanceTime(60_000);
    assertThat(harness.update.workers().hot()).isEqualTo(maxWorkers);
  }

  /** Returns the number of cold starts that built the reserve. */
  private long buildReserve() {
    harness.electController();
    harness.advanceTime(60_000);
    assertThat(harness.update.fleet().reserveComplete()).isTrue();
    assertThat(harness.update.workers().warm()).isPositive();
    return harness.state.fleet().coldStarts();
  }
}
