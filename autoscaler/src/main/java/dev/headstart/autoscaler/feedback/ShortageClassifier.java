package dev.headstart.autoscaler.feedback;

/**
 * Tells a shortage that the load caused from one that lost workers caused. Rates are in messages
 * per second. Not thread-safe.
 *
 * <p>Refused producers wait and retry, so during refusals the offered rate says little about the
 * demand. What happened before them does: either the rate outgrew the hot pool, and the demand may
 * be anything, or workers were lost or stalled, and the demand is what it was.
 */
public final class ShortageClassifier {
  private static final long OVERLOAD_HOLD_MS = 5000;
  private static final double MIN_OVERLOAD_RATIO = 1.2;
  // At twice the load, producers catch up in as long as they were refused.
  private static final double CATCH_UP_MULTIPLIER = 2;

  private double servedLoad;
  private boolean wasRefusing;
  private long nowMs;
  private long overloadedUntilMs = Long.MIN_VALUE;
  private long recoveringUntilMs = Long.MIN_VALUE;

  /**
   * Adds the rates of one decision.
   *
   * @param load the smoothed offered rate
   * @param offeredRate the latest offered rate; infinite if it is unknown
   */
  public void addRates(double load, double offeredRate, double hotCapacity, long nowMs) {
    this.nowMs = nowMs;
    if (isRecovering()) {
      return;
    }
    if (offeredRate <= hotCapacity) {
      servedLoad = load;
    } else if (offeredRate > MIN_OVERLOAD_RATIO * servedLoad) {
      overloadedUntilMs = nowMs + OVERLOAD_HOLD_MS;
    }
  }

  /** Call it after {@link #addRates}. Lost workers are replaced within {@code replacementMs}. */
  public void setRefusing(boolean refusing, long replacementMs) {
    if (refusing && !wasRefusing && !isRecovering() && nowMs >= overloadedUntilMs) {
      recoveringUntilMs = nowMs + 2 * replacementMs + OVERLOAD_HOLD_MS;
    }
    wasRefusing = refusing;
  }

  /** Ends a recovery, because a warned burst has made the earlier load no measure of the demand. */
  public void recordWarnedRise() {
    recoveringUntilMs = Long.MIN_VALUE;
  }

  /** Returns whether lost workers explain the refusals, and retries a rise of the offered rate. */
  public boolean isRecovering() {
    return nowMs < recoveringUntilMs;
  }

  /** Returns the most that a shortage justifies; infinite if the load may have caused it. */
  public double getCapacityLimit() {
    return nowMs < overloadedUntilMs ? Double.POSITIVE_INFINITY : CATCH_UP_MULTIPLIER * servedLoad;
  }
}
