package dev.headstart.core.version;

import dev.headstart.core.InvalidInputException;
import java.util.Optional;

/**
 * The version of a cluster. Both numbers only rise, and they differ only during a finalization.
 *
 * @param active the version whose formats the nodes write
 * @param required the version that a node must support in order to start. It becomes {@code active}
 *     once every broker has stored it, so no broker can be rolled back onto data that it cannot
 *     read.
 */
public record ClusterVersion(int active, int required) {
  /** The version on a node that has not joined a cluster. */
  public static final ClusterVersion UNKNOWN = new ClusterVersion(0, 0);

  public static ClusterVersion of(int version) {
    return new ClusterVersion(version, version);
  }

  public ClusterVersion merge(ClusterVersion other) {
    return new ClusterVersion(Math.max(active, other.active), Math.max(required, other.required));
  }

  /**
   * Returns the version to write, which is this release's oldest while the cluster's is unknown.
   */
  public int getWrittenVersion() {
    return Math.max(active, VersionRange.getSupported().min());
  }

  /** Throws {@link InvalidInputException} with the result of {@link #findViolation}. */
  public void requireSupport(String node, VersionRange supported) {
    Optional<String> violation = findViolation(node, supported);
    if (violation.isPresent()) {
      throw new InvalidInputException(violation.get());
    }
  }

  /** Returns why {@code node}, which supports {@code supported}, cannot be part of the cluster. */
  public Optional<String> findViolation(String node, VersionRange supported) {
    if (required > supported.max()) {
      return Optional.of(
          "%s is too old: it supports %s, and the cluster has been finalized at version %d. Upgrade it"
              .formatted(node, supported, required));
    }
    if (active > 0 && active < supported.min()) {
      return Optional.of(
          "%s is too new: it supports %s, and the cluster has version %d. First upgrade to a release that supports both, and run 'headstart upgrade finalize'"
              .formatted(node, supported, active));
    }
    return Optional.empty();
  }
}
