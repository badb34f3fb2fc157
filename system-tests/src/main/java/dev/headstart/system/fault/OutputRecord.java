package dev.headstart.system.fault;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadFeature;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * One line of GET /v1/scores or /v1/corrections. An absent {@code score} or {@code keyScore} is
 * NaN, and an absent string is "".
 */
record OutputRecord(
    int shard,
    long offset,
    long receivedMs,
    String match,
    String player,
    String id,
    String text,
    String language,
    List<Map.Entry<String, String>> tags,
    double score,
    boolean hasError,
    boolean retrying,
    boolean hasModel,
    long keySequence,
    double keyScore) {
  /** The {@code receivedMs} of a record that a release before 0.3 received. */
  static final long NO_TIME = -1;

  private static final JsonFactory JSON_FACTORY =
      JsonFactory.builder().enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER).build();

  static OutputRecord parseLine(byte[] buffer, int start, int length) throws IOException {
    int shard = -1;
    long offset = -1;
    long receivedMs = NO_TIME;
    String match = "";
    String player = "";
    String id = "";
    String text = "";
    String language = "";
    List<Map.Entry<String, String>> tags = List.of();
    boolean retrying = false;
    double score = Double.NaN;
    boolean hasError = false;
    boolean hasModel = false;
    long keySequence = -1;
    double keyScore = Double.NaN;
    try (JsonParser parser = JSON_FACTORY.createParser(buffer, start, length)) {
      parser.nextToken();
      for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
        parser.nextToken();
        switch (field) {
          case "shard" -> shard = parser.getIntValue();
          case "offset" -> offset = parser.getLongValue();
          case "received_ms" -> receivedMs = parser.getLongValue();
          case "match" -> match = parser.getText();
          case "player" -> player = parser.getText();
          case "id" -> id = parser.getText();
          case "text" -> text = parser.getText();
          case "lang" -> language = parser.getText();
          case "tags" -> tags = parseTags(parser);
          case "retrying" -> retrying = parser.getBooleanValue();
          case "score" -> score = parser.getDoubleValue();
          case "error" -> hasError = true;
          case "model" -> hasModel = true;
          case "key_sequence" -> keySequence = parser.getLongValue();
          case "key_score" -> keyScore = parser.getDoubleValue();
          default -> parser.skipChildren();
        }
      }
    }
    return new OutputRecord(
        shard,
        offset,
        receivedMs,
        match,
        player,
        id,
        text,
        language,
        tags,
        score,
        hasError,
        retrying,
        hasModel,
        keySequence,
        keyScore);
  }

  private static List<Map.Entry<String, String>> parseTags(JsonParser parser) throws IOException {
    List<Map.Entry<String, String>> tags = new ArrayList<>();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      tags.add(Map.entry(name, parser.getText()));
    }
    return tags;
  }
}
