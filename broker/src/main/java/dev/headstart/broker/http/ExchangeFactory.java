package dev.headstart.broker.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.broker.http.HttpRouter.RouteMatch;
import dev.headstart.core.config.TenantScope;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes every check that needs only the headers, so that a refused body is never buffered. */
record ExchangeFactory(
    HttpRouter router,
    HostCheck hostCheck,
    AccessControl accessControl,
    InFlightBudget budget,
    int maxBodyBytes) {
  private static final Pattern ABSOLUTE_FORM =
      Pattern.compile("(?i)https?://([\\w.:\\[\\]-]+)(?:/|(?=\\?)|$)");

  /** Routes and authorizes {@code request}, or throws an {@link ApiException}. */
  Exchange createExchange(HttpRequest request, Runnable evictionListener) {
    // Netty maps each byte of the request target to one char; clients send unescaped UTF-8.
    String target = new String(request.uri().getBytes(ISO_8859_1), UTF_8);
    Matcher absoluteForm = target.startsWith("/") ? null : ABSOLUTE_FORM.matcher(target);
    if (absoluteForm != null && absoluteForm.lookingAt()) {
      // RFC 9112 lets the authority of such a target replace the header.
      request.headers().set(HttpHeaderNames.HOST, absoluteForm.group(1));
      target = "/" + target.substring(absoluteForm.end());
    }
    hostCheck.checkHost(request.headers().get(HttpHeaderNames.HOST, ""));
    String method = request.method().equals(HttpMethod.HEAD) ? "GET" : request.method().name();
    RouteMatch match;
    Map<String, List<String>> queryParameters;
    try {
      QueryStringDecoder uri = new QueryStringDecoder(target);
      match = router.matchRoute(method, uri.rawPath());
      queryParameters = uri.parameters();
    } catch (IllegalArgumentException e) {
      throw new ApiException(400, "invalid URL: " + e.getMessage());
    }
    if (!method.equals("GET") && isCrossOrigin(request)) {
      throw new ApiException(403, "a browser page of another origin may not send " + method);
    }
    List<String> urlTokens = queryParameters.getOrDefault(AccessControl.QUERY_PARAMETER, List.of());
    AccessControl.Access access =
        accessControl.checkAccess(
            match.route(),
            match.pathParameters().get("match"),
            request.headers().get(HttpHeaderNames.AUTHORIZATION),
            urlTokens.isEmpty() ? null : urlTokens.get(0));
    TenantScope scope = access.scope();
    if (scope != null) {
      Stream.concat(
              Stream.ofNullable(match.pathParameters().get("match")),
              queryParameters.getOrDefault("match", List.of()).stream())
          .filter(name -> !scope.includesMatch(name))
          .forEach(
              name -> {
                throw ApiRequest.createMatchError(scope, List.of());
              });
    }
    router.checkGate(match.route());
    rejectUnknownParameters(queryParameters.keySet(), match.route().queryParameterNames());
    return new Exchange(
        match,
        queryParameters,
        request.headers(),
        new RequestBody(
            request,
            budget,
            maxBodyBytes,
            createRefusalHandler(match, queryParameters, request, scope),
            budget.createLease(access.getTenantName(), evictionListener)),
        access);
  }

  private static Function<ApiResponse, CompletableFuture<ApiResponse>> createRefusalHandler(
      RouteMatch match,
      Map<String, List<String>> queryParameters,
      HttpRequest request,
      @Nullable TenantScope scope) {
    return refusal ->
        match
            .route()
            .handler()
            .refuseBody(
                new ApiRequest(
                        match.pathParameters(),
                        queryParameters,
                        request.headers(),
                        new byte[0],
                        null)
                    .confineTo(scope),
                refusal);
  }

  private static void rejectUnknownParameters(Set<String> names, List<String> knownNames) {
    for (String name : names) {
      if (!knownNames.contains(name) && !name.equals(AccessControl.QUERY_PARAMETER)) {
        throw new ApiException(
            400,
            "unknown query parameter \""
                + name
                + "\"; "
                + (knownNames.isEmpty() ? "this route has none" : "expected one of " + knownNames));
      }
    }
  }

  /**
   * Without tokens, this is all that keeps a web page from writing. Browsers send Sec-Fetch-Site
   * only to HTTPS and loopback addresses; it is preferred because a proxy may rewrite Host.
   */
  private static boolean isCrossOrigin(HttpRequest request) {
    String site = request.headers().get("Sec-Fetch-Site");
    if (site != null) {
      return !site.equals("none") && !site.equals("same-origin");
    }
    String origin = request.headers().get(HttpHeaderNames.ORIGIN);
    return origin != null && !origin.endsWith("://" + request.headers().get(HttpHeaderNames.HOST));
  }
}
