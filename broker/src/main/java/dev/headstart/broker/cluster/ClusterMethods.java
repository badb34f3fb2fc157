package dev.headstart.broker.cluster;

import dev.headstart.broker.cluster.core.Move;
import dev.headstart.broker.cluster.core.Poll;
import dev.headstart.broker.cluster.core.PollResponse;
import dev.headstart.broker.cluster.disk.StopNotice;
import dev.headstart.broker.rpc.PeerScope;
import dev.headstart.broker.rpc.RpcMethod;
import dev.headstart.core.net.TrafficClass;

/** The calls between the brokers' {@link ClusterLoop}s. */
final class ClusterMethods {
  private static final PollCodecs POLL_CODECS = new PollCodecs();

  static final RpcMethod<Poll, PollResponse> POLL =
      RpcMethod.of(
              120,
              "poll",
              TrafficClass.HEARTBEAT,
              POLL_CODECS.createPollCodec(),
              POLL_CODECS.createResponseCodec())
          .withScope(PeerScope.ANY_BROKER);

  /** Makes the receiver poll the named broker at once. */
  static final RpcMethod<Integer, Boolean> ANNOUNCE_LEADERSHIP =
      RpcMethod.ofJson(
          121, "announce leadership", TrafficClass.HEARTBEAT, Integer.class, Boolean.class);

  static final RpcMethod<Move, Boolean> MOVE_GROUP =
      RpcMethod.ofJson(122, "move group", TrafficClass.HEARTBEAT, Move.class, Boolean.class);

  static final RpcMethod<Boolean, Boolean> PROBE_PORT =
      RpcMethod.ofJson(123, "probe port", TrafficClass.QUERY, Boolean.class, Boolean.class)
          .withScope(PeerScope.ANY_BROKER);

  static final RpcMethod<StopNotice, Boolean> LEAVE_PROOFS =
      RpcMethod.ofJson(
          124, "leave proofs", TrafficClass.HEARTBEAT, StopNotice.class, Boolean.class);

  static final RpcMethod<Boolean, DrainCheck.DiskUsage> MEASURE_DISK =
      RpcMethod.ofJson(
          603, "measure disk", TrafficClass.QUERY, Boolean.class, DrainCheck.DiskUsage.class);

  static final RpcMethod<Boolean, UpgradeRoutes.BrokerVersions> READ_VERSIONS =
      RpcMethod.ofJson(
          620,
          "read versions",
          TrafficClass.QUERY,
          Boolean.class,
          UpgradeRoutes.BrokerVersions.class);

  private ClusterMethods() {}
}
