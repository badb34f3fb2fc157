package dev.headstart.broker.control;

import dev.headstart.broker.http.AccessRole;
import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.HttpRouter;
import dev.headstart.core.control.AgentList;
import dev.headstart.core.control.DrainRequest;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;

/** {@code GET /v1/admin/agents}, and the start and end of an agent's drain. */
final class AgentRoutes {
  private static final String DRAIN_PATH = "/v1/admin/agents/{id}/drain";

  private AgentRoutes() {}

  static void registerRoutes(HttpRouter router, AgentConnections agents) {
    router.addSyncRoute(
        "GET",
        "/v1/admin/agents",
        AccessRole.ADMIN,
        request -> ApiResponse.ofJson(listAgents(agents)));
    router.addRoute(
        "POST",
        DRAIN_PATH + "?force",
        AccessRole.ADMIN,
        request ->
            changeDrain(
                agents,
                request,
                request.getFlag("force", false)
                    ? DrainRequest.Mode.FORCED
                    : DrainRequest.Mode.STRICT));
    router.addRoute(
        "DELETE",
        DRAIN_PATH,
        AccessRole.ADMIN,
        request -> changeDrain(agents, request, DrainRequest.Mode.NONE));
  }

  private static AgentList listAgents(AgentConnections agents) {
    return new AgentList(
        agents.listReports(IntervalTimer.getNowMs()).stream()
            .map(AgentList.Item::fromReport)
            .sorted(Comparator.comparing(AgentList.Item::id))
            .toList());
  }

  private static CompletableFuture<ApiResponse> changeDrain(
      AgentConnections agents, ApiRequest request, DrainRequest.Mode mode) {
    return agents
        .sendDrainRequest(
            request.getPathParameter("id"), new DrainRequest(mode, null), IntervalTimer.getNowMs())
        .orElseThrow(
            () ->
                new ApiException(
                    404, "no agent with this id is connected; see 'headstart agents list'"))
        .thenApply(report -> ApiResponse.ofJson(AgentList.Item.fromReport(report)));
  }
}
