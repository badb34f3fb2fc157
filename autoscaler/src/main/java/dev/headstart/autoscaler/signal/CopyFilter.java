package dev.headstart.autoscaler.signal;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Converts weighted samples to independent observations. Not thread-safe.
 *
 * <p>The copies of a weighted trace line are one observation, also when they span intervals. A text
 * that keeps arriving among others counts by its weight, because many fans do type the same words.
 * Copies of a text with a link or an {@code RT} come from bots and reposts, and count once unless
 * they have a configured keyword, and no link or at most two words beside it.
 */
final class CopyFilter {
  private static final int REPOST_SPACING = 300;

  private final MovingAverage distinctCount = new MovingAverage(120);
  private final Map<List<String>, Long> sampleIndexesByRepost = new HashMap<>();
  private Map<Integer, Integer> streaksByHash = Map.of();
  private long sampleIndex;

  /** Returns one element for each observation of an interval. */
  List<TextSample> listObservations(List<TextSample> samples, TopicFeatures features) {
    if (samples.isEmpty()) {
      return samples;
    }
    distinctCount.addValue(samples.size());
    double totalWeight = 0;
    Map<Integer, Integer> streaks = new HashMap<>();
    TextSample continued = null;
    int continuedStreak = Integer.MAX_VALUE;
    for (TextSample sample : samples) {
      totalWeight += sample.weight();
      int streak = streaksByHash.getOrDefault(sample.hash(), 0);
      streaks.put(sample.hash(), streak + 1);
      if (streak > 0 && streak < continuedStreak) {
        continued = sample;
        continuedStreak = streak;
      }
    }
    double observationsPerWeight = Math.max(samples.size(), distinctCount.getMean()) / totalWeight;
    sampleIndexesByRepost.values().removeIf(index -> sampleIndex - index > REPOST_SPACING);
    List<TextSample> observations = new ArrayList<>(samples.size());
    for (TextSample sample : samples) {
      long count =
          streaksByHash.getOrDefault(sample.hash(), 0) < 2
              ? 1
              : Math.max(1, Math.round(observationsPerWeight * sample.weight()));
      // One of the repeated texts may be the line that spans both intervals.
      count -= continued != null && sample.hash() == continued.hash() ? 1 : 0;
      List<String> tokens = sample.tokens();
      boolean advertisement = tokens.size() > 3 && tokens.contains(Tokenizer.LINK_TOKEN);
      if (!isRepost(sample) || (!advertisement && features.hasKeyword(tokens))) {
        observations.addAll(Collections.nCopies((int) count, sample));
      }
    }
    streaksByHash = streaks;
    return observations;
  }

  private boolean isRepost(TextSample sample) {
    sampleIndex++;
    return sample.isCopyable() && sampleIndexesByRepost.put(sample.tokens(), sampleIndex) != null;
  }
}
