package dev.headstart.autoscaler.admission;

/**
 * The latency that the window keeps while the drain rate is too low. Not thread-safe.
 *
 * <p>A lower one leaves more room for stalls, such as a slow disk's checkpoints. But the window
 * shrinks without end if the path itself takes longer. So the lower one applies only for a while
 * after the latency has left its target by more than the higher one has room for.
 */
final class OverloadLatency {
  private static final double STEADY_LATENCY_OF_DEADLINE = 0.75;
  private static final double VOLATILE_LATENCY_OF_DEADLINE = 0.55;

  /** A latency within half of this above the target has settled. */
  private static final double EXCURSION_OF_DEADLINE = 0.2;

  /** Such a latency shows that the lower target is still needed. */
  private static final double NEARLY_LATE_OF_DEADLINE = 0.85;

  private static final long VOLATILE_DURATION_MS = 30_000;

  private final long deadlineMs;
  private long volatileEndMs = Long.MIN_VALUE;
  private boolean hasSettled;

  OverloadLatency(long deadlineMs) {
    this.deadlineMs = deadlineMs;
  }

  double getTargetMs(long nowMs) {
    return deadlineMs
        * (isVolatile(nowMs) ? VOLATILE_LATENCY_OF_DEADLINE : STEADY_LATENCY_OF_DEADLINE);
  }

  boolean isVolatile(long nowMs) {
    return nowMs < volatileEndMs;
  }

  /** {@code isShortage} tells whether the drain rate is limiting the traffic. */
  void addLatency(long latencyMs, boolean isShortage, long nowMs) {
    double excess = (latencyMs - getTargetMs(nowMs)) / (EXCURSION_OF_DEADLINE * deadlineMs);
    boolean isNearlyLate = isVolatile(nowMs) && latencyMs > NEARLY_LATE_OF_DEADLINE * deadlineMs;
    if (isShortage && (isNearlyLate || (hasSettled && excess > 1))) {
      volatileEndMs = nowMs + VOLATILE_DURATION_MS;
    }
    hasSettled = isShortage && excess <= (hasSettled ? 1 : 0.5);
  }
}
