package dev.headstart.broker.dispatch;

import dev.headstart.autoscaler.function.CallTotals;
import dev.headstart.autoscaler.function.FunctionDirective;
import dev.headstart.core.config.FunctionsConfig;
import dev.headstart.core.task.FunctionRequest;
import dev.headstart.core.task.FunctionResponse;
import dev.headstart.core.task.TaskResult;
import dev.headstart.core.task.TextBatch;
import dev.headstart.core.task.TextOutcome;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link TaskScheduler} that calls the function, within the broker's {@link
 * FunctionAllowance}. It has no I/O or clock.
 *
 * <p>Functions get only whole batches. A call that fails or is overdue is queued again as a batch,
 * and after the second time for isolated scoring on workers, which can tell the text that hangs.
 * The first result for each message is final, as for any task.
 */
final class FunctionCaller {
  /** Longer than a worker's task, because each call has a fixed cost. */
  static final int TASK_DURATION_MS = 80;

  /** The two-minute rule: without a controller, no instance is used for longer. */
  private static final long ALLOWANCE_TIMEOUT_MS = 115_000;

  /** The controller sends an allowance every 250 ms. */
  private static final long CONTROLLER_SILENCE_MS = 600;

  private static final long BASE_TIMEOUT_MS = 150;
  private static final long MAX_TIMEOUT_MS = 1000;
  private static final double DURATION_WEIGHT = 0.02;

  /** By then the controller has lowered the concurrency for the instance that is missing. */
  private static final long WARM_UP_OCCUPANCY_MS = 1500;

  private static final long FAILURE_PAUSE_MS = 500;
  private static final int MAX_FAILED_CALLS_PER_SEGMENT = 2;
  private static final TextBatch NO_TEXTS = new TextBatch.Builder().build();

  /** Sends a call. It must not block or call back. */
  interface Link {
    void sendCall(long callId, FunctionRequest request);
  }

  private static final class Call {
    final long sentMs;
    final int holdMs;

    /** Null for a warm-up call. */
    @Nullable TaskAttempt attempt;

    /** Whether it counts against the concurrency. */
    boolean occupying;

    boolean isStart;
    boolean slow;

    Call(long sentMs, int holdMs) {
      this.sentMs = sentMs;
      this.holdMs = holdMs;
    }
  }

  private final FunctionsConfig config;
  private final Link link;
  private final FunctionCallLog log;
  private final AttemptTracker attempts;
  private final Map<Long, Call> calls = new LinkedHashMap<>();

  /** When each slot whose call has failed is usable again, in ascending order. */
  private final Deque<Long> pauseEndsMs = new ArrayDeque<>();

  private FunctionAllowance allowance = FunctionAllowance.NONE;
  private long allowanceMs;
  private long lastCallId;
  private long nextReviewMs;
  private int occupiedCount;
  private int slowOccupiedCount;
  private int taskCount;
  private int taskSize = 1;
  private double meanDurationMs = TASK_DURATION_MS;

  /**
   * Start calls that reached a running instance. For each, a task has probably reached a new one
   * instead, whose slot need not wait for that start.
   */
  private int divertedCount;

  private long divertedEndMs;

  FunctionCaller(FunctionsConfig config, Link link, FunctionCallLog log, AttemptTracker attempts) {
    this.config = config;
    this.link = link;
    this.log = log;
    this.attempts = attempts;
  }

  void acceptAllowance(FunctionAllowance next, long nowMs) {
    boolean beginsRound = next.roundId() != allowance.roundId();
    allowance = next;
    allowanceMs = nowMs;
    if (beginsRound) {
      while (hasFreeSlot(nowMs)) {
        sendWarmUpCall(/* isStart= */ false, nowMs);
      }
      for (int index = 0; index < next.startCount() && isBelowLimit(); index++) {
        sendWarmUpCall(/* isStart= */ true, nowMs);
      }
    }
  }

  void setTaskSize(int taskSize) {
    this.taskSize = taskSize;
  }

  int getTaskSize() {
    return taskSize;
  }

  /** Returns whether a message that has been queued for {@code ageMs} goes to the function. */
  boolean isOverflow(long ageMs) {
    return ageMs >= FunctionDirective.getOverflowWaitMs(config);
  }

  boolean hasFreeSlot(long nowMs) {
    long silentMs = nowMs - allowanceMs;
    int concurrency =
        silentMs <= CONTROLLER_SILENCE_MS
            ? allowance.concurrency()
            : silentMs <= ALLOWANCE_TIMEOUT_MS ? allowance.fallbackConcurrency() : 0;
    return isBelowLimit()
        && occupiedCount + pauseEndsMs.size() - Math.min(divertedCount, slowOccupiedCount)
            < concurrency;
  }

  /** Sends {@code task}, which must be a batch, if any of its messages needs a score. */
  void sendTask(Task task, long nowMs) {
    long callId = ++lastCallId;
    Call call = new Call(nowMs, 0);
    WorkerSession session =
        WorkerSession.createForFunction(
            request -> link.sendCall(callId, new FunctionRequest(0, request.texts())), nowMs);
    attempts.screenAndStartAttempt(task, session, nowMs);
    if (!session.attempts.isEmpty()) {
      call.attempt = session.attempts.get(0);
      taskCount++;
      addCall(callId, call);
    }
  }

  void onResponse(long callId, FunctionResponse response, long durationMs, long nowMs) {
    Call call = calls.get(callId);
    if (call == null) {
      return;
    }
    TaskAttempt attempt = call.attempt;
    String error = findError(response, attempt == null ? 0 : attempt.task.indexes().length);
    if (error != null) {
      onFailure(callId, error, durationMs, nowMs);
      return;
    }
    removeCall(callId, call);
    log.recordInstance(response.instanceId());
    log.addCalls(CallTotals.ofBilledTime((double) durationMs));
    if (response.firstCall()) {
      log.addCalls(CallTotals.ofStarts(1, (double) Math.max(0, durationMs - call.holdMs)));
    } else if (attempt != null) {
      recordScoringTime(response.scores(), durationMs, call.slow);
    } else if (call.isStart) {
      divertedCount++;
      divertedEndMs = nowMs + 2 * config.start().toMillis();
    }
    if (attempt != null) {
      attempt.worker.model = response.model();
      attempts.completeFunctionAttempt(attempt, response.scores(), nowMs);
    }
  }

  /** {@code billedMs} is 0 if the provider did not run the call. */
  void onFailure(long callId, String error, long billedMs, long nowMs) {
    Call call = calls.get(callId);
    if (call == null) {
      return;
    }
    if (call.occupying) {
      pauseEndsMs.add(nowMs + FAILURE_PAUSE_MS);
    }
    removeCall(callId, call);
    TaskAttempt attempt = call.attempt;
    log.addCalls(CallTotals.ofBilledTime((double) billedMs));
    log.addCalls(CallTotals.ofFailures(attempt != null ? 1 : 0, attempt != null ? 0 : 1, error));
    if (attempt != null) {
      requeueTask(attempt, /* mayBeText= */ billedMs > 0);
      attempts.removeAttempt(attempt);
    }
  }

  /** Reissues the overdue tasks, and frees the slots whose wait has ended. */
  void reviewCalls(long queuedCount, long nowMs) {
    if (nowMs < nextReviewMs) {
      return;
    }
    nextReviewMs = nowMs + 10;
    pauseEndsMs.removeIf(endMs -> endMs <= nowMs);
    divertedCount = nowMs < divertedEndMs ? divertedCount : 0;
    double timeoutMs = Math.min(BASE_TIMEOUT_MS + 2 * meanDurationMs, (double) MAX_TIMEOUT_MS);
    int slowCount = 0;
    for (Call call : calls.values()) {
      long ageMs = nowMs - call.sentMs - call.holdMs;
      if (ageMs >= timeoutMs) {
        slowCount++;
        reviewSlowCall(call, ageMs);
      }
    }
    log.setLoad(slowCount, taskCount + (double) queuedCount / taskSize);
  }

  /**
   * An instance checks its scorer's results, so one invalid score discredits the whole response.
   */
  private static @Nullable String findError(FunctionResponse response, int expectedCount) {
    if (response.scores().length != expectedCount) {
      return "the function returned %d scores for %d texts"
          .formatted(response.scores().length, expectedCount);
    }
    for (float score : response.scores()) {
      if (!TextOutcome.isValidCode(score)) {
        return "the function returned the invalid score " + score;
      }
    }
    return null;
  }

  private void reviewSlowCall(Call call, long ageMs) {
    if (!call.slow) {
      call.slow = true;
      slowOccupiedCount += call.occupying ? 1 : 0;
      if (call.attempt != null) {
        requeueTask(call.attempt, /* mayBeText= */ true);
        log.addCalls(CallTotals.ofFailures(1, 0, "a task was overdue"));
      }
    }
    if (ageMs >= (call.attempt == null ? WARM_UP_OCCUPANCY_MS : 2 * config.start().toMillis())) {
      releaseSlot(call);
    }
  }

  /** A call that is slower than the timeout counts too, so that the timeout can adapt to it. */
  private void recordScoringTime(float[] scores, long durationMs, boolean slow) {
    meanDurationMs += DURATION_WEIGHT * (Math.min(durationMs, MAX_TIMEOUT_MS) - meanDurationMs);
    if (!slow && 2 * scores.length >= taskSize && TaskResult.isComplete(scores)) {
      log.addCalls(CallTotals.ofScoring(scores.length, (double) Math.max(1, durationMs)));
    }
  }

  private void requeueTask(TaskAttempt attempt, boolean mayBeText) {
    FeedSegment segment = attempt.task.segment();
    segment.failedFunctionCallCount += mayBeText && !attempt.overdue ? 1 : 0;
    attempts.reissueOnce(attempt, segment.failedFunctionCallCount >= MAX_FAILED_CALLS_PER_SEGMENT);
  }

  private boolean isBelowLimit() {
    return calls.size() < config.maxInstances();
  }

  private void sendWarmUpCall(boolean isStart, long nowMs) {
    Call call = new Call(nowMs, allowance.holdMs());
    call.isStart = isStart;
    addCall(++lastCallId, call);
    link.sendCall(lastCallId, new FunctionRequest(call.holdMs, NO_TEXTS));
  }

  private void addCall(long callId, Call call) {
    call.occupying = !call.isStart;
    occupiedCount += call.occupying ? 1 : 0;
    calls.put(callId, call);
  }

  private void removeCall(long callId, Call call) {
    calls.remove(callId);
    taskCount -= call.attempt != null ? 1 : 0;
    releaseSlot(call);
  }

  private void releaseSlot(Call call) {
    if (call.occupying) {
      call.occupying = false;
      occupiedCount--;
      slowOccupiedCount -= call.slow ? 1 : 0;
    }
  }
}
