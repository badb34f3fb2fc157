package dev.headstart.simulator.calibration;

/**
 * How well one signal predicted the recorded bursts.
 *
 * @param hitCount bursts that it preceded
 * @param neededCount bursts that no other signal preceded as early, or early enough
 * @param medianLeadS median seconds from the signal to the onset, or 0 without a hit
 */
record SignalWorth(
    String signal, long firingCount, long hitCount, long neededCount, double medianLeadS) {
  private static final int MIN_FIRING_COUNT = 7;
  private static final double MAX_CHANCE_HIT_SHARE = 0.25;
  private static final int MIN_REDUNDANT_HIT_COUNT = 15;
  private static final int MIN_NEEDED_COUNT = 2;

  /** Returns whether there is enough evidence that the signal only adds false alarms. */
  boolean shouldDisable(int burstCount) {
    // A signal with many false alarms still works if it preceded many of the bursts.
    boolean unrelated =
        firingCount >= MIN_FIRING_COUNT
            && hitCount <= MAX_CHANCE_HIT_SHARE * Math.min(firingCount, burstCount);
    // Keywords are never redundant, because they cover a burst without an event.
    boolean redundant =
        signal.equals(RecordedWarning.SENTIMENT) && hitCount >= MIN_REDUNDANT_HIT_COUNT;
    return neededCount == 0 && (unrelated || redundant);
  }

  /** Returns whether there is enough evidence to enable the signal. */
  boolean shouldEnable() {
    return neededCount >= MIN_NEEDED_COUNT && hitCount > MAX_CHANCE_HIT_SHARE * firingCount;
  }
}
