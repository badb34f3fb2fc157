package dev.headstart.broker.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.broker.http.AccessRole;
import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.HttpRouter;
import dev.headstart.replication.GroupId;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** {@code GET /v1/timeline}: an id that changes whenever acknowledged messages may be gone. */
public final class TimelineRoute {
  private TimelineRoute() {}

  public static void registerRoute(HttpRouter router, Supplier<Optional<Topology>> topology) {
    router.addTenantRoute(
        "GET",
        "/v1/timeline",
        AccessRole.PRODUCE,
        request ->
            completedFuture(
                ApiResponse.ofJson(
                    Map.of(
                        "id",
                        topology
                            .get()
                            .map(TimelineRoute::computeId)
                            .orElseThrow(
                                () ->
                                    ApiException.ofUnavailable(
                                        "this broker has not joined a cluster"))))));
  }

  /** Clients store the result, so the function never changes. */
  static String computeId(Topology topology) {
    StringBuilder text = new StringBuilder(topology.clusterId());
    Stream.of(GroupId.Kind.SHARD, GroupId.Kind.LANE)
        .flatMap(topology::streamRecoveries)
        .forEach(recovery -> text.append(',').append(recovery.id()));
    topology.findRestoreLossId().ifPresent(id -> text.append(';').append(id));
    return UUID.nameUUIDFromBytes(text.toString().getBytes(UTF_8)).toString();
  }
}
