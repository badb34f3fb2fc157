package dev.headstart.replication.ratis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.headstart.core.Json;
import dev.headstart.replication.NotLeaderException;
import dev.headstart.replication.ReplicaMessage;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;

/**
 * Raft's read index. Ratis's own skips the majority round when the commit index has been confirmed
 * before, so a deposed leader that has not noticed yet would pass it. Thread-safe.
 */
final class ReadBarrier {
  private static final Executor RETRY_EXECUTOR =
      CompletableFuture.delayedExecutor(25, MILLISECONDS, Runnable::run);

  private final RaftNodeContext context;
  private final RaftServer.Division division;
  private final StateMachineAdapter adapter;
  private final QuorumTracker quorum;
  private final Duration attemptTimeout;

  ReadBarrier(
      RaftNodeContext context,
      RaftServer.Division division,
      StateMachineAdapter adapter,
      QuorumTracker quorum) {
    this.context = context;
    this.division = division;
    this.adapter = adapter;
    this.quorum = quorum;
    this.attemptTimeout = context.config().electionTimeout().multipliedBy(2);
  }

  CompletableFuture<Void> awaitBarrier(Duration timeout) {
    CompletableFuture<Void> result =
        new CompletableFuture<Void>().orTimeout(timeout.toNanos(), NANOSECONDS);
    attemptBarrier(result);
    return result;
  }

  /** Returns this leader's commit index, once a majority has confirmed that it still leads. */
  CompletableFuture<Long> confirmCommitIndex() {
    long term = adapter.getLeaderTerm();
    if (term == StateMachineAdapter.NOT_LEADER) {
      return CompletableFuture.failedFuture(new NotLeaderException(context.group()));
    }
    long commitIndex = division.getRaftLog().getLastCommittedIndex();
    return quorum
        .confirmLeadership(term, division.getRaftConf(), attemptTimeout)
        .thenApply(confirmed -> commitIndex);
  }

  CompletableFuture<Void> awaitMajorityContact() {
    long sinceNs = System.nanoTime() - context.getElectionTimeoutNs();
    return quorum.hasMajoritySince(adapter.getLeaderTerm(), sinceNs, division.getRaftConf())
        ? CompletableFuture.allOf()
        : confirmCommitIndex()
            .thenAccept(commitIndex -> {})
            .exceptionallyCompose(
                failure -> CompletableFuture.failedFuture(new NotLeaderException(context.group())));
  }

  private void attemptBarrier(CompletableFuture<Void> result) {
    var unused =
        fetchReadIndex()
            .whenComplete(
                (index, failure) -> {
                  if (failure == null) {
                    adapter.completeWhenApplied(index, result);
                  } else if (!division.getInfo().isAlive()) {
                    result.completeExceptionally(new NotLeaderException(context.group()));
                  } else if (!result.isDone()) {
                    RETRY_EXECUTOR.execute(() -> attemptBarrier(result));
                  }
                });
  }

  private CompletableFuture<Long> fetchReadIndex() {
    RaftPeerId leader = division.getInfo().getLeaderId();
    if (leader == null || leader.equals(division.getId())) {
      return confirmCommitIndex();
    }
    return context
        .transport()
        .request(
            RatisTypes.toBrokerId(leader),
            ReplicaMessage.READ_INDEX,
            Json.encode(context.group()),
            attemptTimeout)
        .thenApply(reply -> Json.decode(reply, Long.class));
  }
}
