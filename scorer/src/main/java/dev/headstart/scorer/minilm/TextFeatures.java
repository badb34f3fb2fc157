package dev.headstart.scorer.minilm;

import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * The model's input for one text.
 *
 * @param tokenIds rows of the embedding table
 * @param ngramIds distinct rows of the n-gram table, in ascending order
 * @param lexiconFeatures the English, multilingual and symbol-only lexicon scores, and the English
 *     one again if the text reaches the token limit
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
record TextFeatures(
    int[] tokenIds, int[] ngramIds, float[] lexiconFeatures, String normalizedText) {
  private static final Pattern WORD = Pattern.compile("\\p{L}{2,}");

  /** Returns whether the text has a letter that Persian or Urdu adds to the Arabic alphabet. */
  boolean hasExtendedArabicLetter() {
    return normalizedText.chars().anyMatch(letter -> letter >= 0x0679 && letter <= 0x06D3);
  }

  /** Returns the number of distinct words with at least two letters. */
  long countDistinctWords() {
    return WORD.matcher(normalizedText).results().map(MatchResult::group).distinct().count();
  }

  /** Returns whether emoji or emoticons give the text a sentiment in any language. */
  boolean hasSymbolSentiment() {
    return lexiconFeatures[2] != 0;
  }
}
