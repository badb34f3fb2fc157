package dev.headstart.broker.shard.routing;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.headstart.broker.BrokerContext;
import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.broker.shard.replica.LocalReplicas;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.net.Connection;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.Replication;
import dev.headstart.replication.peer.ClusterScope;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Runs {@link LeaderOperation}s on the current leader of a shard, with retries. Thread-safe. */
final class LeaderClient implements AutoCloseable {
  static final long CHECK_INTERVAL_MS = 10;

  private final int brokerId;
  private final ClusterScope cluster;
  private final Duration operationTimeout;
  private final Replication replication;
  private final LocalReplicas replicas;
  private final PeerConnections peers;
  private final LeaderRetrier retrier = new LeaderRetrier(this::findLeaderId, System::nanoTime);
  private boolean isClosed;

  LeaderClient(
      BrokerContext context,
      Replication replication,
      LocalReplicas replicas,
      PeerConnections peers) {
    this.brokerId = context.address().id();
    this.cluster = context.cluster();
    this.operationTimeout = context.config().storage().operationTimeout();
    this.replication = replication;
    this.replicas = replicas;
    this.peers = peers;
  }

  <Q, R> CompletableFuture<R> call(LeaderOperation<Q, R> operation, int shard, Q request) {
    return call(operation, shard, request, 0);
  }

  /** Calls an operation that may wait for {@code waitMs} by design, on top of the usual timeout. */
  <Q, R> CompletableFuture<R> call(
      LeaderOperation<Q, R> operation, int shard, Q request, long waitMs) {
    Duration timeout = operationTimeout.plusMillis(waitMs);
    return retrier.call(
        shard,
        timeout,
        leaderId ->
            leaderId == brokerId
                ? operation.runLocally(replicas, shard, request)
                : peers
                    .findConnection(leaderId, operation.type())
                    .filter(Connection::isWritable)
                    .map(
                        connection ->
                            operation.runRemotely(connection, cluster, shard, request, timeout))
                    .orElseGet(
                        () ->
                            failedFuture(
                                new ShardUnavailableException(
                                    "cannot send to its leader, broker " + leaderId))));
  }

  /**
   * Retries pending calls. A partitioned broker fails them at once, so that its clients move on.
   */
  synchronized void checkCalls() {
    if (!isClosed) {
      List<Integer> peerIds =
          replication.getBrokers().stream()
              .map(BrokerAddress::id)
              .filter(id -> id != brokerId)
              .toList();
      boolean isPartitioned =
          !peerIds.isEmpty() && peerIds.stream().noneMatch(replication::isReachable);
      retrier.setRefusalReason(
          isPartitioned ? "broker " + brokerId + " reaches no other broker" : null);
      retrier.checkCalls();
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    retrier.setRefusalReason("broker " + brokerId + " is shutting down");
    retrier.checkCalls();
  }

  private Optional<Integer> findLeaderId(int shard) {
    return replication.getLeaderId(GroupId.ofShard(shard));
  }
}
