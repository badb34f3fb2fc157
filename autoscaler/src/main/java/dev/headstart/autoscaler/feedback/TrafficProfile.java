package dev.headstart.autoscaler.feedback;

/**
 * What the stream's history says about its rises. Rates are in messages per second.
 *
 * @param meanRate the mean rate of about the last half hour, without bursts that had a warning
 * @param peakRate the highest sustained rate, decayed by its age
 * @param volatility the typical unpredictable change within 10 s, as a fraction of the rate
 * @param largestRise the largest rise within 10 s without a warning, decayed by its age
 * @param repeatedRise the largest such rise that two separate episodes reached
 */
public record TrafficProfile(
    double meanRate, double peakRate, double volatility, double largestRise, double repeatedRise) {
  public static final TrafficProfile EMPTY = new TrafficProfile(0, 0, 0, 0, 0);

  private static final double SMOOTH_VOLATILITY = 0.025;
  private static final double FULL_VOLATILITY = 0.08;
  private static final double MAX_RISE_OF_MEAN_RATE = 8;
  private static final double RISE_MARGIN = 1.25;

  /**
   * Returns the rise within 10 s to cover without a warning.
   *
   * <p>A stream's first large rise has no precedent, but streams that have such rises are volatile
   * all night. So volatility decides how much of the configured rise applies. One observed rise
   * counts up to the configured size, since it may be a bot or an outage; a repeated one in full.
   *
   * @param maxRise {@code unwarned_rise} in messages per second; 0 disables the cover
   */
  public double estimateUnwarnedRise(double maxRise) {
    if (maxRise == 0) {
      return 0;
    }
    double configuredRise = Math.min(maxRise, MAX_RISE_OF_MEAN_RATE * meanRate);
    double weight = (volatility - SMOOTH_VOLATILITY) / (FULL_VOLATILITY - SMOOTH_VOLATILITY);
    return Math.max(
        Math.min(configuredRise, Math.max(weight * configuredRise, RISE_MARGIN * largestRise)),
        RISE_MARGIN * repeatedRise);
  }
}
