package dev.headstart.replication.ratis;

import dev.headstart.core.io.CorruptDataException;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.GroupMembers;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;

/** Converts between Ratis's identifiers and messages and this project's. */
final class RatisTypes {
  private static final long FIRST_LANE_CODE = 1L << 32;

  private RatisTypes() {}

  static RaftGroupId toRaftGroupId(GroupId group) {
    return RaftGroupId.valueOf(
        new UUID(
            1,
            switch (group.kind()) {
              case CONTROL -> 0;
              case SHARD -> group.index() + 1L;
              case LANE -> FIRST_LANE_CODE + group.index();
            }));
  }

  static GroupId toGroupId(RaftRpcRequestProto header) {
    long code =
        RaftGroupId.valueOf(header.getRaftGroupId().getId()).getUuid().getLeastSignificantBits();
    if (code >= FIRST_LANE_CODE) {
      return GroupId.ofLane(Math.toIntExact(code - FIRST_LANE_CODE));
    }
    return code == 0 ? GroupId.CONTROL : GroupId.ofShard(Math.toIntExact(code - 1));
  }

  static RaftPeerId toPeerId(int brokerId) {
    return RaftPeerId.valueOf(Integer.toString(brokerId));
  }

  static int toBrokerId(RaftPeerId peerId) {
    return Integer.parseInt(peerId.toString());
  }

  /** Peers carry no address, so a broker can change its address without a log entry. */
  static List<RaftPeer> toPeers(List<Integer> brokerIds) {
    return brokerIds.stream().map(id -> RaftPeer.newBuilder().setId(toPeerId(id)).build()).toList();
  }

  static List<Integer> toBrokerIds(Collection<RaftPeer> peers) {
    return peers.stream().map(peer -> toBrokerId(peer.getId())).toList();
  }

  /** Ratis writes an empty log's position as null, (0, 0) or (0, -1). */
  static EntryPosition toPosition(@Nullable TermIndex entry) {
    return entry == null || entry.getTerm() <= 0
        ? EntryPosition.NONE
        : new EntryPosition(entry.getTerm(), entry.getIndex());
  }

  static LogEntryProto toConfigurationEntry(GroupMembers members) {
    return LogEntryProto.newBuilder()
        .setTerm(members.position().term())
        .setIndex(members.position().index())
        .setConfigurationEntry(
            RaftConfigurationProto.newBuilder()
                .addAllPeers(ProtoUtils.toRaftPeerProtos(toPeers(members.brokerIds())))
                .addAllOldPeers(ProtoUtils.toRaftPeerProtos(toPeers(members.outgoingIds()))))
        .build();
  }

  /** Reads without copying: a parsed message's byte strings refer to {@code payload}. */
  static <T> T parseMessage(Parser<T> parser, byte[] payload) {
    CodedInputStream input = UnsafeByteOperations.unsafeWrap(payload).newCodedInput();
    input.enableAliasing(true);
    try {
      return parser.parseFrom(input);
    } catch (IOException e) {
      throw new CorruptDataException("invalid Raft message", e);
    }
  }
}
