package dev.headstart.workload.trace;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.Json;
import dev.headstart.core.io.GzipStreams;
import dev.headstart.core.io.UserFiles;
import dev.headstart.core.message.Identifiers;
import dev.headstart.core.message.Tags;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Streams a JSON Lines trace, plain or gzip. It accepts a byte order mark, CRLF, blank lines, any
 * letter case in field and event names, numeric identifiers and unknown fields. Every other
 * deviation raises an {@link InvalidInputException} that names the line. Not thread-safe.
 */
public final class TraceReader implements LineSource {
  /** The largest {@code time_ms}: 48 hours. A report has one row per second. */
  public static final long MAX_TIME_MS = 48L * 3600 * 1000;

  private static final int MAX_TEXT_COUNT = 200_000;
  private static final double MAX_WEIGHT = 1e10;
  private static final int BUFFER_BYTES = 1 << 16;
  private static final JsonFactory JSON_FACTORY = new JsonFactory();

  private final Path file;
  private final JsonParser parser;
  private long previousTimeMs;
  private int lineNumber;

  private TraceReader(Path file, JsonParser parser) {
    this.file = file;
    this.parser = parser;
  }

  public static TraceReader open(Path file) {
    if (!Files.isRegularFile(file)) {
      throw new InvalidInputException(
          "trace " + file + (Files.exists(file) ? " is not a regular file" : " does not exist"));
    }
    try {
      return new TraceReader(file, JSON_FACTORY.createParser(openDecompressed(file)));
    } catch (IOException e) {
      throw UserFiles.createReadError(file, e);
    }
  }

  static InputStream openDecompressed(Path file) throws IOException {
    InputStream input = new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES);
    try {
      input.mark(2);
      int magic = input.read() | (input.read() << 8);
      input.reset();
      return magic == GZIPInputStream.GZIP_MAGIC
          ? new BufferedInputStream(GzipStreams.openDecompressor(input), BUFFER_BYTES)
          : input;
    } catch (IOException e) {
      input.close();
      throw e;
    }
  }

  /** Returns the texts of the first 200,000 message lines of {@code trace}, which must have one. */
  public static List<String> readTexts(Path trace) {
    List<String> texts = new ArrayList<>();
    try (TraceReader reader = open(trace)) {
      for (TraceLine line = reader.readLine();
          line != null && texts.size() < MAX_TEXT_COUNT;
          line = reader.readLine()) {
        if (line instanceof MessageLine message) {
          texts.add(message.text());
        }
      }
    }
    if (texts.isEmpty()) {
      throw new InvalidInputException(trace + " has no message lines to take texts from");
    }
    return texts;
  }

  @Override
  public @Nullable TraceLine readLine() {
    boolean insideObject = false;
    try {
      JsonToken token = parser.nextToken();
      if (token == null) {
        return null;
      }
      lineNumber = parser.currentTokenLocation().getLineNr();
      if (token != JsonToken.START_OBJECT) {
        throw createError("expected one JSON object per line, found " + parser.getText());
      }
      insideObject = true;
      return parseObject();
    } catch (JsonProcessingException e) {
      if (!insideObject) {
        lineNumber = parser.currentLocation().getLineNr();
      }
      throw createError("invalid JSON: " + e.getOriginalMessage());
    } catch (IOException e) {
      throw new InvalidInputException(
          "cannot read trace " + file + " after line " + lineNumber + ": " + e.getMessage(), e);
    }
  }

  private TraceLine parseObject() throws IOException {
    long timeMs = -1;
    double weight = 1;
    String match = "";
    String player = "";
    String text = null;
    String event = null;
    String lang = null;
    Map<String, String> tags = Map.of();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      if (parser.nextToken() == JsonToken.VALUE_NULL) {
        continue;
      }
      switch (name.toLowerCase(Locale.ROOT)) {
        case "time_ms" ->
            timeMs =
                (long) parseNumber("time_ms (from the start of the trace)", (double) MAX_TIME_MS);
        case "weight" -> weight = parseNumber(name, MAX_WEIGHT);
        case "match" -> match = parseIdentifier(name);
        case "player" -> player = parseIdentifier(name);
        case "text" -> text = parseString(name);
        case "event" -> event = parseString(name);
        case "lang" -> lang = parseIdentifier(name);
        case "tags" -> tags = parseTags();
        default -> parser.skipChildren();
      }
    }
    checkTime(timeMs);
    if (match.isEmpty()) {
      throw createError("match is missing or empty");
    }
    if (event != null) {
      return new EventLine(timeMs, match, player, event);
    }
    if (text == null) {
      throw createError("a line needs either text or event");
    }
    return new MessageLine(timeMs, match, player, text, weight, lang, tags);
  }

  private Map<String, String> parseTags() throws IOException {
    if (parser.isExpectedStartArrayToken()) {
      // The brokers also ignore an array, which log shippers add.
      parser.skipChildren();
      return Map.of();
    }
    if (!parser.isExpectedStartObjectToken()) {
      throw createError(
          "tags must be an object of strings, found " + Json.describeToken(parser.currentToken()));
    }
    Map<String, String> tags = new LinkedHashMap<>(4);
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      if (parser.nextToken() != JsonToken.VALUE_NULL) {
        tags.put(name, parseString("tags." + name));
      }
    }
    try {
      Tags.checkMap(tags);
    } catch (InvalidInputException e) {
      throw createError(String.valueOf(e.getMessage()));
    }
    return Collections.unmodifiableMap(tags);
  }

  private void checkTime(long timeMs) {
    if (timeMs < 0) {
      throw createError("time_ms is missing");
    }
    if (timeMs < previousTimeMs) {
      throw createError(
          "time_ms %d is below the previous line's %d; the trace must be sorted by time_ms"
              .formatted(timeMs, previousTimeMs));
    }
    previousTimeMs = timeMs;
  }

  private double parseNumber(String field, double maximum) throws IOException {
    if (!parser.currentToken().isNumeric()) {
      throw createError(field + " must be a JSON number, found \"" + parser.getText() + "\"");
    }
    double value = parser.getDoubleValue();
    if (value < 0 || value > maximum) {
      throw createError(
          "%s must be between 0 and %.0f, found %s".formatted(field, maximum, parser.getText()));
    }
    return value;
  }

  private String parseIdentifier(String field) throws IOException {
    return parser.currentToken().isNumeric()
        ? Identifiers.parseIdentifier(field, parser.currentToken(), parser.getText())
        : Identifiers.normalize(parseString(field));
  }

  private String parseString(String field) throws IOException {
    if (parser.currentToken() != JsonToken.VALUE_STRING) {
      throw createError(field + " must be a string, found " + parser.getText());
    }
    return parser.getText();
  }

  private InvalidInputException createError(String cause) {
    return new InvalidInputException(file + ", line " + lineNumber + ": " + cause);
  }

  @Override
  public void close() {
    try {
      parser.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
