package dev.headstart.autoscaler.signal;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Converts sample weights from messages to independent observations. Not thread-safe.
 *
 * <p>Hundreds of copies of one text, from a weighted trace line, are one observation, also when
 * they span several intervals. Short texts that keep arriving among others count again, because
 * many fans do type the same words. Nobody types the same long text or link, so a repost counts
 * once in {@link #REPOST_SPACING} observations.
 */
final class SampleNormalizer {
  private static final double MAX_FIRST_WEIGHT = 1.4;
  private static final double MAX_REPEATED_WEIGHT = 4;
  private static final int MIN_REPOST_TOKEN_COUNT = 12;
  private static final int REPOST_SPACING = 100;

  private final RepeatedTextTracker repeatedTexts = new RepeatedTextTracker();
  private final Map<List<String>, Long> sampleIndexesByRepost = new HashMap<>();
  private Set<Integer> previousHashes = Set.of();
  private long sampleIndex;

  List<TextSample> normalizeWeights(List<TextSample> samples) {
    if (samples.isEmpty()) {
      return samples;
    }
    double totalWeight = 0;
    int repeatedCount = 0;
    Set<Integer> hashes = new HashSet<>();
    for (TextSample sample : samples) {
      totalWeight += sample.weight();
      repeatedCount += previousHashes.contains(sample.hash()) ? 1 : 0;
      hashes.add(sample.hash());
    }
    repeatedTexts.decayShares();
    sampleIndexesByRepost.values().removeIf(index -> sampleIndex - index > REPOST_SPACING);
    List<TextSample> normalized = new ArrayList<>(samples.size());
    for (TextSample sample : samples) {
      double weight = sample.weight() * samples.size() / totalWeight;
      if (previousHashes.contains(sample.hash())) {
        repeatedTexts.addShare(sample.hash(), sample.weight() / totalWeight);
        // One of the repeated texts is the line that spans both intervals.
        weight = Math.min(weight, MAX_REPEATED_WEIGHT) * (1 - 1.0 / repeatedCount);
      } else {
        weight = Math.min(weight, MAX_FIRST_WEIGHT);
      }
      if (weight > 0 && !isRepost(sample.tokens())) {
        normalized.add(new TextSample(sample.hash(), weight, sample.sentiment(), sample.tokens()));
      }
    }
    previousHashes = hashes;
    return normalized;
  }

  double getRepeatedShare() {
    return repeatedTexts.getDominantShare();
  }

  private boolean isRepost(List<String> tokens) {
    sampleIndex++;
    boolean copied =
        tokens.size() >= MIN_REPOST_TOKEN_COUNT
            || tokens.contains(Tokenizer.LINK_TOKEN)
            || tokens.indexOf("rt") == 0;
    return copied && sampleIndexesByRepost.putIfAbsent(tokens, sampleIndex) != null;
  }
}
