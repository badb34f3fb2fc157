package dev.headstart.replication;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * This broker's replica of one group. Thread-safe; only {@link #appendOnCallerThread} blocks.
 * Futures complete on replication threads, so their callbacks must not block.
 */
public interface ReplicatedGroup {
  /** The largest entry that {@link #append} accepts. */
  int MAX_ENTRY_BYTES = 15 << 20;

  GroupId getId();

  /**
   * Appends an entry, which must not be empty or be modified afterwards. Entries enter the log in
   * call order, and several may be in flight.
   *
   * @return the result of {@link ReplicatedStateMachine#apply}, after fsync on two replicas. Fails
   *     with {@link NotLeaderException} or a {@link java.util.concurrent.TimeoutException}. After
   *     any failure the outcome is unknown: the entry may still commit, once. A later entry may
   *     commit although an earlier one did not, so {@code apply} must validate what it depends on.
   */
  CompletableFuture<byte[]> append(byte[] entry, Duration timeout);

  /**
   * Like {@link #append}, but saves a thread handoff, and can wait for seconds during a change of
   * leader. It may overtake earlier calls of {@link #append}.
   */
  default CompletableFuture<byte[]> appendOnCallerThread(byte[] entry, Duration timeout) {
    return append(entry, timeout);
  }

  /**
   * Completes once the local state machine has applied every entry that was committed before this
   * call. Works on leaders and followers, and costs a round trip to a majority. Fails when no
   * leader confirms within {@code timeout}.
   */
  CompletableFuture<Void> awaitReadBarrier(Duration timeout);

  /**
   * Completes at once if a majority has answered this leader within the last election timeout, and
   * otherwise when one does. Fails with {@link NotLeaderException} if none does. It shows that the
   * leader is not cut off, but unlike {@link #awaitReadBarrier} it orders no read.
   */
  CompletableFuture<Void> awaitMajorityContact();

  /** True between {@code onLeadershipGained} and {@code onLeadershipLost}. */
  boolean isLeader();

  /** Returns the highest term that this replica knows. */
  long getTerm();

  /**
   * True while this replica votes, has recently heard from a leader (as leader: from a majority),
   * and has applied what was committed about half a second ago. False means that it is rejoining,
   * lagging or cut off, and that readers should use another replica.
   */
  boolean isCaughtUp();

  /**
   * Reports that a file of the state machine failed a checksum or is unreadable. If that is
   * confirmed, its snapshotted prefix is rewritten in place from another replica, so open channels
   * stay valid. If the damage lies beyond that prefix, the state machine is closed and rebuilt from
   * the log. Repeated calls share one repair.
   */
  CompletableFuture<Void> repairFile(String name);
}
