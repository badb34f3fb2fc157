package dev.headstart.broker.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.headstart.autoscaler.function.CallTotals;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.task.FunctionRequest;
import dev.headstart.core.task.FunctionResponse;
import dev.headstart.core.task.TextBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One scheduler with two workers and a function, in virtual time. The fleet checks each score. */
class FunctionCallerTest {
  private static final long ANSWER_MS = 90;

  private record PendingCall(long id, FunctionRequest request, long sentMs) {}

  private final SimulatedFleet fleet = new SimulatedFleet(2, 1000);
  private final FunctionCallLog log = new FunctionCallLog();
  private final List<PendingCall> pending = new ArrayList<>();
  private final FunctionCaller caller =
      fleet.scheduler.enableFunctions(
          HeadstartConfig.DEFAULTS,
          (id, request) -> pending.add(new PendingCall(id, request, fleet.nowMs)),
          log);
  private FunctionAllowance allowance = new FunctionAllowance(10, 15, 0, 0, 100);
  private boolean controllerSilent;
  private Consumer<PendingCall> provider = this::answerCall;
  private Predicate<PendingCall> isHanging = call -> false;
  private int answeredTextCount;
  private int maxPendingCount;

  @Test
  void sendsNothingThatTheWorkersCanScore() {
    runLoad(1600, 3000);

    assertThat(maxPendingCount).isZero();
  }

  @Test
  void sendsTheOverflowWithinTheConcurrency() {
    runLoad(10_000, 5000);

    assertThat(fleet.maxLatencyMs).isLessThan(400);
    assertThat(maxPendingCount).isEqualTo(10);
    assertThat(answeredTextCount).isBetween(37_000, 40_000);
    CallTotals calls = log.takeReport(0).calls();
    assertThat(1000 * calls.scoredCount() / calls.scoringMs()).isCloseTo(880, within(20.0));
    assertThat(calls.failedTaskCount()).isZero();
  }

  @Test
  void reissuesSlowCallsAndIgnoresTheirLateResults() {
    isHanging = call -> call.id() % 50 == 0 && fleet.nowMs - call.sentMs() < 1500;

    runLoad(6000, 5000);
    runLoad(0, 2000);

    assertThat(fleet.getUnscoredCount()).isZero();
    assertThat(fleet.maxLatencyMs).isLessThan(800);
    assertThat(log.takeReport(0).calls().failedTaskCount()).isPositive();
  }

  @Test
  void workersScoreWhatTheProviderThrottles() {
    provider = call -> caller.onFailure(call.id(), "status 429", 0, fleet.nowMs);

    runLoad(3000, 2000);
    runLoad(0, 2000);

    assertThat(fleet.getUnscoredCount()).isZero();
    CallTotals calls = log.takeReport(0).calls();
    assertThat(calls.lastError()).isEqualTo("status 429");
    assertThat(calls.billedMs()).isZero();
    assertThat(calls.failedTaskCount()).as("each slot pauses after a failure").isBetween(1, 60);
  }

  @Test
  void rejectsAResponseWithTheWrongScoreCount() {
    provider =
        call ->
            caller.onResponse(
                call.id(), new FunctionResponse(1, false, "m", new float[0]), 90, fleet.nowMs);

    runLoad(3000, 1000);
    runLoad(0, 2000);

    assertThat(fleet.getUnscoredCount()).isZero();
    assertThat(log.takeReport(0).calls().lastError()).contains("returned 0 scores");
  }

  @ParameterizedTest
  @ValueSource(floats = {1.5f, -7, Float.NaN, Float.POSITIVE_INFINITY})
  void discardsAndReportsAResponseWithAnInvalidScore(float invalidScore) {
    provider =
        call -> {
          float[] scores = new float[call.request().texts().getCount()];
          scores[0] = invalidScore;
          caller.onResponse(
              call.id(), new FunctionResponse(1, false, "m", scores), 90, fleet.nowMs);
        };

    runLoad(3000, 1000);
    runLoad(0, 2000);

    assertThat(fleet.getUnscoredCount()).isZero();
    assertThat(log.takeReport(0).calls().lastError()).contains("invalid score " + invalidScore);
  }

  @Test
  void workersIsolateATextThatHangsFunctions() {
    isHanging = call -> call.request().texts().decodeTexts().contains("hang forever");
    fleet.addWorker(1000);
    fleet.addWorker(1000);
    runLoad(8000, 1000);
    fleet.offerMessages(1000);
    fleet.offerText("hang forever", "");

    runLoad(8000, 1000);
    runLoad(0, 8000);

    assertThat(fleet.getParkedTexts()).containsExactly("hang forever");
    assertThat(pending).hasSizeBetween(1, 2);
  }

  @Test
  void roundOccupiesEverySlotOnceAndAddsItsStarts() {
    allowance = new FunctionAllowance(10, 15, 7, 4, 100);
    isHanging = call -> call.id() > 10;

    runLoad(0, 1000);

    assertThat(maxPendingCount).isEqualTo(14);
    FunctionReport report = log.takeReport(0);
    assertThat(report.instanceIds()).hasSize(10);
    assertThat(report.startingCount()).isEqualTo(4);
  }

  @Test
  void takesOverTheControllersShareAndStopsAfterTwoMinutesWithoutIt() {
    runLoad(0, 100);
    controllerSilent = true;
    runLoad(0, 1000);
    runLoad(20_000, 500);
    assertThat(maxPendingCount).isEqualTo(15);

    runLoad(0, 119_000);
    maxPendingCount = 0;
    runLoad(20_000, 500);
    assertThat(maxPendingCount).isZero();
  }

  private void runLoad(int messagesPerSecond, long durationMs) {
    for (long step = 0; step < durationMs; step++) {
      if (!controllerSilent && fleet.nowMs % 250 == 0) {
        caller.acceptAllowance(allowance, fleet.nowMs);
      }
      maxPendingCount = Math.max(maxPendingCount, pending.size());
      List<PendingCall> due =
          pending.stream()
              .filter(call -> fleet.nowMs - call.sentMs() >= ANSWER_MS && !isHanging.test(call))
              .toList();
      pending.removeAll(due);
      due.forEach(provider);
      fleet.runLoad(messagesPerSecond, 1);
    }
  }

  private void answerCall(PendingCall call) {
    TextBatch texts = call.request().texts();
    float[] scores = new float[texts.getCount()];
    for (int index = 0; index < scores.length; index++) {
      scores[index] = SimulatedScorer.computeScore(texts.getText(index));
    }
    answeredTextCount += scores.length;
    caller.onResponse(
        call.id(),
        new FunctionResponse((int) call.id(), false, "test:1", scores),
        fleet.nowMs - call.sentMs(),
        fleet.nowMs);
  }
}
