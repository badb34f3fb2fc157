package dev.headstart.broker.control;

import static dev.headstart.broker.http.ApiRequest.requireField;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.headstart.broker.control.state.ControlEntry;
import dev.headstart.broker.control.state.RecordedEvent;
import dev.headstart.broker.http.AccessRole;
import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.HttpRouter;
import dev.headstart.core.Json;
import dev.headstart.core.message.MatchEvent;
import dev.headstart.core.message.MatchEventType;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** {@code POST /v1/events}. Events bypass admission, and are replicated before the 200. */
final class EventRoute {
  private static final Logger LOG = LoggerFactory.getLogger(EventRoute.class);
  static final int MAX_IDENTIFIER_LENGTH = 256;

  /** Event feeds and trace lines carry further fields, which are ignored. */
  @JsonIgnoreProperties(ignoreUnknown = true)
  private record Body(@Nullable String match, @Nullable String event, @Nullable String player) {}

  private EventRoute() {}

  static void registerRoute(HttpRouter router, ControlClient client) {
    router.addRoute(
        "POST",
        "/v1/events",
        AccessRole.PRODUCE,
        request -> {
          MatchEvent event = parseEvent(request);
          return client
              .appendRequest(
                  new ControlEntry.AddEvent(
                      ControlClient.createRequestId(),
                      new RecordedEvent(System.currentTimeMillis(), event)))
              .thenApply(
                  committed -> {
                    LOG.info(
                        "Recorded event {}",
                        new String(Json.encode(event), StandardCharsets.UTF_8));
                    return ApiResponse.ofJson(Map.of("accepted", 1));
                  });
        });
  }

  private static MatchEvent parseEvent(ApiRequest request) {
    Body body = request.parseJsonBody(Body.class);
    String match = requireField("match", "".equals(body.match()) ? null : body.match());
    String event = requireField("event", body.event());
    checkLength("match", match);
    checkLength("player", body.player());
    return new MatchEvent(match, MatchEventType.parse(event), body.player());
  }

  private static void checkLength(String field, @Nullable String value) {
    if (value != null && value.length() > MAX_IDENTIFIER_LENGTH) {
      throw new ApiException(
          400, "field \"" + field + "\" is longer than " + MAX_IDENTIFIER_LENGTH + " characters");
    }
  }
}
