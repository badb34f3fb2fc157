package dev.headstart.broker.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.broker.control.state.ControlState;
import dev.headstart.broker.history.TenantView;
import dev.headstart.broker.http.AccessRole;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.HttpRouter;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.DecisionList;
import java.util.List;
import java.util.Map;

/** {@code GET /v1/status}, {@code /v1/brokers} and {@code /v1/decisions}. */
final class StatusRoutes {
  private StatusRoutes() {}

  static void registerRoutes(HttpRouter router, StatusSource status, ControlClient client) {
    router.addTenantRoute(
        "GET",
        "/v1/status",
        AccessRole.CONSUME,
        request ->
            completedFuture(
                ApiResponse.ofJson(
                    request
                        .findTenantScope()
                        .map(
                            scope ->
                                status.getStatus(
                                    new TenantView(scope, router.getTenants().current())))
                        .orElseGet(status::getStatus))));
    router.addTenantRoute(
        "GET",
        "/v1/brokers",
        AccessRole.PRODUCE,
        request -> {
          List<ClusterStatus.Broker> brokers = status.describeBrokers();
          return completedFuture(
              ApiResponse.ofJson(
                  Map.of(
                      "brokers",
                      request.getTenantName() == null
                          ? brokers
                          : TenantView.confineBrokers(brokers))));
        });
    router.addTenantRoute(
        "GET",
        "/v1/decisions?limit",
        AccessRole.CONSUME,
        request -> {
          // Each decision follows from the load of all tenants.
          if (request.getTenantName() != null) {
            return completedFuture(ApiResponse.ofJson(new DecisionList(List.of())));
          }
          long limit = request.getWholeNumber("limit", ControlState.MAX_DECISIONS);
          return client
              .readView((int) Math.min(limit, ControlState.MAX_DECISIONS))
              .thenApply(view -> ApiResponse.ofJson(new DecisionList(view.decisions())));
        });
  }
}
