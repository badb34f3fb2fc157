package dev.headstart.broker.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The gates and the schedulers together keep admitted messages on time. */
class AdmittedLatencyTest {
  /** The rest of the deadline is for saving a batch, the producer and the consumer. */
  private static final long MAX_SCORING_MS = 2000 - AdmittedLoad.SAVE_MS - 100;

  @ParameterizedTest
  @CsvSource({
    "1, 3, 1000",
    "2, 3, 1000",
    "5, 3, 1000",
    "40, 3, 1000",
    "1, 6, 1000",
    "5, 6, 1000",
    "40, 12, 1000",
    "5, 3, 700"
  })
  void scoresAdmittedMessagesOnTimeWhileRefusing(
      int workerCount, int brokerCount, double assumedWorkerRate) {
    for (int seed = 0; seed < 6; seed++) {
      SharedFleet fleet = new SharedFleet(brokerCount, List.of(0.0, 0.25, 0.8).get(seed % 3));
      fleet.addWorkers(workerCount, 1);
      AdmittedLoad load =
          new AdmittedLoad(
              fleet,
              brokerCount,
              workerCount,
              assumedWorkerRate,
              new Random(new SplittableRandom(seed).nextLong()));
      double capacity = 1000.0 * workerCount;
      double overloadRate = (seed < 3 ? 14 : 1.5) * capacity;
      load.offerLoad(0.5 * capacity, 6000);
      assertThat(load.refusedCount).as("seed %d", seed).isZero();

      for (String phase : List.of("burst", "lasting overload")) {
        fleet.latenciesMs.reset();
        load.offerLoad(overloadRate, 8000);
        assertThat(fleet.latenciesMs.getValueAtPercentile(99))
            .as("%s, seed %d", phase, seed)
            .isLessThan(MAX_SCORING_MS);
        assertThat((double) fleet.latenciesMs.getTotalCount())
            .as("%s, seed %d", phase, seed)
            .isGreaterThan(0.95 * 8 * capacity);
      }
    }
  }
}
