package dev.headstart.autoscaler.feedback;

import dev.headstart.autoscaler.signal.MovingAverage;
import java.util.Arrays;

/** Learns a {@link TrafficProfile} from the total offered rate. Not thread-safe. */
public final class TrafficHistory {
  private static final int LAG_S = 10;
  private static final int WINDOW_S = 5;
  private static final int EARLY_WINDOW_S = 2;
  private static final int MEAN_WINDOW_S = 1800;
  private static final int VOLATILITY_WINDOW_S = 600;
  private static final int MIN_VOLATILITY_SAMPLE_COUNT = 20;
  private static final int RESTORED_WEIGHT_S = 300;
  // For independent noise, the ratio of the two second differences below is 1 / sqrt(WINDOW_S).
  private static final double NOISE_RATIO = 1 / Math.sqrt(WINDOW_S);
  private static final double TRICKLE_OF_MEAN_RATE = 0.02;
  // A higher lasting rate is a backfill, and no baseline.
  private static final double MAX_MEAN_OF_CEILING = 0.15;
  private static final int EPISODE_GAP_S = 30;

  private final double[] rates = new double[2 * LAG_S + WINDOW_S];
  private final double[] slowChanges = new double[VOLATILITY_WINDOW_S];
  private final double[] fastChanges = new double[VOLATILITY_WINDOW_S];
  private final MovingAverage meanRate = new MovingAverage(MEAN_WINDOW_S);
  private long nextSampleMs = Long.MIN_VALUE;
  private long usableSeconds;
  private long changeCount;
  private double volatility;
  private double restoredVolatility;
  private double peakRate;
  private double episodeRise;
  private long episodeAgeS;
  private double largestRise;
  private double repeatedRise;

  /** Merges another controller's profile into this one. */
  public void restoreProfile(TrafficProfile saved) {
    if (saved.meanRate() > 0) {
      meanRate.addValue(saved.meanRate(), RESTORED_WEIGHT_S);
    }
    restoredVolatility = saved.volatility();
    peakRate = Math.max(peakRate, saved.peakRate());
    repeatedRise = Math.max(repeatedRise, saved.repeatedRise());
    // Both controllers may have seen the open episode, which is then no repetition.
    largestRise = Math.max(largestRise, Math.max(episodeRise, saved.largestRise()));
    episodeRise = 0;
    usableSeconds = 0;
  }

  /**
   * Adds the mean rate of the latest second. Calls within one second of a sample are ignored.
   *
   * @param usable false if the rate is incomplete or distorted, or follows a warning's burst
   */
  public void addRate(double rate, boolean usable, double ceiling, long nowMs) {
    // The trickle of an idle day says nothing about a match.
    boolean representative = usable && rate > TRICKLE_OF_MEAN_RATE * meanRate.getMean();
    usableSeconds = representative ? usableSeconds : 0;
    if (nowMs < nextSampleMs || rate <= 0) {
      return;
    }
    nextSampleMs = Math.max(nextSampleMs, nowMs - 500) + 1000;
    System.arraycopy(rates, 0, rates, 1, rates.length - 1);
    rates[0] = rate;
    peakRate = Math.max(peakRate, getMean(0));
    if (++episodeAgeS > EPISODE_GAP_S) {
      repeatedRise = Math.max(repeatedRise, Math.min(largestRise, episodeRise));
      largestRise = Math.max(largestRise, episodeRise);
      episodeRise = 0;
    }
    // The first second may be partial.
    if (representative && ++usableSeconds > 2 * EARLY_WINDOW_S + 1) {
      meanRate.addValue(Math.min(rate, MAX_MEAN_OF_CEILING * ceiling));
      if (usableSeconds > rates.length) {
        measureChanges(ceiling);
      }
      if (changeCount < MIN_VOLATILITY_SAMPLE_COUNT) {
        estimateEarlyVolatility();
      }
    }
  }

  public void advanceTime(long elapsedMs) {
    peakRate = HalfLife.SEASON.decayValue(peakRate, 0, elapsedMs);
    double retainedShare = HalfLife.INCIDENT.decayValue(1, 0, elapsedMs);
    episodeRise *= retainedShare;
    largestRise *= retainedShare;
    repeatedRise *= retainedShare;
  }

  public TrafficProfile getProfile() {
    return new TrafficProfile(
        meanRate.getMean(),
        peakRate,
        changeCount < RESTORED_WEIGHT_S ? Math.max(volatility, restoredVolatility) : volatility,
        Math.max(largestRise, episodeRise),
        repeatedRise);
  }

  /** Second differences ignore a trend, and their medians ignore isolated spikes. */
  private void measureChanges(double ceiling) {
    double latest = getMean(0);
    double middle = getMean(LAG_S);
    double oldest = getMean(2 * LAG_S);
    // The recovery from a dip is no rise, and no capacity is needed above the ceiling.
    double rise = Math.min(latest, ceiling) - Math.max(middle, oldest);
    if (rise > episodeRise) {
      episodeRise = rise;
      episodeAgeS = 0;
    }
    int index = (int) (changeCount++ % VOLATILITY_WINDOW_S);
    slowChanges[index] = computeCurvature(latest, middle, oldest);
    fastChanges[index] = computeCurvature(rates[0], rates[1], rates[2]);
    if (changeCount >= MIN_VOLATILITY_SAMPLE_COUNT && changeCount % WINDOW_S == 0) {
      volatility = Math.max(0, getMedian(slowChanges) - NOISE_RATIO * getMedian(fastChanges));
    }
  }

  /** Until the medians have enough samples, any change of the rate counts as volatility. */
  private void estimateEarlyVolatility() {
    int oldestAgeS = (int) Math.min(usableSeconds - 1, LAG_S + EARLY_WINDOW_S);
    double latest = Arrays.stream(rates, 0, EARLY_WINDOW_S).sum();
    double oldest = Arrays.stream(rates, oldestAgeS - EARLY_WINDOW_S, oldestAgeS).sum();
    volatility = Math.max(volatility, Math.abs(latest - oldest) / (latest + oldest));
  }

  private static double computeCurvature(double first, double second, double third) {
    return 3 * Math.abs(first - 2 * second + third) / (first + second + third);
  }

  private double getMedian(double[] changes) {
    double[] sorted = Arrays.copyOf(changes, (int) Math.min(changeCount, changes.length));
    Arrays.sort(sorted);
    return sorted[sorted.length / 2];
  }

  private double getMean(int ageS) {
    return Arrays.stream(rates, ageS, ageS + WINDOW_S).sum() / WINDOW_S;
  }
}
