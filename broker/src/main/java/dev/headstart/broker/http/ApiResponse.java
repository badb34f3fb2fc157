package dev.headstart.broker.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.headstart.core.Json;
import dev.headstart.core.record.MissingRange;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An immutable HTTP response with a complete or a streamed body. */
public final class ApiResponse {
  public static final String EVENT_STREAM = "text/event-stream";

  /** The field of an event stream that makes a browser reconnect after 250 ms. */
  public static final String EVENT_RETRY = "retry: 250\n";

  private static final String CONTENT_TYPE = "Content-Type";

  private final int status;
  private final Map<String, String> headers;
  private final byte[] body;
  private final @Nullable BodyStream stream;

  private ApiResponse(
      int status, Map<String, String> headers, byte[] body, @Nullable BodyStream stream) {
    this.status = status;
    this.headers = headers;
    this.body = body;
    this.stream = stream;
  }

  /** Returns a response that holds {@code body} without copying it. */
  public static ApiResponse ofBytes(int status, String contentType, byte[] body) {
    return new ApiResponse(status, Map.of(CONTENT_TYPE, contentType), body, null);
  }

  static ApiResponse ofNotModified() {
    return new ApiResponse(304, Map.of(), new byte[0], null);
  }

  /** Returns 200 with {@code value} as snake_case JSON. */
  public static ApiResponse ofJson(Object value) {
    return ofJson(200, value);
  }

  public static ApiResponse ofJson(int status, Object value) {
    return ofBytes(status, "application/json", encodeJsonLine(value));
  }

  /** Returns an RFC 9457 problem whose title is the reason phrase of {@code status}. */
  public static ApiResponse ofProblem(int status, String detail) {
    return ofProblem(status, detail, Map.of());
  }

  public static ApiResponse ofProblem(int status, String detail, Map<String, ?> extensions) {
    Map<String, Object> problem = new LinkedHashMap<>();
    problem.put("title", HttpResponseStatus.valueOf(status).reasonPhrase());
    problem.put("status", status);
    problem.put("detail", detail);
    problem.putAll(extensions);
    return ofBytes(status, "application/problem+json", encodeJsonLine(problem));
  }

  /** Returns 503 with {@code Retry-After}. */
  public static ApiResponse ofUnavailable(String detail) {
    return ofProblem(503, detail).withRetryAfter(Duration.ofSeconds(1));
  }

  /** Returns 200 with a chunked body that {@code stream} writes. */
  public static ApiResponse ofStream(String contentType, BodyStream stream) {
    return new ApiResponse(200, Map.of(CONTENT_TYPE, contentType), new byte[0], stream);
  }

  public ApiResponse withHeader(String name, String value) {
    Map<String, String> extended = new LinkedHashMap<>(headers);
    extended.put(name, value);
    return new ApiResponse(status, Collections.unmodifiableMap(extended), body, stream);
  }

  public ApiResponse withMissingRanges(List<MissingRange> ranges) {
    return ranges.isEmpty()
        ? this
        : withHeader(MissingRange.HEADER, MissingRange.formatHeader(ranges));
  }

  /** Returns a copy of this problem response with one more extension member. */
  public ApiResponse withProblemMember(String name, Object value) {
    ObjectNode problem = Json.decode(getBody(), ObjectNode.class).putPOJO(name, value);
    ApiResponse response =
        ofBytes(getStatus(), "application/problem+json", encodeJsonLine(problem));
    for (Map.Entry<String, String> header : getHeaders().entrySet()) {
      response = response.withHeader(header.getKey(), header.getValue());
    }
    return response;
  }

  /** Adds {@code Retry-After}: {@code delay} rounded up to whole seconds, and at least 1. */
  public ApiResponse withRetryAfter(Duration delay) {
    return withHeader("Retry-After", Long.toString(Math.max(1, (delay.toMillis() + 999) / 1000)));
  }

  /**
   * Returns this 503 as an event stream that ends at once, with the problem as a comment. An {@code
   * EventSource} reconnects after that, whereas any status but 200 ends it for good.
   */
  ApiResponse toEndedEventStream() {
    return ofBytes(
        200,
        EVENT_STREAM + "; charset=utf-8",
        ("retry: 1000\n: " + new String(body, UTF_8) + "\n").getBytes(UTF_8));
  }

  public int getStatus() {
    return status;
  }

  public Map<String, String> getHeaders() {
    return headers;
  }

  public byte[] getBody() {
    return body;
  }

  @Nullable BodyStream getStream() {
    return stream;
  }

  private static byte[] encodeJsonLine(Object value) {
    byte[] json = Json.encode(value);
    byte[] line = Arrays.copyOf(json, json.length + 1);
    line[json.length] = '\n';
    return line;
  }
}
