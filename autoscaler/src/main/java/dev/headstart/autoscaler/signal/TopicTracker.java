package dev.headstart.autoscaler.signal;

import java.time.Duration;

/** Keeps one match's {@link TopicState} and the age of its topic. Not thread-safe. */
final class TopicTracker {
  private final int settlingIntervals;
  private final long maxWarningIntervals;
  private TopicState state = TopicState.ORDINARY;
  private int ageIntervals;
  private int unchangedIntervals;

  TopicTracker(int settlingIntervals, Duration maxLead) {
    this.settlingIntervals = settlingIntervals;
    maxWarningIntervals = maxLead.toMillis() / TrafficDigest.INTERVAL_MS;
  }

  /**
   * Makes the transition of one interval.
   *
   * @param differs whether any test against the baseline has at least the release strength
   * @param fires whether any of them fires
   */
  void addInterval(boolean burstRising, boolean differs, boolean fires) {
    unchangedIntervals = differs ? 0 : unchangedIntervals + 1;
    if (burstRising || !(fires || state.isExplained())) {
      ageIntervals = 0;
      state = burstRising ? TopicState.BURST_RISING : TopicState.ORDINARY;
      return;
    }
    ageIntervals++;
    if ((state.isExplained() || ageIntervals > maxWarningIntervals)
        && unchangedIntervals < settlingIntervals) {
      // The model takes longer to learn all the tokens of a burst.
      state = ageIntervals > 2 * settlingIntervals ? TopicState.LATE_TAIL : TopicState.EARLY_TAIL;
    } else {
      state = ageIntervals > settlingIntervals ? TopicState.ESTABLISHED : TopicState.EMERGING;
    }
  }

  TopicState getState() {
    return state;
  }

  /** Returns the intervals since the first firing, or since the end of a burst's rise. */
  int getAgeIntervals() {
    return ageIntervals;
  }
}
