package dev.headstart.core.version;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /v1/admin/upgrade}.
 *
 * @param clusterVersion the version that every reachable broker writes
 * @param targetVersion the newest version that any node supports
 * @param obstacles why {@code targetVersion} cannot be finalized now; empty if it is in force
 */
public record UpgradeStatus(
    int clusterVersion,
    int targetVersion,
    List<String> obstacles,
    List<Broker> brokers,
    List<Agent> agents) {
  /** {@code supported} and {@code version} are null if the broker does not answer. */
  public record Broker(
      int id, @Nullable VersionRange supported, @Nullable ClusterVersion version) {}

  /** An agent that is connected to any broker. */
  public record Agent(String id, AgentVersions versions) {}

  /** At least one of {@code brokers} must have answered. */
  public static UpgradeStatus fromNodes(List<Broker> brokers, List<Agent> agents) {
    Map<String, Integer> maxVersionByNode = new LinkedHashMap<>();
    List<String> obstacles = new ArrayList<>();
    int clusterVersion = Integer.MAX_VALUE;
    for (Broker broker : brokers) {
      if (broker.supported() == null || broker.version() == null) {
        obstacles.add("broker %d does not answer: start it, or remove it".formatted(broker.id()));
      } else {
        maxVersionByNode.put("broker " + broker.id(), broker.supported().max());
        clusterVersion = Math.min(clusterVersion, broker.version().active());
      }
    }
    for (Agent agent : agents) {
      maxVersionByNode.put("agent " + agent.id(), agent.versions().supported().max());
      new TreeMap<>(agent.versions().workerCounts())
          .forEach(
              (version, count) ->
                  maxVersionByNode.putIfAbsent("a worker of agent " + agent.id(), version));
    }
    int targetVersion = Collections.max(maxVersionByNode.values());
    maxVersionByNode.forEach(
        (node, version) -> {
          if (version < targetVersion) {
            obstacles.add("%s supports no version above %d".formatted(node, version));
          }
        });
    return new UpgradeStatus(
        clusterVersion,
        targetVersion,
        clusterVersion < targetVersion ? obstacles : List.of(),
        brokers,
        agents);
  }

  /** Returns whether a finalization has begun and not ended, which already rules out a rollback. */
  public boolean isFinalizing() {
    return brokers.stream()
        .map(Broker::version)
        .anyMatch(version -> version != null && version.required() > clusterVersion);
  }

  public boolean isFinalized() {
    return clusterVersion >= targetVersion;
  }
}
