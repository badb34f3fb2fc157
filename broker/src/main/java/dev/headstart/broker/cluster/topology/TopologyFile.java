package dev.headstart.broker.cluster.topology;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.headstart.core.Json;
import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.io.DurableFiles;
import dev.headstart.core.io.FileReads;
import dev.headstart.core.io.FileTrees;
import dev.headstart.core.version.ClusterVersion;
import dev.headstart.core.version.VersionRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A broker's copy of the {@link Topology} on disk. The methods block. */
public final class TopologyFile {
  private static final Logger LOG = LoggerFactory.getLogger(TopologyFile.class);
  private static final int OLDEST_FORMAT_VERSION = 2;
  private static final int FORMAT_VERSION = 4;

  private TopologyFile() {}

  /**
   * Returns empty if the file is missing, corrupt or unreadable: the other brokers then supply it.
   */
  public static Optional<Topology> readTopology(Path file) throws IOException {
    try {
      if (FileTrees.exists(file) && FileReads.isPersistentlyUnreadable(file)) {
        LOG.warn("Fetching the topology from the other brokers: {} stays unreadable", file);
        return Optional.empty();
      }
      return DurableFiles.read(file, OLDEST_FORMAT_VERSION, FORMAT_VERSION)
          .map(TopologyFile::decodeTopology);
    } catch (CorruptDataException e) {
      LOG.warn("Fetching the topology from the other brokers: {}", e.getMessage());
      return Optional.empty();
    }
  }

  public static void writeTopology(Path file, Topology topology) throws IOException {
    DurableFiles.write(file, FORMAT_VERSION, Json.encode(topology));
  }

  private static Topology decodeTopology(byte[] json) {
    JsonNode root = Json.decode(json, JsonNode.class);
    for (JsonNode placement : root.path("placements")) {
      if (placement.has("recovery")) {
        migrateRecoveries((ObjectNode) placement);
      }
    }
    if (!root.has("legacy_machine_ids")) {
      migrateVersion3((ObjectNode) root);
    }
    if (!root.has("version")) {
      ((ObjectNode) root)
          .set(
              "version",
              Json.MAPPER.valueToTree(ClusterVersion.of(VersionRange.MIGRATED_DATA_VERSION)));
    }
    return Json.MAPPER.convertValue(root, Topology.class);
  }

  private static void migrateVersion3(ObjectNode root) {
    root.put("legacy_machine_ids", true);
    for (JsonNode placement : root.path("placements")) {
      for (JsonNode recovery : placement.path("recoveries")) {
        ((ObjectNode) recovery).put("origin", Recovery.Origin.EARLIER_RELEASE.name());
      }
    }
  }

  /**
   * Version 2 has a linked list of recoveries, and saved each before any replica had its term. Only
   * those after which the group has committed an entry are known to have taken effect.
   */
  private static void migrateRecoveries(ObjectNode placement) {
    long committedTerm = placement.path("version").path("term").asLong();
    ArrayNode recoveries = placement.putArray("recoveries");
    for (JsonNode recovery = placement.path("recovery");
        recovery.path("term").asLong() > 0;
        recovery = recovery.path("previous")) {
      if (recovery.path("term").asLong() <= committedTerm) {
        recoveries.add(recovery);
      }
    }
  }
}
