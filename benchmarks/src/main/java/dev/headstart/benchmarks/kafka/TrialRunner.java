package dev.headstart.benchmarks.kafka;

import dev.headstart.workload.TaskGroup;
import dev.headstart.workload.replay.ReplayResult;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The measurement procedure, which is the same for every system. Not thread-safe. */
final class TrialRunner {
  /** The messages per second of one {@code paced} scorer. */
  static final int WORKER_RATE = 1000;

  static final long POLL_INTERVAL_MS = 250;

  private static final Duration FLEET_TIMEOUT = Duration.ofMinutes(3);
  private static final int GROWTH_DELAY_S = 4;
  private static final int OVERLOAD_DURATION_S = 8;
  private static final double OVERLOAD_FACTOR = 1.1;
  private static final double FIRST_ATTEMPT_FACTOR = 0.98;
  private static final double NEXT_ATTEMPT_FACTOR = 0.9;
  private static final int MAX_ATTEMPT_COUNT = 8;

  /** {@code durationMs} runs from the request to grow until every worker is assigned work. */
  record Growth(RateTrial trial, long durationMs) {}

  private final SystemUnderTest system;
  private final ConstantRateTrace trace;
  private long auditedCount;

  TrialRunner(SystemUnderTest system, ConstantRateTrace trace) {
    this.system = system;
    this.trace = trace;
  }

  long getAuditedCount() {
    return auditedCount;
  }

  /**
   * Replays a constant rate.
   *
   * @throws IOException if the audit finds a violation or the replay stops early
   */
  RateTrial runTrial(double ratePerSecond, int durationS, double hotShare)
      throws IOException, InterruptedException {
    int roundedRate = Math.max(1, (int) ratePerSecond / 10) * 10;
    trace.writeTrace(system.getTraceFile(), roundedRate, durationS, hotShare);
    long startCpuMs = sumChildCpuMs();
    ReplayResult result = system.replayTrace();
    if (result.audit().toReportAudit().countViolations() > 0 || !result.failures().isEmpty()) {
      throw new IOException(
          "the replay at " + roundedRate + "/s failed: " + result.formatSummary());
    }
    auditedCount += result.audit().acknowledged();
    RateTrial trial =
        new RateTrial(roundedRate, result, (sumChildCpuMs() - startCpuMs) / 1000.0 / durationS);
    System.out.println("Trial: " + trial.formatFigures());
    return trial;
  }

  /**
   * Returns the first trial that holds the contract, or else the last one. Trials descend from the
   * throughput under overload, because a short trial above it would pass with a growing backlog.
   *
   * @param upperBound the rate at which the busiest worker would score without interruption
   */
  RateTrial findHighestRate(double upperBound, int durationS, double hotShare)
      throws IOException, InterruptedException {
    RateTrial overload = runTrial(OVERLOAD_FACTOR * upperBound, OVERLOAD_DURATION_S, hotShare);
    double throughput =
        Math.min(
            upperBound,
            RateTrial.estimateThroughput(overload.ratePerSecond(), overload.listP99sMs()));
    RateTrial trial = runTrial(FIRST_ATTEMPT_FACTOR * throughput, durationS, hotShare);
    for (int count = 1; count < MAX_ATTEMPT_COUNT && !trial.result().isSuccess(); count++) {
      trial = runTrial(NEXT_ATTEMPT_FACTOR * trial.ratePerSecond(), durationS, hotShare);
    }
    return trial;
  }

  /** Grows the fleet to {@code workerCount} during a trial with even keys. */
  Growth measureGrowth(double ratePerSecond, int durationS, int workerCount)
      throws IOException, InterruptedException {
    TaskGroup tasks = new TaskGroup();
    AtomicLong durationMs = new AtomicLong();
    try {
      CompletableFuture<Void> growth =
          tasks.startTask(
              "growth",
              () -> {
                TimeUnit.SECONDS.sleep(GROWTH_DELAY_S);
                long startNs = System.nanoTime();
                system.growFleet(workerCount);
                waitForWorkers(workerCount);
                durationMs.set((System.nanoTime() - startNs) / 1_000_000);
              });
      RateTrial trial = runTrial(ratePerSecond, GROWTH_DELAY_S + durationS, 0);
      if (tasks.getFailure() != null) {
        throw new IOException("the fleet cannot grow: " + tasks.getFailure(), tasks.getFailure());
      } else if (!growth.isDone()) {
        throw new IOException(
            "the fleet did not reach "
                + workerCount
                + " workers within "
                + durationS
                + " s; raise --seconds");
      }
      return new Growth(trial, durationMs.get());
    } finally {
      tasks.stopTasks(() -> {});
    }
  }

  void waitForWorkers(int expectedCount) throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    for (int count = system.countActiveWorkers();
        count != expectedCount;
        count = system.countActiveWorkers()) {
      if (System.nanoTime() - startNs > FLEET_TIMEOUT.toNanos()) {
        throw new IOException(
            "expected "
                + expectedCount
                + " active workers within "
                + FLEET_TIMEOUT.toSeconds()
                + " s, found "
                + count);
      }
      Thread.sleep(POLL_INTERVAL_MS);
    }
  }

  private static long sumChildCpuMs() {
    return ProcessHandle.current()
        .descendants()
        .mapToLong(process -> process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis())
        .sum();
  }
}
