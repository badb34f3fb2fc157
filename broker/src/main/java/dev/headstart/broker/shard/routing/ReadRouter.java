package dev.headstart.broker.shard.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.broker.shard.OffsetExpiredException;
import dev.headstart.broker.shard.ReadRequest;
import dev.headstart.broker.shard.ShardReports;
import dev.headstart.broker.shard.replica.LocalReplicas;
import dev.headstart.broker.shard.replica.ShardReplica;
import dev.headstart.core.record.StoredRecords;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Chooses the replica for each read: the local one, unless it is absent, unverified, lagging or
 * damaged. Only the leader may report that there is nothing to read, because a partitioned follower
 * cannot tell that from its own silence. Thread-safe.
 */
final class ReadRouter {
  /** Bounds the delay that a replica adds when it stops receiving entries. */
  private static final long MAX_LOCAL_WAIT_MS = 200;

  private final LocalReplicas replicas;
  private final ShardClient leaders;
  private final ShardReports reports;

  ReadRouter(LocalReplicas replicas, ShardClient leaders, ShardReports reports) {
    this.replicas = replicas;
    this.leaders = leaders;
    this.reports = reports;
  }

  /** The result may hold references to lanes. */
  CompletableFuture<StoredRecords> read(int shard, ReadRequest request) {
    // The check precedes the lookup, so it cannot vouch for the replica of an earlier run.
    return (reports.isLocalReplicaReadable(shard)
            ? replicas.findReplica(shard)
            : Optional.<ShardReplica>empty())
        .filter(replica -> isKeepingUp(replica, shard))
        .map(replica -> readLocallyFirst(replica, shard, request))
        .orElseGet(() -> readFromLeader(shard, request, request.maxWaitMs()))
        .thenApply(
            records -> {
              if (records.isExpired()) {
                throw new OffsetExpiredException(shard, request.offset(), records.earliestOffset());
              }
              return records;
            });
  }

  /** A lagging replica always has a few more records, and would hold its readers at its own lag. */
  private boolean isKeepingUp(ShardReplica replica, int shard) {
    return replica.getState().getScoredCount() >= reports.getPreviousScoredCount(shard);
  }

  private CompletableFuture<StoredRecords> readLocallyFirst(
      ShardReplica replica, int shard, ReadRequest request) {
    long localWaitMs = Math.min(request.maxWaitMs(), MAX_LOCAL_WAIT_MS);
    return replica
        .getReader()
        .read(request.withMaxWaitMs(localWaitMs))
        .handle(
            (records, failure) ->
                Optional.ofNullable(records).filter(local -> !local.isEmpty() || local.isExpired()))
        .thenCompose(
            local ->
                local.isPresent()
                    ? completedFuture(local.get())
                    : readFromLeader(shard, request, request.maxWaitMs() - localWaitMs));
  }

  private CompletableFuture<StoredRecords> readFromLeader(
      int shard, ReadRequest request, long waitMs) {
    return leaders.call(LeaderOperation.READ, shard, request.withMaxWaitMs(waitMs), waitMs);
  }
}
