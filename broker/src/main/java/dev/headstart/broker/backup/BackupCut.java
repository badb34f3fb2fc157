package dev.headstart.broker.backup;

import dev.headstart.broker.cluster.topology.BackupLanes;
import dev.headstart.replication.snapshot.SnapshotManifest.StoredFile;
import java.util.List;
import java.util.Objects;
import java.util.UUID;

/**
 * The state of every group at one instant: the body of {@code POST /v1/admin/backups}.
 *
 * @param sourceClusterId the cluster whose backup this one was restored from, or empty
 * @param protocolVersion the cluster version, or the next one during a finalization
 * @param timeMs the Unix time just before the instant
 */
public record BackupCut(
    UUID id,
    String clusterId,
    String sourceClusterId,
    int protocolVersion,
    long timeMs,
    int shardCount,
    BackupLanes lanes,
    List<Group> groups) {

  public BackupCut {
    lanes = Objects.requireNonNullElse(lanes, BackupLanes.NONE);
  }

  /**
   * One group's part.
   *
   * @param brokerId the broker that serves its files
   * @param manifest describes the group's encoded {@link SnapshotManifest}
   */
  public record Group(String name, int brokerId, StoredFile manifest) {}
}
