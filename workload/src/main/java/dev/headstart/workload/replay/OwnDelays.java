package dev.headstart.workload.replay;

/**
 * Counts the messages that one side of the replayer delays by over a tenth of the deadline, so that
 * a slow replayer is not taken for a slow cluster. Thread-safe.
 */
final class OwnDelays {
  private static final int DEADLINE_DIVISOR = 10;

  private final Measurement.Side side;
  private final long thresholdUs;
  private long delayedCount;
  private long maxDelayUs;
  private long recentMaxDelayUs;

  OwnDelays(Measurement.Side side, long deadlineMs) {
    this.side = side;
    thresholdUs = deadlineMs * 1000 / DEADLINE_DIVISOR;
  }

  synchronized void addDelay(int messageCount, long delayUs) {
    maxDelayUs = Math.max(maxDelayUs, delayUs);
    if (delayUs > thresholdUs) {
      delayedCount += messageCount;
      recentMaxDelayUs = Math.max(recentMaxDelayUs, delayUs);
    }
  }

  /** Returns the end of a progress line, which is empty if this side has kept up since the last. */
  synchronized String takeProgressNote() {
    long delayMs = recentMaxDelayUs / 1000;
    recentMaxDelayUs = 0;
    return delayMs == 0
        ? ""
        : "  the replayer's " + side.getName() + "s are " + delayMs + " ms behind";
  }

  synchronized Measurement.ReplayerDelays getTotals() {
    return new Measurement.ReplayerDelays(side, delayedCount, maxDelayUs / 1000);
  }
}
