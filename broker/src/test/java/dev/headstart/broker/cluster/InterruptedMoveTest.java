package dev.headstart.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.headstart.core.io.FileTrees;
import dev.headstart.replication.ratis.LogEditor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All brokers lose power while the shard's replica moves from broker 2 to broker 3. */
@Tag("long")
class InterruptedMoveTest extends ClusterTestBase {
  private static final List<Integer> OLD_IDS = List.of(0, 1, 2);
  private static final List<Integer> NEW_IDS = List.of(0, 1, 3);

  @Test
  void completesAlthoughOnlyTheOutgoingReplicaHasTheLastEntry() throws Exception {
    // The log is then one segment of several chunks.
    cluster.setOption("replication.snapshot_log_size", "128MiB");
    interruptMove(2);
    cluster.startAll(4);
    assertMoveCompletes();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completesAlthoughARemainingReplicaHasLostItsDisk(boolean closesSegments) throws Exception {
    if (closesSegments) {
      cluster.setOption("replication.segment_interval", "1s");
      cluster.setOption("replication.snapshot_interval", "1h");
      cluster.setOption("replication.snapshot_log_size", "128MiB");
    }
    cluster.startAll(4);
    fillLog();
    if (closesSegments) {
      cluster.waitUntil("brokers 0 and 2 have closed their segments", this::hasNoOpenSegment);
    }
    stopWithJointConfiguration(0, 2);
    copyDirectory(cluster.getShardDirectory(2), cluster.getShardDirectory(3));
    FileTrees.deleteRecursively(cluster.getDataDirectory(1));
    cluster.startAll(4);
    assertMoveCompletes();
  }

  @Test
  void completesAfterACrashDuringTheReplacementOfALog() throws Exception {
    interruptMove(0);
    Path logDirectory = cluster.getShardDirectory(0).resolve("raft");
    Files.move(logDirectory, logDirectory.resolveSibling("raft.staged"));
    cluster.startAll(4);
    assertMoveCompletes();
  }

  @Test
  void commandsNameALostIncomingReplica() throws Exception {
    interruptMove(0, 1, 2);
    FileTrees.deleteRecursively(cluster.getDataDirectory(3));
    for (int id : OLD_IDS) {
      cluster.startBroker(id);
    }
    cluster.awaitProblem(0, "waiting for the replicas on brokers [3]");
    awaitRefusal(
        admin -> admin.recoverGroups(null, Set.of()),
        "shard-0 has replicas on brokers [0, 1, 2, 3]");

    cluster.startBroker(3);
    assertMoveCompletes();
  }

  @Test
  void incomingBrokerCannotBeRemoved() throws Exception {
    cluster.startAll(3);
    cluster.retryCommand(() -> cluster.getBroker(0).getAdmin().addBroker(cluster.getAddress(3)));
    fillLog();
    stopWithJointConfiguration(0, 1, 2);
    for (int id : OLD_IDS) {
      cluster.startBroker(id);
    }
    cluster.awaitProblem(0, "waiting for the replicas on brokers [3]");
    awaitRefusal(admin -> admin.removeBroker(3), "a move of [shard-0] involves broker 3");
  }

  /** Every attempt must fail. While a peer's report is late, the reason can be another one. */
  private void awaitRefusal(Function<ClusterAdmin, CompletableFuture<?>> command, String expected) {
    cluster.waitUntil(
        "the command fails with: " + expected,
        () -> {
          Throwable failure = catchThrowable(command.apply(cluster.getBroker(0).getAdmin())::join);
          assertThat(failure).isNotNull();
          return failure.getMessage().contains(expected);
        });
  }

  private void interruptMove(int... holderIds) throws IOException {
    cluster.startAll(4);
    fillLog();
    stopWithJointConfiguration(holderIds);
  }

  private void fillLog() {
    cluster.appendValues(300);
    cluster.assertConsistent(0, 1, 2);
  }

  /** Stops all brokers, of which {@code holderIds} have synced the joint configuration entry. */
  private void stopWithJointConfiguration(int... holderIds) throws IOException {
    // The followers stop first, so that no election appends another entry.
    int leaderId = cluster.awaitLeader();
    OLD_IDS.stream().filter(id -> id != leaderId).forEach(cluster::stopBroker);
    cluster.close();
    for (int id : holderIds) {
      LogEditor.appendJointConfiguration(
          findShardFiles(id, "log_").get(0).getParent(), OLD_IDS, NEW_IDS);
    }
  }

  private boolean hasNoOpenSegment() {
    try {
      return findShardFiles(0, "log_inprogress").isEmpty()
          && findShardFiles(2, "log_inprogress").isEmpty();
    } catch (IOException | UncheckedIOException e) {
      return false;
    }
  }

  private void assertMoveCompletes() {
    cluster.waitUntil(
        "the move has completed", () -> cluster.getBroker(0).getReplicaIds(SHARD).equals(NEW_IDS));
    cluster.assertConsistent(0, 1, 3);
  }
}
