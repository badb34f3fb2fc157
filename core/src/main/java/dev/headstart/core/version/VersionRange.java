package dev.headstart.core.version;

/**
 * The cluster versions that a release supports. A cluster version fixes every stored format and
 * every message between nodes; docs/upgrades.md lists the versions.
 */
public record VersionRange(int min, int max) {
  /** Releases up to 0.3 have version 1, and 0.4 has 2. Neither can run beside a later release. */
  public static final int FIRST_ROLLING_VERSION = 3;

  /** The newest version of release 0.5, which data of the releases before it gets at once. */
  public static final int MIGRATED_DATA_VERSION = 4;

  /**
   * Returns this release's versions. They must include the previous release's newest, and a change
   * of any format needs a new one (CONTRIBUTING.md).
   */
  public static VersionRange getSupported() {
    return new VersionRange(FIRST_ROLLING_VERSION, 4);
  }

  @Override
  public String toString() {
    return min == max ? "version " + min : "versions " + min + " to " + max;
  }
}
