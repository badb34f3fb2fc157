package dev.headstart.broker.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ScorerOutageTest {
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false", "2, true", "6, false", "6, true", "40, true"})
  void blamesNoTextAndNoWorkerForAnOutage(int workerCount, boolean hangs) {
    SimulatedFleet fleet = new SimulatedFleet(workerCount, 1000);
    fleet.runLoad(200, 500);
    fleet.workers.forEach(worker -> worker.serverHangs = hangs);
    fleet.workers.forEach(worker -> worker.serverFails = !hangs);

    for (int step = 0; step < 200; step++) {
      fleet.offerTexts(Collections.nCopies(3, "text that every fan posts"));
      fleet.runLoad(200, 100);
      assertThat(fleet.getWorkersToReplace()).isEmpty();
    }
    DispatchStatistics duringOutage = fleet.scheduler.getStatistics();
    fleet.workers.forEach(worker -> worker.serverHangs = false);
    fleet.workers.forEach(worker -> worker.serverFails = false);
    fleet.finishAllMessages();

    assertThat(duringOutage.getFailingScorerCount()).isEqualTo(workerCount);
    assertThat(duringOutage.countResponsiveWorkers()).isEqualTo(workerCount);
    assertThat(duringOutage.getCapacityPerSecond()).isZero();
    assertThat(fleet.scheduler.getStatistics().failedMessages()).isZero();
    assertThat(fleet.getWorkersToReplace()).isEmpty();
    assertThat(fleet.countExitedWorkers()).isZero();
  }

  /** Otherwise the shards move to another broker, where their deferral timers start again. */
  @Test
  void countsWorkersAsResponsiveDuringSlowRetriesAfterAnOutage() {
    SimulatedFleet fleet = new SimulatedFleet(2, 1000);
    fleet.runLoad(200, 500);
    fleet.workers.forEach(worker -> worker.serverFails = true);
    fleet.runLoad(200, 500);
    for (SimulatedWorker worker : fleet.workers) {
      worker.serverFails = false;
      worker.temporaryFailureMs = 700;
    }
    fleet.offerTexts(List.of("temporary"));

    for (int step = 0; step < 30; step++) {
      fleet.runLoad(0, 100);
      assertThat(fleet.scheduler.getStatistics().countResponsiveWorkers()).isEqualTo(2);
    }
  }

  @Test
  void countsWorkersAsResponsiveWhileTheyRetryASlowTemporaryFailure() {
    SimulatedFleet fleet = new SimulatedFleet(2, 1000);
    fleet.workers.forEach(worker -> worker.temporaryFailureMs = 700);
    fleet.offerTexts(List.of("temporary"));
    fleet.runLoad(0, 2000);

    for (int step = 0; step < 200; step++) {
      fleet.runLoad(0, 100);
      assertThat(fleet.scheduler.getStatistics().countResponsiveWorkers()).isEqualTo(2);
    }
  }

  @Test
  void reportsAWorkerWhoseScorerStaysUnavailableWhileOthersScore() {
    SimulatedFleet fleet = new SimulatedFleet(4, 1000);
    fleet.workers.get(2).serverFails = true;

    fleet.runLoad(2000, 4000);
    assertThat(fleet.getWorkersToReplace()).isEmpty();
    fleet.runLoad(2000, 2000);

    assertThat(fleet.getWorkersToReplace()).containsExactly("w2");
    assertThat(fleet.maxLatencyMs).isLessThan(300);
  }

  @Test
  void stopsDeferringATextThatAlwaysCausesATemporaryFailure() {
    SimulatedFleet fleet = new SimulatedFleet(1, 1000);

    fleet.offerTexts(List.of("text 1", "temporary", "text 2"));
    fleet.finishAllMessages();

    assertThat(fleet.maxLatencyMs).isBetween(29_000L, 31_000L);
    assertThat(fleet.workers.get(0).receivedMessages).isLessThan(1000);
    assertThat(fleet.scheduler.getStatistics().failedMessages()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"1, 400", "4, 400", "4, 1500"})
  void stopsDeferringATextWhoseTemporaryFailureIsSlow(int workerCount, long failureMs) {
    SimulatedFleet fleet = new SimulatedFleet(workerCount, 1000);
    fleet.workers.forEach(worker -> worker.temporaryFailureMs = failureMs);

    fleet.offerTexts(List.of("temporary"));
    fleet.runLoad(200, 40_000);

    assertThat(fleet.scheduler.getStatistics().failedMessages()).isOne();
    assertThat(fleet.maxLatencyMs).isBetween(30_000L, 40_000L);
  }

  @Test
  void doesNotDeferATextAgainAfterItsQuarantine() {
    SimulatedFleet fleet = new SimulatedFleet(1, 1000);
    fleet.offerTexts(List.of("temporary"));
    fleet.finishAllMessages();
    fleet.runLoad(0, Quarantine.FIRST_PERIOD_MS);

    fleet.offerTexts(List.of("temporary"));
    fleet.runLoad(0, 1000);

    assertThat(fleet.getUnscoredCount()).isZero();
  }

  @Test
  void defersATextAgainIfItReturnsLongAfterItsQuarantine() {
    SimulatedFleet fleet = new SimulatedFleet(1, 1000);
    fleet.offerTexts(List.of("temporary"));
    fleet.finishAllMessages();
    fleet.runLoad(0, Quarantine.FIRST_PERIOD_MS + 5000);

    fleet.offerTexts(List.of("temporary"));

    fleet.runLoad(0, 28_000);
    assertThat(fleet.getUnscoredCount()).isOne();
    fleet.runLoad(0, 3000);
    assertThat(fleet.getUnscoredCount()).isZero();
  }

  /** A task that is not deferrable makes a worker discard its reference inputs. */
  @Test
  void probesARejectedTextInADeferrableTaskAfterItsQuarantine() {
    SimulatedFleet fleet = new SimulatedFleet(1, 1000);
    fleet.offerTexts(List.of("throw"));
    fleet.finishAllMessages();
    fleet.runLoad(0, Quarantine.FIRST_PERIOD_MS);
    int receivedCount = fleet.workers.get(0).receivedMessages;

    fleet.offerTexts(List.of("throw"));
    fleet.finishAllMessages();

    assertThat(fleet.workers.get(0).receivedMessages).isGreaterThan(receivedCount);
    assertThat(fleet.workers.get(0).nonDeferrableTaskCount).isZero();
  }

  @Test
  void doesNotCountRepeatedOutagesAsDeferralTime() {
    SimulatedFleet fleet = new SimulatedFleet(4, 1000);
    fleet.offerTexts(List.of("temporary"));
    for (int outage = 0; outage < 5; outage++) {
      fleet.runLoad(0, 1000);
      fleet.workers.forEach(worker -> worker.serverFails = true);
      fleet.runLoad(0, 40_000);
      fleet.workers.forEach(worker -> worker.serverFails = false);
    }

    fleet.runLoad(0, 24_000);
    assertThat(fleet.getUnscoredCount()).isOne();
    fleet.runLoad(0, 4000);
    assertThat(fleet.getUnscoredCount()).isZero();
  }

  @Test
  void doesNotCountAnOutageAsDeferralTime() {
    SimulatedFleet fleet = new SimulatedFleet(4, 1000);
    fleet.offerTexts(List.of("temporary"));
    fleet.runLoad(0, 1000);
    fleet.workers.forEach(worker -> worker.serverFails = true);
    fleet.runLoad(0, 100_000);
    fleet.workers.forEach(worker -> worker.serverFails = false);

    fleet.runLoad(0, 28_000);
    assertThat(fleet.getUnscoredCount()).isOne();
    fleet.runLoad(0, 3000);
    assertThat(fleet.getUnscoredCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 150", "4, 150", "4, 2000", "20, 10000"})
  void blamesOnlyTheTextThatCrashesTheModelServer(int workerCount, long restartMs) {
    SimulatedFleet fleet = scoreCrashingText(workerCount, restartMs);

    assertThat(fleet.scheduler.getStatistics().failedMessages()).isOne();
  }

  @Test
  @ExpectedToFail(
      value = "journal/temporary-failures-block-a-shard.md",
      withExceptions = AssertionError.class)
  void scoresOtherTextsOnTimeBehindOneThatCrashesTheModelServer() {
    assertThat(scoreCrashingText(4, 150).maxLatencyMs).isLessThan(2000);
  }

  @Test
  @ExpectedToFail(
      value = "journal/temporary-failures-block-a-shard.md",
      withExceptions = AssertionError.class)
  void scoresOtherTextsOnTimeBehindOneThatAlwaysFailsTemporarily() {
    SimulatedFleet fleet = new SimulatedFleet(4, 1000);

    fleet.offerTexts(List.of("temporary"));
    fleet.runLoad(200, 40_000);

    assertThat(fleet.maxLatencyMs).isLessThan(2000);
  }

  private static SimulatedFleet scoreCrashingText(int workerCount, long restartMs) {
    SimulatedFleet fleet = new SimulatedFleet(workerCount, 1000);
    AtomicLong restartEndMs = new AtomicLong();
    for (SimulatedWorker worker : fleet.workers) {
      worker.serverCrashListener =
          () -> {
            restartEndMs.set(fleet.nowMs + restartMs);
            fleet.workers.forEach(other -> other.serverFails = true);
          };
    }

    fleet.offerTexts(List.of("text 1", "crash", "text 2"));
    while (fleet.broadcastTexts.isEmpty() && fleet.nowMs < 60_000 + 40 * restartMs) {
      fleet.runLoad(40, 25);
      fleet.workers.forEach(worker -> worker.serverFails = fleet.nowMs < restartEndMs.get());
    }
    assertThat(fleet.broadcastTexts).containsExactly("crash");
    fleet.workers.forEach(worker -> worker.serverFails = false);
    fleet.finishAllMessages();
    return fleet;
  }
}
