package dev.headstart.broker.control;

import dev.headstart.broker.control.state.ControlState;
import dev.headstart.broker.http.AccessRole;
import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.HttpRouter;
import dev.headstart.core.control.DecisionList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** {@code GET /v1/status}, {@code /v1/brokers}, {@code /v1/history} and {@code /v1/decisions}. */
final class StatusRoutes {
  private StatusRoutes() {}

  static void registerRoutes(
      HttpRouter router, StatusSource status, StatusHistory history, ControlClient client) {
    router.addSyncRoute(
        "GET", "/v1/status", AccessRole.CONSUME, request -> ApiResponse.ofJson(status.getStatus()));
    router.addSyncRoute(
        "GET",
        "/v1/brokers",
        AccessRole.PRODUCE,
        request -> ApiResponse.ofJson(Map.of("brokers", status.describeBrokers())));
    router.addSyncRoute(
        "GET",
        "/v1/history",
        AccessRole.CONSUME,
        request ->
            ApiResponse.ofJson(
                Map.of("samples", history.getSamples(parseOnlyParameter(request, "after_ms", 0)))));
    router.addRoute(
        "GET",
        "/v1/decisions",
        AccessRole.CONSUME,
        request -> {
          long limit = parseOnlyParameter(request, "limit", ControlState.MAX_DECISIONS);
          return client
              .readView((int) Math.min(limit, ControlState.MAX_DECISIONS))
              .thenApply(view -> ApiResponse.ofJson(new DecisionList(view.decisions())));
        });
  }

  private static long parseOnlyParameter(ApiRequest request, String name, long defaultValue) {
    request.rejectUnknownQueryParameters(List.of(name));
    Optional<String> value = request.getQueryParameter(name);
    if (value.isPresent() && !value.get().matches("[0-9]{1,18}")) {
      throw new ApiException(
          400, "query parameter \"" + name + "\" must be a non-negative integer");
    }
    return value.map(Long::parseLong).orElse(defaultValue);
  }
}
