package dev.headstart.broker.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.broker.control.controller.MatchQuery;
import dev.headstart.broker.control.state.ControlState;
import dev.headstart.broker.history.TenantView;
import dev.headstart.broker.http.AccessRole;
import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.HttpRouter;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.DecisionList;
import dev.headstart.core.message.Identifiers;
import java.util.List;
import java.util.Map;

/**
 * {@code GET /v1/status} and its matches, their topics, {@code /v1/brokers} and {@code
 * /v1/decisions}.
 */
final class StatusRoutes {
  private static final int DEFAULT_PAGE_SIZE = 100;
  private static final int MAX_PAGE_SIZE = 1000;

  private StatusRoutes() {}

  private static MatchQuery parseMatchQuery(ApiRequest request) {
    long limit = request.getWholeNumber("limit", DEFAULT_PAGE_SIZE);
    if (limit < 1 || limit > MAX_PAGE_SIZE) {
      throw new ApiException(400, "limit must be from 1 to " + MAX_PAGE_SIZE + ", found " + limit);
    }
    return new MatchQuery(
        request.getTenantName(),
        Identifiers.normalize(request.getQueryParameter("search").orElse("")),
        request.getFlag("alerts_only", false),
        request.getQueryParameter("after").orElse(""),
        (int) limit);
  }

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
        "/v1/status/matches?search&alerts_only&after&limit",
        AccessRole.CONSUME,
        request -> client.listMatches(parseMatchQuery(request)).thenApply(ApiResponse::ofJson));
    // Terms are users' words, which a series token may not read.
    router.addTenantRoute(
        "GET",
        "/v1/matches/{match}/topics",
        AccessRole.CONSUME,
        request ->
            client
                .listTopics(Identifiers.normalize(request.getPathParameter("match")))
                .thenApply(ApiResponse::ofJson));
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
