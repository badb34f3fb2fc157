package dev.headstart.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** A complete HTTP response. */
final class Response {
  static final ObjectMapper MAPPER = new ObjectMapper();

  private static final long DEFAULT_RETRY_AFTER_MS = 1000;

  final int status;
  final byte[] body;

  Response(int status, byte[] body) {
    this.status = status;
    this.body = body;
  }

  boolean isSuccess() {
    return status / 100 == 2;
  }

  /** Returns whether the broker could not serve the request, so that another one should. */
  boolean isUnavailable() {
    return status == 408 || status >= 500;
  }

  /** Returns a top-level field, which is a missing node if the body is not a JSON object. */
  JsonNode getField(String name) {
    return parseJson(body).path(name);
  }

  Optional<Acknowledgement> findAcknowledgement() {
    return isSuccess() ? Acknowledgement.parseBody(body) : Optional.empty();
  }

  static JsonNode parseJson(byte[] body) {
    try {
      return MAPPER.readTree(body);
    } catch (IOException e) {
      return MAPPER.missingNode();
    }
  }

  RequestRejectedException toException() {
    Set<Integer> lineNumbers =
        getField("lines")
            .valueStream()
            .map(JsonNode::intValue)
            .collect(Collectors.toUnmodifiableSet());
    return new RequestRejectedException(
        status,
        getField("detail").asText("the response is not from a Headstart broker"),
        lineNumbers,
        getField("latest_sequence").asLong(-1),
        getField("retry_after_ms").asLong(DEFAULT_RETRY_AFTER_MS),
        getField("limit").asText());
  }
}
