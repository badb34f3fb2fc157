package dev.headstart.broker.rpc;

import dev.headstart.core.net.TrafficClass;
import dev.headstart.replication.ReplicaMessage;
import dev.headstart.replication.ReplicaTransport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntConsumer;

/** Carries the messages of the replication module. */
public record RpcReplicaTransport(PeerRpc rpc) implements ReplicaTransport {
  @Override
  public CompletableFuture<byte[]> request(
      int brokerId, ReplicaMessage type, byte[] payload, Duration timeout) {
    return rpc.call(brokerId, toMethod(type), payload, timeout);
  }

  @Override
  public void registerHandler(
      ReplicaMessage type, Function<byte[], CompletableFuture<byte[]>> handler) {
    rpc.registerHandler(toMethod(type), (sender, payload) -> handler.apply(payload));
  }

  @Override
  public Runnable addDisconnectListener(IntConsumer listener) {
    return rpc.addDisconnectListener(listener);
  }

  private static RpcMethod<byte[], byte[]> toMethod(ReplicaMessage type) {
    TrafficClass trafficClass =
        switch (type) {
          case APPEND_CONTROL -> TrafficClass.CONTROL_LOG;
          case APPEND_SHARD -> TrafficClass.SHARD_LOG;
          case FETCH_MANIFEST, FETCH_CHUNK, LIST_LOG_SEGMENTS, FETCH_LOG_CHUNK ->
              TrafficClass.SNAPSHOT;
          case HEARTBEAT,
              REQUEST_VOTE,
              START_ELECTION,
              SUSPECT_LEADER,
              READ_INDEX,
              REQUIRE_SNAPSHOT ->
              TrafficClass.HEARTBEAT;
        };
    // A leader counts itself and only peers on other machines, so every commit spans two machines.
    PeerScope scope =
        switch (type) {
          case APPEND_CONTROL,
              APPEND_SHARD,
              HEARTBEAT,
              REQUEST_VOTE,
              START_ELECTION,
              SUSPECT_LEADER ->
              PeerScope.OTHER_MACHINE;
          default -> PeerScope.LATEST_INCARNATION;
        };
    return RpcMethod.of(type.getCode(), type.name(), trafficClass, Codec.BYTES, Codec.BYTES)
        .withScope(scope);
  }
}
