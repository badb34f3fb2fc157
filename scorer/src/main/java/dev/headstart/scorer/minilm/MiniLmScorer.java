package dev.headstart.scorer.minilm;

import dev.headstart.scorer.Scorer;
import java.util.List;

/** Scores texts with a linear head over MiniLM and lexicon features. Not thread-safe. */
final class MiniLmScorer implements Scorer {
  private final LinearHead head;
  private final FeatureExtractor extractor;

  MiniLmScorer(LinearHead head, FeatureExtractor extractor) {
    this.head = head;
    this.extractor = extractor;
  }

  @Override
  public float[] score(List<String> texts) {
    float[][] features = extractor.extractFeatures(texts);
    float[] scores = new float[features.length];
    for (int index = 0; index < scores.length; index++) {
      scores[index] = head.predictScore(features[index]);
    }
    return scores;
  }

  @Override
  public void close() {
    extractor.close();
  }
}
