package dev.headstart.broker.cluster.topology;

import java.util.Comparator;
import java.util.Objects;

/**
 * The progress of the cluster's latest restore from a backup. The higher one in {@link #ORDER} wins
 * a merge.
 *
 * @param shardCount the count that replaces {@code cluster.shards}, or 0 before the first restore
 * @param backupId the latest backup that has reached {@link Phase#LOADING}, or empty
 * @param sourceClusterId the cluster from which that backup was taken, or empty
 * @param replacesIncomplete whether that backup has replaced one whose restore was incomplete
 * @param lanes those of that backup
 */
public record RestoreState(
    long version,
    Phase phase,
    int shardCount,
    String backupId,
    String sourceClusterId,
    boolean replacesIncomplete,
    BackupLanes lanes) {
  public static final RestoreState NONE =
      new RestoreState(0, Phase.SERVING, 0, "", "", false, BackupLanes.NONE);

  /** Of two concurrent changes, the one that lets clients write must not be undone. */
  public static final Comparator<RestoreState> ORDER =
      Comparator.comparingLong(RestoreState::version)
          .thenComparing(RestoreState::phase)
          .thenComparing(RestoreState::toString);

  /** Brokers serve no message in any phase but {@link #SERVING}. */
  public enum Phase {
    /** The shards are not yet known to be empty. */
    CHECKING,
    /** The shards were empty, and the backup may replace their state. */
    LOADING,
    SERVING
  }

  public RestoreState {
    lanes = Objects.requireNonNullElse(lanes, BackupLanes.NONE);
  }

  public boolean isServing() {
    return phase == Phase.SERVING;
  }

  public RestoreState enterPhase(Phase next) {
    return new RestoreState(
        version + 1, next, shardCount, backupId, sourceClusterId, replacesIncomplete, lanes);
  }
}
