package dev.headstart.client;

import java.io.IOException;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;

/** Sends one {@code POST /v1/messages} until it has a final answer. */
final class MessagePoster {
  private MessagePoster() {}

  static PostResult postJson(
      HttpTransport transport, byte[] json, String idempotencyKey, PostResult.InvalidPolicy policy)
      throws IOException {
    // The HTTP library would replace other characters, which could make two keys equal.
    if (idempotencyKey.isEmpty()
        || !idempotencyKey.equals(idempotencyKey.strip())
        || !idempotencyKey.chars().allMatch(character -> character >= ' ' && character <= '~')) {
      throw new IllegalArgumentException(
          "idempotencyKey must be printable ASCII without outer spaces, and not empty");
    }
    String target =
        "/v1/messages" + (policy == PostResult.InvalidPolicy.SKIP ? "?invalid=skip" : "");
    ByteArrayEntity body = new ByteArrayEntity(json, ContentType.APPLICATION_JSON);
    Failover failover =
        new Failover(transport, Affinity.createRandom(), transport.config.retryTimeout());
    AtomicBoolean hasUnknownAttempt = new AtomicBoolean();
    long startMs = 0;
    while (true) {
      // Refusals saved nothing, so their age does not count.
      startMs = hasUnknownAttempt.get() ? startMs : System.currentTimeMillis();
      Response response =
          failover.sendRequest(
              new Request(Role.PRODUCE, "POST", target, body, startMs, idempotencyKey),
              transport.getBatchTimeout(),
              () -> hasUnknownAttempt.set(true));
      if (!response.isAdmissionRefusal()) {
        return parseResult(response, transport.allowsShadow);
      }
      RequestRejectedException refusal = response.toException();
      failover.delayRetry(refusal.getRetryAfterMs(), String.valueOf(refusal.getMessage()));
    }
  }

  private static PostResult parseResult(Response response, boolean allowsShadow)
      throws IOException {
    Acknowledgement acknowledgement =
        response
            .findAcknowledgement()
            .filter(answer -> allowsShadow || !answer.isShadow())
            .orElseThrow(response::toException);
    return new PostResult(
        acknowledgement.messageCount(), Collections.unmodifiableMap(response.parseRejectedLines()));
  }
}
