package dev.headstart.broker.control;

import static dev.headstart.broker.http.ApiRequest.requireField;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.databind.JsonNode;
import dev.headstart.broker.control.state.ControlEntry;
import dev.headstart.broker.control.state.RecordedEvent;
import dev.headstart.broker.http.AccessRole;
import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.HttpRouter;
import dev.headstart.core.Json;
import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.message.MatchEvent;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** {@code POST /v1/events}. Events bypass admission, and are replicated before the 200. */
final class EventRoute {
  private static final Logger LOG = LoggerFactory.getLogger(EventRoute.class);
  // Characters that an identifier may have even if limits.max_identifier_size is lower.
  private static final long MIN_LENGTH_LIMIT = 256;
  // A smaller time_ms, before the year 2001, is an offset or is in seconds.
  private static final long MIN_UNIX_TIME_MS = 1_000_000_000_000L;

  /** Event feeds and trace lines carry further fields, which are ignored. */
  @JsonIgnoreProperties(ignoreUnknown = true)
  private record Body(
      @Nullable String match,
      @Nullable String event,
      @Nullable String player,
      @Nullable JsonNode id,
      @Nullable JsonNode timeMs) {}

  private EventRoute() {}

  static void registerRoute(
      HttpRouter router,
      ControlClient client,
      HeadstartConfig headstart,
      LongSupplier clusterTimeMs) {
    AutoscalerConfig config = headstart.autoscaler();
    long maxLength = Math.max(MIN_LENGTH_LIMIT, headstart.limits().maxIdentifierSize().bytes());
    router.addRoute(
        "POST",
        "/v1/events",
        AccessRole.PRODUCE,
        request -> {
          Body body = request.parseJsonBody(Body.class);
          MatchEvent event = createEvent(body, maxLength);
          config.signals().checkEventName(event.event());
          long nowMs = clusterTimeMs.getAsLong();
          long timeMs = body.timeMs() == null ? 0 : body.timeMs().asLong();
          boolean stale =
              timeMs >= MIN_UNIX_TIME_MS && nowMs - timeMs > config.maxLead().toMillis();
          return client
              .appendRequest(
                  new ControlEntry.AddEvent(
                      ControlClient.createRequestId(), new RecordedEvent(nowMs, event, stale)))
              .thenApply(
                  committed -> {
                    LOG.info(
                        "Recorded {}event {}",
                        stale ? "stale " : "",
                        new String(Json.encode(event), StandardCharsets.UTF_8));
                    return ApiResponse.ofJson(
                        stale ? Map.of("accepted", 1, "stale", true) : Map.of("accepted", 1));
                  });
        });
  }

  private static MatchEvent createEvent(Body body, long maxLength) {
    String match = requireField("match", "".equals(body.match()) ? null : body.match());
    String event = requireField("event", body.event());
    checkLength("match", match, maxLength);
    checkLength("player", body.player(), maxLength);
    checkLength("event", event, maxLength);
    String id = body.id() == null ? "" : body.id().asText("");
    checkLength("id", id, maxLength);
    return new MatchEvent(match, event, body.player(), id);
  }

  private static void checkLength(String field, @Nullable String value, long maxLength) {
    if (value != null && value.length() > maxLength) {
      throw new ApiException(
          400, "field \"" + field + "\" is longer than " + maxLength + " characters");
    }
  }
}
