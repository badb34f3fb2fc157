package dev.headstart.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import org.apache.hc.core5.http.HttpEntity;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP request, which can be sent any number of times and to any broker.
 *
 * @param target the encoded path and query
 * @param batchStartMs for a batch, the Unix time of its first attempt
 */
record Request(
    Role role,
    String method,
    String target,
    @Nullable HttpEntity body,
    @Nullable Long batchStartMs,
    @Nullable String idempotencyKey) {
  Request(
      Role role,
      String method,
      String target,
      @Nullable HttpEntity body,
      @Nullable Long batchStartMs) {
    this(role, method, target, body, batchStartMs, null);
  }

  Request(Role role, String method, String target, @Nullable HttpEntity body) {
    this(role, method, target, body, null);
  }

  static Request ofGet(Role role, String target) {
    return new Request(role, "GET", target, null);
  }

  /**
   * Adds a batch's age, so that a broker refuses a retry that it cannot deduplicate, and reports
   * know of a wait at another broker.
   */
  String formatTarget() {
    return batchStartMs == null
        ? target
        : target
            + (target.contains("?") ? "&" : "?")
            + "age_ms="
            + Math.max(0, System.currentTimeMillis() - batchStartMs);
  }

  boolean isWrite() {
    return !method.equals("GET");
  }

  static String encodeComponent(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }
}
