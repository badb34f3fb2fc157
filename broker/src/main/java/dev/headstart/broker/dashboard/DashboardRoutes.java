package dev.headstart.broker.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.broker.http.AccessRole;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.HttpRouter;
import dev.headstart.core.io.Resources;
import java.util.List;

/**
 * {@code GET /} and its static assets. They hold no cluster data and need no token; the page reads
 * the HTTP API with the token that the operator enters.
 */
public final class DashboardRoutes {
  /** With Trusted Types and no policy, the browser rejects any string assigned to an HTML sink. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  private DashboardRoutes() {}

  public static void registerRoutes(HttpRouter router) {
    addResource(router, "/", "text/html", "index.html");
    addAssets(router, "image/svg+xml", List.of("icon.svg"));
    addAssets(
        router, "text/css", List.of("dashboard.css", Resources.UPLOT_DIRECTORY + "uPlot.min.css"));
    addAssets(
        router,
        "text/javascript",
        List.of(
            "main.js",
            "api.js",
            "charts.js",
            "format.js",
            "panels.js",
            Resources.UPLOT_DIRECTORY + "uPlot.iife.min.js"));
  }

  private static void addAssets(HttpRouter router, String mediaType, List<String> resourceNames) {
    for (String resourceName : resourceNames) {
      String fileName = resourceName.substring(resourceName.lastIndexOf('/') + 1);
      addResource(router, "/assets/" + fileName, mediaType, resourceName);
    }
  }

  private static void addResource(
      HttpRouter router, String path, String mediaType, String resourceName) {
    byte[] body = Resources.readText(DashboardRoutes.class, resourceName).getBytes(UTF_8);
    ApiResponse response =
        ApiResponse.ofBytes(200, mediaType + "; charset=utf-8", body)
            .withHeader("Content-Security-Policy", CONTENT_SECURITY_POLICY)
            .withHeader("Referrer-Policy", "no-referrer");
    router.addSyncRoute("GET", path, AccessRole.PUBLIC, request -> response);
  }
}
