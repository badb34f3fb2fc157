package dev.headstart.scorer.minilm;

import dev.headstart.scorer.Scorer;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Scores texts with {@link SentimentModel}. Padding costs as much as real tokens, so texts of
 * similar length are batched together. Not thread-safe.
 */
final class MiniLmScorer implements Scorer {
  private static final int MAX_BATCH_SIZE = 16;
  private static final int MAX_PADDING_TOKENS = 2;

  private final FeatureExtractor extractor;
  private final SentimentModel model = new SentimentModel();

  MiniLmScorer(FeatureExtractor extractor) {
    this.extractor = extractor;
  }

  @Override
  public float[] score(List<String> texts) {
    List<TextFeatures> features = texts.stream().map(extractor::extractFeatures).toList();
    List<Integer> order =
        IntStream.range(0, features.size())
            .boxed()
            .sorted(Comparator.comparingInt(index -> features.get(index).tokenIds().length))
            .toList();
    List<TextFeatures> sorted = order.stream().map(features::get).toList();
    float[] scores = new float[sorted.size()];
    int start = 0;
    while (start < sorted.size()) {
      int maxLength = sorted.get(start).tokenIds().length + MAX_PADDING_TOKENS;
      int maxEnd = Math.min(sorted.size(), start + MAX_BATCH_SIZE);
      int end = start + 1;
      while (end < maxEnd && sorted.get(end).tokenIds().length <= maxLength) {
        end++;
      }
      for (float score : model.scoreBatch(sorted.subList(start, end))) {
        scores[order.get(start++)] = score;
      }
    }
    return scores;
  }

  @Override
  public String getModelId() {
    return "minilm:2";
  }

  @Override
  public void close() {
    model.close();
  }
}
