package dev.headstart.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class CorruptionTest extends ClusterTestBase {
  @Test
  void repairsEachKindOfFileAtRestart() throws Exception {
    cluster.startAll(3);
    for (String prefix : List.of("log_", "snapshot", "values-0", "raft-meta")) {
      for (boolean truncates : new boolean[] {false, true}) {
        cluster.appendValues(15);
        cluster.assertConsistent(0, 1, 2);
        cluster.waitUntil(
            "a snapshot exists",
            () -> Files.exists(cluster.getShardDirectory(2).resolve("snapshot")));
        cluster.stopBroker(2);
        for (Path file : findShardFiles(2, prefix)) {
          damageFile(file, truncates);
        }
        cluster.startBroker(2);
        cluster.assertConsistent(0, 1, 2);
      }
    }
  }

  @Test
  void tornLogTailsOnAllBrokersLoseNothing() throws Exception {
    cluster.setOption("replication.snapshot_interval", "1h");
    cluster.startAll(3);
    cluster.appendValues(10);
    cluster.close();
    for (int id = 0; id < 3; id++) {
      for (Path file : findShardFiles(id, "log_inprogress")) {
        Files.write(file, new byte[] {5, 8, 1, 16, 3, 7, 1, 2, 3, 4, 9}, StandardOpenOption.APPEND);
      }
    }
    cluster.startAll(3);
    cluster.assertConsistent(0, 1, 2);
  }

  @Test
  void repairsAReportedFileWhileRunning() throws Exception {
    cluster.startAll(3);
    cluster.appendValues(2 * RecordingStateMachine.VALUES_PER_FILE);
    cluster.assertConsistent(0, 1, 2);
    Path file = cluster.getShardDirectory(1).resolve("state/values-0");
    byte[] expected = Files.readAllBytes(file);
    damageFile(file, false);

    cluster.getShard(1).getGroup().repairFile("values-0").join();
    cluster.assertConsistent(0, 1, 2);
    assertThat(file).hasBinaryContent(expected);
  }

  @Test
  void learnsACorruptTopologyFromTheOtherBrokers() throws Exception {
    cluster.startAll(3);
    cluster.appendValues(5);
    cluster.stopBroker(0);
    damageFile(cluster.getShardDirectory(0).resolveSibling("topology"), false);
    cluster.startBroker(0);
    cluster.assertConsistent(0, 1, 2);
  }

  private static void damageFile(Path file, boolean truncates) throws IOException {
    byte[] content = Files.readAllBytes(file);
    if (content.length > 0) {
      content[content.length / 2] ^= 0x55;
      Files.write(file, truncates ? Arrays.copyOf(content, content.length / 2) : content);
    }
  }
}
