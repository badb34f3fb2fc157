package dev.headstart.core.version;

import java.util.Map;

/**
 * The cluster versions that an agent and its workers support. Remote workers have their own image.
 *
 * @param workerCounts by the newest version that they support. A worker counts from its first
 *     status.
 */
public record AgentVersions(VersionRange supported, Map<Integer, Integer> workerCounts) {
  /** Describes an agent of this release. */
  public static AgentVersions ofWorkers(Map<Integer, Integer> workerCounts) {
    return new AgentVersions(VersionRange.getSupported(), workerCounts);
  }
}
