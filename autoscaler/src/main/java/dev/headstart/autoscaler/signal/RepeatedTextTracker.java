package dev.headstart.autoscaler.signal;

import java.util.HashMap;
import java.util.Map;

/** Measures how much of a match's traffic is copies of one text, as bots send. Not thread-safe. */
final class RepeatedTextTracker {
  private static final double INTERVAL_WEIGHT = 0.2;
  private static final double MIN_TRACKED_SHARE = 0.002;

  private final Map<Integer, Double> sharesByHash = new HashMap<>();

  /** Begins an interval. Shares sum to at most 1, so the map is bounded. */
  void decayShares() {
    sharesByHash.replaceAll((hash, share) -> share * (1 - INTERVAL_WEIGHT));
    sharesByHash.values().removeIf(share -> share < MIN_TRACKED_SHARE);
  }

  /** Adds the current interval's share of a text that the previous interval also had. */
  void addShare(int hash, double share) {
    sharesByHash.merge(hash, share * INTERVAL_WEIGHT, Double::sum);
  }

  /** Returns the lead of the most frequent text over the second, so stock phrases do not count. */
  double getDominantShare() {
    double first = 0;
    double second = 0;
    for (double share : sharesByHash.values()) {
      second = Math.max(second, Math.min(first, share));
      first = Math.max(first, share);
    }
    return first - second;
  }
}
