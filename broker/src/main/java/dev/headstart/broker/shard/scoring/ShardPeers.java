package dev.headstart.broker.shard.scoring;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.broker.rpc.PeerRpc;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.Replication;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntFunction;

/**
 * How a shard's leader on this broker has chunks scored. No function blocks.
 *
 * @param localHolder scores the chunks that this broker gets, from its own leaders and from others
 * @param replicaIds the brokers that hold a shard, in the same order on every broker
 * @param scoreChunks calls another broker, and fails after a timeout
 */
public record ShardPeers(
    int selfId,
    ChunkScorer localHolder,
    IntFunction<List<Integer>> replicaIds,
    BiFunction<Integer, ScoreChunks, CompletableFuture<ScoreChunks.Answer>> scoreChunks) {
  /** Also makes {@code localHolder} serve the other brokers. */
  public static ShardPeers create(
      PeerRpc rpc, Replication replication, ChunkScorer localHolder, Duration electionTimeout) {
    rpc.registerHandler(
        ScoreChunks.METHOD, (sender, call) -> completedFuture(localHolder.handleRemoteCall(call)));
    return new ShardPeers(
        rpc.getAddress().id(),
        localHolder,
        shard -> replication.getReplicaIds(GroupId.ofShard(shard)).stream().sorted().toList(),
        (brokerId, call) ->
            rpc.call(brokerId, ScoreChunks.METHOD, call, electionTimeout.multipliedBy(3)));
  }
}
