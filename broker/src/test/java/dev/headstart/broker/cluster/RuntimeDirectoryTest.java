package dev.headstart.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.headstart.broker.cluster.disk.DiskRecord;
import dev.headstart.broker.cluster.disk.PromiseTable;
import dev.headstart.broker.cluster.topology.TestSites;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.io.FileTrees;
import dev.headstart.core.net.Incarnation;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.RaftPromise;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RuntimeDirectoryTest {
  private static final GroupId SHARD = GroupId.ofShard(0);
  private static final RaftPromise PROMISE = new RaftPromise(5, new EntryPosition(4, 90));
  private static final Topology TOPOLOGY =
      createTopology("cluster").withIncarnation(new Incarnation(0, 3, 70));

  private final Path root = Path.of("/dev/shm", "headstart-test-" + UUID.randomUUID());
  @TempDir Path dataDirectory;

  @BeforeEach
  void runFirstProcess() throws IOException {
    try (RuntimeDirectory directory = openDirectory(root, dataDirectory)) {
      directory.inheritPromises(0, null, DiskRecord.NONE);
      directory.rememberTopology(TOPOLOGY);
      directory.getPromises().recordClaim(TOPOLOGY.getIncarnation(0));
      directory.getPromises().completePromise(SHARD, PROMISE);
    }
  }

  @AfterEach
  void deleteRoot() throws IOException {
    FileTrees.deleteRecursively(root);
  }

  @Test
  void eachProcessInheritsThePromisesWithAnotherClaim() throws IOException {
    for (int nonce : List.of(71, 72)) {
      PromiseTable.Inheritance inheritance = inheritPromises(TOPOLOGY);
      assertThat(inheritance.claim()).isEqualTo(new Incarnation(0, 3, nonce));
      assertThat(inheritance.completeGroups()).containsExactly(SHARD);
      assertThat(inheritance.promises()).containsEntry(SHARD, PROMISE);
    }
  }

  @Test
  void diskWithAnOlderTopologyEndsTheProofsForGood() throws IOException {
    assertThat(inheritPromises(createTopology("cluster")).completeGroups()).isEmpty();
    assertThat(inheritPromises(TOPOLOGY).completeGroups()).isEmpty();
  }

  @Test
  void anotherClusterInheritsNothing() throws IOException {
    assertThat(inheritPromises(createTopology("other")).promises())
        .containsEntry(SHARD, new RaftPromise(0, EntryPosition.NONE));
  }

  @Test
  void tornRowProvesNothing() throws IOException {
    Path file = findBrokerDirectory().resolve("promises");
    byte[] bytes = Files.readAllBytes(file);
    bytes[2 * 64 + 24] ^= 1; // The rows of the claim and the control group precede it.
    Files.write(file, bytes);
    assertThat(inheritPromises(TOPOLOGY).completeGroups()).isEmpty();
  }

  @Test
  void refusesADirectoryOnADisk() throws IOException {
    assumeFalse(Files.getFileStore(dataDirectory).type().equals("tmpfs"));
    assertThatThrownBy(() -> openDirectory(dataDirectory, dataDirectory))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageStartingWith("cannot use node.runtime_directory: " + dataDirectory + " is on")
        .hasMessageContaining("expected tmpfs");
  }

  @Test
  void deletesOnlyTheOldFilesOfADeletedDataDirectory() throws IOException {
    Path first = findBrokerDirectory();
    Files.setLastModifiedTime(first, FileTime.fromMillis(0));
    openDirectory(root, root).close();
    assertThat(first).exists();

    Files.delete(dataDirectory);
    openDirectory(root, root).close();
    assertThat(first).doesNotExist();
  }

  private Path findBrokerDirectory() throws IOException {
    try (Stream<Path> paths = Files.list(root)) {
      return paths.findFirst().orElseThrow();
    }
  }

  private PromiseTable.Inheritance inheritPromises(Topology saved) throws IOException {
    try (RuntimeDirectory directory = openDirectory(root, dataDirectory)) {
      return directory.inheritPromises(0, saved, DiskRecord.NONE);
    }
  }

  private static RuntimeDirectory openDirectory(Path root, Path dataDirectory) {
    HeadstartConfig config =
        HeadstartConfig.DEFAULTS
            .with("node.data_directory", dataDirectory.toString())
            .with("node.runtime_directory", root.toString());
    return RuntimeDirectory.open(config.node(), 0, 1);
  }

  private static Topology createTopology(String clusterId) {
    return new Topology(
        clusterId,
        List.of(),
        TestSites.placeGroups(Map.of(0, "a", 1, "b", 2, "c"), 1, 0),
        List.of());
  }
}
