package dev.headstart.scorer.minilm;

import dev.headstart.scorer.Scorer;
import dev.headstart.scorer.ScorerOptions;
import dev.headstart.scorer.ScorerProvider;
import java.util.List;
import java.util.Map;

/** Provides {@code minilm}. Option {@code max_tokens} limits the model's input per message. */
public final class MiniLmScorerProvider implements ScorerProvider {
  private static final String MAX_TOKENS = "max_tokens";

  @Override
  public String getName() {
    return "minilm";
  }

  @Override
  public Scorer create(Map<String, String> options) {
    int maxTokens =
        new ScorerOptions(getName(), options, List.of(MAX_TOKENS))
            .getInt(MAX_TOKENS, FeatureExtractor.DEFAULT_MAX_TOKENS, 4, 256);
    return new MiniLmScorer(new FeatureExtractor(maxTokens));
  }
}
