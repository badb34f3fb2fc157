package dev.headstart.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.headstart.core.message.Tags;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One fan message. Its key is (match, player); {@code id} and {@code timeMs} are only echoed.
 * {@code lang} is echoed and passed to the scorer. Up to eight {@code tags} are echoed, and those
 * in the setting {@code series.tags} have series.
 */
public record Message(
    String match,
    @Nullable String player,
    String text,
    @Nullable String id,
    @Nullable Long timeMs,
    @Nullable String lang,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> tags) {

  public Message {
    tags = Tags.copyMap(tags);
  }

  /** Creates a message without tags. */
  public Message(
      String match,
      @Nullable String player,
      String text,
      @Nullable String id,
      @Nullable Long timeMs,
      @Nullable String lang) {
    this(match, player, text, id, timeMs, lang, Map.of());
  }

  public Message(
      String match,
      @Nullable String player,
      String text,
      @Nullable String id,
      @Nullable Long timeMs) {
    this(match, player, text, id, timeMs, null);
  }

  public static Message of(String match, @Nullable String player, String text) {
    return new Message(match, player, text, null, null);
  }

  public Message withTags(Map<String, String> newTags) {
    return new Message(match, player, text, id, timeMs, lang, newTags);
  }

  byte[] encodeJson() throws IOException {
    ObjectNode json =
        Response.MAPPER
            .createObjectNode()
            .put("match", match)
            .put("player", player)
            .put("text", text)
            .put("id", id)
            .put("time_ms", timeMs)
            .put("lang", lang);
    if (!tags.isEmpty()) {
      tags.forEach(json.putObject("tags")::put);
    }
    return Response.MAPPER.writeValueAsBytes(json.removeNulls());
  }
}
