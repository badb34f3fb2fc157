package dev.headstart.scorer.minilm;

import dev.headstart.scorer.Lexicon;

/**
 * Computes the model's input, for training and scoring alike, so a change here needs retraining.
 * The token limit applies to the encoder; the lexicons read the whole text. Immutable.
 */
final class FeatureExtractor {
  static final int DEFAULT_MAX_TOKENS = 64;

  private static final int MAX_NGRAM_TEXT_CHARS = 512;

  private final int maxTokens;
  private final ChatTokenizer tokenizer;
  private final Lexicon englishLexicon = Lexicon.getDefault();
  private final Lexicon multilingualLexicon = Lexicon.loadMultilingual();

  FeatureExtractor(int maxTokens) {
    this.maxTokens = maxTokens;
    tokenizer = new ChatTokenizer(maxTokens);
  }

  TextFeatures extractFeatures(String text) {
    String normalizedText = TextNormalizer.normalizeText(text);
    int[] tokenIds = tokenizer.tokenizeText(normalizedText);
    float englishScore = englishLexicon.score(text);
    float[] lexiconFeatures = {
      englishScore,
      multilingualLexicon.score(normalizedText),
      englishLexicon.score(maskLetters(normalizedText)),
      tokenIds.length == maxTokens ? englishScore : 0
    };
    int ngramTextLength = Math.min(normalizedText.length(), MAX_NGRAM_TEXT_CHARS);
    return new TextFeatures(
        tokenIds,
        NgramHasher.hashNgrams(normalizedText.substring(0, ngramTextLength)),
        lexiconFeatures,
        normalizedText);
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
