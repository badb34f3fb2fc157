package dev.headstart.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadFeature;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a JSON Lines stream of scores. Only complete lines are decoded, so a connection that
 * breaks in mid-line yields no partial record. Not thread-safe.
 */
final class ScoreDecoder implements StreamDecoder {
  private static final int MAX_LINE_BYTES = 8 << 20;

  /** Tag names are producers' strings, whose collisions must not fail the stream. */
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
          .build();

  private final ByteSource source;
  private byte[] buffer = new byte[128 << 10];
  private int bufferedCount;
  private ScorePosition position = new ScorePosition();

  ScoreDecoder(ByteSource source) {
    this.source = source;
  }

  @Override
  public ScorePosition getPosition() {
    return position;
  }

  @Override
  public @Nullable List<ScoredMessage> readMessages() throws IOException {
    if (bufferedCount == buffer.length) {
      if (bufferedCount >= MAX_LINE_BYTES) {
        throw new IOException("a line of the scores stream exceeds " + MAX_LINE_BYTES + " bytes");
      }
      buffer = Arrays.copyOf(buffer, 2 * buffer.length);
    }
    int readCount = source.readBytes(buffer, bufferedCount, buffer.length - bufferedCount);
    if (readCount < 0) {
      if (bufferedCount > 0) {
        throw new EOFException("the scores stream ended in mid-line");
      }
      return null;
    }
    bufferedCount += readCount;
    int end = bufferedCount;
    while (end > 0 && buffer[end - 1] != '\n') {
      end--;
    }
    List<ScoredMessage> messages = new ArrayList<>(end / 128);
    try (JsonParser parser = FACTORY.createParser(buffer, 0, end)) {
      while (parser.nextToken() != null) {
        parseLine(parser, messages);
      }
    }
    bufferedCount -= end;
    System.arraycopy(buffer, end, buffer, 0, bufferedCount);
    return messages;
  }

  private static Map<String, String> parseTags(JsonParser parser) throws IOException {
    if (!parser.isExpectedStartObjectToken()) {
      throw new JsonParseException(parser, "a record's tags must be an object");
    }
    Map<String, String> tags = new LinkedHashMap<>(4);
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      String value = parser.nextTextValue();
      if (value == null) {
        throw new JsonParseException(parser, "the values of a record's tags must be strings");
      }
      tags.put(name, value);
    }
    return Collections.unmodifiableMap(tags);
  }

  private void parseLine(JsonParser parser, List<ScoredMessage> messages) throws IOException {
    String positionText = null;
    String resumeFrom = null;
    int shard = -1;
    long offset = -1;
    long keySequence = -1;
    String match = null;
    String player = null;
    String id = null;
    String text = null;
    String error = null;
    String model = null;
    String lang = null;
    Map<String, String> tags = Map.of();
    Long receivedMs = null;
    Long timeMs = null;
    Float score = null;
    Double keyScore = null;
    boolean retrying = false;
    boolean unreadable = false;
    boolean lost = false;
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      switch (name) {
        case "shard" -> shard = parser.getIntValue();
        case "offset" -> offset = parser.getLongValue();
        case "match" -> match = parser.getValueAsString();
        case "player" -> player = parser.getValueAsString();
        case "id" -> id = parser.getValueAsString();
        case "time_ms" -> timeMs = parser.getLongValue();
        case "received_ms" -> receivedMs = parser.getLongValue();
        case "model" -> model = parser.getValueAsString();
        case "lang" -> lang = parser.getValueAsString();
        case "tags" -> tags = parseTags(parser);
        case "text" -> text = parser.getValueAsString();
        case "score" -> score = parser.getFloatValue();
        case "error" -> error = parser.getValueAsString();
        case "retrying" -> retrying = parser.getValueAsBoolean();
        case "unreadable" -> unreadable = parser.getValueAsBoolean();
        case "lost" -> lost = parser.getValueAsBoolean();
        case "key_sequence" -> keySequence = parser.getLongValue();
        case "key_score" -> keyScore = parser.getDoubleValue();
        case "position" -> positionText = parser.getValueAsString();
        case "resume_from" -> resumeFrom = parser.getValueAsString();
        default -> {}
      }
      parser.skipChildren();
    }
    if (positionText != null) {
      position = ScorePosition.parse(resumeFrom != null ? resumeFrom : positionText);
      return;
    }
    if (shard < 0 || offset < 0 || keySequence < 0 || match == null || text == null) {
      throw new JsonParseException(
          parser, "a record needs shard, offset, match, text and key_sequence");
    }
    messages.add(
        new ScoredMessage(
            shard,
            offset,
            match,
            player,
            id,
            timeMs,
            text,
            score,
            error,
            keySequence,
            keyScore,
            receivedMs,
            model,
            lang,
            tags,
            retrying,
            unreadable,
            lost));
  }
}
