package dev.headstart.replication.ratis;

import dev.headstart.core.Json;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.RaftGuard;
import dev.headstart.replication.ReplicaMessage;
import dev.headstart.replication.ReplicaTransport;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;

/**
 * Passes other replicas' Raft messages through the rejoin guard to one node. Appends run in log
 * order on one thread; heartbeats and votes run on another, so they never wait for the log.
 */
public final class InboundRpc implements AutoCloseable {
  private final RaftServer server;
  private final RaftLog log;
  private final RaftGuard guard;
  private final LongConsumer leaderCommitListener;
  private final AppendSequencer sequencer;
  private final SerialExecutor appendExecutor;
  private final SerialExecutor priorityExecutor;
  private CompletableFuture<?> previousAppend = CompletableFuture.completedFuture(true);

  InboundRpc(
      RaftNodeContext context, RaftServer.Division division, LongConsumer leaderCommitListener) {
    this.server = division.getRaftServer();
    this.log = division.getRaftLog();
    this.guard = context.guard();
    this.leaderCommitListener = leaderCommitListener;
    this.sequencer = new AppendSequencer(log::getNextIndex);
    this.appendExecutor = new SerialExecutor(context.group() + "-follow");
    this.priorityExecutor = new SerialExecutor(context.group() + "-vote");
  }

  /** Routes Raft messages to the node that {@code nodes} returns; it throws if there is none. */
  public static void registerHandlers(
      ReplicaTransport transport, Function<GroupId, RaftNode> nodes) {
    Function<RaftRpcRequestProto, InboundRpc> receivers =
        header -> nodes.apply(RatisTypes.toGroupId(header)).getInboundRpc();
    for (ReplicaMessage type :
        List.of(ReplicaMessage.APPEND_CONTROL, ReplicaMessage.APPEND_SHARD)) {
      registerHandler(
          transport,
          type,
          AppendEntriesRequestProto.parser(),
          request -> receivers.apply(request.getServerRequest()).handleAppend(request));
    }
    registerHandler(
        transport,
        ReplicaMessage.HEARTBEAT,
        AppendEntriesRequestProto.parser(),
        request -> receivers.apply(request.getServerRequest()).handleHeartbeat(request));
    registerHandler(
        transport,
        ReplicaMessage.REQUEST_VOTE,
        RequestVoteRequestProto.parser(),
        request -> receivers.apply(request.getServerRequest()).handleVote(request));
    registerHandler(
        transport,
        ReplicaMessage.START_ELECTION,
        StartLeaderElectionRequestProto.parser(),
        request -> receivers.apply(request.getServerRequest()).handleStartElection(request));
    transport.registerHandler(
        ReplicaMessage.READ_INDEX,
        payload ->
            nodes
                .apply(Json.decode(payload, GroupId.class))
                .getReadBarrier()
                .confirmCommitIndex()
                .thenApply(Json::encode));
  }

  @Override
  public void close() {
    var unused =
        appendExecutor.submit(
            Executors.callable(() -> sequencer.rejectDeferred("the replica has stopped")));
    appendExecutor.close();
    priorityExecutor.close();
  }

  private static <T extends MessageLite> void registerHandler(
      ReplicaTransport transport,
      ReplicaMessage type,
      Parser<T> parser,
      Function<T, CompletableFuture<? extends MessageLite>> handler) {
    transport.registerHandler(
        type,
        payload ->
            handler
                .apply(RatisTypes.parseMessage(parser, payload))
                .thenApply(MessageLite::toByteArray));
  }

  private CompletableFuture<AppendEntriesReplyProto> handleAppend(
      AppendEntriesRequestProto request) {
    return appendExecutor.submitAsync(
        () ->
            sequencer.submitAppend(
                request.getLeaderTerm(),
                request.hasPreviousLog() ? request.getPreviousLog().getIndex() + 1 : 0,
                request.getEntriesCount() > 0,
                () -> appendDurably(request)));
  }

  /**
   * Ratis confirms a resent entry as soon as it finds it in memory. Each reply therefore also waits
   * for the previous append, and is checked against the synced index.
   */
  private CompletableFuture<AppendEntriesReplyProto> appendDurably(
      AppendEntriesRequestProto request) {
    try {
      CompletableFuture<AppendEntriesReplyProto> reply =
          appendEntries(request)
              .thenCombine(previousAppend, (current, previous) -> checkSynced(current));
      previousAppend = reply.handle((result, failure) -> true);
      return reply;
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private AppendEntriesReplyProto checkSynced(AppendEntriesReplyProto reply) {
    if (reply.getMatchIndex() > log.getFlushIndex()) {
      throw new IllegalStateException("log index " + reply.getMatchIndex() + " is not on disk");
    }
    return reply;
  }

  private CompletableFuture<AppendEntriesReplyProto> handleHeartbeat(
      AppendEntriesRequestProto request) {
    return priorityExecutor.submitAsync(() -> appendEntries(request));
  }

  private CompletableFuture<AppendEntriesReplyProto> appendEntries(
      AppendEntriesRequestProto request) throws IOException {
    if (!guard.acceptsLeader(request.getLeaderTerm())) {
      throw new IOException("the rejoin guard refuses a leader of term " + request.getLeaderTerm());
    }
    return server
        .appendEntriesAsync(request)
        .thenApply(
            reply -> {
              if (reply.getResult() != AppendEntriesReplyProto.AppendResult.NOT_LEADER) {
                // leader_commit is capped at the last entry sent; the first commit info is not.
                leaderCommitListener.accept(request.getCommitInfos(0).getCommitIndex());
              }
              return reply;
            });
  }

  private CompletableFuture<RequestVoteReplyProto> handleVote(RequestVoteRequestProto request) {
    return priorityExecutor.submit(
        () -> {
          OutboundRpc.checkCandidate(guard, request);
          return server.requestVote(request);
        });
  }

  private CompletableFuture<StartLeaderElectionReplyProto> handleStartElection(
      StartLeaderElectionRequestProto request) {
    return priorityExecutor.submit(
        () -> {
          if (!guard.hasRejoined()) {
            throw new IOException("the replica has not rejoined yet");
          }
          return server.startLeaderElection(request);
        });
  }
}
