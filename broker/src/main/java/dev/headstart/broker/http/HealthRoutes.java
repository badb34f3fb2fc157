package dev.headstart.broker.http;

import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** {@code GET /healthz} (the process answers) and {@code GET /readyz} (it can do its job). */
public final class HealthRoutes {
  private HealthRoutes() {}

  /**
   * Registers both routes.
   *
   * @param readinessChecks non-blocking conditions, by the name that a 503 reports while one is
   *     false
   */
  public static void registerRoutes(
      HttpRouter router, Map<String, BooleanSupplier> readinessChecks) {
    router.addSyncRoute(
        "GET",
        "/healthz",
        AccessRole.PUBLIC,
        request -> ApiResponse.ofJson(Map.of("status", "ok")));
    router.addSyncRoute(
        "GET", "/readyz", AccessRole.PUBLIC, request -> checkReadiness(readinessChecks));
  }

  private static ApiResponse checkReadiness(Map<String, BooleanSupplier> readinessChecks) {
    List<String> failedChecks =
        readinessChecks.entrySet().stream()
            .filter(check -> !check.getValue().getAsBoolean())
            .map(Map.Entry::getKey)
            .sorted()
            .toList();
    return failedChecks.isEmpty()
        ? ApiResponse.ofJson(Map.of("status", "ready"))
        : ApiResponse.ofUnavailable("not ready; waiting for: " + String.join(", ", failedChecks));
  }
}
