package dev.headstart.broker.http;

import dev.headstart.core.config.SecurityConfig;
import dev.headstart.core.config.TenantScope;
import dev.headstart.core.config.TenantSettings;
import dev.headstart.core.security.Credentials;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks bearer tokens against the current files. Without credentials, every request is allowed.
 */
final class AccessControl {
  /** Carries the token of a browser's {@code EventSource}, which cannot send a header. */
  static final String QUERY_PARAMETER = "access_token";

  private static final String SCHEME_PREFIX = "Bearer ";

  /** Reloads {@link #tokens} for as long as it is referenced. Empty without credentials. */
  private final Optional<Supplier<AccessTokens>> watcher;

  private volatile AccessTokens tokens = AccessTokens.EMPTY;

  private final Supplier<TenantSettings> tenants;
  private final BooleanSupplier hasCurrentTenants;
  private volatile ScopeCache scopes =
      new ScopeCache(TenantSettings.NONE, new ConcurrentHashMap<>());

  private record ScopeCache(
      TenantSettings settings, Map<String, Optional<TenantScope>> scopesByTenant) {}

  /**
   * What a request's token permits.
   *
   * @param scope null unless the token is a tenant's
   * @param isAnonymous whether the cluster has tokens, and the route needs none
   * @param isPermitted whether it still permits the same, for a response that outlasts a change
   */
  record Access(@Nullable TenantScope scope, boolean isAnonymous, BooleanSupplier isPermitted) {
    @Nullable String getTenantName() {
      return scope == null ? null : scope.getTenantName();
    }
  }

  AccessControl(
      SecurityConfig security,
      Supplier<TenantSettings> tenants,
      BooleanSupplier hasCurrentTenants) {
    this.tenants = tenants;
    this.hasCurrentTenants = hasCurrentTenants;
    security.getCredentials().ifPresent(AccessTokens::validateFiles);
    watcher =
        security
            .getCredentials()
            .map(credentials -> credentials.watchFiles("tokens", this::reloadTokens));
  }

  /** The valid files apply at once. The exception makes the watcher log it, and read again. */
  private AccessTokens reloadTokens(Credentials credentials) {
    AccessTokens reloaded = tokens.reloadFiles(credentials);
    tokens = reloaded;
    reloaded.throwFirstFailure();
    return reloaded;
  }

  /**
   * Throws 401 for a missing or unknown token, and 403 for one that does not permit the route.
   *
   * @param match the route's path parameter of that name
   * @param urlToken counts only without {@code authorization}, and only if it can change nothing
   */
  Access checkAccess(
      Route route,
      @Nullable String match,
      @Nullable String authorization,
      @Nullable String urlToken) {
    AccessRole requiredRole = route.role();
    if (requiredRole == AccessRole.PUBLIC || watcher.isEmpty()) {
      return new Access(null, watcher.isPresent(), () -> true);
    }
    boolean isInUrl = authorization == null && urlToken != null;
    String token =
        authorization == null
            ? Objects.requireNonNullElse(urlToken, "")
            : extractToken(authorization);
    List<AccessTokens.Grant> grants = tokens.findGrants(token);
    if (isInUrl && grants.stream().anyMatch(grant -> grant.role().includes(AccessRole.PRODUCE))) {
      throw createError(
          403, "URLs end up in logs, so " + QUERY_PARAMETER + " takes no produce or admin token");
    }
    AccessTokens.Grant grant =
        selectGrant(grants, requiredRole, match)
            .orElseThrow(
                () ->
                    createError(
                        grants.isEmpty() ? 401 : 403,
                        "this route requires the "
                            + requiredRole.getName()
                            + " token"
                            + (requiredRole == AccessRole.SERIES ? " of this match" : "")
                            + " in the header \"Authorization: Bearer TOKEN\""));
    String tenant = grant.tenant();
    TenantScope scope = tenant == null ? null : requireScope(tenant, route);
    return new Access(
        scope,
        /* isAnonymous= */ false,
        () ->
            selectGrant(tokens.findGrants(token), requiredRole, match)
                    .filter(current -> Objects.equals(current.tenant(), tenant))
                    .isPresent()
                && (tenant == null || findScope(tenant).equals(Optional.ofNullable(scope))));
  }

  /** If several files hold one token, a file with a tenant confines it whatever the others say. */
  private static Optional<AccessTokens.Grant> selectGrant(
      List<AccessTokens.Grant> grants, AccessRole requiredRole, @Nullable String match) {
    String tenant =
        grants.stream()
            .map(AccessTokens.Grant::tenant)
            .filter(Objects::nonNull)
            .min(Comparator.naturalOrder())
            .orElse(null);
    return grants.stream()
        .filter(
            grant -> Objects.equals(grant.tenant(), tenant) && grant.permits(requiredRole, match))
        .findAny();
  }

  private TenantScope requireScope(String tenant, Route route) {
    if (!route.acceptsTenants()) {
      throw createError(403, "this route concerns the whole cluster, and takes no tenant's token");
    }
    if (!hasCurrentTenants.getAsBoolean()) {
      throw ApiException.ofUnavailable(
          "this broker has just started or resumed, and its tenants section may be outdated; retry");
    }
    return findScope(tenant)
        .orElseThrow(
            () ->
                createError(
                    403,
                    "this token's tenant, "
                        + tenant
                        + ", is not in the cluster's tenants section"));
  }

  @SuppressWarnings("ReferenceEquality") // The source returns one instance until a change.
  private Optional<TenantScope> findScope(String tenant) {
    TenantSettings settings = tenants.get();
    ScopeCache cache = scopes;
    if (cache.settings() != settings) {
      cache = new ScopeCache(settings, new ConcurrentHashMap<>());
      scopes = cache;
    }
    return cache.scopesByTenant().computeIfAbsent(tenant, settings::findScope);
  }

  private static ApiException createError(int status, String detail) {
    return new ApiException(
        detail,
        ApiResponse.ofProblem(status, detail)
            .withHeader("WWW-Authenticate", "Bearer realm=\"headstart\""));
  }

  private static String extractToken(String authorization) {
    return authorization.regionMatches(true, 0, SCHEME_PREFIX, 0, SCHEME_PREFIX.length())
        ? authorization.substring(SCHEME_PREFIX.length()).strip()
        : "";
  }
}
