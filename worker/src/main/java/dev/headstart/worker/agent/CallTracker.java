package dev.headstart.worker.agent;

import dev.headstart.worker.provision.CallFailure;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The provisioner call of one worker's current state; a hot or draining worker has none. It polls
 * the call's future instead of attaching callbacks, so all its code runs on the core's thread.
 */
final class CallTracker {
  private final Supplier<Optional<CallFailure>> attemptFailures;
  private @Nullable CompletableFuture<Void> result;
  private @Nullable CallFailure attemptFailure;
  private long startMs;
  private long failingSinceMs;

  /** {@code attemptFailures} returns the call's last failed attempt while the driver retries it. */
  CallTracker(Supplier<Optional<CallFailure>> attemptFailures) {
    this.attemptFailures = attemptFailures;
  }

  void trackCall(CompletableFuture<Void> callResult, long nowMs) {
    result = callResult;
    startMs = nowMs;
  }

  /** Ends the driver's retries, and discards the call. */
  void cancelCall() {
    if (result != null) {
      result.cancel(false);
    }
    result = null;
    attemptFailure = null;
  }

  /** Updates {@link #findAttemptFailure}. */
  void pollAttemptFailure(long nowMs) {
    if (attemptFailure == null) {
      failingSinceMs = nowMs;
    }
    attemptFailure = result == null ? null : attemptFailures.get().orElse(null);
  }

  boolean hasCall() {
    return result != null;
  }

  boolean isPending() {
    return result != null && !result.isDone();
  }

  long getAgeMs(long nowMs) {
    return nowMs - startMs;
  }

  boolean hasSucceeded() {
    return result != null && result.isDone() && !result.isCompletedExceptionally();
  }

  /** Returns the failure of a call that the driver no longer retries. */
  Optional<Throwable> findFinalFailure() {
    return result != null && result.isCompletedExceptionally()
        ? Optional.of(result.handle((value, failure) -> failure).join())
        : Optional.empty();
  }

  Optional<CallFailure> findAttemptFailure() {
    return Optional.ofNullable(attemptFailure);
  }

  boolean hasFailedFor(long durationMs, long nowMs) {
    return attemptFailure != null && nowMs - failingSinceMs >= durationMs;
  }
}
