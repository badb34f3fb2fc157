package com.example;

import dev.headstart.scorer.Scorer;
import dev.headstart.scorer.ScorerOptions;
import dev.headstart.scorer.ScorerProvider;
import java.util.List;
import java.util.Map;

/** Scores a text by its exclamation marks: 0 for none, 1 for {@code max_marks} or more. */
public final class ExcitementScorerProvider implements ScorerProvider {
  @Override
  public String getName() {
    return "excitement";
  }

  @Override
  public Scorer create(Map<String, String> options) {
    int maxMarks =
        new ScorerOptions(getName(), options, List.of("max_marks")).getInt("max_marks", 4, 1, 100);
    return texts -> {
      float[] scores = new float[texts.size()];
      for (int index = 0; index < scores.length; index++) {
        long markCount = texts.get(index).chars().filter(character -> character == '!').count();
        scores[index] = Math.min(1, (float) markCount / maxMarks);
      }
      return scores;
    };
  }
}
