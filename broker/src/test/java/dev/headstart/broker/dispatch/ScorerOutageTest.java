package dev.headstart.broker.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
}
