package dev.headstart.scorer.minilm;

import dev.headstart.scorer.TextMarkup;
import java.text.Normalizer;

/** Reduces a message to the form that the tokenizer and the n-gram hasher read, in linear time. */
final class TextNormalizer {
  /** {@link Normalizer} sorts each run of combining marks in quadratic time. */
  private static final int NORMALIZATION_CHUNK_CHARS = 64;

  private record Characters(String text) implements TextMarkup.CodeUnits {
    @Override
    public int getUnit(int index) {
      return index >= 0 && index < text.length() ? text.charAt(index) : 0;
    }

    @Override
    public boolean isNonAsciiLetter(int index) {
      return getUnit(index) >= 0xC0 && getUnit(index) <= 0x7FF;
    }
  }

  private TextNormalizer() {}

  /**
   * Returns {@code text} in lower case, without links, mentions, repost markers, hashtag signs,
   * control characters and accents. "FeelsBadMan" becomes three words.
   */
  static String normalizeText(String text) {
    String decomposed = decomposeText(text);
    Characters characters = new Characters(decomposed);
    StringBuilder result = new StringBuilder(decomposed.length() + 8);
    boolean followsLowerCase = false;
    for (int index = 0; index < decomposed.length(); ) {
      int markupEnd = findMarkupEnd(characters, index);
      int codePoint = markupEnd > index ? ' ' : decomposed.codePointAt(index);
      index = Math.max(markupEnd, index + Character.charCount(codePoint));
      int type = Character.getType(codePoint);
      if (Character.isWhitespace(codePoint) || type == Character.SPACE_SEPARATOR) {
        codePoint = ' ';
      } else if (type == Character.CONTROL
          || type == Character.FORMAT
          || type == Character.NON_SPACING_MARK) {
        continue;
      } else if (followsLowerCase && type == Character.UPPERCASE_LETTER) {
        result.append(' ');
      }
      followsLowerCase = type == Character.LOWERCASE_LETTER;
      result.appendCodePoint(codePoint == '’' ? '\'' : Character.toLowerCase(codePoint));
    }
    return result.toString();
  }

  /** Returns the end of the markup that starts at {@code start}, or {@code start} if none does. */
  private static int findMarkupEnd(Characters characters, int start) {
    String text = characters.text();
    char first = text.charAt(start);
    if (first == 'R' && text.startsWith("RT @", start) && !isNameChar(text, start - 1)) {
      return start + 2;
    }
    return first == '#' && isNameChar(text, start + 1)
        ? start + 1
        : TextMarkup.findEnd(characters, start);
  }

  private static boolean isNameChar(String text, int index) {
    char value = index >= 0 && index < text.length() ? text.charAt(index) : ' ';
    return value < 0x80 && (value == '_' || Character.isLetterOrDigit(value));
  }

  /** The compatibility form also maps full-width and decorative letters to plain ones. */
  private static String decomposeText(String text) {
    StringBuilder decomposed = new StringBuilder(text.length());
    for (int start = 0, end; start < text.length(); start = end) {
      end = Math.min(text.length(), start + NORMALIZATION_CHUNK_CHARS);
      if (end < text.length() && Character.isLowSurrogate(text.charAt(end))) {
        end++;
      }
      decomposed.append(Normalizer.normalize(text.substring(start, end), Normalizer.Form.NFKD));
    }
    return decomposed.toString();
  }
}
