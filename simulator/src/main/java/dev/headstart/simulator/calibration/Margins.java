package dev.headstart.simulator.calibration;

/** What is added to a fitted value, as a fraction of it, so that it also holds later nights. */
public final class Margins {
  public static final double PEAK = 0.3;

  private Margins() {}

  /**
   * Returns the margin on hot capacity that was fitted to {@code nightCount} nights. Where {@code
   * easyNightCount} of them need far less than the hardest, the next one may need far more.
   */
  public static double getCoverMargin(int nightCount, int easyNightCount) {
    return 0.03 + (0.15 + 0.25 * easyNightCount) / nightCount;
  }
}
