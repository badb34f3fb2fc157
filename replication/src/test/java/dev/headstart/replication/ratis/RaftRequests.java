package dev.headstart.replication.ratis;

import static dev.headstart.replication.ratis.RaftTestGroup.GROUP;

import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupMembers;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;

/** Builds the Raft requests of a scripted peer. */
final class RaftRequests {
  private RaftRequests() {}

  /** The entry's value is {@code "<term>/<index>"}. */
  static LogEntryProto createEntry(long term, long index) {
    return LogEntryProto.newBuilder()
        .setTerm(term)
        .setIndex(index)
        .setStateMachineLogEntry(
            StateMachineLogEntryProto.newBuilder()
                .setClientId(ByteString.copyFrom(new byte[16]))
                .setCallId(1000 * term + index)
                .setLogData(ByteString.copyFromUtf8(term + "/" + index)))
        .build();
  }

  static LogEntryProto createConfiguration(
      long term, long index, List<Integer> voterIds, List<Integer> oldIds) {
    return RatisTypes.toConfigurationEntry(
        new GroupMembers(new EntryPosition(term, index), voterIds, oldIds));
  }

  /** Any entry before {@code entries} has term 1. Without entries, this is a heartbeat. */
  static AppendEntriesRequestProto createAppend(
      int leaderId, long term, long commitIndex, LogEntryProto... entries) {
    AppendEntriesRequestProto.Builder request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(createHeader(leaderId))
            .setLeaderTerm(term)
            .setLeaderCommit(commitIndex)
            .addCommitInfos(
                ProtoUtils.toCommitInfoProto(
                    RatisTypes.toPeers(List.of(leaderId)).get(0), commitIndex))
            .addAllEntries(List.of(entries));
    if (entries.length > 0 && entries[0].getIndex() > 0) {
      request.setPreviousLog(TermIndex.valueOf(1, entries[0].getIndex() - 1).toProto());
    }
    return request.build();
  }

  static RequestVoteRequestProto createVote(int candidateId, long term, LogEntryProto lastEntry) {
    return RequestVoteRequestProto.newBuilder()
        .setServerRequest(createHeader(candidateId))
        .setCandidateTerm(term)
        .setCandidateLastEntry(TermIndex.valueOf(lastEntry).toProto())
        .build();
  }

  static StartLeaderElectionRequestProto createStartElection(int leaderId, TermIndex lastEntry) {
    return StartLeaderElectionRequestProto.newBuilder()
        .setServerRequest(createHeader(leaderId))
        .setLeaderLastEntry(lastEntry.toProto())
        .build();
  }

  private static RaftRpcRequestProto createHeader(int senderId) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(RatisTypes.toPeerId(senderId).toByteString())
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RatisTypes.toRaftGroupId(GROUP)))
        .build();
  }
}
