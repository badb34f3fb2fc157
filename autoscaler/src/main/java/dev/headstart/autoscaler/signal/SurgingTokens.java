package dev.headstart.autoscaler.signal;

import dev.headstart.autoscaler.signal.TokenTable.Token;
import dev.headstart.autoscaler.signal.TokenTable.TokenizedText;
import dev.headstart.autoscaler.signal.TokenTable.Window;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

/**
 * The tokens whose recent share is significantly above their expected share. After a burst, the
 * expected share is that of a mixture of ordinary texts and reactions. Not thread-safe.
 */
final class SurgingTokens {
  private static final double MIN_COUNT = 1.5;
  private static final double MIN_RATIO = 2;
  private static final double MIN_LOG_LIKELIHOOD = 4.5;
  private static final int BACKGROUND_TEXT_COUNT = 500;
  // Makes the background span 30 s, so that a slowly detected warning does not fill it.
  private static final int BACKGROUND_TEXTS_PER_INTERVAL = 4;
  private static final double MAX_BACKGROUND_SHARE = 0.8;

  private final TokenTable table;
  private final List<Token> tokens = new ArrayList<>();
  private final Deque<TokenizedText> backgroundTexts = new ArrayDeque<>();
  private long offeredBackgroundCount;

  SurgingTokens(TokenTable table) {
    this.table = table;
  }

  /** Adds one interval to the recent window, and returns its observations with a surging token. */
  double addTexts(List<TokenizedText> texts, double reactionShare) {
    table.advanceWindow(Window.RECENT, TokenTable.sumWeights(texts));
    tokens.forEach(token -> token.surging = isSurging(token, reactionShare));
    tokens.removeIf(token -> !token.surging);
    double flaggedCount = 0;
    for (TokenizedText text : texts) {
      table.addText(text, Window.RECENT);
      for (Token token : text.tokens()) {
        if (!token.surging && isSurging(token, reactionShare)) {
          token.surging = true;
          tokens.add(token);
        }
      }
      flaggedCount += getFlaggedWeight(text);
    }
    return flaggedCount;
  }

  /** Adds a sample of one interval that held no warning. */
  void addBackground(List<TokenizedText> texts) {
    int stride = Math.max(1, texts.size() / BACKGROUND_TEXTS_PER_INTERVAL);
    for (TokenizedText text : texts) {
      if (++offeredBackgroundCount % stride == 0) {
        backgroundTexts.add(text);
      }
    }
    while (backgroundTexts.size() > BACKGROUND_TEXT_COUNT) {
      backgroundTexts.remove();
    }
  }

  /** Returns the share of background texts that contain a token that surges now. */
  double measureBackgroundShare() {
    if (tokens.isEmpty()) {
      return 0;
    }
    double flaggedWeight = 0;
    double totalWeight = 0;
    for (TokenizedText text : backgroundTexts) {
      flaggedWeight += getFlaggedWeight(text);
      totalWeight += text.weight();
    }
    return Math.min(MAX_BACKGROUND_SHARE, flaggedWeight / Math.max(1, totalWeight));
  }

  /** Returns the surging tokens, the most frequent first. */
  List<String> listTokens() {
    return tokens.stream()
        .sorted(Comparator.comparingDouble(token -> -table.getCount(token, Window.RECENT)))
        .map(token -> token.text)
        .toList();
  }

  /** Compares the recent count with the expected share, by a two-sample Poisson G-test. */
  private boolean isSurging(Token token, double reactionShare) {
    double baselineShare = table.getShare(token, Window.BASELINE);
    double expectedShare =
        baselineShare
            + reactionShare * Math.max(0, table.getShare(token, Window.REACTIONS) - baselineShare);
    double recentShare = table.getShare(token, Window.RECENT);
    double recentCount = table.getCount(token, Window.RECENT);
    if (recentShare <= MIN_RATIO * expectedShare || recentCount < MIN_COUNT) {
      return false;
    }
    // The size of one sample that would estimate expectedShare as precisely as both windows do.
    double referenceTotal =
        1
            / (Math.pow(1 - reactionShare, 2) / (1 + table.getObservationCount(Window.BASELINE))
                + Math.pow(reactionShare, 2) / (1 + table.getObservationCount(Window.REACTIONS)));
    double referenceCount = expectedShare * referenceTotal;
    double pooledShare =
        (recentCount + referenceCount)
            / (table.getObservationCount(Window.RECENT) + referenceTotal);
    double logLikelihood = recentCount * Math.log(recentShare / pooledShare);
    if (referenceCount > 1e-9) {
      logLikelihood += referenceCount * Math.log(expectedShare / pooledShare);
    }
    return logLikelihood > MIN_LOG_LIKELIHOOD;
  }

  private static double getFlaggedWeight(TokenizedText text) {
    for (Token token : text.tokens()) {
      if (token.surging) {
        return text.weight();
      }
    }
    return 0;
  }
}
