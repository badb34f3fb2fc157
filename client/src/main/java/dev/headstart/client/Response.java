package dev.headstart.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hc.client5.http.utils.DateUtils;
import org.jspecify.annotations.Nullable;

/** A complete HTTP response, from a broker or from a proxy in front of it. */
final class Response {
  /** What the header {@code Headstart-Broker} shows. If that is nothing, the body must tell. */
  enum Origin {
    BROKER,
    PROXY,
    UNKNOWN
  }

  static final ObjectMapper MAPPER = new ObjectMapper();

  private static final long DEFAULT_RETRY_AFTER_MS = 1000;

  /** What proxies answer while they have no route or upstream, besides 408, 429 and 5xx. */
  private static final Set<Integer> PROXY_OUTAGE_STATUSES = Set.of(404, 421, 425, 499);

  private static final Set<String> BROKER_LIST_TARGETS = Set.of("/v1/status", "/v1/brokers");

  final int status;
  final byte[] body;
  private final @Nullable String retryAfter;
  private final @Nullable String location;
  private final Origin origin;
  private @Nullable JsonNode json;

  /** The header {@code Headstart-Timeline}. */
  final @Nullable String timelineId;

  Response(
      int status,
      byte[] body,
      @Nullable String retryAfter,
      @Nullable String location,
      @Nullable String timelineId,
      Origin origin) {
    this.origin = origin;
    this.timelineId = timelineId;
    this.status = status;
    this.body = body;
    this.retryAfter = retryAfter;
    this.location = location;
  }

  boolean isSuccess() {
    return status / 100 == 2;
  }

  /** Returns whether the broker could not serve the request, so that another one should. */
  boolean isUnavailable() {
    return status == 408 || status >= 500;
  }

  /** Returns whether this is a broker's answer to {@code request}. */
  boolean isFromBroker(Request request) {
    if (!isSuccess()) {
      return isBrokerProblem();
    }
    if (request.role() == Role.PRODUCE && request.isWrite()) {
      return Stream.of("accepted", "observed", "sampled").anyMatch(getJson()::has);
    }
    if (origin != Origin.UNKNOWN) {
      return origin == Origin.BROKER;
    } else if (request.target().equals("/healthz")) {
      return getField("status").asText().equals("ok");
    } else if (BROKER_LIST_TARGETS.contains(request.target())) {
      return getField("brokers").isArray();
    }
    // A chunk of a backup can start with any byte, and its caller verifies a checksum.
    boolean isBackupChunk = !request.isWrite() && request.target().startsWith("/v1/admin/backups/");
    return isBackupChunk
        || request.target().equals("/metrics")
        || (body.length > 0 && body[0] == '{');
  }

  /** Returns whether this is a broker's 429, which concerns only the messages of its request. */
  boolean isAdmissionRefusal() {
    return status == 429 && getField("retry_after_ms").isNumber();
  }

  /** Returns whether this is a proxy's 429, which concerns every request of the client. */
  boolean isRateLimit() {
    return status == 429 && !isAdmissionRefusal();
  }

  /** Returns whether a proxy that lacks an upstream, or shows a maintenance page, answers so. */
  boolean mayBeProxyOutage() {
    return !isBrokerProblem() && (status < 400 || PROXY_OUTAGE_STATUSES.contains(status));
  }

  private boolean isBrokerProblem() {
    return (origin != Origin.PROXY && getField("detail").isTextual()) || isAdmissionRefusal();
  }

  /** Returns {@code retry_after_ms}, or else the {@code Retry-After} header, or else 1 s. */
  long getRetryAfterMs() {
    return getField("retry_after_ms").asLong(parseRetryAfterMs());
  }

  private long parseRetryAfterMs() {
    if (retryAfter != null && retryAfter.matches("[0-9]{1,9}")) {
      return 1000 * Long.parseLong(retryAfter);
    }
    Instant date = retryAfter == null ? null : DateUtils.parseStandardDate(retryAfter);
    return date == null
        ? DEFAULT_RETRY_AFTER_MS
        : Math.max(0, Duration.between(Instant.now(), date).toMillis());
  }

  /** Returns a top-level field, which is a missing node if the body is not a JSON object. */
  JsonNode getField(String name) {
    return getJson().path(name);
  }

  private JsonNode getJson() {
    if (json == null) {
      json = parseJson(body);
    }
    return json;
  }

  Optional<Acknowledgement> findAcknowledgement() {
    return isSuccess() ? Acknowledgement.readJson(getJson()) : Optional.empty();
  }

  static JsonNode parseJson(byte[] body) {
    try {
      return MAPPER.readTree(body);
    } catch (IOException e) {
      return MAPPER.missingNode();
    }
  }

  /** Returns the explanation of each invalid line, by its number. */
  Map<Integer, String> parseRejectedLines() {
    Map<Integer, String> detailsByLine = new TreeMap<>();
    getField("rejected")
        .forEach(
            line -> detailsByLine.put(line.path("line").asInt(), line.path("detail").asText()));
    return detailsByLine;
  }

  RequestRejectedException toException() {
    Set<Integer> lineNumbers =
        getField("lines")
            .valueStream()
            .map(JsonNode::intValue)
            .collect(Collectors.toUnmodifiableSet());
    JsonNode detail = getField("detail");
    RequestRejectedException rejection =
        new RequestRejectedException(
            status,
            detail.isTextual()
                ? detail.asText()
                : "the response is not from a Headstart broker"
                    + (location == null ? "" : ", and redirects to " + location),
            lineNumbers,
            getField("latest_sequence").asLong(-1),
            getRetryAfterMs(),
            getField("limit").asText(),
            getField("reason").asText());
    rejection.refusedMs = status == 429 ? Math.max(0, getField("refused_ms").asLong(0)) : 0;
    rejection.detailsByLine = parseRejectedLines();
    rejection.mayBeProxyOutage = status >= 400 && mayBeProxyOutage();
    return rejection;
  }
}
