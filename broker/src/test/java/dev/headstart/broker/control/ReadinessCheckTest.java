package dev.headstart.broker.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.shard.RetentionOverride;
import dev.headstart.broker.shard.ShardStatistics;
import dev.headstart.broker.shard.StateUsage;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.FleetStatus;
import dev.headstart.core.control.FunctionStatus;
import dev.headstart.core.control.LoadStatus;
import dev.headstart.core.control.Readiness;
import dev.headstart.core.control.Readiness.Code;
import dev.headstart.core.control.Readiness.Verdict;
import dev.headstart.core.control.Refusal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadinessCheckTest {
  private static final double CEILING = 600_000;
  private static final ClusterStatus.Shard SHARD =
      new ClusterStatus.Shard(0, 1, List.of(0, 1, 2), 0, 0);
  private final ReadinessCheck check = new ReadinessCheck(HeadstartConfig.DEFAULTS);

  @Test
  void replacingOneWorkerOfASufficientReserveIsReady() {
    check.checkFleet(createFleet(629_000, /* released= */ false, 0), CEILING);
    check.checkLoad(LoadStatus.EMPTY, 45);
    check.checkShard(SHARD, createStatistics(1000, 100, 69));
    assertReadiness(Verdict.READY);
  }

  @Test
  void completeReserveForAPeakBelowTheCeilingIsAWarning() {
    check.checkFleet(
        new FleetStatus(
            21, 1000, 1000, 210_000, false, true, true, 0, 0, 0, 0, 0, null, 200_000, Map.of(),
            List.of(), null, List.of()),
        CEILING);
    assertReadiness(Verdict.READY, Code.RESERVE_CAPPED);
  }

  @ParameterizedTest
  @CsvSource({
    "UNAVAILABLE, FUNCTIONS_UNAVAILABLE, status 429",
    "FAILING_TASKS, FUNCTIONS_UNAVAILABLE, status 429",
    "RECLAIMS, FUNCTIONS_UNAVAILABLE, keep_alive",
    "SLOW_STARTS, FUNCTIONS_SLOW, 9000 ms",
    "BUDGET, FUNCTIONS_BUDGET, 95%"
  })
  void functionProblemsNameTheirCauseAndTheFallback(
      FunctionStatus.Problem problem, Code code, String detail) {
    FunctionStatus functions =
        new FunctionStatus(120, 0, 700, 100_000, 100_000, 9000, 2.5, 0.95, problem, "status 429");
    check.checkFleet(
        new FleetStatus(
            21, 1000, 1000, 630_000, false, true, true, 0, 0, 0, 0, 0, null, CEILING, Map.of(),
            List.of(), functions, List.of()),
        CEILING);
    assertReadiness(Verdict.DEGRADED, code);
    assertThat(check.getReadiness().listMessages().get(0))
        .contains(detail, "Machines hold what exceeds 100,000/s");
  }

  @Test
  void releasedReserveIsIdle() {
    check.checkFleet(createFleet(1000, /* released= */ true, 0), CEILING);
    assertReadiness(Verdict.IDLE, Code.RESERVE_RELEASED);
  }

  @Test
  void failingLaunchesNameTheirError() {
    check.checkFleet(createFleet(45_000, /* released= */ false, 12), CEILING);
    assertReadiness(Verdict.NOT_READY, Code.RESERVE_INCOMPLETE, Code.LAUNCHES_FAILING);
    assertThat(check.getReadiness().listMessages()).last().asString().endsWith("quota exceeded");
  }

  @Test
  void refusalsForSlowBrokersDoNotBlameTheWorkers() {
    Map<Refusal.Reason, Double> refusedRates = Map.of(Refusal.Reason.CAPACITY, 5.0);
    check.checkLoad(
        new LoadStatus(
            0, 0, 5, refusedRates, Refusal.Resource.BROKERS, 0, 0, 0, 0, 0, null, 0, 0, Map.of()),
        4);
    assertReadiness(Verdict.NOT_READY, Code.OVER_CAPACITY);
    assertThat(check.getReadiness().listMessages()).last().asString().contains("the brokers lack");

    check.addReason(Code.LANE_UNAVAILABLE, "Brokers [3, 4, 5] have no majority for lane-1.");
    assertThat(check.getReadiness().listMessages())
        .noneMatch(message -> message.contains("the brokers lack"))
        .anyMatch(message -> message.contains("429, because scoring waits for a lane"));
  }

  @Test
  void scorerOutageOnEveryWorkerIsNotReady() {
    check.checkLoad(
        new LoadStatus(
            0,
            0,
            5,
            Map.of(Refusal.Reason.CAPACITY, 5.0),
            null,
            0,
            0,
            0,
            0,
            0,
            null,
            4,
            1,
            Map.of()),
        4);
    assertReadiness(Verdict.NOT_READY, Code.NO_WORKER, Code.OVER_CAPACITY, Code.TEXTS_QUARANTINED);
  }

  @Test
  void stateLimitWarnsBeforeItRestrictsAnyClient() {
    check.checkShard(SHARD, createStatistics(0, 0, 70));
    assertReadiness(Verdict.DEGRADED, Code.STATE_LIMIT);
  }

  @Test
  void leaderThatCommitsOrScoresNothingIsNotReady() {
    check.checkShard(SHARD, createStatistics(6000, 0, 0));
    check.checkShard(SHARD, createStatistics(0, 2001, 0));
    assertReadiness(Verdict.NOT_READY, Code.SHARD_UNAVAILABLE, Code.DEADLINE_MISSED);
  }

  @Test
  void stepOfTheBrokersClocksIsDegraded() {
    check.checkClock(0);
    assertReadiness(Verdict.READY);
    check.checkClock(-3_600_000);
    assertReadiness(Verdict.DEGRADED, Code.CLOCK_STEP);
    assertThat(check.getReadiness().listMessages().get(0)).contains("3600 s behind");
  }

  private void assertReadiness(Verdict verdict, Code... codes) {
    assertThat(check.getReadiness().verdict()).isEqualTo(verdict);
    assertThat(check.getReadiness().reasons()).map(Readiness.Reason::code).containsExactly(codes);
  }

  private static FleetStatus createFleet(double capacity, boolean released, int failureCount) {
    return new FleetStatus(
        21,
        1000,
        1000,
        capacity,
        released,
        false,
        true,
        0,
        0,
        0,
        0,
        failureCount,
        "quota exceeded",
        CEILING,
        Map.of(),
        List.of(),
        null,
        List.of());
  }

  private static ShardStatistics createStatistics(
      long commitAgeMs, long unscoredAgeMs, int keyCount) {
    return new ShardStatistics(
        0,
        1,
        0,
        commitAgeMs,
        0,
        0,
        unscoredAgeMs,
        0,
        0,
        RetentionOverride.NONE,
        List.of(new StateUsage(StateUsage.KEY_LIMIT, keyCount, 100)));
  }
}
