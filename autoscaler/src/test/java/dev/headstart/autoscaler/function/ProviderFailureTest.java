package dev.headstart.autoscaler.function;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.autoscaler.feedback.LearnedValues;
import dev.headstart.autoscaler.pool.Fleet;
import dev.headstart.autoscaler.pool.PoolTarget;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.FunctionStatus;
import dev.headstart.core.control.FunctionStatus.Problem;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a {@link FunctionTier} concludes from the brokers' calls, in virtual time. */
class ProviderFailureTest {
  private static final long STEP_MS = 250;
  private static final int ALL_INSTANCES = 1000;
  private static final double RESERVE = 630_000;
  private static final CallTotals FAILED_TASKS = CallTotals.ofFailures(5, 0, "status 403");
  private static final CallTotals SCORED_TASK = CallTotals.ofScoring(80, 96);
  private static final HeadstartConfig CONFIG =
      HeadstartConfig.DEFAULTS
          .with("autoscaler.max_warm_workers", "0")
          .with("functions.kind", "http");

  private FunctionTier tier = new FunctionTier(CONFIG);
  private long nowMs = 1_000_000;

  @Test
  void machinesTakeOverIfInstancesAnswerButEveryTaskFails() {
    assertThat(repeatReading(ALL_INSTANCES, CallTotals.ZERO, 20_000).status().problem()).isNull();

    FunctionDecision failing = repeatReading(ALL_INSTANCES, FAILED_TASKS, 15_000);
    assertThat(failing.machineTarget().getHotCapacity()).isEqualTo(RESERVE);
    assertThat(failing.status().problem()).isEqualTo(Problem.FAILING_TASKS);

    FunctionStatus withoutTasks = repeatReading(ALL_INSTANCES, CallTotals.ZERO, 280_000).status();
    assertThat(withoutTasks.problem()).isEqualTo(Problem.FAILING_TASKS);
    assertThat(withoutTasks.reliedCapacity()).isZero();

    FunctionStatus recovered = repeatReading(ALL_INSTANCES, CallTotals.ZERO, 40_000).status();
    assertThat(recovered.problem()).isNull();
    assertThat(recovered.reliedCapacity()).isGreaterThan(RESERVE);
  }

  @Test
  void toleratesFailedTasksAmongScoredOnes() {
    FunctionDecision decision =
        repeatReading(ALL_INSTANCES, FAILED_TASKS.plus(SCORED_TASK), 60_000);

    assertThat(decision.status().problem()).isNull();
  }

  @Test
  void toleratesShortSeriesOfFailedTasks() {
    for (int index = 0; index < 3; index++) {
      assertThat(repeatReading(ALL_INSTANCES, FAILED_TASKS, 6000).status().problem()).isNull();
      repeatReading(ALL_INSTANCES, CallTotals.ZERO, 20_000);
    }
  }

  @Test
  void reportsRefusedStartsAlthoughTheLastStartWasSlow() {
    FunctionDecision slow = repeatReading(ALL_INSTANCES, CallTotals.ofStarts(1, 9000), STEP_MS);
    assertThat(slow.status().problem()).isEqualTo(Problem.SLOW_STARTS);

    FunctionDecision refused = repeatReading(0, CallTotals.ofFailures(0, 1, "status 429"), 30_000);

    assertThat(refused.status().problem()).isEqualTo(Problem.UNAVAILABLE);
  }

  @Test
  void nextControllerKeepsTheDeficit() {
    repeatReading(0, CallTotals.ofFailures(0, 1, "status 429"), 30_000);

    replaceController();

    assertThat(repeatReading(0, CallTotals.ZERO, STEP_MS).status().reliedCapacity()).isZero();
  }

  @Test
  void nextControllerKeepsTheSpentBudget() {
    double hourlyBudget = 3600 * RESERVE / 1000;
    tier.addReading(new FunctionReading(0, 0, 0, CallTotals.ZERO, hourlyBudget), 1000, 1, nowMs);
    tier.decide(createInputs(), nowMs);

    replaceController();

    FunctionDecision decision = repeatReading(ALL_INSTANCES, CallTotals.ZERO, STEP_MS);
    assertThat(decision.status().problem()).isEqualTo(Problem.BUDGET);
    assertThat(decision.directive().concurrency()).isZero();
    assertThat(decision.directive().startCount()).isZero();
  }

  private void replaceController() {
    FunctionTierState saved = tier.getState();
    tier = new FunctionTier(CONFIG);
    tier.adoptState(saved, nowMs);
  }

  /** Returns the last decision. */
  private FunctionDecision repeatReading(int instanceCount, CallTotals calls, long durationMs) {
    long endMs = nowMs + durationMs;
    FunctionDecision decision;
    do {
      nowMs += STEP_MS;
      tier.addReading(
          new FunctionReading(instanceCount, instanceCount, 0, calls, 0), 1000, 1, nowMs);
      decision = tier.decide(createInputs(), nowMs);
    } while (nowMs < endMs);
    return decision;
  }

  private FunctionTier.Inputs createInputs() {
    return new FunctionTier.Inputs(
        new PoolTarget(List.of(RESERVE, RESERVE), 0, 1, 0, PoolTarget.Shrink.TERMINATE, "test"),
        null,
        new Fleet(List.of(), 1000, CONFIG.listWarmTiers(), warm -> 0, warm -> false, id -> 1000),
        LearnedValues.fromConfig(CONFIG),
        40_000,
        600_000,
        600_000,
        0,
        true,
        nowMs);
  }
}
