package dev.headstart.broker.http;

import dev.headstart.core.codec.Sha256;
import java.util.Arrays;
import java.util.Base64;
import java.util.function.Supplier;

/** Lets browsers, proxies and CDNs store an answer, for requests with the same token only. */
public final class CacheHeaders {
  /**
   * A token in the URL is part of every cache's key. Without {@code public}, RFC 9111 forbids a
   * shared cache to store the answer to a request with {@code Authorization}; {@code Vary} covers
   * those that do, such as nginx. {@code Origin} decides the CORS headers.
   */
  public static final String VARY = "Authorization, Origin";

  private static final int TAG_BYTES = 15;

  private CacheHeaders() {}

  /** Returns a quoted entity tag that depends only on {@code content}. */
  public static String computeEntityTag(byte[] content) {
    byte[] digest = Arrays.copyOf(Sha256.createDigest().digest(content), TAG_BYTES);
    return '"' + Base64.getUrlEncoder().encodeToString(digest) + '"';
  }

  /** Returns 304 if the request names {@code entityTag}, and otherwise the supplied response. */
  public static ApiResponse createCacheableResponse(
      ApiRequest request, String entityTag, int maxAgeSeconds, Supplier<ApiResponse> response) {
    return (hasEntityTag(request, entityTag) ? ApiResponse.ofNotModified() : response.get())
        .withHeader("Cache-Control", "max-age=" + maxAgeSeconds)
        .withHeader("ETag", entityTag)
        .withHeader("Vary", VARY);
  }

  /** {@code If-None-Match} ignores the weakness that a compressing proxy adds to a tag. */
  private static boolean hasEntityTag(ApiRequest request, String entityTag) {
    String expected = removeWeakPrefix(entityTag);
    return Arrays.stream(request.getHeader("If-None-Match").orElse("").split(",", -1))
        .map(listed -> removeWeakPrefix(listed.strip()))
        .anyMatch(listed -> listed.equals("*") || listed.equals(expected));
  }

  private static String removeWeakPrefix(String entityTag) {
    return entityTag.startsWith("W/") ? entityTag.substring(2) : entityTag;
  }
}
