package dev.headstart.broker.cluster;

import static dev.headstart.broker.http.ApiRequest.requireField;

import dev.headstart.broker.http.AccessRole;
import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.HttpRouter;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.HostNames;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The HTTP routes of {@link ClusterAdmin}. */
public final class ClusterRoutes {
  private record NewBroker(@Nullable String host, @Nullable Integer port) {}

  private record MoveTarget(@Nullable Integer to) {}

  private record RecoveryRequest(
      boolean acceptDataLoss,
      @Nullable Set<Integer> lostBrokerIds,
      @Nullable Set<String> acceptEmptyGroups) {}

  private ClusterRoutes() {}

  public static void registerRoutes(HttpRouter router, ClusterAdmin admin, boolean usesTls) {
    addRoute(router, "GET", "/v1/admin/cluster", request -> admin.describeLayout());
    addRoute(router, "GET", "/v1/admin/progress", request -> admin.describeProgress());
    addRoute(
        router,
        "PUT",
        "/v1/admin/brokers/{id}",
        request -> {
          NewBroker body = request.parseJsonBody(NewBroker.class);
          int id = parseId(request, "id");
          String host = requireField("host", body.host());
          Optional<String> violation = HostNames.findViolation(host, usesTls);
          if (violation.isPresent()) {
            throw new ApiException(400, "field \"host\" " + violation.get());
          }
          return admin.addBroker(new BrokerAddress(id, host, requireField("port", body.port())));
        });
    addRoute(
        router,
        "POST",
        "/v1/admin/brokers/{id}/drain",
        request -> admin.drainBroker(parseId(request, "id")));
    addRoute(
        router,
        "DELETE",
        "/v1/admin/brokers/{id}",
        request -> admin.removeBroker(parseId(request, "id")));
    addRoute(
        router,
        "POST",
        "/v1/admin/shards/{shard}/move",
        request ->
            admin.moveShard(
                parseId(request, "shard"),
                requireField("to", request.parseJsonBody(MoveTarget.class).to())));
    addRoute(
        router,
        "POST",
        "/v1/admin/recover",
        request -> {
          RecoveryRequest body = request.parseJsonBody(RecoveryRequest.class);
          if (!body.acceptDataLoss()) {
            throw new ApiException(400, "field \"accept_data_loss\" must be true");
          }
          Set<Integer> lostIds = body.lostBrokerIds();
          if (lostIds != null && lostIds.contains(null)) {
            throw new ApiException(400, "field \"lost_broker_ids\" must not contain null");
          }
          Set<String> emptyGroups = body.acceptEmptyGroups();
          return admin.recoverGroups(lostIds, emptyGroups == null ? Set.of() : emptyGroups);
        });
  }

  private static void addRoute(
      HttpRouter router,
      String method,
      String path,
      Function<ApiRequest, CompletableFuture<?>> command) {
    router.addRoute(
        method,
        path,
        AccessRole.ADMIN,
        request -> command.apply(request).thenApply(ApiResponse::ofJson));
  }

  private static int parseId(ApiRequest request, String name) {
    String text = request.getPathParameter(name);
    if (!text.matches("[0-9]{1,9}")) {
      throw new ApiException(
          400, "path parameter \"" + name + "\" must be a number from 0 to 999999999");
    }
    return Integer.parseInt(text);
  }
}
