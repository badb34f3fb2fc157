package dev.headstart.broker.backup;

import static java.util.Objects.requireNonNull;

import dev.headstart.broker.cluster.topology.BackupLanes;
import dev.headstart.broker.control.SavedSettings;
import java.util.Objects;

/**
 * The backup that a restore loads: the body of {@code PUT /v1/admin/restores/{id}}.
 *
 * @param clusterId the cluster from which it was taken
 * @param protocolVersion that of {@link BackupCut}
 */
public record RestorePlan(
    String clusterId,
    int protocolVersion,
    int shardCount,
    BackupLanes lanes,
    SavedSettings settings) {
  public RestorePlan {
    requireNonNull(clusterId, "cluster_id");
    requireNonNull(settings, "settings");
    lanes = Objects.requireNonNullElse(lanes, BackupLanes.NONE);
  }

  /** The answer to a plan. A request carries at most {@code maxChunkBytes} of a file. */
  public record Acceptance(int maxChunkBytes) {}

  /** The answer to a step. If it is not {@code complete}, files must be uploaded first. */
  public record StepResult(boolean complete) {}
}
