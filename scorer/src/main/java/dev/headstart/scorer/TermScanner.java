package dev.headstart.scorer;

/**
 * Splits UTF-8 bytes into words, emoji and emoticons, and exposes each token as 64-bit hashes so
 * that no string is built. Folds ASCII case, drops apostrophes, and skips links and mentions.
 * Accepts invalid UTF-8. Not thread-safe.
 */
final class TermScanner implements TextMarkup.CodeUnits {
  private static final long EXACT_SEED = 0x243F6A8885A308D3L;
  private static final long COLLAPSED_SEED = 0x13198A2E03707344L;
  private static final long EMOTICON_SEED = 0x452821E638D01377L;
  private static final int MAX_EMOTICON_BYTES = 5;

  private final byte[] utf8;
  private final int start;
  private final int end;
  private final TermTable table;
  private int position;
  private long hash;
  private long collapsedHash;
  private boolean clauseStart;

  TermScanner(byte[] utf8, int offset, int length, TermTable table) {
    this.utf8 = utf8;
    this.start = offset;
    this.end = offset + length;
    this.table = table;
    this.position = offset;
  }

  static long combineHashes(long hash, long value) {
    return (Long.rotateLeft(hash, 23) ^ value) * 0x9E3779B97F4A7C15L;
  }

  static long hashEmoticon(byte[] utf8, int from, int to) {
    long hash = EMOTICON_SEED;
    for (int index = from; index < to; index++) {
      hash = combineHashes(hash, toLowerCase(utf8[index] & 0xFF));
    }
    return hash;
  }

  /** Returns the token's lookup key: its collapsed hash if it is elongated, as in "gooool". */
  long getHash() {
    return hash;
  }

  /** Returns the hash of the token with each run of equal bytes reduced to one. */
  long getCollapsedHash() {
    return collapsedHash;
  }

  /** Returns whether one of {@code .,;!?} lies between the previous token and this one. */
  boolean isClauseStart() {
    return clauseStart;
  }

  /** Moves to the next token, and returns false at the end of the text. */
  boolean readToken() {
    clauseStart = false;
    int boundary = start;
    while (position < end) {
      int current = getByte(position);
      if (current > ' '
          && (position == boundary || getByte(position - 1) <= ' ')
          && readEmoticon()) {
        return true;
      }
      int markupEnd = TextMarkup.findEnd(this, position);
      if (markupEnd > position) {
        position = markupEnd;
        boundary = markupEnd;
      } else if (isWordByte(current)) {
        readWord();
        return true;
      } else if (current >= 0xE0) {
        readSymbol(current >= 0xF0 ? 4 : 3);
        return true;
      } else {
        clauseStart |= current != ' ' && ".,;!?".indexOf(current) >= 0;
        position++;
      }
    }
    return false;
  }

  private boolean readEmoticon() {
    int limit = position;
    boolean hasPunctuation = false;
    for (; getByte(limit) > ' '; limit++) {
      if (limit - position == MAX_EMOTICON_BYTES) {
        return false;
      }
      hasPunctuation |= !isWordByte(getByte(limit));
    }
    if (!hasPunctuation) {
      return false;
    }
    hash = hashEmoticon(utf8, position, limit);
    if (table.get(hash) == null) {
      return false;
    }
    collapsedHash = hash;
    position = limit;
    return true;
  }

  private void readWord() {
    hash = EXACT_SEED;
    collapsedHash = COLLAPSED_SEED;
    int previous = 0;
    int runLength = 0;
    boolean elongated = false;
    while (true) {
      int current = toLowerCase(getByte(position));
      boolean isContinuationByte = (current & 0xC0) == 0x80;
      if (isWordByte(current) || isContinuationByte) {
        hash = combineHashes(hash, current);
        runLength = current == previous ? runLength + 1 : 1;
        if (runLength == 1) {
          collapsedHash = combineHashes(collapsedHash, current);
        }
        elongated |= runLength == 3 && current >= 'a';
        previous = current;
        position++;
      } else if (current == '\'') {
        position++;
      } else if (current == 0xE2
          && getByte(position + 1) == 0x80
          && getByte(position + 2) == 0x99) {
        position += 3; // U+2019, the typographic apostrophe.
      } else {
        break;
      }
      if ((current == '\'' || current == 0xE2) && toLowerCase(getByte(position)) == 'l') {
        break; // "he'll" must not match "hell".
      }
    }
    if (elongated) {
      hash = collapsedHash;
    }
  }

  private void readSymbol(int byteCount) {
    hash = EXACT_SEED;
    for (int index = 0; index < byteCount; index++) {
      hash = combineHashes(hash, getByte(position++));
    }
    collapsedHash = hash;
  }

  @Override
  public int getUnit(int index) {
    return index < start ? 0 : getByte(index);
  }

  @Override
  public boolean isNonAsciiLetter(int index) {
    int lead = getUnit((getUnit(index) & 0xC0) == 0x80 ? index - 1 : index);
    return lead >= 0x80 && isWordByte(lead);
  }

  private int getByte(int index) {
    return index < end ? utf8[index] & 0xFF : 0;
  }

  /** Matches ASCII letters and digits, and the lead bytes of U+00C0 to U+07FF. */
  private static boolean isWordByte(int value) {
    int lowerCase = toLowerCase(value);
    return (lowerCase >= 'a' && lowerCase <= 'z')
        || (value >= '0' && value <= '9')
        || (value >= 0xC3 && value < 0xE0);
  }

  private static int toLowerCase(int value) {
    return value >= 'A' && value <= 'Z' ? value + ('a' - 'A') : value;
  }
}
