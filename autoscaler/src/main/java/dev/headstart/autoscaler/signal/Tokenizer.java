package dev.headstart.autoscaler.signal;

import java.util.ArrayList;
import java.util.List;

/**
 * Splits text in any language into the tokens whose shares the keyword detector tracks.
 *
 * <p>Words are lower-cased and repeated letters collapse, so "GOOOL" equals "gol". Each emoji is a
 * token. Scripts without spaces between words yield overlapping character bigrams.
 */
final class Tokenizer {
  static final int MAX_TOKEN_COUNT = 32;
  static final int MAX_WORD_LENGTH = 24;
  private static final int FIRST_THAI_CODE_POINT = 0x0E00;

  private Tokenizer() {}

  /** Returns the first {@link #MAX_TOKEN_COUNT} distinct tokens of {@code text}. */
  static List<String> splitTokens(String text) {
    List<String> tokens = new ArrayList<>();
    StringBuilder token = new StringBuilder();
    int previous = ' ';
    for (int index = 0; index < text.length(); ) {
      int original = text.codePointAt(index);
      index += Character.charCount(original);
      int codePoint = Character.toLowerCase(original);
      if (isUnspacedScript(codePoint)) {
        flushToken(token, tokens);
        if (isUnspacedScript(previous)) {
          token.appendCodePoint(previous);
        }
        flushToken(token.appendCodePoint(codePoint), tokens);
      } else if (Character.isAlphabetic(codePoint) || Character.isDigit(codePoint)) {
        if ((codePoint != previous || Character.isDigit(codePoint))
            && token.length() < MAX_WORD_LENGTH) {
          token.appendCodePoint(codePoint);
        }
      } else {
        flushToken(token, tokens);
        if (Character.getType(codePoint) == Character.OTHER_SYMBOL) {
          flushToken(token.appendCodePoint(codePoint), tokens);
        }
      }
      previous = codePoint;
    }
    flushToken(token, tokens);
    return tokens;
  }

  private static boolean isUnspacedScript(int codePoint) {
    if (codePoint < FIRST_THAI_CODE_POINT) {
      return false;
    }
    return switch (Character.UnicodeScript.of(codePoint)) {
      case HAN, HIRAGANA, KATAKANA, THAI, LAO, KHMER, MYANMAR -> true;
      default -> false;
    };
  }

  private static void flushToken(StringBuilder token, List<String> tokens) {
    if (token.length() > 0 && tokens.size() < MAX_TOKEN_COUNT) {
      String value = token.toString();
      if (!tokens.contains(value)) {
        tokens.add(value);
      }
    }
    token.setLength(0);
  }
}
