package dev.headstart.core.membership;

/** The stage of a lane. It only advances, in this order. */
public enum LaneStatus {
  /** The brokers have not yet agreed on its first replicas, and none runs. */
  PROPOSED,
  /** It takes new chunks. */
  ACTIVE,
  /** It only serves its chunks, until they have expired. */
  SEALED,
  /** No shard needs any of its chunks, and its replicas are deleted. */
  RETIRED;

  public boolean hasReplicas() {
    return this == ACTIVE || this == SEALED;
  }
}
