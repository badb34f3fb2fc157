package dev.headstart.autoscaler.signal;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Exponentially decayed token counts of one match in three windows. Bounded; not thread-safe.
 *
 * <p>Decay multiplies one scale factor per window instead of every count, so an interval costs time
 * in proportion to its samples and not to the vocabulary.
 */
final class TokenTable {
  static final int MAX_TOKEN_COUNT = 16_384;
  private static final double MAX_SCALE = 1e30;

  /** A window spans {@code durationMs}, or longer if it would hold too few observations. */
  enum Window {
    RECENT(4000, 20),
    REACTIONS(60_000, 2000),
    BASELINE(120_000, 2000);

    private final double durationMs;
    private final double minObservationCount;

    Window(double durationMs, double minObservationCount) {
      this.durationMs = durationMs;
      this.minObservationCount = minObservationCount;
    }
  }

  /** A token with one scaled count for each window. */
  static final class Token {
    final String text;
    boolean surging;
    private double recent;
    private double reactions;
    private double baseline;

    private Token(String text) {
      this.text = text;
    }

    private double getValue(Window window) {
      return window == Window.RECENT ? recent : window == Window.REACTIONS ? reactions : baseline;
    }

    private void setValue(Window window, double value) {
      switch (window) {
        case RECENT -> recent = value;
        case REACTIONS -> reactions = value;
        case BASELINE -> baseline = value;
      }
    }
  }

  /** The tokens of one text, which counts as {@code weight} observations. */
  record TokenizedText(List<Token> tokens, double weight) {}

  private final Map<String, Token> tokensByText = new HashMap<>();
  private final Token totals = new Token("");
  private final Token scales = new Token("");

  TokenTable() {
    for (Window window : Window.values()) {
      scales.setValue(window, 1);
    }
  }

  /** Returns the entry of {@code text}, evicting the rarest tokens if the table is full. */
  Token getToken(String text) {
    Token token = tokensByText.get(text);
    if (token != null) {
      return token;
    }
    if (tokensByText.size() >= MAX_TOKEN_COUNT) {
      for (double limit = 0.5; tokensByText.size() > MAX_TOKEN_COUNT * 3 / 4; limit *= 1.3) {
        double minCount = limit;
        tokensByText.values().removeIf(other -> clearIfRare(other, minCount));
      }
    }
    return tokensByText.computeIfAbsent(text, Token::new);
  }

  /** Clears the recent count too, because callers may still hold the evicted {@code token}. */
  private boolean clearIfRare(Token token, double minCount) {
    double learnedCount = getCount(token, Window.BASELINE) + getCount(token, Window.REACTIONS);
    boolean rare = learnedCount + 4 * getCount(token, Window.RECENT) < minCount;
    if (rare) {
      token.setValue(Window.RECENT, 0);
    }
    return rare;
  }

  int getTokenCount() {
    return tokensByText.size();
  }

  /** Decays {@code window} by one interval that holds {@code observationCount} observations. */
  void advanceWindow(Window window, double observationCount) {
    decayWindow(
        window,
        Math.exp(
            Math.min(
                TrafficDigest.INTERVAL_MS / window.durationMs,
                observationCount / window.minObservationCount)));
  }

  /** Divides every count of {@code window} by {@code divisor}. */
  void decayWindow(Window window, double divisor) {
    double scale = scales.getValue(window) * divisor;
    if (scale > MAX_SCALE) {
      for (Token token : tokensByText.values()) {
        token.setValue(window, token.getValue(window) / scale);
      }
      totals.setValue(window, totals.getValue(window) / scale);
      scale = 1;
    }
    scales.setValue(window, scale);
  }

  void clearWindow(Window window) {
    tokensByText.values().forEach(token -> token.setValue(window, 0));
    totals.setValue(window, 0);
  }

  void addText(TokenizedText text, Window window) {
    double addedValue = text.weight() * scales.getValue(window);
    totals.setValue(window, totals.getValue(window) + addedValue);
    for (Token token : text.tokens()) {
      token.setValue(window, token.getValue(window) + addedValue);
    }
  }

  /** Decays {@code window} by one interval, and adds that interval's texts. */
  void addInterval(List<TokenizedText> texts, Window window) {
    advanceWindow(window, sumWeights(texts));
    texts.forEach(text -> addText(text, window));
  }

  double getCount(Token token, Window window) {
    return token.getValue(window) / scales.getValue(window);
  }

  /** Returns the share of the window's observations that contain {@code token}. */
  double getShare(Token token, Window window) {
    return token.getValue(window) / Math.max(Double.MIN_NORMAL, totals.getValue(window));
  }

  double getObservationCount(Window window) {
    return getCount(totals, window);
  }

  static double sumWeights(Iterable<TokenizedText> texts) {
    double weight = 0;
    for (TokenizedText text : texts) {
      weight += text.weight();
    }
    return weight;
  }
}
