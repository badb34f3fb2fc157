package dev.headstart.broker.backup;

import dev.headstart.broker.cluster.topology.RestoreState;
import dev.headstart.broker.cluster.topology.Site;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.broker.rpc.RpcMethod;
import dev.headstart.replication.GroupId;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What {@link RestoreCoordinator} needs of the cluster. Thread-safe; no method blocks. */
interface RestoreCalls {
  /** Two calls may return different topologies. */
  Topology getTopology();

  /** A restore replaces the state of these groups: the shards, and the backup's lanes. */
  List<GroupId> listDataGroups();

  int getLeaderId(GroupId group);

  Optional<Site> findSite(int brokerId);

  /** Merges {@code changed}, or returns false if the restore is no longer at {@code expected}. */
  CompletableFuture<Boolean> changeRestore(RestoreState expected, Topology changed);

  /** A failure names the broker. */
  <Q, R> CompletableFuture<R> callBroker(int brokerId, RpcMethod<Q, R> method, Q request);

  <Q, R> CompletableFuture<List<R>> callReplicas(GroupId group, RpcMethod<Q, R> method, Q request);

  <Q, R> CompletableFuture<List<R>> callAllBrokers(RpcMethod<Q, R> method, Q request);
}
