package dev.headstart.broker.ingress;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.Json;
import dev.headstart.core.codec.ByteSearch;
import dev.headstart.core.config.LimitsConfig;
import dev.headstart.core.message.Identifiers;
import dev.headstart.core.message.KeyRules;
import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.message.MessageFields;
import dev.headstart.core.message.TagChecker;
import dev.headstart.core.message.TagWriter;
import dev.headstart.core.message.Utf8Slice;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetEncoder;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Parses and validates any JSON Lines, a message at a time. Not thread-safe.
 *
 * <p>Jackson checks the syntax of every token, but decodes only the strings that hold an escape
 * sequence. Any other string is used where it lies in the body (journal/ingress-parsing.md).
 */
final class MessageReader implements Closeable {
  private static final List<String> FIELD_NAMES =
      List.of("match", "player", "text", "id", "time_ms", "lang", "tags");
  private static final double MAX_EXACT_DOUBLE = 0x1p53;
  private static final int MAX_UTF8_BYTES_PER_CHAR = 3;

  /** Its line number counts from the start of the parser's input, not from that of the request. */
  private static final Pattern PARSER_LOCATION = Pattern.compile(" \\([\\w ]+ at \\[Source: .*");

  private static final StreamReadConstraints CONSTRAINTS =
      StreamReadConstraints.builder().maxNameLength(256).build();

  private final CharsetEncoder encoder = UTF_8.newEncoder();
  private final LineValidator.ValidPrefix validPrefix;
  private final byte[] body;
  private final JsonParser parser;
  private final long maxIdentifierBytes;
  private final KeyRules keyRules;
  private final TagChecker tagChecker;
  private final TagWriter tags = new TagWriter();
  private final Utf8Slice tagName = new Utf8Slice();
  private final Utf8Slice tagValue = new Utf8Slice();
  private ByteBuffer fieldBytes = ByteBuffer.allocate(2048);
  private int lineNumber;

  /** The index of the LF that ends the current line. Jackson's line numbers also count a CR. */
  private int lineEnd = -1;

  /** The index after the last message. */
  private int messageEnd;

  MessageReader(byte[] body, int firstLineNumber, LimitsConfig limits, KeyRules keyRules)
      throws IOException {
    lineNumber = firstLineNumber - 1;
    this.keyRules = keyRules;
    validPrefix = LineValidator.validateLines(body, firstLineNumber, limits.maxLineSize().bytes());
    this.body = validPrefix.bytes();
    // A factory's parsers share a table of field names, which similar names can overflow.
    parser =
        JsonFactory.builder()
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
            .streamReadConstraints(CONSTRAINTS)
            .build()
            .createParser(this.body, 0, validPrefix.length());
    maxIdentifierBytes = limits.maxIdentifierSize().bytes();
    tagChecker = new TagChecker(maxIdentifierBytes);
  }

  /**
   * Reads the next message into {@code fields}, or returns false at the end of the body.
   *
   * @throws InvalidLineException at the first invalid line
   */
  boolean readMessage(MessageFields fields) throws IOException {
    int start = skipWhitespace(messageEnd);
    if (start == validPrefix.length()) {
      if (validPrefix.error() != null) {
        throw validPrefix.error();
      }
      return false;
    }
    boolean startsLine = start > lineEnd;
    for (; start > lineEnd; lineNumber++) {
      lineEnd = ByteSearch.findNewline(body, lineEnd + 1, validPrefix.length());
    }
    try {
      JsonToken first = parser.nextToken();
      if (!startsLine) {
        throw createError(
            "more than one JSON value; end each message with LF or CRLF (with curl, use"
                + " --data-binary, because --data removes line ends)");
      }
      if (first != JsonToken.START_OBJECT) {
        throw createError("expected one JSON object per line, found " + Json.describeToken(first));
      }
      readFields(fields);
      // Any further value on this line throws, so that no part of an invalid line is returned.
      return skipWhitespace(messageEnd) >= lineEnd || readMessage(fields);
    } catch (JsonProcessingException e) {
      throw createError(
          "invalid JSON: " + PARSER_LOCATION.matcher(e.getOriginalMessage()).replaceFirst(""));
    } catch (InvalidInputException e) {
      throw createError(String.valueOf(e.getMessage()));
    }
  }

  int getLineNumber() {
    return lineNumber;
  }

  @Override
  public void close() throws IOException {
    parser.close();
  }

  private int skipWhitespace(int start) {
    int index = start;
    while (index < validPrefix.length()
        && (body[index] == '\n'
            || body[index] == '\r'
            || body[index] == ' '
            || body[index] == '\t')) {
      index++;
    }
    return index;
  }

  private void readFields(MessageFields fields) throws IOException {
    fields.clear();
    fieldBytes.clear();
    int seenMask = 0;
    int wrongCaseMask = 0;
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      JsonToken value = parser.nextToken();
      int fieldBit = getFieldBit(name);
      if ((seenMask & fieldBit) != 0) {
        throw createFieldError(name, "occurs twice");
      }
      seenMask |= fieldBit;
      if (value == JsonToken.VALUE_NULL) {
        continue;
      }
      switch (name) {
        case "match" ->
            keyRules.normalizeAndCheckSize(
                name, readIdentifier(name, fields.match), maxIdentifierBytes);
        case "player" ->
            keyRules.normalizeAndCheckSize(
                name, readIdentifier(name, fields.player), maxIdentifierBytes);
        case "id" ->
            Identifiers.checkSize(name, readIdentifier(name, fields.id), maxIdentifierBytes);
        case "lang" ->
            Identifiers.checkSize(name, readIdentifier(name, fields.language), maxIdentifierBytes);
        case "tags" -> readTags(fields.tags);
        case "text" -> readText(fields.text);
        case "time_ms" -> fields.timeMs = readTime();
        default -> {
          String intendedName = name.strip().toLowerCase(Locale.ROOT);
          // Log shippers add a string or an array named "TAGS".
          if (!intendedName.equals("tags") || value == JsonToken.START_OBJECT) {
            wrongCaseMask |= getFieldBit(intendedName);
          }
          parser.skipChildren();
        }
      }
    }
    requireSameLine();
    checkRequiredFields(fields, wrongCaseMask & ~seenMask);
  }

  /** Unknown fields are ignored, but ignoring "Player" would silently change the key. */
  private void checkRequiredFields(MessageFields fields, int misspelledMask) {
    if (misspelledMask != 0) {
      throw createFieldError(
          FIELD_NAMES.get(Integer.numberOfTrailingZeros(misspelledMask)),
          "must be spelled in lower case and without spaces");
    }
    if (fields.match.getLength() == 0) {
      throw createFieldError("match", "is required and must not be empty");
    }
    if (!fields.text.isPresent()) {
      throw createFieldError("text", "is required");
    }
  }

  private Utf8Slice readIdentifier(String name, Utf8Slice target) throws IOException {
    JsonToken token = parser.currentToken();
    if (token == JsonToken.VALUE_STRING) {
      readString(name, target);
    } else if (token == JsonToken.VALUE_NUMBER_INT) {
      encodeField(name, wrapTokenText(), target);
    } else {
      encodeField(
          name, CharBuffer.wrap(keyRules.parseIdentifier(name, token, parser.getText())), target);
    }
    return target;
  }

  /**
   * A tag whose value is null is absent, like any other field. An array is ignored, because
   * Logstash and Filebeat add one of this name to their events.
   */
  private void readTags(Utf8Slice target) throws IOException {
    if (parser.isExpectedStartArrayToken()) {
      parser.skipChildren();
      return;
    }
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      throw createFieldError(
          "tags",
          "must be an object of strings, such as {\"team\": \"home\"}, found "
              + Json.describeToken(parser.currentToken()));
    }
    tags.reset();
    tagChecker.reset();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      JsonToken value = parser.nextToken();
      if (value == JsonToken.VALUE_STRING) {
        encodeField("tags", CharBuffer.wrap(name), tagName);
        readString("tags", tagValue);
        tagChecker.checkTag(tagName, tagValue);
        tags.addTag(tagName, tagValue);
      } else if (value != JsonToken.VALUE_NULL) {
        throw createFieldError(
            "tags." + name, "must be a string, found " + Json.describeToken(value));
      }
    }
    tags.exportTags(target);
  }

  private void readText(Utf8Slice target) throws IOException {
    if (parser.currentToken() != JsonToken.VALUE_STRING) {
      throw createFieldError(
          "text", "must be a string, found " + Json.describeToken(parser.currentToken()));
    }
    readString("text", target);
  }

  private void readString(String name, Utf8Slice target) throws IOException {
    int start = (int) parser.currentTokenLocation().getByteOffset() + 1;
    int end = ByteSearch.findJsonSpecialByte(body, start, body.length);
    if (end < body.length && body[end] == '"') {
      target.set(body, start, end - start);
    } else {
      encodeField(name, wrapTokenText(), target);
    }
  }

  private long readTime() throws IOException {
    JsonToken token = parser.currentToken();
    if (token == JsonToken.VALUE_NUMBER_INT
        && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER
        && parser.getLongValue() != MessageBlockWriter.NO_TIME) {
      return parser.getLongValue();
    }
    if (token == JsonToken.VALUE_NUMBER_FLOAT) {
      double value = parser.getDoubleValue();
      if (value == Math.rint(value) && Math.abs(value) < MAX_EXACT_DOUBLE) {
        return (long) value;
      }
    }
    throw createFieldError(
        "time_ms",
        "must be a 64-bit integer, found "
            + (token.isNumeric() ? parser.getText() : Json.describeToken(token)));
  }

  private CharBuffer wrapTokenText() throws IOException {
    return CharBuffer.wrap(
        parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength());
  }

  private void encodeField(String name, CharBuffer characters, Utf8Slice target) {
    int maxBytes = characters.remaining() * MAX_UTF8_BYTES_PER_CHAR;
    if (fieldBytes.remaining() < maxBytes) {
      // Earlier fields of this message keep pointing into the old array.
      fieldBytes = ByteBuffer.allocate(fieldBytes.capacity() + maxBytes);
    }
    int start = fieldBytes.position();
    if (encoder.encode(characters, fieldBytes, true).isError()) {
      throw createFieldError(name, "has an unpaired surrogate escape, which UTF-8 cannot encode");
    }
    target.set(fieldBytes.array(), fieldBytes.arrayOffset() + start, fieldBytes.position() - start);
  }

  private void requireSameLine() {
    messageEnd = (int) parser.currentLocation().getByteOffset();
    if (messageEnd > lineEnd) {
      throw createLineEndError();
    }
  }

  private InvalidLineException createFieldError(String name, String problem) {
    return createError("field \"" + name + "\" " + problem);
  }

  /** Whatever follows a line's end is no part of its error. */
  private InvalidLineException createError(String problem) {
    return !parser.getParsingContext().inRoot()
            && parser.currentLocation().getByteOffset() > lineEnd
        ? createLineEndError()
        : new InvalidLineException(400, lineNumber, problem);
  }

  private InvalidLineException createLineEndError() {
    return new InvalidLineException(
        400,
        lineNumber,
        "invalid JSON: the object does not end on this line; send one complete object per line");
  }

  private static int getFieldBit(String name) {
    int index = FIELD_NAMES.indexOf(name);
    return index < 0 ? 0 : 1 << index;
  }
}
