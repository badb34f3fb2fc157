package dev.headstart.scorer.minilm;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.scorer.ClassPathResources;
import dev.headstart.scorer.WordPieces;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Maps normalized text to the model's vocabulary: BERT's ASCII pieces, emoji and chat terms. A word
 * is a run of letters and digits, or any other character. Unknown words are dropped. Immutable.
 */
final class ChatTokenizer {
  private static final String RESOURCE_NAME = "/dev/headstart/scorer/minilm/vocabulary.txt";

  private final WordPieces pieces;
  private final int maxTokens;

  ChatTokenizer(int maxTokens) {
    this.maxTokens = maxTokens;
    List<String> lines = ClassPathResources.readLines(RESOURCE_NAME, UTF_8);
    Map<String, Integer> vocabulary = new HashMap<>(2 * lines.size());
    for (String piece : lines) {
      vocabulary.put(piece, vocabulary.size());
    }
    pieces = new WordPieces(vocabulary);
  }

  int[] tokenizeText(String normalizedText) {
    int[] ids = new int[maxTokens];
    int idCount = 0;
    for (int start = 0, end; start < normalizedText.length() && idCount < maxTokens; start = end) {
      char first = normalizedText.charAt(start);
      end = normalizedText.offsetByCodePoints(start, 1);
      while (Character.isLetterOrDigit(first)
          && end < normalizedText.length()
          && Character.isLetterOrDigit(normalizedText.charAt(end))) {
        end++;
      }
      if (first != ' ') {
        int[] wordIds = pieces.splitWord(removeElongation(normalizedText.substring(start, end)));
        int length = Math.min(wordIds.length, maxTokens - idCount);
        System.arraycopy(wordIds, 0, ids, idCount, length);
        idCount += length;
      }
    }
    return Arrays.copyOf(ids, idCount);
  }

  /** Maps "goooood" to "good" and "gooooaaal" to "goal". */
  private String removeElongation(String word) {
    if (pieces.containsWord(word)) {
      return word;
    }
    String doubled = limitRuns(word, 2);
    return doubled.length() == word.length() || pieces.containsWord(doubled)
        ? doubled
        : limitRuns(word, 1);
  }

  private static String limitRuns(String word, int maxRunLength) {
    StringBuilder result = new StringBuilder(word.length());
    int runLength = 0;
    for (int index = 0; index < word.length(); index++) {
      runLength = index > 0 && word.charAt(index) == word.charAt(index - 1) ? runLength + 1 : 1;
      if (runLength <= maxRunLength) {
        result.append(word.charAt(index));
      }
    }
    return result.toString();
  }
}
