package dev.headstart.replication.ratis;

import dev.headstart.replication.EntryPosition;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a node is caught up, and makes a partitioned or slow leader resign.
 *
 * <p>Ratis commits only what the leader itself has synced, and checks for a majority only while no
 * entry arrives. So a leader with a slow disk, or one that is partitioned under load, would remain
 * leader. Lag is measured against the followers, so a disk that all replicas share causes no
 * election. Thread-safe; {@link #checkLeader} runs on one thread.
 */
final class HealthMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(HealthMonitor.class);
  private static final long MAX_SYNC_TOLERANCE_NS = Duration.ofSeconds(1).toNanos();

  private final RaftNodeContext context;
  private final RaftServer.Division division;
  private final StateMachineAdapter adapter;
  private final QuorumTracker quorum;
  private final LeaderOperations operations;
  private final IndexLag syncLag;
  private final IndexLag followerLag;
  private final IndexLag applyLag;
  private final IndexLag readLag;
  private CompletableFuture<?> resignation = CompletableFuture.allOf();
  private long checkedTerm = StateMachineAdapter.NOT_LEADER;
  private volatile long leaderSinceNs = System.nanoTime();
  private volatile OptionalLong slowAtNs = OptionalLong.empty();

  HealthMonitor(
      RaftNodeContext context,
      RaftServer.Division division,
      StateMachineAdapter adapter,
      QuorumTracker quorum,
      LeaderOperations operations) {
    this.context = context;
    this.division = division;
    this.adapter = adapter;
    this.quorum = quorum;
    this.operations = operations;
    syncLag = new IndexLag(context.getElectionTimeoutNs());
    followerLag = new IndexLag(context.getElectionTimeoutNs());
    applyLag = new IndexLag(4 * context.getElectionTimeoutNs());
    readLag = new IndexLag(6 * context.getElectionTimeoutNs());
  }

  boolean isCaughtUp() {
    return readLag.isWithinLimit(System.nanoTime());
  }

  Duration getLeaderAge() {
    return Duration.ofNanos(division.getInfo().isLeader() ? System.nanoTime() - leaderSinceNs : 0);
  }

  boolean wasSlowWithin(Duration period) {
    OptionalLong atNs = slowAtNs;
    return atNs.isPresent() && System.nanoTime() - atNs.getAsLong() < period.toNanos();
  }

  /** Records an index that a majority holds now, according to the leader. */
  void recordMajorityIndex(long index) {
    EntryPosition applied = adapter.getAppliedPosition();
    // A new leader's commit index is too low until an entry of its own term has committed.
    if (applied.term() == division.getInfo().getCurrentTerm()) {
      readLag.recordIndexes(index, applied.index(), System.nanoTime());
    }
  }

  void checkLeader(long nowNs) {
    long term = adapter.getLeaderTerm();
    if (term != checkedTerm || term == StateMachineAdapter.NOT_LEADER) {
      checkedTerm = term;
      leaderSinceNs = nowNs;
    }
    if (term == StateMachineAdapter.NOT_LEADER) {
      return;
    }
    RaftLog log = division.getRaftLog();
    long timeoutNs = context.getElectionTimeoutNs();
    long commitIndex = log.getLastCommittedIndex();
    Collection<Long> matchIndexes = quorum.getMatchIndexes(division.getRaftConf()).values();
    // The slowest of the followers that would form a majority without the leader.
    long slowestIndex =
        matchIndexes.stream()
            .sorted(Comparator.reverseOrder())
            .limit(matchIndexes.size() / 2 + 1)
            .min(Long::compare)
            .orElse(-1L);
    syncLag.recordIndexes(slowestIndex, log.getFlushIndex(), nowNs);
    followerLag.recordIndexes(log.getNextIndex() - 1, slowestIndex, nowNs);
    // Equally slow disks finish their syncs up to one sync apart, and a new leader gains nothing.
    long toleranceNs = Math.min(followerLag.getLastLagNs(), MAX_SYNC_TOLERANCE_NS);
    applyLag.recordIndexes(
        Math.min(slowestIndex, commitIndex), adapter.getAppliedPosition().index(), nowNs);
    if (quorum.hasMajoritySince(term, nowNs - 2 * timeoutNs, division.getRaftConf())) {
      // Includes the followers' indexes, because a leader that cannot sync stops committing.
      recordMajorityIndex(matchIndexes.stream().reduce(commitIndex, Math::max));
    }
    if (!quorum.hasMajoritySince(term, nowNs - 6 * timeoutNs, division.getRaftConf())) {
      startResignation("no majority answers", operations::stepDown);
    } else if (syncLag.exceedsLimit(leaderSinceNs, nowNs - toleranceNs)) {
      slowAtNs = OptionalLong.of(nowNs);
      startResignation("its disk is slower than every follower's", operations::resign);
    } else if (applyLag.exceedsLimit(leaderSinceNs, nowNs)) {
      slowAtNs = OptionalLong.of(nowNs);
      startResignation("it applies committed entries too slowly", operations::resign);
    }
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
}
