package dev.headstart.replication.ratis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands over leadership and changes members, on request or because this leader holds its group up.
 *
 * <p>Ratis commits only what the leader itself has synced, and checks for a majority only while no
 * entry arrives. So a leader with a slow disk, or one that is cut off under load, would stay in
 * office. Slowness is judged against the followers, so a disk that all replicas share moves
 * nothing. Thread-safe; {@link #checkHealth} runs on one thread.
 */
public final class LeaderOperations {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderOperations.class);
  private static final int LAG_CHECK_COUNT = 50;
  private static final Executor AFTER_MAX_LAG =
      CompletableFuture.delayedExecutor(40, MILLISECONDS, Runnable::run);

  private final RaftNodeContext context;
  private final RaftServer.Division division;
  private final QuorumTracker quorum;
  private final OutboundRpc rpc;
  private final SerialExecutor executor;
  private final LagTimer syncLag = new LagTimer();
  private final LagTimer applyLag = new LagTimer();
  private CompletableFuture<?> resignation = CompletableFuture.allOf();
  private long checkedTerm = StateMachineAdapter.NOT_LEADER;
  private volatile long leaderSinceNs = System.nanoTime();
  private volatile OptionalLong slowAtNs = OptionalLong.empty();

  LeaderOperations(
      RaftNodeContext context,
      RaftServer.Division division,
      QuorumTracker quorum,
      OutboundRpc rpc,
      SerialExecutor executor) {
    this.context = context;
    this.division = division;
    this.quorum = quorum;
    this.rpc = rpc;
    this.executor = executor;
  }

  /** Returns how long this node has led in its current term; zero on a follower. */
  Duration getLeaderAge() {
    return Duration.ofNanos(division.getInfo().isLeader() ? System.nanoTime() - leaderSinceNs : 0);
  }

  /** True if this node resigned because it was slow within the last {@code period}. */
  boolean wasSlowWithin(Duration period) {
    OptionalLong atNs = slowAtNs;
    return atNs.isPresent() && System.nanoTime() - atNs.getAsLong() < period.toNanos();
  }

  /**
   * Makes {@code brokerId} the leader. Appends fail until it has the whole log, so the transfer
   * begins only once it keeps up, and gives up after two election timeouts.
   */
  public CompletableFuture<Void> transferTo(int brokerId) {
    return transferWhenClose(brokerId, LAG_CHECK_COUNT);
  }

  /** Hands over to the most advanced follower at once, or steps down if that fails. */
  public CompletableFuture<Void> resign() {
    rpc.suspendCampaigns(context.config().electionTimeout().multipliedBy(8));
    return getVoterMatchIndexes().entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .map(
            follower ->
                requestTransfer(RatisTypes.toPeerId(follower.getKey()))
                    .exceptionallyCompose(failure -> stepDown()))
        .orElseGet(this::stepDown);
  }

  /** Replaces the voters by joint consensus, once every new one has caught up. */
  public CompletableFuture<Void> changeMembers(List<Integer> expectedIds, List<Integer> newIds) {
    SetConfigurationRequest.Arguments arguments =
        SetConfigurationRequest.Arguments.newBuilder()
            .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
            .setServersInCurrentConf(RatisTypes.toPeers(expectedIds))
            .setServersInNewConf(RatisTypes.toPeers(newIds))
            .build();
    return submitRequest(
        () ->
            division
                .getRaftServer()
                .setConfigurationAsync(
                    new SetConfigurationRequest(
                        ClientId.randomId(),
                        division.getId(),
                        division.getMemberId().getGroupId(),
                        0,
                        arguments)));
  }

  /** Resigns if this leader is cut off or slow. Returns whether it leads and has a majority. */
  boolean checkHealth(long term, long nowNs) {
    if (term != checkedTerm || term == StateMachineAdapter.NOT_LEADER) {
      checkedTerm = term;
      leaderSinceNs = nowNs;
    }
    if (term == StateMachineAdapter.NOT_LEADER) {
      return false;
    }
    RaftLog log = division.getRaftLog();
    long timeoutNs = context.getElectionTimeoutNs();
    long ageNs = nowNs - leaderSinceNs;
    long followersIndex = getVoterMatchIndexes().values().stream().min(Long::compare).orElse(-1L);
    long syncLagNs =
        Math.min(ageNs, syncLag.measureLagNs(followersIndex, log.getFlushIndex(), nowNs));
    long applyLagNs =
        Math.min(
            ageNs,
            applyLag.measureLagNs(
                Math.min(followersIndex, log.getLastCommittedIndex()),
                division.getInfo().getLastAppliedIndex(),
                nowNs));
    if (!quorum.hasMajoritySince(term, nowNs - 6 * timeoutNs, division.getRaftConf())) {
      startResignation("no majority answers", this::stepDown);
    } else if (syncLagNs > timeoutNs) {
      slowAtNs = OptionalLong.of(nowNs);
      startResignation("its disk is slower than every follower's", this::resign);
    } else if (applyLagNs > 4 * timeoutNs) {
      slowAtNs = OptionalLong.of(nowNs);
      startResignation("it applies committed entries too slowly", this::resign);
    }
    return quorum.hasMajoritySince(term, nowNs - 2 * timeoutNs, division.getRaftConf());
  }

  private CompletableFuture<Void> transferWhenClose(int brokerId, int checksLeft) {
    if (checksLeft == 0) {
      return CompletableFuture.failedFuture(new IOException("broker " + brokerId + " lags behind"));
    }
    long commitIndex = division.getRaftLog().getLastCommittedIndex();
    return CompletableFuture.supplyAsync(
            () -> getVoterMatchIndexes().getOrDefault(brokerId, -1L) >= commitIndex, AFTER_MAX_LAG)
        .thenCompose(
            isClose ->
                isClose
                    ? requestTransfer(RatisTypes.toPeerId(brokerId))
                    : transferWhenClose(brokerId, checksLeft - 1));
  }

  private CompletableFuture<Void> stepDown() {
    return division.getInfo().isLeader() ? requestTransfer(null) : CompletableFuture.allOf();
  }

  private void startResignation(String reason, Supplier<CompletableFuture<Void>> action) {
    if (resignation.isDone() && division.getInfo().isLeader()) {
      LOG.warn(
          "Broker {} gives up the leadership of {}: {}",
          context.brokerId(),
          context.group(),
          reason);
      resignation = action.get();
    }
  }

  private Map<Integer, Long> getVoterMatchIndexes() {
    Map<Integer, Long> matchIndexes = new HashMap<>(quorum.getMatchIndexes());
    matchIndexes
        .keySet()
        .retainAll(RatisTypes.toBrokerIds(division.getRaftConf().getCurrentPeers()));
    return matchIndexes;
  }

  /** A null {@code successor} steps down and leaves the choice to an election. */
  private CompletableFuture<Void> requestTransfer(@Nullable RaftPeerId successor) {
    long timeoutMs = 2 * context.config().electionTimeout().toMillis();
    return submitRequest(
        () ->
            division
                .getRaftServer()
                .transferLeadershipAsync(
                    new TransferLeadershipRequest(
                        ClientId.randomId(),
                        division.getId(),
                        division.getMemberId().getGroupId(),
                        0,
                        successor,
                        timeoutMs)));
  }

  private CompletableFuture<Void> submitRequest(
      Callable<CompletableFuture<RaftClientReply>> request) {
    return executor
        .submitAsync(request)
        .thenAccept(
            reply -> {
              if (!reply.isSuccess()) {
                throw new CompletionException(reply.getException());
              }
            });
  }
}
