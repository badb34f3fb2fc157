package dev.headstart.scorer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Objects;

/**
 * Cheap sentiment from a word list: VADER's, plus football terms, phrases and emoji. Immutable and
 * thread-safe. Loads no ONNX class, and allocates nothing per token.
 *
 * <p>A phrase of up to three words replaces the valences of its words. A modifier ("not", "very")
 * scales the first sentiment term among the next three tokens. Punctuation ends both.
 */
public final class Lexicon {
  private static final int MODIFIER_RANGE_TOKENS = 3;
  private static final Lexicon DEFAULT = new Lexicon(LexiconLoader.loadEnglishTable());

  private final TermTable table;

  private Lexicon(TermTable table) {
    this.table = table;
  }

  public static Lexicon getDefault() {
    return DEFAULT;
  }

  /**
   * Loads the default lexicon overridden by terms of seven other languages, in which "die" and
   * "war" are neutral. It expects text in lower case and without accents.
   */
  public static Lexicon loadMultilingual() {
    return new Lexicon(LexiconLoader.loadMultilingualTable(DEFAULT.table));
  }

  /** Returns the sentiment of {@code text} in [-1, 1], or 0 if it has no sentiment term. */
  public float score(String text) {
    byte[] utf8 = text.getBytes(UTF_8);
    return score(utf8, 0, utf8.length);
  }

  /** Like {@link #score(String)}, for a range of UTF-8 bytes, which need not be valid. */
  public float score(byte[] utf8, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, utf8.length);
    TermScanner scanner = new TermScanner(utf8, offset, length, table);
    float sum = 0;
    // The last two tokens' valences are summed late, because a phrase may still replace them.
    float lastValence = 0;
    float secondLastValence = 0;
    long lastWordHash = 0;
    long lastPairHash = 0;
    float multiplier = 1;
    int modifiedTokensLeft = 0;
    while (scanner.readToken()) {
      if (scanner.isClauseStart()) {
        lastWordHash = 0;
        lastPairHash = 0;
        modifiedTokensLeft = 0;
      }
      long wordHash = scanner.getCollapsedHash();
      long pairHash = TermScanner.combineHashes(lastWordHash, wordHash);
      Term term = table.get(TermScanner.combineHashes(lastPairHash, wordHash));
      int phraseLength = term != null ? 3 : 2;
      if (term != null) {
        secondLastValence = 0;
      } else {
        term = table.get(pairHash);
      }
      if (term != null) {
        lastValence = 0;
        if (MODIFIER_RANGE_TOKENS - modifiedTokensLeft < phraseLength - 1) {
          multiplier = 1; // The modifier is part of the phrase, as in "no goal".
        }
      } else {
        term = table.get(scanner.getHash());
        if (modifiedTokensLeft <= 0 || lastValence != 0) {
          multiplier = 1;
        }
      }
      sum += secondLastValence;
      secondLastValence = lastValence;
      lastValence = term == null ? 0 : term.valence() * multiplier;
      modifiedTokensLeft--;
      if (term != null && term.multiplier() != 1) {
        // Clamped, so that a long run of intensifiers cannot overflow.
        multiplier = Math.max(-2, Math.min(2, multiplier * term.multiplier()));
        modifiedTokensLeft = MODIFIER_RANGE_TOKENS;
      }
      lastWordHash = wordHash;
      lastPairHash = pairHash;
    }
    sum += secondLastValence + lastValence;
    return (float) (sum / Math.sqrt((double) sum * sum + 15)); // VADER's normalization.
  }
}
