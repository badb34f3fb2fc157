package dev.headstart.autoscaler.admission;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Tag;

/** A workload that had no refusal and no late message before a slowdown has none after it. */
@Tag("long")
class SlowdownRecoveryTest {
  private static final int STEP_MS = 50;
  private static final int WORKER_COUNT = 40;
  private static final int MESSAGES_PER_MS = WORKER_COUNT;
  private static final int SLOW_SAVE_MS = 2500;

  /** A steady match, and one that flushes {@code flushWorkMs} of the fleet's work periodically. */
  private record Workload(
      int saveMs, int scorerMs, int periodMs, int flushWorkMs, int batchCount, int steadyCount) {}

  /** One gate in front of a queue that the fleet drains, with constant latencies around it. */
  private static final class Run {
    final ModelCluster cluster = new ModelCluster(1, WORKER_COUNT);
    final LoadSource flushes;
    final LoadSource steady;

    Run(Workload workload) {
      int batchSize = MESSAGES_PER_MS * workload.flushWorkMs() / workload.batchCount();
      flushes =
          new LoadSource("flush", 1000.0 * batchSize * workload.batchCount() / workload.periodMs())
              .withBatchSize(batchSize)
              .withLargeBatches()
              .withFlushPeriod(workload.periodMs());
      steady =
          new LoadSource("steady", 1000.0 * workload.steadyCount() / STEP_MS)
              .withBatchSize(workload.steadyCount());
      cluster.pipeline.scoringLatencyMs = workload.scorerMs();
    }

    /** Returns the number of refused and late messages. */
    long offerLoad(int seconds, int saveMs) {
      cluster.pipeline.saveLatencyMs = saveMs;
      cluster.offerLoad(seconds, flushes, steady);
      return flushes.refusedCount + flushes.lateCount + steady.refusedCount + steady.lateCount;
    }
  }

  @Property(tries = 300, seed = "1")
  void refusesNothingAMinuteAfterASlowdown(
      @ForAll @IntRange(min = 10, max = 900) int saveMs,
      @ForAll @IntRange(min = 20, max = 1800) int scorerMs,
      @ForAll @IntRange(min = 1, max = 10) int periodSeconds,
      @ForAll @IntRange(min = 50, max = 2500) int flushWorkMs,
      @ForAll @IntRange(min = 1, max = 20) int batchCount,
      @ForAll @IntRange(min = 1, max = 500) int steadyCount) {
    assertRecovery(
        new Workload(saveMs, scorerMs, 1000 * periodSeconds, flushWorkMs, batchCount, steadyCount),
        61);
  }

  @Property(tries = 300, seed = "1")
  void refusesNothingFifteenSecondsAfterASlowdownAtALowLatency(
      @ForAll @IntRange(min = 10, max = 150) int saveMs,
      @ForAll @IntRange(min = 20, max = 150) int scorerMs,
      @ForAll @IntRange(min = 1, max = 10) int periodSeconds,
      @ForAll @IntRange(min = 50, max = 1200) int flushWorkMs,
      @ForAll @IntRange(min = 1, max = 20) int batchCount,
      @ForAll @IntRange(min = 1, max = 500) int steadyCount) {
    assertRecovery(
        new Workload(saveMs, scorerMs, 1000 * periodSeconds, flushWorkMs, batchCount, steadyCount),
        15);
  }

  private static void assertRecovery(Workload workload, int recoverySeconds) {
    Run control = new Run(workload);
    Assume.that(control.offerLoad(180, workload.saveMs()) == 0);
    Run run = new Run(workload);
    run.offerLoad(40, workload.saveMs());
    run.offerLoad(10, SLOW_SAVE_MS);
    run.offerLoad(recoverySeconds, workload.saveMs());

    assertThat(run.offerLoad(60, workload.saveMs())).as("failures of %s", workload).isZero();
  }
}
