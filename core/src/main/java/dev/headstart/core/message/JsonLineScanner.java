package dev.headstart.core.message;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.headstart.core.codec.ByteSearch;
import dev.headstart.core.codec.Utf8Sequences;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads the usual lines of a JSON Lines batch in one pass, and declines every other line.
 *
 * <p>A usual line is blank, or a valid message whose values are strings, integers of up to 18
 * digits, booleans or null, and whose tags are strings. A declined line may be valid too. It goes
 * to the broker's full parser, which alone reports errors, so the two must agree only on the lines
 * that this class accepts (journal/ingress-parsing.md). Keys are not normalized, and no limit of
 * keys or tags is checked. Not thread-safe.
 */
public final class JsonLineScanner {
  /** What {@link #scanLine} has found. */
  public enum LineKind {
    MESSAGE,
    BLANK,
    DECLINED,
    END
  }

  private static final String[] FIELD_NAMES = {
    "match", "player", "text", "id", "time_ms", "lang", "tags"
  };

  /** Each name and its closing quote, as the low bytes of a word. */
  private static final long[] NAME_WORDS =
      Arrays.stream(FIELD_NAMES)
          .map(name -> Arrays.copyOf((name + '"').getBytes(US_ASCII), Long.BYTES))
          .mapToLong(bytes -> ByteSearch.readWord(bytes, 0, Long.BYTES))
          .toArray();

  private static final int MATCH = 0;
  private static final int PLAYER = 1;
  private static final int TEXT = 2;
  private static final int ID = 3;
  private static final int TIME = 4;
  private static final int LANGUAGE = 5;
  private static final int TAGS = 6;
  private static final int UNKNOWN_FIELD = 7;
  private static final int DECLINED = -1;
  private static final int MIN_LINES_FOR_TAG_CACHE = 32;
  private static final int MAX_DIGITS = 18;
  private static final int MAX_NAME_BYTES = 64;
  private static final byte[] NULL = "null".getBytes(US_ASCII);
  private static final byte[] TRUE = "true".getBytes(US_ASCII);
  private static final byte[] FALSE = "false".getBytes(US_ASCII);

  private final byte[] body;
  private final int end;
  private final long maxLineBytes;
  private final Utf8Slice ignoredValue = new Utf8Slice();
  private final Utf8Slice tagName = new Utf8Slice();
  private final Utf8Slice tagValue = new Utf8Slice();
  private final TagWriter tags = new TagWriter();
  private @Nullable JsonTagCache tagCache;
  private boolean repeatsTags;
  private byte[] unescaped = {};
  private int unescapedLength;
  private int position;
  private int lineStart;
  private int lineEnd;
  private int lineNumber;

  /** Scans {@code body} from {@code start}, where a line starts, to {@code end}. */
  public JsonLineScanner(byte[] body, int start, int end, long maxLineBytes) {
    this.body = body;
    this.end = end;
    lineEnd = start - 1;
    this.maxLineBytes = maxLineBytes;
  }

  /** Reads the next line. It must not be called after {@code DECLINED} or {@code END}. */
  public LineKind scanLine(MessageFields fields) {
    lineStart = lineEnd + 1;
    if (lineStart >= end) {
      return LineKind.END;
    }
    lineNumber++;
    position = lineStart;
    boolean isMessage = skipWhitespace() == '{';
    if ((isMessage && !scanObject(fields))
        || skipWhitespace() != '\n'
        || position - lineStart > maxLineBytes) {
      return LineKind.DECLINED;
    }
    lineEnd = position;
    return isMessage ? LineKind.MESSAGE : LineKind.BLANK;
  }

  /** Returns the number of the current line, from 1. */
  public int getLineNumber() {
    return lineNumber;
  }

  /** Returns whether the current message's tags, if it has any, equal those of an earlier line. */
  public boolean repeatsTags() {
    return repeatsTags;
  }

  public int getLineStart() {
    return lineStart;
  }

  /** Returns the index of the line feed after the current line, unless that was declined. */
  public int getLineEnd() {
    return lineEnd;
  }

  /** Returns the byte at the new position; a line feed at the end of the body. */
  private int skipWhitespace() {
    for (; position < end; position++) {
      byte next = body[position];
      if (next != ' ' && next != '\t' && next != '\r') {
        return next;
      }
    }
    return '\n';
  }

  private boolean scanObject(MessageFields fields) {
    fields.clear();
    unescapedLength = 0;
    int seenMask = 0;
    int separator;
    do {
      position++;
      int field = skipWhitespace() == '"' ? scanName() : DECLINED;
      if (field == DECLINED || (seenMask & (1 << field)) != 0 || skipWhitespace() != ':') {
        return false;
      }
      seenMask |= field == UNKNOWN_FIELD ? 0 : 1 << field;
      position++;
      if (!(field == TAGS ? scanTags(fields.tags) : scanValue(field, fields))) {
        return false;
      }
      separator = skipWhitespace();
    } while (separator == ',');
    position++;
    return separator == '}' && fields.match.getLength() > 0 && fields.text.isPresent();
  }

  private int scanName() {
    position++;
    long word = ByteSearch.readWord(body, position, end);
    for (int field = 0; field < UNKNOWN_FIELD; field++) {
      int unusedBytes = Long.numberOfLeadingZeros(NAME_WORDS[field]) / Byte.SIZE;
      if (((word ^ NAME_WORDS[field]) << (unusedBytes * Byte.SIZE)) == 0) {
        position += Long.BYTES - unusedBytes;
        return field;
      }
    }
    int start = position;
    while (position < end && isNameByte(body[position])) {
      position++;
    }
    int length = position - start;
    if (position == end || body[position++] != '"' || length > MAX_NAME_BYTES) {
      return DECLINED;
    }
    // A misspelled "tags" matters only with an object, which is declined anyway.
    for (int field = 0; field < TAGS; field++) {
      String name = FIELD_NAMES[field];
      if (name.length() == length && equalsIgnoringCase(name, start)) {
        return DECLINED;
      }
    }
    return UNKNOWN_FIELD;
  }

  private static boolean isNameByte(byte next) {
    return next > ' ' && next != '"' && next != '\\';
  }

  private boolean equalsIgnoringCase(String name, int start) {
    for (int index = 0; index < name.length(); index++) {
      if (Character.toLowerCase(body[start + index]) != name.charAt(index)) {
        return false;
      }
    }
    return true;
  }

  private boolean skipBytes(byte[] expected) {
    if (expected.length > end - position) {
      return false;
    }
    for (int index = 0; index < expected.length; index++) {
      if (body[position + index] != expected[index]) {
        return false;
      }
    }
    position += expected.length;
    return true;
  }

  private boolean scanValue(int field, MessageFields fields) {
    Utf8Slice target =
        switch (field) {
          case MATCH -> fields.match;
          case PLAYER -> fields.player;
          case TEXT -> fields.text;
          case ID -> fields.id;
          case LANGUAGE -> fields.language;
          default -> ignoredValue;
        };
    int first = skipWhitespace();
    if (first == '"') {
      return field != TIME && scanString(target);
    } else if (first == '-' || (first >= '0' && first <= '9')) {
      int start = position;
      long value = scanInteger();
      target.set(body, start, position - start);
      fields.timeMs = field == TIME ? value : fields.timeMs;
      return field != TEXT && value != Long.MIN_VALUE;
    }
    return skipBytes(NULL) || (field == UNKNOWN_FIELD && (skipBytes(TRUE) || skipBytes(FALSE)));
  }

  private boolean scanTags(Utf8Slice target) {
    if (skipWhitespace() != '{') {
      return skipBytes(NULL);
    }
    if (tagCache == null && lineNumber >= MIN_LINES_FOR_TAG_CACHE) {
      tagCache = new JsonTagCache(body, end);
    }
    int cachedEnd = tagCache == null ? -1 : tagCache.findTags(position, target);
    repeatsTags = cachedEnd >= 0;
    if (repeatsTags) {
      position = cachedEnd;
    } else if (!scanTagObject(target)) {
      return false;
    } else if (tagCache != null) {
      tagCache.addTags(position, target);
    }
    return true;
  }

  private boolean scanTagObject(Utf8Slice target) {
    position++;
    tags.reset();
    int separator = skipWhitespace();
    for (int count = 0; separator != '}'; count++) {
      position += count == 0 ? 0 : 1;
      if (count == Tags.MAX_COUNT
          || (count > 0 && separator != ',')
          || !scanTagString(tagName)
          || skipWhitespace() != ':') {
        return false;
      }
      position++;
      if (!scanTagString(tagValue)) {
        return false;
      }
      tags.addTag(tagName, tagValue);
      separator = skipWhitespace();
    }
    position++;
    tags.exportTags(target);
    return true;
  }

  private boolean scanTagString(Utf8Slice target) {
    return skipWhitespace() == '"' && scanString(target) && target.getLength() <= maxLineBytes;
  }

  /** Returns {@code Long.MIN_VALUE} to decline. The caller declines a fraction or an exponent. */
  private long scanInteger() {
    boolean isNegative = body[position] == '-';
    position += isNegative ? 1 : 0;
    int start = position;
    long value = 0;
    for (; position < end && body[position] >= '0' && body[position] <= '9'; position++) {
      value = 10 * value + (body[position] - '0');
    }
    int digitCount = position - start;
    if (digitCount == 0
        || digitCount > MAX_DIGITS
        || (body[start] == '0' && (digitCount > 1 || isNegative))) {
      return Long.MIN_VALUE;
    }
    return isNegative ? -value : value;
  }

  private boolean scanString(Utf8Slice target) {
    int start = position + 1;
    boolean hasEscape = false;
    for (int index = start; ; ) {
      index = ByteSearch.findJsonSpecialOrNonAscii(body, index, end);
      byte next = index < end ? body[index] : 0;
      if (next == '"') {
        position = index + 1;
        target.set(body, start, index - start);
        return !hasEscape || (index - start <= maxLineBytes && unescapeString(target));
      }
      hasEscape |= next == '\\';
      int length =
          next == '\\' ? 2 : next < 0 ? Utf8Sequences.measureSequence(body, index, end) : 0;
      if (length == 0) {
        return false;
      }
      index += length;
    }
  }

  /** No escape is shorter than the UTF-8 that it stands for. */
  private boolean unescapeString(Utf8Slice string) {
    if (string.getLength() > unescaped.length - unescapedLength) {
      // Earlier fields of this message keep pointing into the old array.
      unescaped = new byte[2 * (unescapedLength + string.getLength())];
      unescapedLength = 0;
    }
    int stringEnd = string.getOffset() + string.getLength();
    int outputEnd = unescapedLength;
    for (int index = string.getOffset(); index < stringEnd; ) {
      int backslash = ByteSearch.findJsonSpecialByte(body, index, stringEnd);
      System.arraycopy(body, index, unescaped, outputEnd, backslash - index);
      outputEnd += backslash - index;
      if (backslash == stringEnd) {
        break;
      }
      int codePoint = decodeEscape(backslash, stringEnd);
      index = backslash + (body[backslash + 1] == 'u' ? 6 : 2);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        int low = decodeEscape(index, stringEnd);
        codePoint =
            low != DECLINED && Character.isSurrogatePair((char) codePoint, (char) low)
                ? Character.toCodePoint((char) codePoint, (char) low)
                : DECLINED;
        index += 6;
      }
      if (codePoint == DECLINED) {
        return false;
      }
      outputEnd = Utf8Sequences.writeCodePoint(codePoint, unescaped, outputEnd);
    }
    string.set(unescaped, unescapedLength, outputEnd - unescapedLength);
    unescapedLength = outputEnd;
    return true;
  }

  /** Returns the UTF-16 code unit of the escape at {@code index}, or {@link #DECLINED}. */
  private int decodeEscape(int index, int stringEnd) {
    if (index + 2 > stringEnd || body[index] != '\\') {
      return DECLINED;
    }
    return switch (body[index + 1]) {
      case '"', '\\', '/' -> body[index + 1];
      case 'b' -> '\b';
      case 'f' -> '\f';
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      case 'u' -> index + 6 <= stringEnd ? parseHexDigits(index + 2) : DECLINED;
      default -> DECLINED;
    };
  }

  private int parseHexDigits(int start) {
    int value = 0;
    for (int index = start; index < start + 4; index++) {
      // An invalid digit is -1, which keeps the value negative.
      value = (value << 4) | Character.digit(body[index] & 0xFF, 16);
    }
    return Math.max(DECLINED, value);
  }
}
