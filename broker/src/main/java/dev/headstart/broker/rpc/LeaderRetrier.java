package dev.headstart.broker.rpc;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.core.Failures;
import dev.headstart.core.InvalidInputException;
import dev.headstart.replication.GroupId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Repeats idempotent calls until a group's leader answers one.
 *
 * <p>A call is sent again when its attempt has failed, and when the leader has changed. The second
 * rule fails over from a frozen leader as soon as its successor is known. A timeout for each
 * attempt would be slower, and would add load to a leader that is only slow. The first success of
 * any attempt wins. Thread-safe; the owner calls {@link #checkCalls} periodically, and every few
 * milliseconds while a call is delayed.
 */
final class LeaderRetrier {
  private static final int MAX_PENDING_CALLS = 1 << 17;
  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long DELAYED_AFTER_NS = TimeUnit.MILLISECONDS.toNanos(60);
  private static final int NO_BROKER = -1;

  private final Function<GroupId, Optional<Integer>> findLeaderId;
  private final Function<String, Exception> failureFactory;
  private final LongSupplier clockNs;
  private final Set<Call<?>> calls = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean hasDelayedCall = new AtomicBoolean();
  private volatile Runnable delayListener = () -> {};
  private volatile @Nullable String refusalReason;

  LeaderRetrier(
      Function<GroupId, Optional<Integer>> findLeaderId,
      LongSupplier clockNs,
      Function<String, Exception> failureFactory) {
    this.failureFactory = failureFactory;
    this.findLeaderId = findLeaderId;
    this.clockNs = clockNs;
  }

  /** Calls {@code attempt} with the leader's id until it succeeds or {@code timeout} has passed. */
  <R> CompletableFuture<R> call(
      GroupId group, Duration timeout, IntFunction<CompletableFuture<R>> attempt) {
    long nowNs = clockNs.getAsLong();
    Call<R> call = new Call<>(group, nowNs, nowNs + timeout.toNanos(), attempt);
    calls.add(call);
    if (calls.size() > MAX_PENDING_CALLS) {
      call.fail(MAX_PENDING_CALLS + " operations are already pending");
    } else {
      call.advance(nowNs, findLeaderId);
    }
    return call.result;
  }

  /** Fails every pending and new call at once while {@code reason} is not null. */
  void setRefusalReason(@Nullable String reason) {
    refusalReason = reason;
  }

  /** {@code listener} runs when a call fails or finds no leader, unless one is already delayed. */
  void setDelayListener(Runnable listener) {
    delayListener = listener;
  }

  /** Returns whether a call is delayed: it is slow, has failed, or has found no leader. */
  boolean checkCalls() {
    long nowNs = clockNs.getAsLong();
    hasDelayedCall.set(false);
    boolean isAnyDelayed = false;
    for (Call<?> call : calls) {
      isAnyDelayed =
          isAnyDelayed || call.isDelayed(nowNs) || findLeaderId.apply(call.group).isEmpty();
    }
    hasDelayedCall.compareAndSet(false, isAnyDelayed);
    // Thousands of long polls can wait for one group, so its leader is looked up once.
    Map<GroupId, Optional<Integer>> leaderIds = new HashMap<>();
    calls.forEach(
        call -> call.advance(nowNs, group -> leaderIds.computeIfAbsent(group, findLeaderId)));
    return isAnyDelayed;
  }

  private void reportDelay() {
    if (hasDelayedCall.compareAndSet(false, true)) {
      delayListener.run();
    }
  }

  private final class Call<R> {
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private final GroupId group;
    private final long startNs;
    private final long deadlineNs;
    private final IntFunction<CompletableFuture<R>> attempt;
    private int targetId = NO_BROKER;
    private long attemptStartNs;
    private boolean hasAttemptFailed;
    private volatile String lastFailure = "no leader answered";

    Call(GroupId group, long startNs, long deadlineNs, IntFunction<CompletableFuture<R>> attempt) {
      this.group = group;
      this.startNs = startNs;
      this.deadlineNs = deadlineNs;
      this.attempt = attempt;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback records the failure.
    void advance(long nowNs, Function<GroupId, Optional<Integer>> leaderLookup) {
      String reason = refusalReason;
      if (reason != null || nowNs - deadlineNs >= 0) {
        fail(reason != null ? reason : lastFailure);
        return;
      }
      int leaderId = leaderLookup.apply(group).orElse(NO_BROKER);
      if (leaderId == NO_BROKER) {
        reportDelay();
      } else if (claimAttempt(leaderId, nowNs)) {
        completedFuture(leaderId)
            .thenCompose(attempt::apply)
            .whenComplete(
                (value, failure) -> {
                  if (failure == null) {
                    calls.remove(this);
                    result.complete(value);
                  } else if (Failures.unwrapFailure(failure) instanceof InvalidInputException) {
                    calls.remove(this);
                    result.completeExceptionally(failure);
                  } else {
                    recordFailure(nowNs, failure);
                    reportDelay();
                  }
                });
      }
    }

    synchronized boolean isDelayed(long nowNs) {
      return targetId == NO_BROKER || hasAttemptFailed || nowNs - startNs >= DELAYED_AFTER_NS;
    }

    void fail(String reason) {
      calls.remove(this);
      result.completeExceptionally(failureFactory.apply(group + " is unavailable: " + reason));
    }

    private synchronized boolean claimAttempt(int leaderId, long nowNs) {
      if (leaderId == targetId && (!hasAttemptFailed || nowNs - attemptStartNs < RETRY_DELAY_NS)) {
        return false;
      }
      targetId = leaderId;
      attemptStartNs = nowNs;
      hasAttemptFailed = false;
      return true;
    }

    private synchronized void recordFailure(long failedAttemptStartNs, Throwable failure) {
      if (failedAttemptStartNs == attemptStartNs) {
        hasAttemptFailed = true;
        lastFailure = Failures.describeFailure(failure);
      }
    }
  }
}
