package dev.headstart.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * One fan message. Its key is (match, player); {@code id} and {@code timeMs} are only echoed.
 * {@code lang} is echoed and passed to the scorer.
 */
public record Message(
    String match,
    @Nullable String player,
    String text,
    @Nullable String id,
    @Nullable Long timeMs,
    @Nullable String lang) {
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
    return Response.MAPPER.writeValueAsBytes(json.removeNulls());
  }
}
