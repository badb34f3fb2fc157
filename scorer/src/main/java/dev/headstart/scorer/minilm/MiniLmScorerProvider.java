package dev.headstart.scorer.minilm;

import dev.headstart.scorer.Scorer;
import dev.headstart.scorer.ScorerOptions;
import dev.headstart.scorer.ScorerProvider;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** Provides {@code minilm}. Option {@code max_tokens} limits the model's input per message. */
public final class MiniLmScorerProvider implements ScorerProvider {
  private static final String MAX_TOKENS = "max_tokens";

  /** Gets the model's loops compiled. A reserve worker would otherwise do that in a burst. */
  private static final int WARM_UP_TEXT_COUNT = 1_000;

  private static final String WARM_UP_TEXT = "RT @fan: Goooal, Agüero! 🔥 #MatchDay http://a.b/c";

  @Override
  public String getName() {
    return "minilm";
  }

  @Override
  public Scorer create(Map<String, String> options) {
    int maxTokens =
        new ScorerOptions(getName(), options, List.of(MAX_TOKENS))
            .getInt(MAX_TOKENS, FeatureExtractor.DEFAULT_MAX_TOKENS, 4, 256);
    Scorer scorer = new MiniLmScorer(new FeatureExtractor(maxTokens));
    scorer.score(Collections.nCopies(WARM_UP_TEXT_COUNT, WARM_UP_TEXT));
    return scorer;
  }
}
