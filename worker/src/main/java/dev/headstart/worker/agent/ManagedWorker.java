package dev.headstart.worker.agent;

import dev.headstart.core.control.WorkerReport;
import dev.headstart.core.control.WorkerState;
import dev.headstart.core.control.WorkerTarget;
import dev.headstart.worker.process.WorkerDirective;
import dev.headstart.worker.process.WorkerStatus;
import dev.headstart.worker.provision.WorkerDriver;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of one worker inside an {@link AgentCore}. It polls the provisioner's futures
 * instead of attaching callbacks, so all its code runs on the core's thread.
 */
final class ManagedWorker {
  /** A worker that gets no live task in this time counts as proven by its calibration task. */
  static final long LIVE_TASK_TIMEOUT_MS = 2_000;

  static final long DRAIN_TIMEOUT_MS = 10_000;
  private static final long TERMINATE_RETRY_MS = 1_000;

  private final String workerId;
  private final AgentSettings settings;
  private final WorkerDriver driver;
  private final Consumer<AgentEvent> history;

  private WorkerState state = WorkerState.STARTING;
  private long stateSinceMs;

  /** Null once the controller has released the worker. */
  private @Nullable WorkerTarget target;

  private WorkerDirective directive = new WorkerDirective(0, false);
  private @Nullable WorkerStatus status;

  /** The provisioner call of the current state; null while the worker is hot or draining. */
  private @Nullable CompletableFuture<Void> operation;

  private long operationStartMs;
  private long activationMs;
  private long unassignedSinceMs;
  private long lastStatusMs;
  private boolean scored;

  ManagedWorker(
      String workerId, AgentSettings settings, WorkerDriver driver, Consumer<AgentEvent> history) {
    this.workerId = workerId;
    this.settings = settings;
    this.driver = driver;
    this.history = history;
  }

  void launch(long nowMs) {
    history.accept(new AgentEvent.Transition(workerId, null, state, "command"));
    beginActivation(settings.config().coldStartDelay(), nowMs);
    operation = driver.launch(workerId);
  }

  void setTarget(@Nullable WorkerTarget target) {
    this.target = target;
  }

  WorkerReport getReport() {
    return new WorkerReport(workerId, state, scored);
  }

  boolean isTerminated() {
    return state == WorkerState.STOPPING && hasOperationSucceeded();
  }

  void recordStatus(WorkerStatus reported, long nowMs) {
    lastStatusMs = nowMs;
    if (reported.sequence() == directive.sequence()) {
      status = reported;
      if (reported.assigned()) {
        unassignedSinceMs = nowMs;
      }
    } else {
      driver.sendDirective(workerId, directive);
    }
  }

  /** Discounts a pause of the agent itself, during which it could not read any status. */
  void discountPause(long pauseMs) {
    lastStatusMs += pauseMs;
    if (isAssigned()) {
      unassignedSinceMs += pauseMs;
    }
  }

  /** Terminates the worker without draining it. */
  void terminate(String reason, long nowMs) {
    if (state != WorkerState.STOPPING) {
      enterState(WorkerState.STOPPING, reason, nowMs);
    }
    operationStartMs = nowMs;
    operation = driver.terminate(workerId);
  }

  void advanceState(long nowMs) {
    if (operation != null && operation.isCompletedExceptionally()) {
      if (state != WorkerState.STOPPING || nowMs - operationStartMs >= TERMINATE_RETRY_MS) {
        terminate(
            operation
                .handle((result, failure) -> "provisioner_failure: " + failure.getMessage())
                .join(),
            nowMs);
      }
      return;
    }
    switch (state) {
      case STARTING, RESUMING -> advanceActivation(nowMs);
      case HOT -> advanceHot(nowMs);
      case SUSPENDING -> advanceSuspension(nowMs);
      case WARM -> advanceWarm(nowMs);
      case STOPPING -> {
        if (operation == null
            && (isDirectiveApplied() || nowMs - stateSinceMs >= DRAIN_TIMEOUT_MS)) {
          terminate("command", nowMs);
        }
      }
    }
  }

  private void advanceActivation(long nowMs) {
    if (isAssigned()) {
      enterState(WorkerState.HOT, "assigned", nowMs);
    } else if (isAssignmentOverdue(nowMs)) {
      terminate("assignment_timeout", nowMs);
    } else if (target == null) {
      terminate("command", nowMs);
    } else if (status != null && nowMs >= activationMs && !directive.active()) {
      sendDirective(true);
    }
  }

  private void advanceHot(long nowMs) {
    scored |=
        (status != null && status.scoredLiveTask()) || nowMs - stateSinceMs >= LIVE_TASK_TIMEOUT_MS;
    if (nowMs - lastStatusMs >= settings.statusTimeout().toMillis()) {
      terminate("status_timeout", nowMs);
    } else if (isAssignmentOverdue(nowMs)) {
      terminate("assignment_timeout", nowMs);
    } else if (target == null || (target == WorkerTarget.WARM && scored)) {
      enterState(target == null ? WorkerState.STOPPING : WorkerState.SUSPENDING, "command", nowMs);
      sendDirective(false);
    }
  }

  private void advanceSuspension(long nowMs) {
    if (hasOperationSucceeded()) {
      enterState(WorkerState.WARM, "suspended", nowMs);
      advanceWarm(nowMs);
    } else if (operation != null) {
      if (isAssignmentOverdue(nowMs)) {
        terminate("suspend_timeout", nowMs);
      }
    } else if (target == WorkerTarget.HOT) {
      enterState(WorkerState.RESUMING, "command", nowMs);
      beginActivation(Duration.ZERO, nowMs);
    } else if (isDirectiveApplied()) {
      operation = driver.suspend(workerId);
    } else if (nowMs - stateSinceMs >= DRAIN_TIMEOUT_MS) {
      terminate("drain_timeout", nowMs);
    }
  }

  private void advanceWarm(long nowMs) {
    if (target == null) {
      terminate("command", nowMs);
    } else if (target == WorkerTarget.HOT) {
      enterState(WorkerState.RESUMING, "command", nowMs);
      beginActivation(settings.config().resumeDelay(), nowMs);
      operation = driver.resume(workerId);
      advanceActivation(nowMs);
    }
  }

  private void beginActivation(Duration delay, long nowMs) {
    unassignedSinceMs = nowMs;
    activationMs = nowMs + delay.toMillis();
  }

  private void enterState(WorkerState next, String reason, long nowMs) {
    history.accept(new AgentEvent.Transition(workerId, state, next, reason));
    state = next;
    stateSinceMs = nowMs;
    operation = null;
  }

  private void sendDirective(boolean active) {
    directive = new WorkerDirective(directive.sequence() + 1, active);
    driver.sendDirective(workerId, directive);
  }

  private boolean isDirectiveApplied() {
    return status != null && status.sequence() == directive.sequence();
  }

  private boolean isAssigned() {
    return status != null && status.assigned() && isDirectiveApplied() && directive.active();
  }

  private boolean isAssignmentOverdue(long nowMs) {
    return nowMs - unassignedSinceMs >= settings.config().assignmentTimeout().toMillis();
  }

  private boolean hasOperationSucceeded() {
    return operation != null && operation.isDone() && !operation.isCompletedExceptionally();
  }
}
