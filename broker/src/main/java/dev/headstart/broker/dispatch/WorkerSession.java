package dev.headstart.broker.dispatch;

import dev.headstart.core.task.TaskProtocol;
import dev.headstart.core.task.TaskResult;
import dev.headstart.core.task.WorkerHello;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the scheduler knows about one worker, from its hello until it drains or disconnects. */
final class WorkerSession {
  final String workerId;
  final WorkerLink link;

  /** The outstanding attempts, oldest first. */
  final List<Attempt> attempts = new ArrayList<>(TaskProtocol.MAX_CREDITS);

  int credits = TaskProtocol.MAX_CREDITS;
  double ratePerSecond;

  /** The rate of the latest task alone, which recovers from a stall before the average does. */
  double lastTaskRatePerSecond;

  long scoredMessages;
  long busyMicros;
  long lastContactMs;
  long lastResultMs;
  long lastNormalRateMs;
  boolean draining;

  /** The count of messages that failed here and were then scored by another worker. */
  int spuriousFailures;

  WorkerSession(WorkerHello hello, WorkerLink link, long nowMs) {
    this.workerId = hello.workerId();
    this.link = link;
    ratePerSecond = hello.ratePerSecond();
    lastContactMs = nowMs;
    lastNormalRateMs = nowMs;
  }

  /** A worker with an overdue attempt gets no task until it responds. */
  boolean canAcceptTask() {
    for (Attempt attempt : attempts) {
      if (attempt.overdue) {
        return false;
      }
    }
    return !draining && attempts.size() < credits;
  }

  long getOldestAttemptAgeMs(long nowMs) {
    return attempts.isEmpty() ? 0 : nowMs - attempts.get(0).sentMs;
  }

  @Nullable Attempt findAttempt(long attemptId) {
    for (Attempt attempt : attempts) {
      if (attempt.id == attemptId) {
        return attempt;
      }
    }
    return null;
  }

  void recordResult(TaskResult result, long nowMs) {
    credits = Math.max(1, Math.min(result.load().credits(), TaskProtocol.MAX_CREDITS));
    ratePerSecond = result.load().ratePerSecond();
    scoredMessages += result.scores().length;
    busyMicros += result.busyMicros();
    lastTaskRatePerSecond = result.scores().length * 1e6 / Math.max(1, result.busyMicros());
    lastResultMs = nowMs;
    lastContactMs = nowMs;
  }
}
