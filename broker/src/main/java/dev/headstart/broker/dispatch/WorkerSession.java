package dev.headstart.broker.dispatch;

import dev.headstart.core.task.CallCost;
import dev.headstart.core.task.ScorerState;
import dev.headstart.core.task.TaskKind;
import dev.headstart.core.task.TaskProtocol;
import dev.headstart.core.task.TaskRequest;
import dev.headstart.core.task.TaskResult;
import dev.headstart.core.task.WorkerHello;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the scheduler knows about one worker, from its hello until it drains or disconnects. */
final class WorkerSession {
  private static final long MAX_HEARTBEAT_GAP_MS = 2500;

  /** An answer is missing once it has taken this much longer than the worker's queue explains. */
  private static final long MAX_ANSWER_DELAY_MS = 350;

  /** After a scorer's failure, every broker's retries are isolated, and slower than other tasks. */
  private static final long RECOVERY_DURATION_MS = 5000;

  private static final long NO_TIME = Long.MIN_VALUE;

  /** Longer than the end of a partial outage takes to clear its texts. */
  private static final long SPURIOUS_FAILURE_SPAN_MS = 750;

  final String workerId;
  final String zone;
  final WorkerLink link;

  /** The outstanding attempts, oldest first. */
  final List<TaskAttempt> attempts = new ArrayList<>(TaskProtocol.MAX_CREDITS);

  int credits = TaskProtocol.MAX_CREDITS;
  double ratePerSecond;
  CallCost callCost = CallCost.NONE;

  /** The rate of the latest task alone, which recovers from a stall before the average does. */
  double lastTaskRatePerSecond;

  long scoredMessages;
  long scoredTextBytes;
  long busyMicros;
  long lastContactMs;
  long lastResultMs;
  private long lastTaskDurationMs;
  private long lastTurnaroundMs;
  long lastNormalRateMs;
  boolean draining;
  boolean isFunction;

  /** Whether the worker is far slower than its peers, and one of those can do its work. */
  boolean slow;

  String model;
  private ScorerState scorerState;
  private long recoveryEndMs = Long.MIN_VALUE;
  long lastReadyMs;

  /** The last time at which the scorer was ready, or was failing along with half of the fleet. */
  long lastBlamelessMs;

  private long firstSpuriousFailureMs = NO_TIME;
  private long lastSpuriousFailureMs;

  WorkerSession(WorkerHello hello, WorkerLink link, long nowMs) {
    this.workerId = hello.workerId();
    zone = hello.zone();
    this.link = link;
    ratePerSecond = hello.ratePerSecond();
    lastContactMs = nowMs;
    lastNormalRateMs = nowMs;
    model = hello.model();
    scorerState = hello.scorerState();
    lastReadyMs = nowMs;
    lastBlamelessMs = nowMs;
  }

  /** Returns the session of one function call. It is in no registry, and takes no further task. */
  static WorkerSession createForFunction(Consumer<TaskRequest> sender, long nowMs) {
    WorkerLink link =
        new WorkerLink() {
          @Override
          public void sendTask(TaskRequest task) {
            sender.accept(task);
          }

          @Override
          public void close() {}
        };
    WorkerSession session = new WorkerSession(new WorkerHello("", 1), link, nowMs);
    session.isFunction = true;
    return session;
  }

  boolean isResponsive(long nowMs) {
    return nowMs - lastContactMs <= MAX_HEARTBEAT_GAP_MS
        && (!isScorerReady()
            || nowMs < recoveryEndMs
            || getOldestAttemptAgeMs(nowMs)
                <= MAX_ANSWER_DELAY_MS + (credits + 1) * lastTaskDurationMs);
  }

  void setScorerState(ScorerState state, long nowMs) {
    if (!isScorerReady()) {
      recoveryEndMs = nowMs + RECOVERY_DURATION_MS;
    }
    scorerState = state;
  }

  /**
   * Returns whether a further task would wait on this worker for at most about {@code maxWaitMs}.
   */
  boolean hasShortQueue(long maxWaitMs) {
    return scoredMessages > 0 && lastTurnaroundMs <= maxWaitMs;
  }

  boolean isScorerReady() {
    return scorerState == ScorerState.READY;
  }

  boolean isStalled() {
    return scorerState == ScorerState.STALLED;
  }

  boolean isRestarting() {
    return scorerState == ScorerState.RESTARTING;
  }

  /** Records that a message failed here and was then scored. */
  void recordSpuriousFailure(long nowMs) {
    if (firstSpuriousFailureMs == NO_TIME) {
      firstSpuriousFailureMs = nowMs;
    }
    lastSpuriousFailureMs = nowMs;
  }

  /**
   * Returns whether it scores no message, although it scores control texts and others score those
   * messages.
   */
  boolean hasRepeatedSpuriousFailures() {
    return firstSpuriousFailureMs != NO_TIME
        && lastSpuriousFailureMs - firstSpuriousFailureMs >= SPURIOUS_FAILURE_SPAN_MS;
  }

  /** A worker with an overdue attempt gets no task until it responds. */
  boolean canAcceptTask() {
    return isUsable() && attempts.size() < credits;
  }

  /** Returns whether the worker accepts tasks whenever it has a credit. */
  boolean isUsable() {
    for (TaskAttempt attempt : attempts) {
      if (attempt.overdue) {
        return false;
      }
    }
    return !draining && isScorerReady();
  }

  long getOldestAttemptAgeMs(long nowMs) {
    return attempts.isEmpty() ? 0 : nowMs - attempts.get(0).sentMs;
  }

  @Nullable TaskAttempt findAttempt(long attemptId) {
    for (TaskAttempt attempt : attempts) {
      if (attempt.id == attemptId) {
        return attempt;
      }
    }
    return null;
  }

  void recordResult(TaskResult result, TaskKind kind, int textBytes, long nowMs) {
    credits = Math.max(1, Math.min(result.load().credits(), TaskProtocol.MAX_CREDITS));
    ratePerSecond = result.load().ratePerSecond();
    callCost = result.load().callCost();
    lastContactMs = nowMs;
    int scoredCount = result.countScores();
    if (scoredCount > 0) {
      firstSpuriousFailureMs = NO_TIME;
    }
    if (scoredCount < result.scores().length) {
      recoveryEndMs = nowMs + RECOVERY_DURATION_MS;
    }
    if (kind != TaskKind.PROBE && TaskResult.isComplete(result.scores())) {
      scoredMessages += result.scores().length;
      scoredTextBytes += textBytes;
      int callSize = kind == TaskKind.BATCH ? result.scores().length : 1;
      long amortizedMicros = (long) (result.busyMicros() * callCost.getAmortizedShare(callSize));
      busyMicros += amortizedMicros;
      lastTaskRatePerSecond = result.scores().length * 1e6 / Math.max(1, amortizedMicros);
      lastResultMs = nowMs;
      lastTaskDurationMs = result.busyMicros() / 1000;
      lastTurnaroundMs = (result.queuedMicros() + result.busyMicros()) / 1000;
    }
  }
}
