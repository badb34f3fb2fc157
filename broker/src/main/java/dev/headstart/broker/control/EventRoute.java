package dev.headstart.broker.control;

import static dev.headstart.broker.http.ApiRequest.requireField;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import dev.headstart.broker.control.controller.CalibrationFormat;
import dev.headstart.broker.control.state.ControlEntry;
import dev.headstart.broker.control.state.RecordedEvent;
import dev.headstart.broker.http.AccessRole;
import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.HttpRouter;
import dev.headstart.broker.http.RouteHandler;
import dev.headstart.broker.http.SharedLimit;
import dev.headstart.core.Json;
import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.Tenant;
import dev.headstart.core.message.Identifiers;
import dev.headstart.core.message.MatchEvent;
import dev.headstart.core.message.Utf8Slice;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** {@code POST /v1/events}. Events bypass admission, and are replicated before the 200. */
final class EventRoute {
  private static final Logger LOG = LoggerFactory.getLogger(EventRoute.class);
  // Bytes that an event's name and id may have even if limits.max_identifier_size is lower.
  private static final long MIN_FEED_FIELD_BYTES = 256;
  // A smaller time_ms, before the year 2001, is an offset or is in seconds.
  private static final long MIN_UNIX_TIME_MS = 1_000_000_000_000L;

  /** Far fewer than the requests that may overtake one in the control log before it fails. */
  private static final int MAX_CONCURRENT_TENANT_EVENTS = 64;

  /** Event feeds and trace lines carry further fields, which are ignored. */
  @JsonIgnoreProperties(ignoreUnknown = true)
  private record Body(
      @Nullable Value match,
      @Nullable Value event,
      @Nullable Value player,
      @Nullable Value id,
      @Nullable JsonNode timeMs,
      @Nullable Value headstartRequestId) {}

  /** The first token of a value, as it was written. */
  @JsonDeserialize(using = ValueDeserializer.class)
  private record Value(JsonToken token, String text) {
    String parseIdentifier(String field) {
      return Identifiers.parseIdentifier(field, token, text);
    }
  }

  private static final class ValueDeserializer extends JsonDeserializer<Value> {
    @Override
    public Value deserialize(JsonParser parser, DeserializationContext context) throws IOException {
      Value value = new Value(parser.currentToken(), parser.getText());
      parser.skipChildren();
      return value;
    }
  }

  private record CalibratedSection(@Nullable String calibration, AutoscalerConfig section) {}

  private EventRoute() {}

  static void registerRoute(
      HttpRouter router,
      ControlClient client,
      HeadstartConfig headstart,
      LongSupplier clusterTimeMs) {
    AtomicReference<CalibratedSection> latest =
        new AtomicReference<>(new CalibratedSection(null, headstart.autoscaler()));
    long maxBytes = headstart.limits().maxIdentifierSize().bytes();
    RouteHandler handler =
        request -> {
          Body body = request.parseJsonBody(Body.class);
          MatchEvent event = createEvent(body, maxBytes);
          request.requireMatches(List.of(event.match()), isForeign -> List.of(1));
          long nowMs = clusterTimeMs.getAsLong();
          long timeMs = body.timeMs() == null ? 0 : body.timeMs().asLong();
          long requestId =
              body.headstartRequestId() == null
                  ? ControlClient.createRequestId()
                  : parseRequestId(body.headstartRequestId()) ^ computeSalt(request);
          return client
              .appendDerivedRequest(
                  settings -> {
                    AutoscalerConfig config = getSection(latest, settings.calibration(), headstart);
                    config.signals().checkEventName(event.event());
                    boolean stale =
                        timeMs >= MIN_UNIX_TIME_MS && nowMs - timeMs > config.maxLead().toMillis();
                    return new ControlEntry.AddEvent(
                        requestId,
                        new RecordedEvent(
                            nowMs, event, stale, !config.signals().isEventIgnored(event.event())));
                  })
              .thenApply(
                  committed -> {
                    boolean stale = committed.event().stale();
                    LOG.info(
                        "Recorded {}event {}",
                        stale ? "stale " : "",
                        new String(Json.encode(event), StandardCharsets.UTF_8));
                    return ApiResponse.ofJson(
                        stale ? Map.of("accepted", 1, "stale", true) : Map.of("accepted", 1));
                  });
        };
    RouteHandler limited =
        new SharedLimit(MAX_CONCURRENT_TENANT_EVENTS)
            .limitRequests("the events in progress", handler);
    router.addTenantRoute(
        "POST",
        "/v1/events",
        AccessRole.PRODUCE,
        request -> (request.getTenantName() == null ? handler : limited).handleRequest(request));
  }

  /** Separates the request ids of tenants, whose connectors derive them from equal offsets. */
  private static long computeSalt(ApiRequest request) {
    String tenant = request.getTenantName();
    return tenant == null || tenant.equals(Tenant.DEFAULT_NAME)
        ? 0
        : UUID.nameUUIDFromBytes(tenant.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits();
  }

  /** Parses a calibration only when it differs from that of the previous event. */
  private static AutoscalerConfig getSection(
      AtomicReference<CalibratedSection> latest,
      @Nullable String calibration,
      HeadstartConfig config) {
    return latest
        .updateAndGet(
            previous ->
                Objects.equals(previous.calibration(), calibration)
                    ? previous
                    : new CalibratedSection(
                        calibration,
                        CalibrationFormat.applyCalibration(calibration, config).autoscaler()))
        .section();
  }

  private static MatchEvent createEvent(Body body, long maxBytes) {
    String match = parseName("match", requireField("match", body.match()), maxBytes);
    if (match.isEmpty()) {
      throw new ApiException(400, "field \"match\" must not be empty");
    }
    long maxFeedBytes = Math.max(MIN_FEED_FIELD_BYTES, maxBytes);
    // A feed's id in another format must not suppress the alert.
    String id = null;
    if (body.id() != null
        && (body.id().token().isNumeric() || body.id().token() == JsonToken.VALUE_STRING)) {
      id = body.id().parseIdentifier("id");
      Identifiers.checkSize("id", Utf8Slice.of(id), maxFeedBytes);
    }
    return new MatchEvent(
        match,
        parseName("event", requireField("event", body.event()), maxFeedBytes),
        body.player() == null ? null : parseName("player", body.player(), maxBytes),
        id);
  }

  /** Accepts signed and unsigned ids. Rounding any other number would merge different requests. */
  private static long parseRequestId(Value value) {
    try {
      return value.text().startsWith("-")
          ? Long.parseLong(value.text())
          : Long.parseUnsignedLong(value.text());
    } catch (NumberFormatException e) {
      throw new ApiException(400, "field \"headstart_request_id\" must be a 64-bit integer");
    }
  }

  private static String parseName(String field, Value value, long maxBytes) {
    Utf8Slice name = Utf8Slice.of(value.parseIdentifier(field));
    Identifiers.normalizeAndCheckSize(field, name, maxBytes);
    return name.toString();
  }
}
