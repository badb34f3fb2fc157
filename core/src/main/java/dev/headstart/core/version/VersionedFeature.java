package dev.headstart.core.version;

/**
 * A change of a format since {@link VersionRange#FIRST_ROLLING_VERSION}. No node stores or sends it
 * before its cluster version is active, because a node of the previous release could not read it.
 */
public enum VersionedFeature {
  /** Two settings in each shard log entry, a checkpoint section, and the ids of keyed requests. */
  IDEMPOTENCY_KEYS(4);

  private final int clusterVersion;

  VersionedFeature(int clusterVersion) {
    this.clusterVersion = clusterVersion;
  }

  public int getClusterVersion() {
    return clusterVersion;
  }

  public boolean isActiveIn(int activeVersion) {
    return activeVersion >= clusterVersion;
  }
}
