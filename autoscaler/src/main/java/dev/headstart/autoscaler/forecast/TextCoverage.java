package dev.headstart.autoscaler.forecast;

import dev.headstart.autoscaler.signal.TrafficSampler;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** Which detectors read a match's texts. The counts bound their CPU, memory and false alerts. */
enum TextCoverage {
  /** The full detectors, whose every firing is a warning. */
  PRIMARY,
  /** The screen, and the confirmed firings of the full detectors, which chance rarely gives. */
  SECONDARY,
  /** Only the screen. */
  SCREENED,
  NONE;

  /** Each full detector adds its own false alarms, so a match needs this share of the largest. */
  static final double MIN_RATE_OF_LARGEST_MATCH = 0.01;

  private static final int MAX_PRIMARY_COUNT = 8;

  /** Messages per second. A match of 100 stays above this, however its producers batch. */
  private static final double MIN_SCREENED_RATE = 50;

  /** A match keeps its coverage down to this share, because a change discards a baseline. */
  private static final double RETAINED_SHARE = 0.5;

  private record Candidate(MatchForecaster match, double rate, double score) {}

  boolean hasFullDetectors() {
    return this == PRIMARY || this == SECONDARY;
  }

  boolean needsScreen() {
    return this == SECONDARY || this == SCREENED;
  }

  /** Sets the coverage of each of {@code matches} by its rank, and returns the count of screens. */
  static int assignCoverage(Collection<MatchForecaster> matches, double minFullRate) {
    List<Candidate> candidates = new ArrayList<>();
    for (MatchForecaster match : matches) {
      TextCoverage coverage = match.getCoverage();
      double rate = match.getRecentRate() / (coverage.needsScreen() ? RETAINED_SHARE : 1);
      if (rate >= Math.min(MIN_SCREENED_RATE, minFullRate) || matches.size() <= MAX_PRIMARY_COUNT) {
        double score =
            match.getRecentRate()
                / (coverage.hasFullDetectors() ? RETAINED_SHARE : 1)
                / (coverage == PRIMARY ? RETAINED_SHARE : 1);
        candidates.add(new Candidate(match, rate, score));
      } else {
        match.setCoverage(NONE);
      }
    }
    candidates.sort(Comparator.comparingDouble(Candidate::score).reversed());
    int screenCount = 0;
    for (int rank = 0; rank < candidates.size(); rank++) {
      Candidate candidate = candidates.get(rank);
      TextCoverage coverage = selectCoverage(rank, candidate, minFullRate);
      candidate.match().setCoverage(coverage);
      screenCount += coverage.needsScreen() ? 1 : 0;
    }
    return screenCount;
  }

  private static TextCoverage selectCoverage(int rank, Candidate candidate, double minFullRate) {
    boolean isLarge = candidate.match().getRecentRate() >= minFullRate;
    boolean isScreened =
        candidate.rate() >= MIN_SCREENED_RATE && rank < TrafficSampler.MAX_MATCH_COUNT;
    if (rank < MAX_PRIMARY_COUNT && (isLarge || !isScreened)) {
      return PRIMARY;
    }
    if (rank < TrafficSampler.MAX_LARGE_MATCH_COUNT && candidate.rate() >= minFullRate) {
      return SECONDARY;
    }
    return isScreened ? SCREENED : NONE;
  }
}
