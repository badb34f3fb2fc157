package dev.headstart.autoscaler.admission;

import dev.headstart.autoscaler.signal.MovingAverage;

/**
 * Limits one gate to the rate that slow brokers sustain. Not thread-safe.
 *
 * <p>The queue budget admits at the workers' capacity whenever it is above 0, so under a lasting
 * slowdown every recovery is followed by late messages. Pacing starts at the first such relapse,
 * which a single outage does not cause, and ends once it has refused nothing for 10 s.
 */
final class SlowdownPacer {
  private static final double RATE_WINDOW_MS = 10_000;
  private static final double INITIAL_SHARE_OF_ADMITTED_RATE = 0.5;
  private static final double MIN_SHARE_OF_ADMITTED_RATE = 0.1;
  private static final double BUCKET_SECONDS = 0.25;
  private static final int INTERVALS_BEFORE_END = 40;

  // Shares of the deadline that the overhead takes.
  private static final double LOW_OVERHEAD = 0.15;
  private static final double HIGH_OVERHEAD = 0.45;
  private static final double RELAPSE_OVERHEAD = 0.75;

  // Factors for each report interval.
  private static final double RECOVERY_INCREASE = 1.5;
  private static final double FAST_INCREASE = 1.07;
  private static final double SLOW_INCREASE = 1.02;
  private static final double DECREASE = 0.85;

  /** A low overhead at this multiple of the rate that was last too high means a recovery. */
  private static final double RECOVERY_RATIO = 1.5;

  private final long deadlineMs;
  private final MovingAverage admittedRate = new MovingAverage(RATE_WINDOW_MS);
  private boolean hasRecovered;
  private boolean hasRefused;
  private int remainingIntervalCount;
  private double rate;
  private double minRate;
  private double overloadRate;
  private boolean isOverloaded;
  private double tokenCount;
  private long refilledMs;

  SlowdownPacer(long deadlineMs) {
    this.deadlineMs = deadlineMs;
  }

  /** Ends the interval of this gate's {@code report}, which {@code budget} already includes. */
  void addInterval(AdmissionReport report, QueueBudget budget, long nowMs) {
    refillTokens(nowMs);
    double durationMs = (double) report.durationMs();
    admittedRate.addValue(1000 * report.admittedCount() / durationMs, durationMs);
    double overhead = budget.getCurrentOverheadMs() / deadlineMs;
    if (remainingIntervalCount > 0) {
      adjustRate(overhead);
      remainingIntervalCount = hasRefused ? INTERVALS_BEFORE_END : remainingIntervalCount - 1;
    } else if (hasRecovered && overhead > RELAPSE_OVERHEAD && admittedRate.getMean() >= 1) {
      rate = INITIAL_SHARE_OF_ADMITTED_RATE * admittedRate.getMean();
      minRate = MIN_SHARE_OF_ADMITTED_RATE * admittedRate.getMean();
      overloadRate = admittedRate.getMean();
      isOverloaded = true;
      tokenCount = 0;
      remainingIntervalCount = INTERVALS_BEFORE_END;
    }
    hasRecovered = budget.isSlow() && (hasRecovered || budget.getCurrentMaxBacklogMs() > 0);
    hasRefused = false;
  }

  boolean refusesBatch(long nowMs) {
    refillTokens(nowMs);
    boolean isRefused = remainingIntervalCount > 0 && tokenCount < 0;
    hasRefused |= isRefused;
    return isRefused;
  }

  /** A debt lasts at most one deadline, because spared and large batches are never refused. */
  void debitMessages(double messageCount) {
    tokenCount = Math.max(tokenCount - messageCount, -rate * deadlineMs / 1000);
  }

  private void adjustRate(double overhead) {
    if (overhead > HIGH_OVERHEAD) {
      overloadRate = isOverloaded ? overloadRate : rate;
      rate = Math.max(minRate, rate * DECREASE);
    } else if (hasRefused && overhead >= LOW_OVERHEAD) {
      rate *= SLOW_INCREASE;
    } else if (hasRefused) {
      rate *= rate > RECOVERY_RATIO * overloadRate ? RECOVERY_INCREASE : FAST_INCREASE;
    }
    isOverloaded = overhead > HIGH_OVERHEAD;
  }

  private void refillTokens(long nowMs) {
    double seconds = Math.max(0, nowMs - refilledMs) / 1000.0;
    refilledMs = Math.max(refilledMs, nowMs);
    tokenCount = Math.min(rate * BUCKET_SECONDS, tokenCount + rate * seconds);
  }
}
