package dev.headstart.autoscaler.pool;

import java.util.List;

/**
 * One change to the fleet.
 *
 * @param count number of workers affected
 * @param workerIds the affected workers; empty for a launch, whose ids the caller assigns
 * @param tier name of the warm tier that a suspension enters or a resume leaves
 */
public record PoolAction(Type type, int count, List<String> workerIds, String reason, String tier) {
  public PoolAction(Type type, int count, List<String> workerIds, String reason) {
    this(type, count, workerIds, reason, "");
  }

  public String describeReason() {
    return tier.isEmpty()
        ? reason
        : reason + (type == Type.SUSPEND ? "; to tier " : "; from tier ") + tier;
  }

  /** The provisioner operation. */
  public enum Type {
    LAUNCH,
    RESUME,
    SUSPEND,
    TERMINATE
  }
}
