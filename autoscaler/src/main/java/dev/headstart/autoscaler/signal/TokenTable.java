package dev.headstart.autoscaler.signal;

import java.util.HashMap;
import java.util.Map;

/**
 * Exponentially decayed token counts of one match in three windows. Bounded; not thread-safe.
 *
 * <p>Decay multiplies one scale factor per window instead of every count, so an interval costs time
 * in proportion to its samples and not to the vocabulary.
 */
final class TokenTable {
  static final int MAX_TOKEN_COUNT = 16_384;
  private static final double MAX_SCALE = 1e30;
  private static final double MIN_SURGE_COUNT = 1.5;
  private static final double MIN_SURGE_RATIO = 2;

  /** A window spans {@code durationMs}, or longer if it would hold too few observations. */
  enum Window {
    RECENT(4000, 60),
    PRECEDING(20_000, 300),
    BASELINE(120_000, 2000);

    private final double durationMs;
    private final double minObservationCount;

    Window(double durationMs, double minObservationCount) {
      this.durationMs = durationMs;
      this.minObservationCount = minObservationCount;
    }
  }

  /** One value for each window. */
  static final class Counts {
    private double recent;
    private double preceding;
    private double baseline;

    private double getValue(Window window) {
      return window == Window.RECENT ? recent : window == Window.PRECEDING ? preceding : baseline;
    }

    private void setValue(Window window, double value) {
      switch (window) {
        case RECENT -> recent = value;
        case PRECEDING -> preceding = value;
        case BASELINE -> baseline = value;
      }
    }
  }

  private final Map<String, Counts> countsByToken = new HashMap<>();
  private final Counts totals = new Counts();
  private final Counts scales = new Counts();

  TokenTable() {
    for (Window window : Window.values()) {
      scales.setValue(window, 1);
    }
  }

  /** Returns the counts of {@code token}, evicting the rarest tokens if the table is full. */
  Counts getCounts(String token) {
    if (countsByToken.size() >= MAX_TOKEN_COUNT) {
      for (double limit = 0.5; countsByToken.size() > MAX_TOKEN_COUNT * 3 / 4; limit *= 1.3) {
        double minCount = limit;
        countsByToken.values().removeIf(counts -> clearIfRare(counts, minCount));
      }
    }
    return countsByToken.computeIfAbsent(token, unused -> new Counts());
  }

  /** Clears the recent count too, because callers may still hold the evicted {@code counts}. */
  private boolean clearIfRare(Counts counts, double minCount) {
    boolean rare =
        getCount(counts, Window.BASELINE) + 4 * getCount(counts, Window.RECENT) < minCount;
    if (rare) {
      counts.setValue(Window.RECENT, 0);
    }
    return rare;
  }

  int getTokenCount() {
    return countsByToken.size();
  }

  /** Decays {@code window} by one interval that holds {@code observationCount} observations. */
  void advanceWindow(Window window, double observationCount) {
    decayWindow(
        window,
        Math.exp(
            Math.min(
                TrafficDigest.INTERVAL_MS / window.durationMs,
                observationCount / window.minObservationCount)));
    addCount(totals, window, observationCount);
  }

  /** Divides every count of {@code window} by {@code divisor}. */
  void decayWindow(Window window, double divisor) {
    double scale = scales.getValue(window) * divisor;
    if (scale > MAX_SCALE) {
      for (Counts counts : countsByToken.values()) {
        counts.setValue(window, counts.getValue(window) / scale);
      }
      totals.setValue(window, totals.getValue(window) / scale);
      scale = 1;
    }
    scales.setValue(window, scale);
  }

  void addCount(Counts counts, Window window, double weight) {
    counts.setValue(window, counts.getValue(window) + weight * scales.getValue(window));
  }

  double getCount(Counts counts, Window window) {
    return counts.getValue(window) / scales.getValue(window);
  }

  double getObservationCount(Window window) {
    return getCount(totals, window);
  }

  /**
   * Tests whether a token's recent share exceeds its share in {@code reference} divided by {@code
   * dilution} (Poisson G-test).
   */
  boolean isSurging(Counts counts, Window reference, double dilution, double minLogLikelihood) {
    double recentCount = getCount(counts, Window.RECENT);
    if (recentCount < MIN_SURGE_COUNT) {
      return false;
    }
    double referenceCount = getCount(counts, reference);
    double recentTotal = getObservationCount(Window.RECENT);
    double referenceTotal = getObservationCount(reference) * dilution;
    if (recentCount * referenceTotal <= MIN_SURGE_RATIO * referenceCount * recentTotal) {
      return false;
    }
    double pooledShare = (recentCount + referenceCount) / (recentTotal + referenceTotal);
    double logLikelihood = recentCount * Math.log(recentCount / (pooledShare * recentTotal));
    if (referenceCount > 1e-9) {
      logLikelihood += referenceCount * Math.log(referenceCount / (pooledShare * referenceTotal));
    }
    return logLikelihood > minLogLikelihood;
  }
}
