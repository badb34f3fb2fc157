package dev.headstart.scorer.minilm;

import dev.headstart.scorer.Lexicon;
import java.util.regex.Pattern;

/**
 * Computes the model's input, for training and scoring alike, so a change here needs retraining.
 * The token limit applies to the encoder; the lexicons read the whole text. Immutable.
 */
final class FeatureExtractor {
  static final int DEFAULT_MAX_TOKENS = 64;
  static final int LEXICON_FEATURE_COUNT = 3;

  /**
   * Links, mentions with their repost markers, and the sign of a hashtag. A word boundary in place
   * of the lookbehind would take quadratic time on a run of combining marks.
   */
  private static final Pattern MARKUP =
      Pattern.compile("https?://\\S*|(?:R(?<![\\p{L}\\p{Mn}\\p{Nd}_]R)T )?@\\w+:?|#(?=\\w)");

  private static final int MAX_NGRAM_TEXT_CHARS = 512;

  private final WordPieceTokenizer tokenizer;
  private final Lexicon englishLexicon = Lexicon.getDefault();
  private final Lexicon multilingualLexicon = Lexicon.loadMultilingual();

  FeatureExtractor(int maxTokens) {
    tokenizer = new WordPieceTokenizer(maxTokens);
  }

  TextFeatures extractFeatures(String text) {
    String normalizedText = WordPieceTokenizer.normalizeText(MARKUP.matcher(text).replaceAll(" "));
    float[] lexiconFeatures = {
      englishLexicon.score(text),
      multilingualLexicon.score(normalizedText),
      englishLexicon.score(maskLetters(normalizedText))
    };
    int ngramTextLength = Math.min(normalizedText.length(), MAX_NGRAM_TEXT_CHARS);
    return new TextFeatures(
        tokenizer.tokenizeText(normalizedText),
        NgramHasher.hashNgrams(normalizedText.substring(0, ngramTextLength)),
        lexiconFeatures);
  }

  /** Replaces each letter by one that forms no term, which leaves emoji and emoticons. */
  private static String maskLetters(String text) {
    char[] chars = text.toCharArray();
    for (int index = 0; index < chars.length; index++) {
      if (Character.isLetter(chars[index])) {
        chars[index] = 'þ';
      }
    }
    return new String(chars);
  }
}
