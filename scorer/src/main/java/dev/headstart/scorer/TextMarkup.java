package dev.headstart.scorer;

/** Finds the links and mentions in a text, which neither scores nor signals read. */
public final class TextMarkup {
  /** A text as UTF-8 bytes or UTF-16 characters. */
  public interface CodeUnits {
    /** Returns 0 for an index outside the text. */
    int getUnit(int index);

    /** Returns whether the unit belongs to a code point from U+00C0 to U+07FF. */
    boolean isNonAsciiLetter(int index);
  }

  private TextMarkup() {}

  /** Returns the end of the link or mention at {@code start}, or {@code start} if there is none. */
  public static int findEnd(CodeUnits text, int start) {
    return switch (text.getUnit(start)) {
      case '@' -> findMentionEnd(text, start);
      case 'h', 'H' ->
          hasPrefix(text, start, "http://") || hasPrefix(text, start, "https://")
              ? findLinkEnd(text, start)
              : start;
      case 'w', 'W' -> isWebAddress(text, start) ? findLinkEnd(text, start) : start;
      default -> start;
    };
  }

  /** "awww.great" and "www.great" are words: a host has a second dot. */
  private static boolean isWebAddress(CodeUnits text, int start) {
    if (!hasPrefix(text, start, "www.") || isNameUnit(text, start - 1)) {
      return false;
    }
    int end = start + "www.".length();
    while (isNameUnit(text, end) || text.getUnit(end) == '-') {
      end++;
    }
    return end > start + "www.".length() && text.getUnit(end) == '.' && isNameUnit(text, end + 1);
  }

  private static int findLinkEnd(CodeUnits text, int start) {
    int end = start;
    while (text.getUnit(end) > ' ') {
      end++;
    }
    return end;
  }

  /** A dot or a hyphen belongs to a name only between two of its characters. */
  private static int findMentionEnd(CodeUnits text, int start) {
    if (!isNameUnit(text, start + 1)) {
      return start;
    }
    int end = start + 1;
    while (isNameUnit(text, end)
        || ((text.getUnit(end) == '.' || text.getUnit(end) == '-') && isNameUnit(text, end + 1))) {
      end++;
    }
    // The colon of "@name: text" is markup, but that of "@name:)" and "@name:D" is not.
    boolean hasSeparator =
        text.getUnit(end) == ':'
            && (text.getUnit(end + 1) <= ' '
                || (isNameUnit(text, end + 1) && isNameUnit(text, end + 2)));
    return hasSeparator ? end + 1 : end;
  }

  private static boolean isNameUnit(CodeUnits text, int index) {
    int unit = text.getUnit(index);
    return unit < 0x80
        ? unit == '_' || Character.isLetterOrDigit(unit)
        : text.isNonAsciiLetter(index);
  }

  private static boolean hasPrefix(CodeUnits text, int start, String prefix) {
    for (int index = 0; index < prefix.length(); index++) {
      int unit = text.getUnit(start + index);
      if (unit >= 0x80 || Character.toLowerCase(unit) != prefix.charAt(index)) {
        return false;
      }
    }
    return true;
  }
}
