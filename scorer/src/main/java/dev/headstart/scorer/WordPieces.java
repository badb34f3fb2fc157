package dev.headstart.scorer;

import java.util.Arrays;
import java.util.Map;

/** Splits a word into the longest pieces of a WordPiece vocabulary. Immutable. */
public final class WordPieces {
  private static final int MAX_WORD_CHARS = 100;
  private static final int[] NO_IDS = {};

  private final Map<String, Integer> vocabulary;
  private final int maxPieceChars;

  /** In {@code vocabulary}, a piece that continues a word starts with "##". */
  public WordPieces(Map<String, Integer> vocabulary) {
    this.vocabulary = vocabulary;
    int maxChars = 0;
    for (String piece : vocabulary.keySet()) {
      maxChars = Math.max(maxChars, piece.length());
    }
    maxPieceChars = maxChars;
  }

  public boolean containsWord(String word) {
    return vocabulary.containsKey(word);
  }

  /** Returns the ids of the pieces of {@code word}, or none if it is overlong or has no split. */
  public int[] splitWord(String word) {
    if (word.codePointCount(0, word.length()) > MAX_WORD_CHARS) {
      return NO_IDS;
    }
    int[] ids = new int[word.length()];
    int idCount = 0;
    int start = 0;
    int end = Math.min(word.length(), maxPieceChars);
    while (start < end) {
      String piece = word.substring(start, end);
      Integer id = vocabulary.get(start == 0 ? piece : "##" + piece);
      if (id == null) {
        end--;
      } else {
        ids[idCount++] = id;
        start = end;
        end = Math.min(word.length(), start + maxPieceChars);
      }
    }
    return start == word.length() ? Arrays.copyOf(ids, idCount) : NO_IDS;
  }
}
