package dev.headstart.autoscaler.signal;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Converts sample weights from messages to independent observations. Not thread-safe.
 *
 * <p>Hundreds of copies of one text, from a repost or a weighted trace line, are one observation,
 * also when they span two intervals. A text that keeps arriving counts again from its third
 * interval, because many fans do type the same word.
 */
final class SampleNormalizer {
  private static final double MAX_FIRST_WEIGHT = 1.4;
  private static final double MAX_REPEATED_WEIGHT = 4;

  private final RepeatedTextTracker repeatedTexts = new RepeatedTextTracker();
  private Map<Integer, Integer> runLengthsByHash = new HashMap<>();

  List<TextSample> normalizeWeights(List<TextSample> samples) {
    if (samples.isEmpty()) {
      return samples;
    }
    double totalWeight = 0;
    for (TextSample sample : samples) {
      totalWeight += sample.weight();
    }
    repeatedTexts.decayShares();
    Map<Integer, Integer> runLengths = new HashMap<>();
    List<TextSample> normalized = new ArrayList<>(samples.size());
    for (TextSample sample : samples) {
      int runLength = Math.min(3, runLengthsByHash.getOrDefault(sample.hash(), 0) + 1);
      runLengths.put(sample.hash(), runLength);
      if (runLength > 1) {
        repeatedTexts.addShare(sample.hash(), sample.weight() / totalWeight);
      }
      if (runLength != 2) {
        double weight =
            Math.min(
                sample.weight() * samples.size() / totalWeight,
                runLength == 1 ? MAX_FIRST_WEIGHT : MAX_REPEATED_WEIGHT);
        normalized.add(new TextSample(sample.hash(), weight, sample.sentiment(), sample.tokens()));
      }
    }
    runLengthsByHash = runLengths;
    return normalized;
  }

  double getRepeatedShare() {
    return repeatedTexts.getDominantShare();
  }
}
