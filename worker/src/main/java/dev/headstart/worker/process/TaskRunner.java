package dev.headstart.worker.process;

import dev.headstart.core.net.Connection;
import dev.headstart.core.task.TaskEvaluation;
import dev.headstart.core.task.TaskKind;
import dev.headstart.core.task.TaskProgress;
import dev.headstart.core.task.TaskProtocol;
import dev.headstart.core.task.TaskRequest;
import dev.headstart.core.task.TaskResult;
import dev.headstart.core.task.TextBatch;
import dev.headstart.core.task.WorkerLoad;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/** Scores the queued tasks on the calling thread and sends their results. */
final class TaskRunner {

  private final TaskQueue queue;
  private final ScorerMonitor monitor;
  private final GuardedScorer scorer;
  private final CircuitBreaker breaker;
  private final Runnable stateAnnouncer;
  private final RateEstimator rate;
  private final CallCostEstimator callCost;

  /**
   * Waits until {@code scorer} is available, and calibrates it.
   *
   * @param stateAnnouncer tells the brokers the state of {@code monitor}, if it has changed
   */
  TaskRunner(TaskQueue queue, GuardedScorer scorer, ScorerMonitor monitor, Runnable stateAnnouncer)
      throws InterruptedException {
    this.queue = queue;
    this.monitor = monitor;
    this.stateAnnouncer = stateAnnouncer;
    this.scorer = scorer;
    breaker = new CircuitBreaker(scorer, monitor, new Random());
    while (!breaker.selectControlTexts()) {
      Thread.sleep(CircuitBreaker.RECOVERY_INTERVAL_MS);
    }
    double calibrationRate = CalibrationTask.measureRate(scorer);
    callCost = new CallCostEstimator(textCount -> CalibrationTask.measureCall(scorer, textCount));
    rate =
        new RateEstimator(
            calibrationRate / callCost.getCost().getAmortizedShare(CalibrationTask.TEXTS.size()));
    if (scorer.hasCrashed()) {
      throw new IllegalStateException("the scorer's process ended on a calibration text");
    }
  }

  double getRatePerSecond() {
    return rate.getRatePerSecond();
  }

  /** Runs the next task, or in an outage attempts a recovery. Returns whether it ran a task. */
  boolean runNextTask() throws InterruptedException {
    TaskQueue.Entry entry =
        queue.pollTask(monitor.isInOutage() ? breaker.getRecoveryDelayMs() : Long.MAX_VALUE);
    if (entry != null && entry.connection().isOpen()) {
      runTask(entry);
      return true;
    }
    if (monitor.isInOutage()) {
      breaker.attemptRecovery();
      stateAnnouncer.run();
    }
    return false;
  }

  private void runTask(TaskQueue.Entry entry) {
    Connection connection = entry.connection();
    long queuedMicros = TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - entry.arrivalNs());
    TaskRequest task = entry.task();
    TaskEvaluation evaluation = new TaskEvaluation(task.kind(), task.texts().getCount());
    long busyNs = monitor.isInOutage() ? 0 : evaluateTask(entry, evaluation);
    stateAnnouncer.run();
    float[] scores = evaluation.getResults();
    boolean isolated = task.kind() != TaskKind.BATCH;
    if (TaskResult.isComplete(scores)
        && !evaluation.hasSlowFailure()
        && task.kind() != TaskKind.PROBE) {
      double share = callCost.getCost().getAmortizedShare(isolated ? 1 : scores.length);
      rate.recordTask(scores.length, (long) (busyNs * share));
    }
    WorkerLoad load =
        WorkerLoad.measure(queue.getCompetingTasks(connection), rate.getRatePerSecond())
            .withCallCost(callCost.getCost());
    long busyMicros = TimeUnit.NANOSECONDS.toMicros(busyNs);
    connection.send(
        TaskProtocol.RESULT,
        new TaskResult(task.attemptId(), load, queuedMicros, busyMicros, scores).encode());
    if (!isolated && TaskResult.isValidScore(scores[0])) {
      callCost.recordCall(scores.length, busyNs);
      stateAnnouncer.run();
    }
  }

  /** Makes the next call of {@code evaluation}, and returns the nanoseconds that it took. */
  static long runNextCall(
      TaskEvaluation evaluation,
      TextBatch taskTexts,
      GuardedScorer scorer,
      CircuitBreaker breaker) {
    int[] indexes = evaluation.getNextCall();
    TextBatch texts = taskTexts.selectTexts(indexes);
    long startNs = System.nanoTime();
    float[] codes =
        indexes.length == 0
            ? new float[] {breaker.scoreControlText()}
            : scorer.callScorer(texts.decodeTexts(), texts.decodeLanguages());
    long durationNs = System.nanoTime() - startNs;
    evaluation.recordCall(codes, TimeUnit.NANOSECONDS.toMillis(durationNs));
    return durationNs;
  }

  /** Makes the calls of {@code evaluation}, and returns the nanoseconds that they took. */
  private long evaluateTask(TaskQueue.Entry entry, TaskEvaluation evaluation) {
    TaskRequest task = entry.task();
    long busyNs = 0;
    monitor.beginTask();
    while (!evaluation.isFinished()) {
      int[] indexes = evaluation.getNextCall();
      if (task.kind() != TaskKind.BATCH) {
        int textIndex = indexes.length == 0 ? TaskProgress.CONTROL_TEXT : indexes[0];
        // A worker's send returns once the kernel has the frame, so the frame survives a crash.
        entry
            .connection()
            .send(TaskProtocol.PROGRESS, new TaskProgress(task.attemptId(), textIndex).encode());
      }
      busyNs += runNextCall(evaluation, task.texts(), scorer, breaker);
    }
    monitor.endTask();
    if (evaluation.isOutage()) {
      monitor.setOutage(true);
    }
    return busyNs;
  }
}
