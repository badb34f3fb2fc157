package dev.headstart.broker.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.core.io.FileTrees;
import java.nio.file.Files;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class HandoffTest extends ClusterTestBase {
  @Test
  void replacesABrokerWhileEntriesArrive() throws Exception {
    cluster.startAll(3);
    cluster.appendValues(100);
    ClusterAdmin admin = cluster.getBroker(1).getAdmin();
    cluster.startBroker(3);
    admin.addBroker(cluster.getAddress(3)).join();
    assertThatThrownBy(() -> admin.removeBroker(0).join()).hasMessageContaining("drain it first");
    admin.drainBroker(0).join();
    appendUntil("broker 0 is empty", () -> admin.describeLayout().join().getGroupsOn(0).isEmpty());
    cluster.waitUntil(
        "broker 0 deletes its replica", () -> !Files.exists(cluster.getShardDirectory(0)));
    admin.removeBroker(0).join();
    cluster.stopBroker(0);

    cluster.waitUntil(
        "broker 3 hears of the removal", () -> cluster.getBroker(3).getBrokers().size() == 3);
    cluster.assertConsistent(1, 2, 3);
    cluster.close();
    for (int id = 1; id <= 3; id++) {
      cluster.startBroker(id);
    }
    cluster.awaitReady();
    cluster.stopBroker(1);
    cluster.assertConsistent(2, 3);
  }

  @Test
  void rebuildsALostReplicaOnASpare() throws Exception {
    cluster.setOption("replication.replace_after", "3s");
    cluster.startAll(4);
    cluster.appendValues(50);
    int lostId = cluster.getBroker(0).getReplicaIds(SHARD).get(1);
    cluster.stopBroker(lostId);
    appendUntil(
        "the replica is replaced",
        () -> !cluster.getBroker(0).getReplicaIds(SHARD).contains(lostId));
    cluster.assertConsistent(IntStream.range(0, 4).filter(id -> id != lostId).toArray());

    cluster.startBroker(lostId);
    cluster.waitUntil(
        "the stale replica is deleted", () -> !Files.exists(cluster.getShardDirectory(lostId)));
  }

  @Test
  void forcedMoveCopiesTheShardAndHandsOverLeadership() throws Exception {
    cluster.startAll(4);
    cluster.appendValues(100);
    ClusterAdmin admin = cluster.getBroker(0).getAdmin();
    assertThatThrownBy(() -> admin.moveShard(7, 3).join()).hasMessageContaining("no shard 7");
    assertThatThrownBy(() -> admin.moveShard(0, 9).join()).hasMessageContaining("no broker 9");
    appendUntil(
        "broker 3 leads",
        () -> admin.moveShard(0, 3).handle((layout, failure) -> cluster.awaitLeader() == 3).join());
    cluster.waitUntil(
        "broker 3 knows the placement",
        () -> cluster.getBroker(3).getReplicaIds(SHARD).contains(3));
    cluster.assertConsistent(
        cluster.getBroker(3).getReplicaIds(SHARD).stream().mapToInt(id -> id).toArray());
  }

  @Test
  void moveToADeadBrokerEndsWhileEntriesArrive() throws Exception {
    cluster.setOption("replication.rebalance_after", "3s");
    cluster.startAll(4);
    cluster.appendValues(5);
    cluster.stopBroker(3);
    // Accepted, because broker 3 counts as reachable for another second.
    cluster.getBroker(0).getAdmin().moveShard(0, 3).exceptionally(failure -> null).join();
    appendUntil(
        "the move has ended",
        () -> cluster.describeGroup(cluster.awaitLeader(), SHARD).incomingId() == null);
    cluster.assertConsistent(0, 1, 2);
  }

  /** The leader takes up to 20 snapshots while the wiped replica restores one. */
  @Test
  void slowlyRestoringReplicaCatchesUpWhileEntriesArrive() throws Exception {
    cluster.startAll(3);
    cluster.stopBroker(2);
    FileTrees.deleteRecursively(cluster.getDataDirectory(2));
    cluster.appendValues(100);
    cluster.setRestoreDelay(Duration.ofSeconds(2));
    appendUntil("broker 2 is ready", cluster.startBroker(2)::isReady);
    cluster.assertConsistent(0, 1, 2);
  }

  private void appendUntil(String description, BooleanSupplier condition) {
    cluster.waitUntil(
        description,
        () -> {
          cluster.appendValues(1);
          return condition.getAsBoolean();
        });
  }
}
