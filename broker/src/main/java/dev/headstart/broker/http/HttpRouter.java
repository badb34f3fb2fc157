package dev.headstart.broker.http;

import dev.headstart.core.config.TenantSettings;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The broker's route table. Thread-safe: routes may be added while requests are served. */
public final class HttpRouter {
  /** A route with the values of its path parameters. */
  record RouteMatch(Route route, Map<String, String> pathParameters) {}

  private record CompiledRoute(Route route, List<String> segments) {}

  private final List<CompiledRoute> routes = new CopyOnWriteArrayList<>();
  private volatile Consumer<Route> gate = route -> {};
  private volatile Supplier<TenantSettings> tenants = () -> TenantSettings.NONE;
  private volatile BooleanSupplier tenantFreshness = () -> true;

  /**
   * Registers an asynchronous handler. A tenant's token gets 403.
   *
   * @param template a path and its query parameters, such as <code>
   *     /v1/matches/{match}?after&amp;limit</code>
   */
  public void addRoute(String method, String template, AccessRole role, RouteHandler handler) {
    registerRoute(method, template, role, /* acceptsTenants= */ false, handler);
  }

  /**
   * Like {@link #addRoute}, for a handler that confines a request to {@link
   * ApiRequest#findTenantScope}. The server has already checked a parameter named {@code match}.
   */
  public void addTenantRoute(
      String method, String template, AccessRole role, RouteHandler handler) {
    registerRoute(method, template, role, /* acceptsTenants= */ true, handler);
  }

  private synchronized void registerRoute(
      String method,
      String template,
      AccessRole role,
      boolean acceptsTenants,
      RouteHandler handler) {
    List<String> parts = List.of(template.split("[?&]", -1));
    String pathTemplate = parts.get(0);
    for (Route route : getRoutes()) {
      if (route.method().equals(method) && route.pathTemplate().equals(pathTemplate)) {
        throw new IllegalStateException("duplicate route " + method + " " + pathTemplate);
      }
    }
    Route route =
        new Route(
            method, pathTemplate, parts.subList(1, parts.size()), role, acceptsTenants, handler);
    routes.add(new CompiledRoute(route, splitPath(pathTemplate)));
  }

  /** Registers a handler that answers from memory. It must not block. */
  public void addSyncRoute(
      String method, String template, AccessRole role, Function<ApiRequest, ApiResponse> handler) {
    addRoute(
        method,
        template,
        role,
        request -> CompletableFuture.completedFuture(handler.apply(request)));
  }

  /**
   * {@code gate} sees the route of each authorized request, and may throw an {@link ApiException}.
   */
  public void setGate(Consumer<Route> gate) {
    this.gate = gate;
  }

  /**
   * Sets the source of the tenants in force. Tenants' tokens get 503 while {@code isCurrent} is
   * false. Neither may block.
   */
  public void setTenantSource(Supplier<TenantSettings> source, BooleanSupplier isCurrent) {
    tenants = source;
    tenantFreshness = isCurrent;
  }

  boolean hasCurrentTenants() {
    return tenantFreshness.getAsBoolean();
  }

  public TenantSettings getTenants() {
    return tenants.get();
  }

  void checkGate(Route route) {
    gate.accept(route);
  }

  public List<Route> getRoutes() {
    return routes.stream().map(CompiledRoute::route).toList();
  }

  /** Finds the route for the undecoded {@code rawPath}, or throws 404 or 405. */
  RouteMatch matchRoute(String method, String rawPath) {
    List<String> segments = splitPath(rawPath);
    List<String> allowedMethods = new ArrayList<>();
    for (CompiledRoute candidate : routes) {
      Map<String, String> parameters = matchSegments(candidate.segments(), segments);
      if (parameters == null) {
        continue;
      }
      if (candidate.route().method().equals(method)) {
        return new RouteMatch(candidate.route(), parameters);
      }
      allowedMethods.add(candidate.route().method());
    }
    if (allowedMethods.isEmpty()) {
      throw new ApiException(404, "no route for path " + rawPath);
    }
    String allowed = String.join(", ", allowedMethods);
    String detail = "method " + method + " is not allowed for " + rawPath + "; use " + allowed;
    throw new ApiException(detail, ApiResponse.ofProblem(405, detail).withHeader("Allow", allowed));
  }

  private static @Nullable Map<String, String> matchSegments(
      List<String> template, List<String> segments) {
    if (template.size() != segments.size()) {
      return null;
    }
    Map<String, String> parameters = new HashMap<>();
    for (int index = 0; index < template.size(); index++) {
      String expected = template.get(index);
      String segment = segments.get(index);
      if (expected.startsWith("{") && !segment.isEmpty()) {
        parameters.put(
            expected.substring(1, expected.length() - 1),
            segment.indexOf('%') < 0 ? segment : new QueryStringDecoder(segment).path());
      } else if (!expected.equals(segment)) {
        return null;
      }
    }
    return parameters;
  }

  private static List<String> splitPath(String path) {
    return List.of(path.split("/", -1));
  }
}
