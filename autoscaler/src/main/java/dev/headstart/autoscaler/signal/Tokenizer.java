package dev.headstart.autoscaler.signal;

import java.util.ArrayList;
import java.util.List;

/**
 * Splits text in any language into the tokens whose shares the keyword detector tracks.
 *
 * <p>Words are lower-cased and repeated letters collapse, so "GOOOL" equals "gol". Each emoji is a
 * token. Scripts without spaces between words yield overlapping character bigrams. Mentions yield
 * nothing, and every link yields {@link #LINK_TOKEN}.
 */
final class Tokenizer {
  static final int MAX_TOKEN_COUNT = 32;
  static final int MAX_WORD_LENGTH = 24;
  static final String LINK_TOKEN = "://";
  private static final int FIRST_THAI_CODE_POINT = 0x0E00;

  private static final int CACHE_SIZE = 1 << 13;
  // Reusing frequent tokens saves their allocation and hashing. Races are harmless: strings are
  // immutable.
  private static final String[] TOKEN_CACHE = new String[CACHE_SIZE];

  private final List<String> tokens = new ArrayList<>(MAX_TOKEN_COUNT / 2);
  private final char[] token = new char[MAX_WORD_LENGTH + 1];
  private int tokenLength;
  private long hashFilter;

  private Tokenizer() {}

  /** Returns the first {@link #MAX_TOKEN_COUNT} distinct tokens of {@code text}. */
  static List<String> splitTokens(String text) {
    Tokenizer tokenizer = new Tokenizer();
    int previous = ' ';
    for (int index = 0; index < text.length(); ) {
      int original = text.codePointAt(index);
      if (original == '@' || (original == 'h' && startsLink(text, index))) {
        tokenizer.acceptAddress(original == 'h');
        index = findAddressEnd(text, index);
        previous = ' ';
        continue;
      }
      index += Character.charCount(original);
      int codePoint = isAsciiLowerCase(original) ? original : Character.toLowerCase(original);
      tokenizer.acceptCodePoint(codePoint, previous);
      previous = codePoint;
    }
    tokenizer.flushToken();
    return tokenizer.tokens;
  }

  static boolean startsLink(String text, int index) {
    return text.startsWith("http://", index) || text.startsWith("https://", index);
  }

  /** Returns the end of the link or mention at {@code startIndex}. Both are ASCII. */
  static int findAddressEnd(String text, int startIndex) {
    boolean link = text.charAt(startIndex) != '@';
    int index = startIndex + 1;
    for (; index < text.length(); index++) {
      char next = text.charAt(index);
      if (next <= ' ' || next > '~' || !(link || next == '_' || Character.isLetterOrDigit(next))) {
        break;
      }
    }
    return index;
  }

  private void acceptAddress(boolean link) {
    flushToken();
    if (link) {
      LINK_TOKEN.chars().forEach(this::appendCodePoint);
      flushToken();
    }
  }

  private void acceptCodePoint(int codePoint, int previous) {
    if (codePoint == ' ') {
      flushToken();
    } else if (isUnspacedScript(codePoint)) {
      flushToken();
      if (isUnspacedScript(previous)) {
        appendCodePoint(previous);
      }
      appendCodePoint(codePoint);
      flushToken();
    } else if (isAsciiLowerCase(codePoint) || Character.isAlphabetic(codePoint)) {
      if (codePoint != previous) {
        appendCodePoint(codePoint);
      }
    } else if (Character.isDigit(codePoint)) {
      appendCodePoint(codePoint);
    } else {
      flushToken();
      if (Character.getType(codePoint) == Character.OTHER_SYMBOL) {
        appendCodePoint(codePoint);
        flushToken();
      }
    }
  }

  private static boolean isAsciiLowerCase(int codePoint) {
    return codePoint >= 'a' && codePoint <= 'z';
  }

  static boolean isUnspacedScript(int codePoint) {
    if (codePoint < FIRST_THAI_CODE_POINT) {
      return false;
    }
    return switch (Character.UnicodeScript.of(codePoint)) {
      case HAN, HIRAGANA, KATAKANA, THAI, LAO, KHMER, MYANMAR -> true;
      default -> false;
    };
  }

  private void appendCodePoint(int codePoint) {
    if (tokenLength < MAX_WORD_LENGTH) {
      tokenLength += Character.toChars(codePoint, token, tokenLength);
    }
  }

  private void flushToken() {
    if (tokenLength > 0 && tokens.size() < MAX_TOKEN_COUNT) {
      String value = internToken();
      long hashBit = 1L << value.hashCode();
      if ((hashFilter & hashBit) == 0 || !tokens.contains(value)) {
        tokens.add(value);
      }
      hashFilter |= hashBit;
    }
    tokenLength = 0;
  }

  private String internToken() {
    int hash = 0;
    for (int index = 0; index < tokenLength; index++) {
      hash = 31 * hash + token[index];
    }
    int slot = (hash ^ (hash >>> 13)) & (CACHE_SIZE - 1);
    String value = TOKEN_CACHE[slot];
    if (value == null || !equalsToken(value)) {
      value = new String(token, 0, tokenLength);
      TOKEN_CACHE[slot] = value;
    }
    return value;
  }

  private boolean equalsToken(String value) {
    boolean equal = value.length() == tokenLength;
    for (int index = 0; equal && index < tokenLength; index++) {
      equal = value.charAt(index) == token[index];
    }
    return equal;
  }
}
