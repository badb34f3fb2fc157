package dev.headstart.broker.control;

import dev.headstart.broker.control.state.ControlState;
import dev.headstart.broker.http.AccessRole;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.HttpRouter;
import dev.headstart.core.control.DecisionList;
import java.util.Map;

/** {@code GET /v1/status}, {@code /v1/brokers} and {@code /v1/decisions}. */
final class StatusRoutes {
  private StatusRoutes() {}

  static void registerRoutes(HttpRouter router, StatusSource status, ControlClient client) {
    router.addSyncRoute(
        "GET", "/v1/status", AccessRole.CONSUME, request -> ApiResponse.ofJson(status.getStatus()));
    router.addSyncRoute(
        "GET",
        "/v1/brokers",
        AccessRole.PRODUCE,
        request -> ApiResponse.ofJson(Map.of("brokers", status.describeBrokers())));
    router.addRoute(
        "GET",
        "/v1/decisions?limit",
        AccessRole.CONSUME,
        request -> {
          long limit = request.getWholeNumber("limit", ControlState.MAX_DECISIONS);
          return client
              .readView((int) Math.min(limit, ControlState.MAX_DECISIONS))
              .thenApply(view -> ApiResponse.ofJson(new DecisionList(view.decisions())));
        });
  }
}
