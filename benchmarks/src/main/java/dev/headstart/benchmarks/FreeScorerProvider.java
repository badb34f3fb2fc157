package dev.headstart.benchmarks;

import dev.headstart.scorer.Scorer;
import dev.headstart.scorer.ScorerProvider;
import java.util.List;
import java.util.Map;

/**
 * Provides {@code free}, whose score depends only on a text's length. Even the lexicon of {@code
 * paced} takes 3 µs a tweet, so that twelve workers would limit a benchmark before its brokers do.
 */
public final class FreeScorerProvider implements ScorerProvider {
  public static final String NAME = "free";

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public Scorer create(Map<String, String> options) {
    return new Scorer() {
      @Override
      public String getModelId() {
        return NAME + ":1";
      }

      @Override
      public float[] score(List<String> texts) {
        float[] scores = new float[texts.size()];
        for (int index = 0; index < scores.length; index++) {
          scores[index] = texts.get(index).length() % 201 / 100f - 1;
        }
        return scores;
      }
    };
  }
}
