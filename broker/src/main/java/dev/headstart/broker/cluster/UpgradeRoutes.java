package dev.headstart.broker.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.broker.http.AccessRole;
import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.HttpRouter;
import dev.headstart.broker.rpc.PeerRpc;
import dev.headstart.core.control.AgentReport;
import dev.headstart.core.version.UpgradeStatus;
import dev.headstart.core.version.VersionRange;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** {@code GET /v1/admin/upgrade} and {@code POST /v1/admin/upgrade/finalize}. Thread-safe. */
public final class UpgradeRoutes {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  /** A broker, and the agents that report to it. */
  record BrokerVersions(UpgradeStatus.Broker broker, List<UpgradeStatus.Agent> agents) {}

  private final PeerRpc rpc;
  private final ClusterService cluster;
  private final Supplier<List<AgentReport>> agentReports;

  public UpgradeRoutes(
      PeerRpc rpc, ClusterService cluster, Supplier<List<AgentReport>> agentReports) {
    this.rpc = rpc;
    this.cluster = cluster;
    this.agentReports = agentReports;
  }

  public void registerRoutes(HttpRouter router) {
    rpc.registerHandler(
        ClusterMethods.READ_VERSIONS, (sender, unused) -> completedFuture(readOwnVersions()));
    router.addRoute(
        "GET",
        "/v1/admin/upgrade",
        AccessRole.ADMIN,
        request -> collectStatus().thenApply(ApiResponse::ofJson));
    router.addRoute(
        "POST",
        "/v1/admin/upgrade/finalize",
        AccessRole.ADMIN,
        request ->
            collectStatus().thenCompose(this::finalizeUpgrade).thenApply(ApiResponse::ofJson));
  }

  private CompletableFuture<UpgradeStatus> finalizeUpgrade(UpgradeStatus status) {
    if (!status.obstacles().isEmpty()) {
      throw new ApiException(
          409,
          "cannot finalize version %d: %s"
              .formatted(status.targetVersion(), String.join("; ", status.obstacles())));
    }
    return status.isFinalized()
        ? completedFuture(status)
        : cluster.getAdmin().requireVersion(status.targetVersion()).thenApply(required -> status);
  }

  private BrokerVersions readOwnVersions() {
    return new BrokerVersions(
        new UpgradeStatus.Broker(
            rpc.getAddress().id(), VersionRange.getSupported(), rpc.getMembership().version()),
        agentReports.get().stream()
            .map(report -> new UpgradeStatus.Agent(report.agentId(), report.versions()))
            .toList());
  }

  private CompletableFuture<UpgradeStatus> collectStatus() {
    int selfId = rpc.getAddress().id();
    List<Integer> memberIds =
        cluster.getView().findTopology().stream()
            .flatMap(topology -> topology.getCurrentMembers().stream())
            .map(member -> member.address().id())
            .toList();
    if (!memberIds.contains(selfId)) {
      throw ApiException.ofUnavailable("this broker is not a member of a cluster");
    }
    List<CompletableFuture<BrokerVersions>> calls =
        memberIds.stream().map(this::readVersions).toList();
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> mergeAnswers(calls.stream().map(CompletableFuture::join).toList()));
  }

  private CompletableFuture<BrokerVersions> readVersions(int brokerId) {
    return rpc.call(brokerId, ClusterMethods.READ_VERSIONS, true, CALL_TIMEOUT)
        .exceptionally(
            failure ->
                new BrokerVersions(new UpgradeStatus.Broker(brokerId, null, null), List.of()));
  }

  /** Brokers can have reports of two runs of an agent. The older release counts. */
  private static UpgradeStatus mergeAnswers(List<BrokerVersions> answers) {
    Map<String, UpgradeStatus.Agent> agentsById = new TreeMap<>();
    for (BrokerVersions answer : answers) {
      for (UpgradeStatus.Agent agent : answer.agents()) {
        agentsById.merge(
            agent.id(),
            agent,
            (first, second) ->
                first.versions().supported().max() <= second.versions().supported().max()
                    ? first
                    : second);
      }
    }
    return UpgradeStatus.fromNodes(
        answers.stream().map(BrokerVersions::broker).toList(), List.copyOf(agentsById.values()));
  }
}
