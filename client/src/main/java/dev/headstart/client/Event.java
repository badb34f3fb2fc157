package dev.headstart.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * One match event.
 *
 * @param event a name that the cluster accepts, such as {@code goal}
 * @param id the feed's identifier; the cluster drops a later event with the same match, name and id
 * @param timeMs when it happened, in Unix milliseconds; an event that is older than {@code
 *     autoscaler.max_lead} raises no alert
 */
public record Event(
    String match,
    String event,
    @Nullable String player,
    @Nullable String id,
    @Nullable Long timeMs) {
  public static Event of(String match, String event, @Nullable String player) {
    return new Event(match, event, player, null, null);
  }

  /** The cluster ignores a second request with the same {@code requestId}. */
  byte[] encodeJson(long requestId) throws IOException {
    ObjectNode json =
        Response.MAPPER
            .createObjectNode()
            .put("match", match)
            .put("event", event)
            .put("player", player)
            .put("id", id)
            .put("time_ms", timeMs)
            .put("headstart_request_id", requestId);
    return Response.MAPPER.writeValueAsBytes(json.removeNulls());
  }
}
