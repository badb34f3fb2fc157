package dev.headstart.broker.cluster.topology;

import com.fasterxml.jackson.databind.JsonNode;
import dev.headstart.broker.legacy.LegacyTopology;
import dev.headstart.core.Json;
import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.io.DurableFiles;
import dev.headstart.core.io.FileReads;
import dev.headstart.core.io.FileTrees;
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
    LegacyTopology.addMissingFields(root);
    return Json.MAPPER.convertValue(root, Topology.class);
  }
}
