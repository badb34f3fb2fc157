package dev.headstart.broker.cluster;

import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.broker.cluster.topology.TopologyFile;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.replication.FileEraser;
import dev.headstart.replication.StateFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Gives a broker the shard count of its cluster, if {@code cluster.shards} is unset or a restored
 * backup has replaced it. The methods block, and no {@link ClusterService} may be open.
 */
public final class ShardCountAdoption {
  private static final Pattern SHARD_DIRECTORY = Pattern.compile("shard-([0-9]{1,4})");

  private ShardCountAdoption() {}

  /** Stores the result of {@link ClusterService#getAdoptedTopology} for the next start. */
  public static void saveTopology(HeadstartConfig config, Topology adopted) throws IOException {
    Path file = getTopologyFile(config);
    TopologyFile.writeTopology(
        file, TopologyFile.readTopology(file).map(adopted::merge).orElse(adopted));
  }

  /**
   * Returns {@code config} with the stored shard count. After a restore, it deletes the replicas of
   * the shards beyond it, which the restore has found empty.
   */
  public static HeadstartConfig applyShardCount(HeadstartConfig config) throws IOException {
    Path file = getTopologyFile(config);
    Topology saved = TopologyFile.readTopology(file).orElse(null);
    if (saved == null) {
      return config;
    }
    int shardCount = saved.restore().shardCount();
    if (shardCount == 0) {
      return config.cluster().configuredShards().isPresent()
          ? config
          : config.with("cluster.shards", Integer.toString(saved.getShardCount()));
    }
    for (String name : StateFiles.listFileNames(file.resolveSibling("."))) {
      Matcher shard = SHARD_DIRECTORY.matcher(name);
      if (shard.matches() && Integer.parseInt(shard.group(1)) >= shardCount) {
        Path deleted = file.resolveSibling(name + ".deleted");
        FileEraser.deleteTemporary(deleted);
        FileEraser.rename(file.resolveSibling(name), deleted);
        FileEraser.deleteTemporary(deleted);
      }
    }
    return config.with("cluster.shards", Integer.toString(shardCount));
  }

  static Path getTopologyFile(HeadstartConfig config) {
    return config.node().dataDirectory().toAbsolutePath().resolve("replicas").resolve("topology");
  }
}
