package dev.headstart.broker.dispatch;

/**
 * The recent share of scorer calls that hung, ended a worker or failed temporarily, whatever their
 * text. The higher it is, the less such a failure says about a text (journal/poison-messages.md).
 */
final class BackgroundFailureRate {
  private static final double CALL_WEIGHT = 0.01;
  private static final double IDLE_DECAY_MS = 60_000;
  private static final double MAX_FALSE_VERDICT_PROBABILITY = 1e-9;
  private static final double MAX_RATE = 0.5;

  private double rate;
  private long updatedMs;

  void recordCall(boolean failed) {
    rate += CALL_WEIGHT * ((failed ? 1 : 0) - rate);
  }

  /** The rate also decays with time, so that a blocked shard reaches a verdict without traffic. */
  void advanceTime(long nowMs) {
    if (nowMs > updatedMs) {
      rate *= Math.exp((updatedMs - nowMs) / IDLE_DECAY_MS);
      updatedMs = nowMs;
    }
  }

  /** Returns how many consecutive failures of one text this rate does not explain. */
  int getSignificantFailureCount() {
    return (int)
        Math.ceil(Math.log(MAX_FALSE_VERDICT_PROBABILITY) / Math.log(Math.min(rate, MAX_RATE)));
  }
}
