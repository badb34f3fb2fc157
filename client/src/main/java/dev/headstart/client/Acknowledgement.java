package dev.headstart.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Optional;

/** A broker's answer to a batch that it has saved or, if {@code isShadow}, only observed. */
public record Acknowledgement(int messageCount, boolean isShadow) {
  /** Parses the body of a 2xx response. The result is empty for another server's response. */
  public static Optional<Acknowledgement> parseBody(byte[] body) {
    return readJson(Response.parseJson(body));
  }

  static Optional<Acknowledgement> readJson(JsonNode answer) {
    boolean isShadow = !answer.has("accepted");
    JsonNode count = answer.path(isShadow ? "observed" : "accepted");
    return count.isInt()
        ? Optional.of(new Acknowledgement(count.intValue(), isShadow))
        : Optional.empty();
  }
}
