package dev.headstart.broker.shard.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.MessageKey;
import dev.headstart.broker.shard.OffsetRange;
import dev.headstart.broker.shard.PlayerSummary;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.StateLimit;
import dev.headstart.broker.shard.codec.BinaryReader;
import dev.headstart.broker.shard.codec.BinaryWriter;
import dev.headstart.broker.shard.leader.ShardLeader;
import dev.headstart.broker.shard.replica.LocalReplicas;
import dev.headstart.broker.shard.replica.ReadRequest;
import dev.headstart.broker.shard.replica.ShardReplica;
import dev.headstart.broker.shard.state.BatchCodec;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.broker.shard.state.StoredRecords;
import dev.headstart.core.net.Connection;
import dev.headstart.core.net.MessageHandlers;
import dev.headstart.core.net.MessageType;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.NotLeaderException;
import dev.headstart.replication.peer.ClusterScope;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * An idempotent operation that runs on a shard's leader, whether that is this broker or another. On
 * the network, a request is the cluster id, the shard number (1 byte) and the encoded argument.
 */
record LeaderOperation<Q, R>(
    MessageType type, Codec<Q> requestCodec, Codec<R> responseCodec, Handler<Q, R> handler) {
  static final LeaderOperation<ShardCommand, Registration> SUBMIT =
      new LeaderOperation<>(
          MessageType.fromBroker(200, "shard-submit"),
          new Codec<>(ShardCommand::writeTo, ShardCommand::readFrom),
          new Codec<>(BatchCodec::writeRegistration, BatchCodec::readRegistration),
          (replica, leader, command) -> leader.submit(command));

  static final LeaderOperation<ReadRequest, StoredRecords> READ =
      new LeaderOperation<>(
          MessageType.fromBroker(201, "shard-read"),
          new Codec<>(ReadRequest::writeTo, ReadRequest::readFrom),
          new Codec<>(StoredRecords::writeTo, StoredRecords::readFrom),
          (replica, leader, request) -> replica.getReader().read(request));

  static final LeaderOperation<String, Optional<BatchId>> FIND_LATEST_BATCH =
      new LeaderOperation<>(
          MessageType.fromBroker(202, "shard-find-latest-batch"),
          Codec.ofJson(String.class),
          Codec.ofJson(BatchId.class).toOptionalCodec(),
          (replica, leader, producer) -> replica.findLatestBatch(producer));

  static final LeaderOperation<KeyRequest, Optional<StateLimit>> RESERVE_KEYS =
      new LeaderOperation<>(
          MessageType.fromBroker(203, "shard-reserve-keys"),
          Codec.ofJson(KeyRequest.class),
          Codec.ofJson(StateLimit.class).toOptionalCodec(),
          (replica, leader, request) ->
              completedFuture(leader.reserveKeys(request.producer(), request.keys())));

  static final LeaderOperation<Integer, OffsetRange> GET_OFFSETS =
      new LeaderOperation<>(
          MessageType.fromBroker(204, "shard-get-offsets"),
          Codec.ofJson(Integer.class),
          Codec.ofJson(OffsetRange.class),
          (replica, leader, shard) -> replica.getCommittedOffsets());

  static final LeaderOperation<String, List<PlayerSummary>> SUMMARIZE_MATCH =
      new LeaderOperation<>(
          MessageType.fromBroker(205, "shard-summarize-match"),
          Codec.ofJson(String.class),
          Codec.ofJson(PlayerSummary.class).toListCodec(),
          (replica, leader, match) ->
              replica
                  .getCommittedOffsets()
                  .thenApplyAsync(ignored -> replica.getState().getKeys().summarizeMatch(match)));

  static final List<LeaderOperation<?, ?>> ALL =
      List.of(SUBMIT, READ, FIND_LATEST_BATCH, RESERVE_KEYS, GET_OFFSETS, SUMMARIZE_MATCH);

  private static final int INITIAL_BUFFER_BYTES = 128;

  record KeyRequest(String producer, List<MessageKey> keys) {}

  /** The operation itself. It must not block. */
  @FunctionalInterface
  interface Handler<Q, R> {
    CompletableFuture<R> handle(ShardReplica replica, ShardLeader leader, Q request);
  }

  CompletableFuture<R> runLocally(LocalReplicas replicas, int shard, Q request) {
    return replicas
        .findReplica(shard)
        .flatMap(
            replica -> replica.findLeader().map(leader -> handler.handle(replica, leader, request)))
        .orElseGet(() -> failedFuture(new NotLeaderException(GroupId.ofShard(shard))));
  }

  CompletableFuture<R> runRemotely(
      Connection connection, ClusterScope cluster, int shard, Q request, Duration timeout) {
    BinaryWriter writer = new BinaryWriter(INITIAL_BUFFER_BYTES);
    writer.writeString(cluster.getClusterId());
    writer.writeByte(shard);
    requestCodec.encoder().accept(request, writer);
    return connection
        .request(type, writer.toByteArray(), timeout)
        .thenApply(response -> responseCodec.decoder().apply(new BinaryReader(response)));
  }

  /** Serves the {@link #runRemotely} calls of other brokers. */
  void registerHandler(MessageHandlers handlers, ClusterScope cluster, LocalReplicas replicas) {
    handlers.onRequest(
        type,
        (connection, payload) -> {
          BinaryReader reader = new BinaryReader(payload);
          cluster.checkClusterId(reader.readString());
          return runLocally(replicas, reader.readByte(), requestCodec.decoder().apply(reader))
              .thenApply(this::encodeResponse);
        });
  }

  private byte[] encodeResponse(R response) {
    BinaryWriter writer = new BinaryWriter(INITIAL_BUFFER_BYTES);
    responseCodec.encoder().accept(response, writer);
    return writer.toByteArray();
  }
}
