package dev.headstart.broker.shard.routing;

import dev.headstart.broker.BrokerContext;
import dev.headstart.broker.rpc.LeaderClient;
import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.Replication;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Runs {@link LeaderOperation}s within {@code storage.operation_timeout}. Thread-safe. */
final class ShardClient implements AutoCloseable {
  private final LeaderClient leaders;
  private final Duration operationTimeout;

  ShardClient(BrokerContext context, Replication replication) {
    leaders = LeaderClient.start(context.rpc(), replication, ShardUnavailableException::new);
    operationTimeout = context.config().storage().operationTimeout();
  }

  <Q, R> CompletableFuture<R> call(LeaderOperation<Q, R> operation, int shard, Q argument) {
    return call(operation, shard, argument, 0);
  }

  /** Calls an operation that may wait for {@code waitMs} by design, on top of the usual timeout. */
  <Q, R> CompletableFuture<R> call(
      LeaderOperation<Q, R> operation, int shard, Q argument, long waitMs) {
    return leaders.call(
        GroupId.ofShard(shard),
        operation.method(),
        new LeaderOperation.ShardRequest<>(shard, argument),
        operationTimeout.plusMillis(waitMs));
  }

  /** Calls each of {@code shards}, and returns their results in the same order. */
  <Q, R> CompletableFuture<List<R>> callShards(
      LeaderOperation<Q, R> operation, IntStream shards, Q argument, long waitMs) {
    List<CompletableFuture<R>> calls =
        shards.mapToObj(shard -> call(operation, shard, argument, waitMs)).toList();
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenApply(ignored -> calls.stream().map(CompletableFuture::join).toList());
  }

  @Override
  public void close() {
    leaders.close();
  }
}
