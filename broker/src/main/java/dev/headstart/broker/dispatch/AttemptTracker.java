package dev.headstart.broker.dispatch;

import dev.headstart.core.task.TaskKind;
import dev.headstart.core.task.TaskProtocol;
import dev.headstart.core.task.TaskRequest;
import dev.headstart.core.task.TaskResult;
import dev.headstart.core.task.TextBatch;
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
  private final PoisonTracker poison;
  private double meanTurnaroundMs = TaskProtocol.TASK_DURATION_MS;
  private double turnaroundDeviationMs = TaskProtocol.TASK_DURATION_MS;
  private double stragglerBudget;
  private long lastAttemptId;
  private long reissuedTasks;

  AttemptTracker(WorkerRegistry workers, RetryQueue retries, PoisonTracker poison) {
    this.workers = workers;
    this.retries = retries;
    this.poison = poison;
  }

  long getReissuedTasks() {
    return reissuedTasks;
  }

  /** Returns the count of attempts that are outstanding and not overdue. */
  int getTimedAttemptCount() {
    return timedAttempts.size();
  }

  void startAttempt(Task unscreenedTask, WorkerSession worker, long nowMs) {
    Task task = poison.screenTask(unscreenedTask);
    if (task.indexes().length == 0) {
      return;
    }
    TextBatch texts = task.segment().texts.selectTexts(task.indexes());
    TaskAttempt attempt =
        new TaskAttempt(++lastAttemptId, task, worker, texts.getTextBytes(), nowMs);
    if (worker.slow && task.kind() == TaskKind.BATCH) {
      reissueOnce(attempt);
    } else {
      timedAttempts.add(attempt);
    }
    // The tasks of a new session are short and often slow, so each of them may be reissued.
    stragglerBudget =
        Math.min(
            stragglerBudget + (worker.scoredMessages == 0 ? 1 : MAX_STRAGGLER_SHARE),
            Math.min(MAX_STRAGGLER_BUDGET, TaskProtocol.MAX_CREDITS * workers.getWorkerCount()));
    task.segment().attempts.add(attempt);
    worker.attempts.add(attempt);
    workers.updateAvailability(worker);

    boolean deferrable =
        !task.segment().deferralTimer.isExpired() && !poison.continuesExpiredDeferral(task);
    worker.link.sendTask(
        new TaskRequest(attempt.id, task.kind(), deferrable, task.segment().ageMs, texts));
  }

  void completeAttempt(TaskAttempt attempt, TaskResult result, long nowMs) {
    removeAttempt(attempt);
    attempt.worker.recordResult(result, attempt.task.kind(), attempt.textBytes, nowMs);
    workers.updateAvailability(attempt.worker);
    long turnaroundMs = Math.min(nowMs - attempt.sentMs, MAX_TIMEOUT_MS);
    double errorMs = turnaroundMs - meanTurnaroundMs;
    meanTurnaroundMs += TURNAROUND_WEIGHT * errorMs;
    turnaroundDeviationMs += TURNAROUND_WEIGHT * (Math.abs(errorMs) - turnaroundDeviationMs);

    FeedSegment segment = attempt.task.segment();
    int[] indexes = attempt.task.indexes();
    float[] scores = result.scores();
    if (scores.length != indexes.length) {
      reissueOnce(attempt);
      return;
    }
    for (int textIndex = 0; textIndex < scores.length; textIndex++) {
      if (TaskResult.isValidScore(scores[textIndex])) {
        segment.resolveMessage(indexes[textIndex], scores[textIndex], attempt.worker.model);
      } else if (!TaskResult.isDeferred(scores[textIndex])) {
        poison.recordFailedTrial(segment, indexes[textIndex], attempt.worker.workerId);
        if (attempt.task.kind() == TaskKind.PROBE) {
          reissueOnce(attempt);
        }
      }
    }
    boolean deferred = TaskResult.hasDeferredText(scores);
    if (scores[0] == TaskResult.FAILED_PROBE
        && (segment.deferralTimer.needsProbe() || poison.isRepeatedProbe(attempt.task))) {
      poison.recordFatalFailure(attempt);
    } else {
      poison.recordResult(deferred);
    }
    if (deferred) {
      deferMessages(
          attempt,
          attempt.task.filterIndexes(
              index -> TaskResult.isDeferred(scores[Arrays.binarySearch(indexes, index)])),
          nowMs);
    }
  }

  /**
   * Retries {@code deferred}. Once its timer needs a probe, it is isolated and its first failing
   * text is probed, because a text that ends a model server never fails while control texts
   * succeed.
   */
  private void deferMessages(TaskAttempt attempt, Task deferred, long nowMs) {
    FeedSegment segment = deferred.segment();
    segment.deferralTimer.recordDeferral(attempt.sentMs, nowMs, attempt.worker.isScorerReady());
    boolean needsProbe = segment.deferralTimer.needsProbe();
    if (needsProbe
        && deferred.kind() == TaskKind.ISOLATED
        && attempt.announcedIndex != TaskAttempt.NO_INDEX) {
      poison.suspectMessage(segment, deferred.indexes()[0]);
    }
    if (attempt.overdue) {
      return;
    }
    if (needsProbe && deferred.kind() == TaskKind.BATCH) {
      retries.reissueTask(deferred);
    } else {
      retries.deferTask(deferred);
    }
  }

  /**
   * Removes {@code worker} and reissues its tasks.
   *
   * @param exited whether the worker closed the connection, which counts as a failure of the
   *     message that it had announced
   */
  void abandonWorker(WorkerSession worker, boolean exited) {
    workers.removeWorker(worker);
    for (TaskAttempt attempt : List.copyOf(worker.attempts)) {
      removeAttempt(attempt);
      if (exited) {
        poison.recordFatalFailure(attempt);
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
      if (attempt.announcedIndex != TaskAttempt.NO_INDEX) {
        poison.suspectMessage(attempt.task.segment(), attempt.announcedIndex);
      }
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
    if (!attempt.overdue && !attempt.task.isResolved()) {
      retries.reissueTask(attempt.task);
      reissuedTasks++;
    }
    attempt.overdue = true;
  }

  private void removeAttempt(TaskAttempt attempt) {
    timedAttempts.remove(attempt);
    attempt.task.segment().attempts.remove(attempt);
    attempt.worker.attempts.remove(attempt);
  }
}
