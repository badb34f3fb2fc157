package dev.headstart.worker.agent;

import dev.headstart.core.control.LaunchFailures;
import dev.headstart.core.control.TierSettings;
import dev.headstart.core.control.WorkerReport;
import dev.headstart.core.control.WorkerState;
import dev.headstart.core.control.WorkerTarget;
import dev.headstart.worker.process.WorkerStatus;
import dev.headstart.worker.provision.WorkerDriver;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of one worker inside an {@link AgentCore}. Not thread-safe.
 *
 * <p>A failing suspend or resume call, or an omission from the provisioner's list, never ends a
 * worker by itself. Each needs a second piece of evidence that this machine is at fault.
 */
final class ManagedWorker {
  /** A worker that gets no live task in this time counts as proven by its calibration task. */
  static final long LIVE_TASK_TIMEOUT_MS = 2_000;

  static final long DRAIN_TIMEOUT_MS = 10_000;

  /** After this long a silent worker, or one whose call keeps failing, is reported unavailable. */
  static final long UNAVAILABLE_AFTER_MS = 3_000;

  static final long STATUS_TIMEOUT_MS = 10_000;

  /** A launch that fails for this long is given up, so that another agent can take it. */
  static final long LAUNCH_RETRY_TIMEOUT_MS = 10_000;

  /** A cloud may refuse to hibernate a machine in the first minutes after its launch. */
  static final long SUSPEND_FAILURE_REPORT_MS = 300_000;

  private static final long TERMINATE_RETRY_MS = 1_000;

  /** Half of what the controller's resume timeout adds to twice the resume delay. */
  private static final long RESUME_CALL_MARGIN_MS = 5_000;

  final ListingHistory listings = new ListingHistory();
  private final String workerId;
  private final AgentSettings settings;
  private final WorkerDriver driver;
  private final AgentHealth health;
  private final Consumer<AgentEvent> history;
  private final DirectiveChannel channel;
  private final CallTracker call;

  private WorkerState state = WorkerState.STARTING;
  private long stateSinceMs;

  /** Null once the controller has released the worker. */
  private @Nullable WorkerTarget target;

  private TierSettings targetTier = TierSettings.DEFAULT;

  /** The tier of the latest suspension. */
  private TierSettings tier = TierSettings.DEFAULT;

  private long launchMs;
  private long activationMs;
  private long unassignedSinceMs;
  private long lastStatusMs;
  private boolean scored;
  private boolean unavailable;

  /** Set from a resume call that has not returned in time until the worker is hot. */
  private boolean resumeOverdue;

  /** Whether another worker's call has taken effect since this worker entered its state. */
  private boolean providerProven;

  private long lastPendingCallMs;

  /** Set from a successful suspend call until the worker falls silent or a resume call succeeds. */
  private boolean mayBeStopping;

  ManagedWorker(
      String workerId,
      AgentSettings settings,
      WorkerDriver driver,
      AgentHealth health,
      Consumer<AgentEvent> history) {
    this.workerId = workerId;
    this.settings = settings;
    this.driver = driver;
    this.health = health;
    this.history = history;
    channel = new DirectiveChannel(directive -> driver.sendDirective(workerId, directive));
    call = new CallTracker(() -> driver.findCallFailure(workerId));
  }

  void launch(long nowMs) {
    history.accept(new AgentEvent.Transition(workerId, null, state, "command"));
    beginActivation(settings.config().coldStartDelay(), nowMs);
    launchMs = nowMs;
    stateSinceMs = nowMs;
    call.trackCall(driver.launch(workerId), nowMs);
  }

  void setTarget(WorkerTarget target, TierSettings targetTier) {
    this.target = target;
    this.targetTier = targetTier;
  }

  void clearTarget() {
    target = null;
  }

  WorkerReport getReport() {
    return new WorkerReport(workerId, state, scored, unavailable);
  }

  /** Returns one failure while a launch, a resume or an overdue suspension is being retried. */
  LaunchFailures getRetriedLaunch(long nowMs) {
    return call.findAttemptFailure()
        .filter(
            failure ->
                isActivating()
                    || (state == WorkerState.SUSPENDING
                        && call.hasFailedFor(SUSPEND_FAILURE_REPORT_MS, nowMs)))
        .map(failure -> new LaunchFailures(1, failure.message()))
        .orElse(LaunchFailures.NONE);
  }

  /** Returns the newest cluster version that the worker supports, once it has sent a status. */
  Optional<Integer> findMaxVersion() {
    return channel.findMaxVersion();
  }

  boolean isHot() {
    return state == WorkerState.HOT;
  }

  /** Returns whether the worker is hot, or is warm as an idle process. */
  boolean isStatusExpected() {
    return isHot() || (state == WorkerState.WARM && !driver.stopsSuspendedWorkers());
  }

  boolean isSilent(long nowMs) {
    return !channel.hasStatus() || nowMs - lastStatusMs >= UNAVAILABLE_AFTER_MS;
  }

  boolean contradictsList(Set<String> listedIds, long nowMs) {
    return listings.wasListed() && isHot() && !isSilent(nowMs) && !listedIds.contains(workerId);
  }

  void recordExit(String reason, long nowMs) {
    if (isActivating()) {
      health.recordLaunchFailure(reason, nowMs);
    }
    history.accept(new AgentEvent.Exit(workerId, state, reason));
  }

  boolean isTerminated() {
    return state == WorkerState.STOPPING && call.hasSucceeded();
  }

  void recordStatus(WorkerStatus reported, long nowMs) {
    lastStatusMs = nowMs;
    listings.recordResponse();
    if (channel.acceptStatus(reported) && reported.assigned()) {
      unassignedSinceMs = nowMs;
    }
  }

  /** Discounts a pause of the agent itself, during which it could not read any status. */
  void discountPause(long pauseMs) {
    if (state != WorkerState.WARM || isStatusExpected()) {
      lastStatusMs += pauseMs;
    }
    if (channel.isAssigned()) {
      unassignedSinceMs += pauseMs;
    }
  }

  /** Terminates the worker without draining it. */
  void terminate(String reason, long nowMs) {
    if (state != WorkerState.STOPPING) {
      enterState(WorkerState.STOPPING, reason, nowMs);
    }
    call.trackCall(driver.terminate(workerId), nowMs);
  }

  void advanceState(long nowMs) {
    Optional<Throwable> failure = call.findFinalFailure();
    if (failure.isPresent()) {
      if (state != WorkerState.STOPPING || call.getAgeMs(nowMs) >= TERMINATE_RETRY_MS) {
        terminateAfterFailure("provisioner_failure: " + failure.get().getMessage(), nowMs);
      }
      return;
    }
    pollCallFailure(nowMs);
    switch (state) {
      case STARTING, RESUMING -> advanceActivation(nowMs);
      case HOT -> advanceHot(nowMs);
      case SUSPENDING -> advanceSuspension(nowMs);
      case WARM -> advanceWarm(nowMs);
      case STOPPING -> {
        if (!call.hasCall()
            && (channel.isDirectiveApplied() || nowMs - stateSinceMs >= DRAIN_TIMEOUT_MS)) {
          terminate("command", nowMs);
        }
      }
    }
    resumeOverdue |=
        state == WorkerState.RESUMING
            && call.isPending()
            && call.getAgeMs(nowMs) >= 2 * getExpectedResumeMs() + RESUME_CALL_MARGIN_MS;
    unavailable =
        resumeOverdue
            || ((isSilent(nowMs) || mayBeStopping)
                && (isStatusExpected()
                    || (state != WorkerState.STARTING
                        && call.hasFailedFor(UNAVAILABLE_AFTER_MS, nowMs))));
  }

  private void pollCallFailure(long nowMs) {
    call.pollAttemptFailure(nowMs);
    if (call.isPending()) {
      lastPendingCallMs = nowMs;
    }
    // While the provider starts no machine at all, its failures do not count against this one.
    if (call.findAttemptFailure().isPresent() && state != WorkerState.STARTING && !providerProven) {
      long effectiveCallMs = health.getLastEffectiveCallMs();
      providerProven = effectiveCallMs >= stateSinceMs;
      unassignedSinceMs = providerProven ? Math.min(unassignedSinceMs, effectiveCallMs) : nowMs;
    }
  }

  private void advanceActivation(long nowMs) {
    mayBeStopping &= !isSilent(nowMs) && !call.hasSucceeded();
    if (channel.isAssigned()) {
      if (call.hasSucceeded()) {
        health.recordEffectiveCall(Math.max(stateSinceMs, lastPendingCallMs));
      }
      enterState(WorkerState.HOT, "assigned", nowMs);
      health.clearLaunchFailures();
    } else if (isAssignmentOverdue(nowMs) || hasLaunchFailed(nowMs)) {
      terminateAfterFailure(
          call.findAttemptFailure()
              .map(failure -> "provisioner_failure: " + failure.message())
              .orElse("assignment_timeout"),
          nowMs);
    } else if (unavailable && listings.isMissing()) {
      terminate("missing", nowMs);
    } else if (target == null) {
      terminate("command", nowMs);
    } else if (channel.hasStatus()
        && !mayBeStopping
        && nowMs >= activationMs
        && !channel.isDirectiveActive()) {
      channel.sendDirective(true);
    }
  }

  private void advanceHot(long nowMs) {
    scored |= channel.hasScoredLiveTask() || nowMs - stateSinceMs >= LIVE_TASK_TIMEOUT_MS;
    if (measureUnansweredMs(lastStatusMs, nowMs) >= STATUS_TIMEOUT_MS) {
      terminate("status_timeout", nowMs);
    } else if (unavailable && listings.isMissing()) {
      terminate("missing", nowMs);
    } else if (isAssignmentOverdue(nowMs)) {
      terminate("assignment_timeout", nowMs);
    } else if (target == null
        || (target == WorkerTarget.WARM && scored && nowMs - launchMs >= targetTier.minAgeMs())) {
      enterState(target == null ? WorkerState.STOPPING : WorkerState.SUSPENDING, "command", nowMs);
      channel.sendDirective(false);
    }
  }

  private void advanceSuspension(long nowMs) {
    // A cloud's call may return while the machine is still stopping.
    if (call.hasSucceeded() && call.getAgeMs(nowMs) >= tier.suspendMs()) {
      enterState(WorkerState.WARM, "suspended", nowMs);
      mayBeStopping = driver.stopsSuspendedWorkers();
      advanceWarm(nowMs);
    } else if (call.hasCall()) {
      if (target == null) {
        terminate("command", nowMs);
      } else if (target == WorkerTarget.HOT && driver.cancelQueuedCall(workerId)) {
        // A failed attempt may have suspended the machine nevertheless.
        resume(Duration.ZERO, "command", nowMs);
      } else if (!unavailable || !isSilent(nowMs)) {
        unassignedSinceMs = nowMs;
      } else if (listings.isMissing() || isAssignmentOverdue(nowMs)) {
        terminate("suspend_timeout", nowMs);
      }
    } else if (target == WorkerTarget.HOT) {
      enterState(WorkerState.RESUMING, "command", nowMs);
      beginActivation(Duration.ZERO, nowMs);
    } else if (channel.isDirectiveApplied()) {
      suspend(nowMs);
    } else if (measureUnansweredMs(stateSinceMs, nowMs) >= DRAIN_TIMEOUT_MS) {
      terminate("drain_timeout", nowMs);
    }
  }

  private void advanceWarm(long nowMs) {
    if (target == null) {
      terminate("command", nowMs);
    } else if (isStatusExpected()
        && (measureUnansweredMs(lastStatusMs, nowMs) >= STATUS_TIMEOUT_MS
            || nowMs - lastStatusMs >= settings.config().assignmentTimeout().toMillis())) {
      terminate("status_timeout", nowMs);
    } else if (target == WorkerTarget.HOT || !tier.name().equals(targetTier.name())) {
      resume(getEmulatedResumeDelay(), "command", nowMs);
    } else if (listings.isMissing()) {
      // Only a resume shows whether a suspended machine still exists.
      resume(getEmulatedResumeDelay(), "unlisted", nowMs);
    } else if (mayBeStopping && lastStatusMs - stateSinceMs >= UNAVAILABLE_AFTER_MS) {
      enterState(WorkerState.SUSPENDING, "still_running", nowMs);
      suspend(nowMs);
    }
  }

  private void suspend(long nowMs) {
    tier = targetTier;
    call.trackCall(driver.suspend(workerId, tier), nowMs);
  }

  private void resume(Duration delay, String reason, long nowMs) {
    enterState(WorkerState.RESUMING, reason, nowMs);
    beginActivation(delay, nowMs);
    call.trackCall(driver.resume(workerId, tier), nowMs);
    advanceActivation(nowMs);
  }

  private long getExpectedResumeMs() {
    return tier.equals(TierSettings.DEFAULT)
        ? settings.defaultResume().toMillis()
        : tier.resumeMs();
  }

  private Duration getEmulatedResumeDelay() {
    Duration configured = settings.config().resumeDelay();
    return configured.isZero() || tier.equals(TierSettings.DEFAULT)
        ? configured
        : Duration.ofMillis(tier.resumeMs());
  }

  private void terminateAfterFailure(String reason, long nowMs) {
    if (isActivating()) {
      health.recordLaunchFailure(reason, nowMs);
    }
    terminate(reason, nowMs);
  }

  private void beginActivation(Duration delay, long nowMs) {
    unassignedSinceMs = nowMs;
    activationMs = nowMs + delay.toMillis();
  }

  private void enterState(WorkerState next, String reason, long nowMs) {
    history.accept(new AgentEvent.Transition(workerId, state, next, reason));
    state = next;
    stateSinceMs = nowMs;
    call.cancelCall();
    unavailable = false;
    resumeOverdue = false;
    providerProven = false;
  }

  /** Excludes the silence of most remote workers, which may be the agent's own network failure. */
  private long measureUnansweredMs(long sinceMs, long nowMs) {
    boolean remote = settings.machineId() == null;
    return nowMs - (remote ? Math.max(sinceMs, health.getLastMajoritySilenceMs()) : sinceMs);
  }

  private boolean isActivating() {
    return state == WorkerState.STARTING || state == WorkerState.RESUMING;
  }

  private boolean hasLaunchFailed(long nowMs) {
    return !channel.hasStatus()
        && !listings.wasListed()
        && call.findAttemptFailure().filter(failure -> !failure.throttled()).isPresent()
        && call.hasFailedFor(LAUNCH_RETRY_TIMEOUT_MS, nowMs);
  }

  private boolean isAssignmentOverdue(long nowMs) {
    return nowMs - unassignedSinceMs >= settings.config().assignmentTimeout().toMillis();
  }
}
