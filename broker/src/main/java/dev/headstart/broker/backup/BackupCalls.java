package dev.headstart.broker.backup;

import dev.headstart.broker.cluster.ClusterService;
import dev.headstart.broker.cluster.topology.RestoreState;
import dev.headstart.broker.cluster.topology.Site;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.rpc.PeerRpc;
import dev.headstart.broker.rpc.RpcMethod;
import dev.headstart.core.Failures;
import dev.headstart.core.InvalidInputException;
import dev.headstart.replication.GroupId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Sends {@link BackupMethods} to leaders, replicas and brokers. Thread-safe; no method blocks. */
record BackupCalls(PeerRpc rpc, ClusterService cluster) implements RestoreCalls {
  static final Duration TIMEOUT = Duration.ofSeconds(20);

  /** Returns the results in the order of {@code calls}, or the first failure among them. */
  static <T> CompletableFuture<List<T>> collectResults(Stream<CompletableFuture<T>> calls) {
    List<CompletableFuture<T>> started = calls.toList();
    return CompletableFuture.allOf(started.toArray(CompletableFuture<?>[]::new))
        .thenApply(all -> started.stream().map(CompletableFuture::join).toList());
  }

  @Override
  public Topology getTopology() {
    return cluster
        .getView()
        .findTopology()
        .orElseThrow(() -> ApiException.ofUnavailable("this broker has not joined a cluster"));
  }

  List<GroupId> listGroups() {
    return getTopology().placements().stream().map(Topology.Placement::group).toList();
  }

  @Override
  public List<GroupId> listDataGroups() {
    Topology topology = getTopology();
    return Stream.concat(
            IntStream.range(0, topology.getShardCount()).mapToObj(GroupId::ofShard),
            topology.restore().lanes().ids().stream().map(GroupId::ofLane))
        .toList();
  }

  @Override
  public int getLeaderId(GroupId group) {
    return cluster
        .getLeaderId(group)
        .orElseThrow(() -> ApiException.ofUnavailable(group + " has no leader"));
  }

  @Override
  public <Q, R> CompletableFuture<R> callBroker(int brokerId, RpcMethod<Q, R> method, Q request) {
    return rpc.call(brokerId, method, request, TIMEOUT)
        .exceptionally(
            failure -> {
              Throwable cause = Failures.unwrapFailure(failure);
              String detail = "broker " + brokerId + ": " + Failures.describeFailure(cause);
              throw cause instanceof InvalidInputException
                  ? new ApiException(409, detail)
                  : ApiException.ofUnavailable(detail);
            });
  }

  @Override
  public <Q, R> CompletableFuture<List<R>> callReplicas(
      GroupId group, RpcMethod<Q, R> method, Q request) {
    return collectResults(
        cluster.getReplicaIds(group).stream().map(id -> callBroker(id, method, request)));
  }

  @Override
  public <Q, R> CompletableFuture<List<R>> callAllBrokers(RpcMethod<Q, R> method, Q request) {
    return collectResults(
        cluster.getBrokers().stream().map(broker -> callBroker(broker.id(), method, request)));
  }

  @Override
  public Optional<Site> findSite(int brokerId) {
    return cluster.getView().findSite(brokerId);
  }

  @Override
  public CompletableFuture<Boolean> changeRestore(RestoreState expected, Topology changed) {
    return cluster.getAdmin().changeRestore(expected, changed);
  }
}
