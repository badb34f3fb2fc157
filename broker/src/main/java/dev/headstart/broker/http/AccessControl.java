package dev.headstart.broker.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.config.SecurityConfig;
import java.security.MessageDigest;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks bearer tokens in constant time. Without credentials, every request is allowed. */
final class AccessControl {
  private static final String SCHEME_PREFIX = "Bearer ";

  private final Map<AccessRole, byte[]> tokensByRole = new EnumMap<>(AccessRole.class);

  AccessControl(SecurityConfig security) {
    for (AccessRole role : List.of(AccessRole.PRODUCE, AccessRole.CONSUME, AccessRole.ADMIN)) {
      security
          .getCredentials()
          .map(credentials -> credentials.readToken(getRoleName(role)))
          .ifPresent(token -> tokensByRole.put(role, token.getBytes(UTF_8)));
    }
  }

  /** Throws 401 for a missing or unknown token, and 403 for the token of another role. */
  void checkAccess(AccessRole requiredRole, @Nullable String authorization) {
    if (requiredRole == AccessRole.PUBLIC || tokensByRole.isEmpty()) {
      return;
    }
    byte[] presented = extractToken(authorization);
    boolean known = false;
    for (Map.Entry<AccessRole, byte[]> entry : tokensByRole.entrySet()) {
      if (MessageDigest.isEqual(presented, entry.getValue())) {
        if (entry.getKey() == requiredRole || entry.getKey() == AccessRole.ADMIN) {
          return;
        }
        known = true;
      }
    }
    String detail =
        "this route requires the "
            + getRoleName(requiredRole)
            + " token in the header \"Authorization: Bearer TOKEN\"";
    throw new ApiException(
        detail,
        ApiResponse.ofProblem(known ? 403 : 401, detail)
            .withHeader("WWW-Authenticate", "Bearer realm=\"headstart\""));
  }

  private static String getRoleName(AccessRole role) {
    return role.name().toLowerCase(Locale.ROOT);
  }

  private static byte[] extractToken(@Nullable String authorization) {
    if (authorization == null
        || !authorization.regionMatches(true, 0, SCHEME_PREFIX, 0, SCHEME_PREFIX.length())) {
      return new byte[0];
    }
    return authorization.substring(SCHEME_PREFIX.length()).strip().getBytes(UTF_8);
  }
}
