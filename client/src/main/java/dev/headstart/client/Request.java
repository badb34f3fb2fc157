package dev.headstart.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import org.apache.hc.core5.http.HttpEntity;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP request, which can be sent any number of times and to any broker.
 *
 * @param target the encoded path and query
 */
record Request(Role role, String method, String target, @Nullable HttpEntity body) {
  static Request ofGet(Role role, String target) {
    return new Request(role, "GET", target, null);
  }

  boolean isWrite() {
    return !method.equals("GET");
  }

  static String encodeComponent(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }
}
