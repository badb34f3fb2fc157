package dev.headstart.core.config;

import static dev.headstart.core.config.ConfigChecks.require;
import static dev.headstart.core.config.ConfigChecks.requirePositive;

import java.time.Duration;

/**
 * The {@code replication} section.
 *
 * @param electionTimeout followers that hear no leader for 1.5 times this elect another
 * @param snapshotInterval the longest time between snapshots of a group that is being written
 * @param snapshotLogSize the log growth that causes a snapshot before {@code snapshot_interval}
 * @param segmentInterval the time after which the open segment of a log closes, which lets a purge
 *     delete its entries
 * @param replaceAfter how long a broker is unreachable before its replicas are rebuilt on a spare
 * @param rebalanceAfter how long leaders and brokers must be stable before they are rebalanced
 * @param maxMoveDelay how long bursts may delay a drain, a resize or the spreading over zones
 * @param rejoin which restarted replicas may continue while another is unreachable
 */
public record ReplicationConfig(
    Duration electionTimeout,
    Duration snapshotInterval,
    ByteSize snapshotLogSize,
    Duration segmentInterval,
    Duration replaceAfter,
    Duration rebalanceAfter,
    Duration maxMoveDelay,
    Rejoin rejoin) {
  /** The values of {@code replication.rejoin}. */
  public enum Rejoin {
    /** Those that can prove that their disks are current. */
    PROVEN,
    /**
     * Also those with an intact seal and no contradicting witness, so two brokers continue after a
     * power loss. It is not the default, because a block-level snapshot can pass both checks and
     * lose acknowledged messages. Use it where disks are never rolled back. See
     * journal/old-disks.md.
     */
    WITNESSED
  }

  /** The log reaches back this many snapshots, so a briefly absent follower needs no transfer. */
  public static final int RETAINED_SNAPSHOT_COUNT = 3;

  /** Bounds the extra log that is kept for a replica that never catches up. */
  public static final Duration MAX_CATCH_UP_RETENTION = Duration.ofSeconds(10);

  public static final ReplicationConfig DEFAULTS =
      new ReplicationConfig(
          Duration.ofMillis(150),
          Duration.ofSeconds(10),
          ByteSize.ofMebibytes(128),
          Duration.ofSeconds(10),
          Duration.ofMinutes(5),
          Duration.ofSeconds(30),
          Duration.ofMinutes(1),
          Rejoin.PROVEN);

  public ReplicationConfig {
    require(
        electionTimeout.toMillis() >= 50 && electionTimeout.toMillis() <= 10_000,
        "election_timeout",
        "must be between 50ms and 10s");
    requirePositive(snapshotInterval, "snapshot_interval");
    require(snapshotLogSize.bytes() >= 64 << 10, "snapshot_log_size", "must be at least 64KiB");
    requirePositive(segmentInterval, "segment_interval");
    requirePositive(replaceAfter, "replace_after");
    requirePositive(rebalanceAfter, "rebalance_after");
  }
}
