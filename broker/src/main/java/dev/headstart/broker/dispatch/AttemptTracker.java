package dev.headstart.broker.dispatch;

import dev.headstart.core.task.TaskKind;
import dev.headstart.core.task.TaskProtocol;
import dev.headstart.core.task.TaskRequest;
import dev.headstart.core.task.TaskResult;
import dev.headstart.core.task.TextBatch;
import dev.headstart.core.task.TextOutcome;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Follows each task from sending to its result, and reissues it when it is overdue or lost.
 *
 * <p>An attempt is overdue after 150 ms plus twice the mean turnaround, and after 1 s at most. A
 * fixed timeout would reissue every task once queues or CPU contention lengthen the turnaround,
 * which adds load when capacity is shortest.
 *
 * <p>Output is ordered, so a straggler stalls its shard for that whole timeout. While workers are
 * idle, a small share of the tasks is therefore reissued earlier. A new task of a worker that is
 * known to be slow is reissued at once: it only measures whether that worker has recovered.
 */
final class AttemptTracker {
  private static final long BASE_TIMEOUT_MS = 150;
  private static final long MAX_TIMEOUT_MS = 1000;
  private static final double TURNAROUND_WEIGHT = 0.02;
  private static final long STRAGGLER_MARGIN_MS = 20;
  private static final double STRAGGLER_DEVIATIONS = 3;

  /** A reissue announces each of its messages, so it costs the broker as much as 25 tasks. */
  private static final double MAX_STRAGGLER_SHARE = 0.002;

  private static final int MAX_STRAGGLER_BUDGET = 128;

  /** The attempts that are outstanding and not overdue, oldest first. */
  private final Set<TaskAttempt> timedAttempts = new LinkedHashSet<>();

  private final WorkerRegistry workers;
  private final RetryQueue retries;
  private final FailureTracker failures;
  private final BackgroundRetries background;
  private double meanTurnaroundMs = TaskProtocol.TASK_DURATION_MS;
  private double turnaroundDeviationMs = TaskProtocol.TASK_DURATION_MS;
  private double stragglerBudget;
  private long lastAttemptId;
  private long reissuedTasks;

  AttemptTracker(
      WorkerRegistry workers,
      RetryQueue retries,
      FailureTracker failures,
      BackgroundRetries background) {
    this.workers = workers;
    this.retries = retries;
    this.failures = failures;
    this.background = background;
  }

  long getReissuedTasks() {
    return reissuedTasks;
  }

  /** Returns the count of attempts that are outstanding and not overdue. */
  int getTimedAttemptCount() {
    return timedAttempts.size();
  }

  /** Sends the messages of {@code task} that are neither quarantined nor suspected. */
  void screenAndStartAttempt(Task task, WorkerSession worker, long nowMs) {
    Task screened = failures.screenTask(task, nowMs);
    if (screened.indexes().length > 0) {
      startAttempt(screened, worker, nowMs);
    }
  }

  TaskAttempt startAttempt(Task task, WorkerSession worker, long nowMs) {
    TextBatch texts = task.segment().texts.selectTexts(task.indexes());
    TaskAttempt attempt =
        new TaskAttempt(++lastAttemptId, task, worker, texts.getTextBytes(), nowMs);
    task.segment().attempts.add(attempt);
    worker.attempts.add(attempt);
    if (!worker.isFunction) { // The FunctionCaller times its own attempts.
      trackWorkerAttempt(attempt);
    }
    worker.link.sendTask(new TaskRequest(attempt.id, task.kind(), task.segment().ageMs, texts));
    return attempt;
  }

  private void trackWorkerAttempt(TaskAttempt attempt) {
    Task task = attempt.task;
    WorkerSession worker = attempt.worker;
    if (task.segment().isBackground()) {
      attempt.overdue = true; // No new message waits behind it.
    } else if (worker.slow && task.kind() == TaskKind.BATCH) {
      reissueOnce(attempt);
    } else {
      timedAttempts.add(attempt);
    }
    // The tasks of a new session are short and often slow, so each of them may be reissued.
    stragglerBudget =
        Math.min(
            stragglerBudget + (worker.scoredMessages == 0 ? 1 : MAX_STRAGGLER_SHARE),
            Math.min(MAX_STRAGGLER_BUDGET, TaskProtocol.MAX_CREDITS * workers.getWorkerCount()));
    workers.updateAvailability(worker);
  }

  void completeAttempt(TaskAttempt attempt, TaskResult result, long nowMs) {
    removeAttempt(attempt);
    attempt.worker.recordResult(result, attempt.task.kind(), attempt.textBytes, nowMs);
    workers.updateAvailability(attempt.worker);
    long turnaroundMs = Math.min(nowMs - attempt.sentMs, MAX_TIMEOUT_MS);
    double errorMs = turnaroundMs - meanTurnaroundMs;
    meanTurnaroundMs += TURNAROUND_WEIGHT * errorMs;
    turnaroundDeviationMs += TURNAROUND_WEIGHT * (Math.abs(errorMs) - turnaroundDeviationMs);

    float[] codes = result.scores();
    if (codes.length != attempt.task.indexes().length) {
      codes = new float[attempt.task.indexes().length];
      Arrays.fill(codes, TextOutcome.RETRY.getCode());
    }
    if (attempt.task.segment().isBackground()) {
      background.recordResult(attempt, codes, nowMs);
    } else {
      recordOutcomes(attempt, codes, nowMs);
    }
  }

  void completeFunctionAttempt(TaskAttempt attempt, float[] codes, long nowMs) {
    removeAttempt(attempt);
    recordOutcomes(attempt, codes, nowMs);
  }

  private void recordOutcomes(TaskAttempt attempt, float[] codes, long nowMs) {
    Task task = attempt.task;
    int scoredCount = 0;
    boolean hasCrashed = false;
    boolean needsIsolation = task.kind() != TaskKind.BATCH || attempt.worker.isScorerReady();
    for (int position = 0; position < codes.length; position++) {
      int index = task.indexes()[position];
      TextOutcome outcome = TextOutcome.fromCode(codes[position]);
      if (outcome == TextOutcome.SCORED) {
        scoredCount +=
            task.segment().resolveMessage(index, codes[position], attempt.worker.model) ? 1 : 0;
      } else if (isAboutOneText(task.kind(), outcome)) {
        failures.recordFailure(attempt, index, outcome, nowMs);
      } else {
        hasCrashed |= outcome == TextOutcome.CRASHED;
        needsIsolation |= outcome == TextOutcome.INTERRUPTED;
      }
    }
    failures.recordResult(attempt, scoredCount, nowMs);
    if (scoredCount == codes.length || attempt.overdue || task.kind() == TaskKind.PROBE) {
      return;
    }
    // Screening withholds the suspects among these messages.
    Task rest = task.filterUnresolved();
    if (hasCrashed) {
      failures.recordCrashedBatch(rest, nowMs);
    } else if (needsIsolation) {
      retries.reissueTask(rest);
    } else {
      retries.addTask(rest);
    }
  }

  private static boolean isAboutOneText(TaskKind kind, TextOutcome outcome) {
    return switch (outcome) {
      case SCORED, REJECTED, FAILED -> true;
      case CRASHED, INTERRUPTED -> kind != TaskKind.BATCH;
      case RETRY -> kind == TaskKind.PROBE;
    };
  }

  /**
   * Removes {@code worker} and reissues its tasks.
   *
   * @param exited whether the worker closed the connection, which the message that it had announced
   *     may have caused
   */
  void abandonWorker(WorkerSession worker, boolean exited, long nowMs) {
    workers.removeWorker(worker);
    for (TaskAttempt attempt : List.copyOf(worker.attempts)) {
      removeAttempt(attempt);
      if (attempt.task.segment().isBackground()) {
        background.recordLostWorker(attempt, nowMs);
      } else if (exited) {
        failures.recordLostWorker(attempt, nowMs);
      }
      reissueOnce(attempt);
    }
  }

  void reissueOverdueAttempts(long nowMs) {
    double timeoutMs = Math.min(BASE_TIMEOUT_MS + 2 * meanTurnaroundMs, (double) MAX_TIMEOUT_MS);
    while (!timedAttempts.isEmpty()) {
      TaskAttempt attempt = timedAttempts.iterator().next();
      if (nowMs - attempt.sentMs < timeoutMs) {
        return;
      }
      timedAttempts.remove(attempt);
      failures.recordOverdue(attempt, nowMs);
      reissueOnce(attempt);
      workers.updateAvailability(attempt.worker);
    }
  }

  /**
   * Reissues slow first attempts, at most one per idle worker, and returns whether there were any.
   * Call it only while no message is queued.
   */
  boolean reissueStragglers(long nowMs) {
    double timeoutMs =
        Math.max(meanTurnaroundMs, TaskProtocol.TASK_DURATION_MS)
            + STRAGGLER_MARGIN_MS
            + STRAGGLER_DEVIATIONS * turnaroundDeviationMs;
    int maxCount = Math.min(workers.getIdleWorkerCount(), (int) stragglerBudget);
    int count = 0;
    for (Iterator<TaskAttempt> iterator = timedAttempts.iterator();
        count < maxCount && iterator.hasNext(); ) {
      TaskAttempt attempt = iterator.next();
      if (nowMs - attempt.sentMs < timeoutMs) {
        break;
      }
      if (attempt.task.kind() == TaskKind.BATCH) {
        iterator.remove();
        reissueOnce(attempt);
        workers.updateAvailability(attempt.worker);
        count++;
      }
    }
    stragglerBudget -= count;
    return count > 0;
  }

  private void reissueOnce(TaskAttempt attempt) {
    reissueOnce(attempt, /* isolated= */ true);
  }

  /** The {@link FailureTracker} repeats probes itself. */
  void reissueOnce(TaskAttempt attempt, boolean isolated) {
    if (!attempt.overdue && attempt.task.kind() != TaskKind.PROBE && !attempt.task.isResolved()) {
      if (isolated) {
        retries.reissueTask(attempt.task);
      } else {
        retries.addTask(attempt.task.filterUnresolved());
      }
      reissuedTasks++;
    }
    attempt.overdue = true;
  }

  void removeAttempt(TaskAttempt attempt) {
    timedAttempts.remove(attempt);
    attempt.task.segment().attempts.remove(attempt);
    attempt.worker.attempts.remove(attempt);
  }
}
