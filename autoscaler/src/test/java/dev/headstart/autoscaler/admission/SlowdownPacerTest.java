package dev.headstart.autoscaler.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.AdmissionConfig;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Offers 300,000 messages/s to a gate whose broker saves batches in order, at a given rate. */
class SlowdownPacerTest {
  private static final int BATCH_SIZE = 300;
  private static final long SCORING_MS = 50;

  private final AdmissionGate gate = new AdmissionGate("b1", AdmissionConfig.DEFAULTS, 1000, 0);
  private final Deque<Long> admissionTimesMs = new ArrayDeque<>();
  private long nowMs;
  private int savedCount;
  private int lateCount;
  private int refusedCount;

  private void offerLoad(int seconds, double savedShare) {
    savedCount = 0;
    lateCount = 0;
    refusedCount = 0;
    double dueCount = 0;
    for (long endMs = nowMs + 1000L * seconds; nowMs < endMs; ) {
      nowMs++;
      if (gate.admit(Map.of("m1", BATCH_SIZE), nowMs).isEmpty()) {
        admissionTimesMs.add(nowMs);
      } else {
        refusedCount++;
      }
      for (dueCount += savedShare; dueCount >= 1; dueCount--) {
        Long admittedMs = admissionTimesMs.poll();
        if (admittedMs != null) {
          savedCount++;
          lateCount += nowMs - admittedMs + SCORING_MS > 2000 ? 1 : 0;
        }
      }
      if (nowMs % 250 == 0) {
        long saveMs = admissionTimesMs.isEmpty() ? 0 : nowMs - admissionTimesMs.element();
        gate.createReport(new PipelineReading(Map.of(0, 0.0), 0, saveMs, SCORING_MS), 630, nowMs);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.25, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9})
  void admitsWhatASlowBrokerSavesOnTime(double savedShare) {
    offerLoad(30, 2);
    offerLoad(40, savedShare);

    offerLoad(120, savedShare);
    assertThat(lateCount).isLessThan(savedCount / 100);
    assertThat((double) savedCount).isGreaterThan(0.7 * 120_000 * savedShare);

    offerLoad(8, 2);
    offerLoad(30, 2);
    assertThat(refusedCount).as("after the slowdown").isZero();
  }

  @Test
  @ExpectedToFail(
      value = "A slowdown looks like a failover for 3 s, and pacing waits for a relapse",
      withExceptions = AssertionError.class)
  void admitsOnlyWhatIsOnTimeFromTheStartOfASlowdown() {
    offerLoad(30, 2);

    offerLoad(40, 0.4);
    assertThat(lateCount).isLessThan(savedCount / 100);
  }

  @Test
  void refusesNothingOnceTheBatchesOfOneOutageAreSaved() {
    offerLoad(30, 2);
    offerLoad(20, 0);
    offerLoad(4, 2);

    offerLoad(30, 2);
    assertThat(refusedCount).isZero();
  }
}
