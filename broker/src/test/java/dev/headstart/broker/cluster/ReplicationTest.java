package dev.headstart.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.replication.NotLeaderException;
import dev.headstart.replication.ReplicatedGroup;
import dev.headstart.replication.ratis.RaftNode;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReplicationTest extends ClusterTestBase {
  @Test
  void keepsEntriesThroughLeaderCrashAndFullRestart() throws Exception {
    cluster.startAll(3);
    cluster.appendValues(50);
    int leaderId = cluster.awaitLeader();
    cluster.stopBroker(leaderId);
    cluster.appendValues(20);
    cluster.startBroker(leaderId);
    cluster.assertConsistent(0, 1, 2);

    cluster.close();
    cluster.startAll(3);
    cluster.assertConsistent(0, 1, 2);
  }

  @Test
  void brokerWithoutReplicaKnowsTheLeader() throws Exception {
    cluster.startAll(4);
    assertThat(cluster.getBroker(3).getReplicaIds(SHARD)).containsExactly(0, 1, 2);
    cluster.waitUntil(
        "broker 3 knows the leader",
        () -> cluster.getBroker(3).getLeaderId(SHARD).equals(Optional.of(cluster.awaitLeader())));
    assertThat(cluster.getShard(3)).isNull();
  }

  @Test
  void leaderWithoutMajorityPassesNoReadBarrier() throws Exception {
    cluster.startAll(3);
    cluster.assertConsistent(0, 1, 2);
    int leaderId = cluster.awaitLeader();
    ReplicatedGroup leader = cluster.getShard(leaderId).getGroup();
    cluster.stopBroker((leaderId + 1) % 3);
    cluster.stopBroker((leaderId + 2) % 3);

    assertThatThrownBy(() -> leader.awaitReadBarrier(Duration.ofMillis(300)).join())
        .hasCauseInstanceOf(TimeoutException.class);
    cluster.waitUntil("the leader gives up", () -> !leader.isLeader() && !leader.isCaughtUp());
    assertThatThrownBy(() -> leader.append(new byte[8], Duration.ofSeconds(30)).join())
        .hasCauseInstanceOf(NotLeaderException.class);
  }

  @Test
  void replicaBehindThePurgedLogInstallsASnapshot() throws Exception {
    int sharedCount = 4 * RecordingStateMachine.VALUES_PER_FILE;
    cluster.startAll(3);
    cluster.appendValues(sharedCount);
    cluster.assertConsistent(0, 1, 2);
    cluster.stopBroker(2);
    appendUntilPurged();
    cluster.startBroker(2);
    cluster.assertConsistent(0, 1, 2);

    assertThat(cluster.getShardCounter(2, "snapshots.installed")).isPositive();
    assertThat(cluster.getShardCounter(2, "fetched.bytes")).isPositive();
  }

  @Test
  void stoppingBrokerHandsOverItsLeadership() throws Exception {
    cluster.startAll(3);
    cluster.appendValues(5);
    int leaderId = cluster.awaitLeader();
    cluster.getBroker(leaderId).handOverLeadership();
    cluster.waitUntil("another broker leads", () -> cluster.awaitLeader() != leaderId);
    cluster.assertConsistent(0, 1, 2);
  }

  @Test
  void stoppingBrokerWaitsUntilNoPeerWouldMoveALeadershipToIt() throws Exception {
    cluster.startAll(3);
    int leaderId = cluster.awaitLeader();
    int followerId = (leaderId + 1) % 3;
    ClusterService follower = cluster.getBroker(followerId);
    cluster.waitUntil(
        "the follower's peers answer",
        () -> follower.isReachable(leaderId) && follower.isReachable((leaderId + 2) % 3));
    follower.handOverLeadership();

    assertThat(cluster.getBroker(leaderId).getView().describeLayout().findBroker(followerId))
        .hasValueSatisfying(broker -> assertThat(broker.acceptsLeadership()).isFalse());
  }

  @Test
  void restartedFollowerOfAnIdleGroupCatchesUp() throws Exception {
    cluster.setOption("replication.snapshot_interval", "1h");
    cluster.startAll(3);
    cluster.assertConsistent(0, 1, 2);
    int followerId = (cluster.awaitLeader() + 1) % 3;
    cluster.stopBroker(followerId);
    cluster.startBroker(followerId);
    cluster.awaitReady();
    assertThat(cluster.getShard(followerId).getValues()).isNotEmpty();
  }

  @Test
  void failedHandoverToADeadBrokerLeavesTheGroupWritable() throws Exception {
    cluster.startAll(3);
    int deadId = (cluster.awaitLeader() + 1) % 3;
    cluster.stopBroker(deadId);
    for (int attempt = 0; attempt < 5; attempt++) {
      RaftNode leader = (RaftNode) cluster.getShard(cluster.awaitLeader()).getGroup();
      assertThatThrownBy(() -> leader.getLeaderOperations().transferTo(deadId).join())
          .isInstanceOf(CompletionException.class);
    }
    cluster.assertConsistent((deadId + 1) % 3, (deadId + 2) % 3);
  }

  @Test
  void refusesAnotherShardCount() throws Exception {
    cluster.startAll(3);
    cluster.stopBroker(1);
    cluster.setOption("cluster.shards", "2");
    assertThatThrownBy(() -> cluster.startBroker(1))
        .hasMessage("cluster.shards is 2, but the cluster was created with 1");
  }

  /** Appends until brokers 0 and 1 have deleted the log that follows the present last entry. */
  private void appendUntilPurged() throws IOException {
    cluster.appendValues(10);
    for (int id = 0; id < 2; id++) {
      long appliedIndex = cluster.describeGroup(id, SHARD).replicas().get(id).appliedIndex();
      File logDirectory =
          cluster
              .getShardDirectory(id)
              .resolve("raft")
              .toFile()
              .listFiles()[0]
              .toPath()
              .resolve("current")
              .toFile();
      while (Stream.of(logDirectory.list())
          .filter(name -> name.startsWith("log_"))
          .anyMatch(name -> Long.parseLong(name.replaceAll("^\\D+|-.*", "")) <= appliedIndex)) {
        cluster.appendValues(1);
      }
    }
  }
}
