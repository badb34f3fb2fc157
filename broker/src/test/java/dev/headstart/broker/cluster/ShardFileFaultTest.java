package dev.headstart.broker.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.broker.BrokerContext;
import dev.headstart.broker.rpc.PeerRpc;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.ShardFixtures;
import dev.headstart.broker.shard.lane.NoLanes;
import dev.headstart.broker.shard.replica.LocalReplicas;
import dev.headstart.broker.shard.routing.TextHashDispatcher;
import dev.headstart.broker.shard.scoring.ChunkScorer;
import dev.headstart.broker.shard.scoring.ShardPeers;
import dev.headstart.broker.shard.segment.SegmentFormat;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.core.Json;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.io.FileTrees;
import dev.headstart.core.io.ResourceStack;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.replica.ReplicaReport;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Damages each kind of file of the real shard state machine on one broker. That broker restarts,
 * and then the other two lose their replicas in turn. Every replica must end with the intact bytes.
 */
@Tag("long")
class ShardFileFaultTest extends ClusterTestBase {
  private static final List<Integer> BROKER_IDS = List.of(0, 1, 2);
  private static final int FAULTY_ID = 2;
  private static final int BATCH_SIZE = 100;

  enum Fault {
    FLIPPED_BIT,
    READ_ERROR
  }

  /** The first or the last non-empty file whose name matches {@code pattern}. */
  enum Target {
    CLOSED_MESSAGES(".*\\.messages", false),
    OPEN_MESSAGES(".*\\.messages", true),
    SCORES(".*\\.scores", true),
    SERIES(".*\\.series", true),
    HISTORY(".*\\.history", true),
    CLOSED_LOG("log_\\d+-\\d+", true),
    NEWEST_LOG("log_.*", true),
    TERM("raft-meta", true),
    MANIFEST("snapshot", true),
    TOPOLOGY("topology", true);

    private final String pattern;
    private final boolean selectsLast;

    Target(String pattern, boolean selectsLast) {
      this.pattern = pattern;
      this.selectsLast = selectsLast;
    }
  }

  private record Broker(ResourceStack resources, ClusterService service, LocalReplicas replicas) {}

  private final Map<Integer, Broker> brokers = new HashMap<>();
  private final Random random = new Random(1);
  private int batchCount;

  static Stream<Arguments> listCases() {
    return Arrays.stream(Target.values())
        .flatMap(target -> Arrays.stream(Fault.values()).map(fault -> Arguments.of(target, fault)));
  }

  @AfterEach
  void stopBrokers() {
    List.copyOf(brokers.keySet()).forEach(this::stopBroker);
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void keepsTheIntactBytesThroughRestartsAndTransfers(Target target, Fault fault) throws Exception {
    for (int id : BROKER_IDS) {
      startBroker(id);
    }
    // An empty replica then needs a snapshot.
    do {
      appendBatch();
    } while (!BROKER_IDS.stream().allMatch(this::hasPurgedItsLog) || !hasFile(".*\\.series"));
    long appliedIndex = getReport(FAULTY_ID).applied().index();
    cluster.waitUntil(
        "its snapshot covers the batches",
        () -> getReport(FAULTY_ID).snapshotIndex() >= appliedIndex);
    stopBroker(FAULTY_ID);
    Map<Path, byte[]> intactContents = readStateFiles(FAULTY_ID);
    List<Path> candidates = listFiles(FAULTY_ID, target.pattern);
    injectFault(candidates.get(target.selectsLast ? candidates.size() - 1 : 0), fault);

    startBroker(FAULTY_ID);
    awaitReadyAfterBatch();
    for (int id : List.of(0, 1)) {
      stopBroker(id);
      FileTrees.deleteRecursively(cluster.getShardDirectory(id));
      startBroker(id);
      awaitReadyAfterBatch();
    }
    for (int id : BROKER_IDS) {
      cluster.waitUntil(
          "broker " + id + " has the intact bytes", () -> hasIntactFiles(id, intactContents));
      cluster.waitUntil(
          "broker " + id + " has scored each message once",
          () ->
              brokers
                  .get(id)
                  .replicas()
                  .findReplica(0)
                  .filter(own -> own.getState().getScoredCount() == (long) batchCount * BATCH_SIZE)
                  .isPresent());
    }
  }

  private void startBroker(int id) throws IOException {
    HeadstartConfig config =
        HeadstartConfig.DEFAULTS
            .with("node.data_directory", cluster.getDataDirectory(id).toString())
            .with(
                "cluster.brokers",
                new String(
                    Json.encode(BROKER_IDS.stream().map(cluster::getAddress).toList()), UTF_8))
            .with("cluster.shards", "1")
            .with("cluster.single_machine", "true")
            .with("storage.segment_size", "32KiB")
            .with("replication.snapshot_interval", "200ms")
            .with("replication.snapshot_log_size", "64KiB")
            .with("replication.rebalance_after", "1h");
    PeerRpc rpc = new PeerRpc(config, cluster.getAddress(id));
    BrokerContext context = new BrokerContext(config, rpc, new SimpleMeterRegistry());
    ResourceStack resources = new ResourceStack();
    LocalReplicas replicas =
        resources.add(
            new LocalReplicas(
                context,
                new TextHashDispatcher(),
                new ShardPeers(
                    id,
                    ChunkScorer.start(new TextHashDispatcher(), NoLanes.CHUNKS, resources),
                    shard -> List.of(id),
                    (peer, fetch) -> new CompletableFuture<>()),
                () -> 0,
                System::currentTimeMillis,
                shard -> List.of()));
    ClusterService service = resources.add(new ClusterService(config, rpc, context.meters()));
    resources.add(rpc);
    brokers.put(id, new Broker(resources, service, replicas));
    service.register(GroupId.Kind.CONTROL, RecordingStateMachine::new);
    service.register(GroupId.Kind.SHARD, replicas);
    rpc.listen();
    service.start(System::currentTimeMillis);
  }

  private void stopBroker(int id) {
    brokers.remove(id).resources().close();
  }

  private void appendBatch() {
    batchCount++;
    submitCommand(
        new ShardCommand.Append(
            new BatchId("producer", batchCount, 1),
            ShardFixtures.encodeBlock(0, ShardFixtures.createMessages(random, BATCH_SIZE, 5))
                .chunks()));
    submitCommand(new ShardCommand.AddNotes(new byte[100]));
  }

  private void submitCommand(ShardCommand command) {
    cluster.waitUntil(
        "a command commits",
        () ->
            brokers.values().stream()
                .flatMap(broker -> broker.replicas().findLeader(0).stream())
                .anyMatch(leader -> TestCluster.isSuccessful(leader.submit(command))));
  }

  private void awaitReadyAfterBatch() {
    appendBatch();
    cluster.waitUntil(
        "all replicas are ready and initialized",
        () ->
            BROKER_IDS.stream()
                .allMatch(
                    id -> brokers.get(id).service().isReady() && getReport(id).isInitialized()));
  }

  private ReplicaReport getReport(int id) {
    return brokers
        .get(id)
        .service()
        .getView()
        .findReplica(id, SHARD)
        .orElse(ReplicaReport.ofClosedLog(SHARD, 0, -1, false, "starting"));
  }

  private boolean hasPurgedItsLog(int id) {
    return getReport(id).snapshotIndex() > 0
        && listFiles(id, "log_(inprogress_)?0(-.*)?").isEmpty();
  }

  private boolean hasFile(String pattern) {
    return !listFiles(FAULTY_ID, pattern).isEmpty();
  }

  private void injectFault(Path file, Fault fault) throws IOException {
    if (fault == Fault.FLIPPED_BIT) {
      ShardFixtures.flipByte(file, 10);
    } else {
      // A directory can be opened, but every read and every write fails.
      Files.delete(file);
      Files.createSymbolicLink(file, Files.createDirectory(directory.resolve("unreadable")));
    }
  }

  /** Returns the contents by file name. */
  private Map<Path, byte[]> readStateFiles(int id) throws IOException {
    Map<Path, byte[]> contents = new HashMap<>();
    for (Path file : ShardFixtures.listFiles(cluster.getShardDirectory(id).resolve("state"))) {
      contents.put(file.getFileName(), Files.readAllBytes(file));
    }
    return contents;
  }

  private boolean hasIntactFiles(int id, Map<Path, byte[]> expectedPrefixes) {
    try {
      Map<Path, byte[]> contents = readStateFiles(id);
      for (byte[] content : contents.values()) {
        new SegmentFormat().verifyRecords(new ByteArrayInputStream(content));
      }
      return expectedPrefixes.entrySet().stream()
          .allMatch(
              expected ->
                  Arrays.equals(
                      expected.getValue(),
                      Arrays.copyOf(
                          contents.getOrDefault(expected.getKey(), new byte[0]),
                          expected.getValue().length)));
    } catch (IOException | CorruptDataException notRepairedYet) {
      return false;
    }
  }

  /** Returns the shard's non-empty files and the topology, by the first number in their names. */
  private List<Path> listFiles(int id, String pattern) {
    return Stream.concat(
            listTree(cluster.getShardDirectory(id).toFile()),
            Stream.of(cluster.getShardDirectory(id).resolveSibling("topology").toFile()))
        .filter(file -> file.getName().matches(pattern) && file.length() > 10)
        .sorted(
            Comparator.comparingLong(
                file -> Long.parseLong("0" + file.getName().replaceAll("\\D*(\\d*).*", "$1"))))
        .map(File::toPath)
        .toList();
  }

  /** Unlike {@link Files#walk}, tolerates concurrent deletions. */
  private static Stream<File> listTree(File root) {
    File[] children = root.listFiles();
    return children == null
        ? Stream.of(root)
        : Arrays.stream(children).flatMap(ShardFileFaultTest::listTree);
  }
}
