package dev.headstart.broker.http;

import dev.headstart.core.control.Refusal;
import java.time.Duration;
import java.util.Map;

/** Ends a request with an {@code application/problem+json} response. It has no stack trace. */
public final class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final transient ApiResponse response;

  public ApiException(int status, String detail) {
    this(detail, ApiResponse.ofProblem(status, detail));
  }

  /** For a problem response with extension members or headers. */
  public ApiException(String detail, ApiResponse response) {
    super(detail, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.response = response;
  }

  /** Returns a 503 with {@code Retry-After}. */
  public static ApiException ofUnavailable(String detail) {
    return new ApiException(detail, ApiResponse.ofUnavailable(detail));
  }

  /** Returns a 429: this attempt saved nothing. */
  public static ApiException ofRefusal(Refusal refusal, String detail) {
    Refusal.Resource resource = refusal.resource();
    long delayMs = refusal.retryAfterMs();
    Map<String, Object> members =
        resource == null
            ? Map.of("reason", refusal.reason(), "retry_after_ms", delayMs)
            : Map.of("reason", refusal.reason(), "resource", resource, "retry_after_ms", delayMs);
    return new ApiException(
        detail,
        ApiResponse.ofProblem(429, detail, members).withRetryAfter(Duration.ofMillis(delayMs)));
  }

  public ApiResponse getResponse() {
    return response;
  }

  /** Returns the 413 for a body that has more than {@code maxBytes} after decompression. */
  public static ApiException ofOversizedBody(int maxBytes) {
    String detail =
        "the body exceeds limits.max_body_size of "
            + maxBytes
            + " bytes (after decompression); send smaller batches";
    return new ApiException(
        detail, ApiResponse.ofProblem(413, detail, Map.of("limit", "limits.max_body_size")));
  }
}
