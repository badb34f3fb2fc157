package dev.headstart.replication.ratis;

import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.RaftGuard;
import dev.headstart.replication.ReplicaMessage;
import dev.headstart.replication.ReplicaTransport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/** Sends one node's election messages, and creates its log appenders. Thread-safe. */
final class OutboundRpc implements RaftServerRpc, ServerFactory {
  private final RaftNodeContext context;
  private final QuorumTracker quorum;
  private final Consumer<Throwable> failureHandler;
  private volatile long campaignAllowedAtNs = System.nanoTime();

  OutboundRpc(RaftNodeContext context, QuorumTracker quorum, Consumer<Throwable> failureHandler) {
    this.context = context;
    this.quorum = quorum;
    this.failureHandler = failureHandler;
  }

  /** Throws unless the guard lets this replica support the candidate, which may be itself. */
  static void checkCandidate(RaftGuard guard, RequestVoteRequestProto request) throws IOException {
    EntryPosition lastEntry =
        RatisTypes.toPosition(TermIndex.valueOf(request.getCandidateLastEntry()));
    if (request.getPreVote()
        ? !guard.acceptsPreVote(lastEntry)
        : !guard.acceptsCandidate(request.getCandidateTerm(), lastEntry)) {
      throw new IOException(
          "the rejoin guard refuses a vote in term " + request.getCandidateTerm());
    }
  }

  /** Keeps this node from being elected for {@code duration}. It still votes. */
  void suspendCampaigns(Duration duration) {
    campaignAllowedAtNs = System.nanoTime() + duration.toNanos();
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    checkCandidate(context.guard(), request);
    if (request.getPreVote() && System.nanoTime() - campaignAllowedAtNs < 0) {
      throw new IOException("this replica has just given up leadership");
    }
    byte[] reply = sendRequest(ReplicaMessage.REQUEST_VOTE, request.getServerRequest(), request);
    // Without last_entry Ratis counts the vote of an empty log, which the guard has made safe.
    return RequestVoteReplyProto.parseFrom(reply).toBuilder().clearLastEntry().build();
  }

  /**
   * Never throws. If this call fails quickly enough, Ratis sets no timeout for the transfer and
   * rejects every later write as "stepping down".
   */
  @Override
  public StartLeaderElectionReplyProto startLeaderElection(
      StartLeaderElectionRequestProto request) {
    try {
      return StartLeaderElectionReplyProto.parseFrom(
          sendRequest(ReplicaMessage.START_ELECTION, request.getServerRequest(), request));
    } catch (IOException e) {
      return StartLeaderElectionReplyProto.getDefaultInstance();
    }
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
    throw new UnsupportedOperationException("PipelinedAppender sends entries itself");
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
    throw new UnsupportedOperationException("followers fetch snapshots themselves");
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
    return new PipelinedAppender(division, leader, follower, context, quorum, failureHandler);
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new RatisRpcType();
  }

  /** Ratis only prints this address: the broker owns the listener and the connections. */
  @Override
  public InetSocketAddress getInetSocketAddress() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  }

  @Override
  public void start() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId peerId, Exception failure, boolean reconnect) {}

  @Override
  public void close() {}

  private byte[] sendRequest(ReplicaMessage type, RaftRpcRequestProto header, MessageLite request)
      throws IOException {
    int brokerId = RatisTypes.toBrokerId(RaftPeerId.valueOf(header.getReplyId()));
    return ReplicaTransport.awaitResponse(
        context
            .transport()
            .request(
                brokerId,
                type,
                request.toByteArray(),
                context.config().electionTimeout().multipliedBy(4)));
  }
}
