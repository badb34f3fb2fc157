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
  private static final Lexicon DEFAULT = new Lexicon(LexiconLoader.loadTable());

  private final TermTable table;

  private Lexicon(TermTable table) {
    this.table = table;
  }

  public static Lexicon getDefault() {
    return DEFAULT;
  }

  /** Returns the sentiment of {@code text} in [-1, 1], or 0 if it has no sentiment term. */
  public float score(String text) {
    return measureValence(text).getScore();
  }

  /** Like {@link #score(String)}, for a range of UTF-8 bytes, which need not be valid. */
  public float score(byte[] utf8, int offset, int length) {
    return measureValence(utf8, offset, length).getScore();
  }

  /** Returns the positive and negative sums of {@code text} separately. */
  public Valence measureValence(String text) {
    byte[] utf8 = text.getBytes(UTF_8);
    return measureValence(utf8, 0, utf8.length);
  }

  private Valence measureValence(byte[] utf8, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, utf8.length);
    TermScanner scanner = new TermScanner(utf8, offset, length, table);
    float positive = 0;
    float negative = 0;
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
      positive += Math.max(secondLastValence, 0);
      negative += Math.max(-secondLastValence, 0);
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
    return new Valence(
        positive + Math.max(secondLastValence, 0) + Math.max(lastValence, 0),
        negative + Math.max(-secondLastValence, 0) + Math.max(-lastValence, 0));
  }
}
