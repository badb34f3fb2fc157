package dev.headstart.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.replication.ReplicatedGroup;
import dev.headstart.replication.ratis.RaftNode;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class PartitionTest extends ClusterTestBase {
  @Test
  void othersReplaceALeaderThatIsCutOffInEitherDirection() throws Exception {
    try (FaultyNetwork network = new FaultyNetwork()) {
      cluster.setRaftPorts(network::getRelayPort);
      cluster.startAll(3);
      for (String direction : List.of("inbound", "outbound", "both")) {
        cluster.awaitReady();
        cluster.appendValues(5);
        int leaderId = cluster.awaitLeader();
        ReplicatedGroup oldLeader = cluster.getShard(leaderId).getGroup();
        network.setBlocked(
            (senderId, receiverId) ->
                (receiverId == leaderId && !direction.equals("outbound"))
                    || (senderId == leaderId && !direction.equals("inbound")));

        cluster.appendValues(5);
        cluster.waitUntil(
            "the old leader knows that it is cut off",
            () -> !oldLeader.isLeader() && !oldLeader.isCaughtUp());
        assertThatThrownBy(() -> oldLeader.awaitReadBarrier(Duration.ofMillis(100)).join())
            .isInstanceOf(CompletionException.class);

        network.setBlocked((senderId, receiverId) -> false);
        cluster.assertConsistent(0, 1, 2);
      }
    }
  }

  @Test
  void replicasAgreeWhenAppendsOvertakeEachOther() throws Exception {
    try (FaultyNetwork network = new FaultyNetwork()) {
      cluster.setRaftPorts(network::getRelayPort);
      cluster.startAll(3);
      network.setMaxJitterMs(10);
      for (int round = 0; round < 3; round++) {
        cluster.awaitReady();
        for (int batch = 0; batch < 10; batch++) {
          cluster.appendPipelined(16);
        }
        int leaderId = cluster.awaitLeader();
        cluster.stopBroker(leaderId);
        cluster.appendValues(5);
        cluster.startBroker(leaderId);
      }
      cluster.assertConsistent(0, 1, 2);
    }
  }

  /** Ratis holds this monitor while a deposed leader waits up to 5 s for its appenders to end. */
  @Test
  void appenderThatSeesAHigherTermDoesNotWaitForTheServerMonitor() throws Exception {
    try (FaultyNetwork network = new FaultyNetwork()) {
      cluster.setRaftPorts(network::getRelayPort);
      cluster.startAll(3);
      int leaderId = cluster.awaitLeader();
      Field field = RaftNode.class.getDeclaredField("division");
      field.setAccessible(true);
      Object division = field.get(cluster.getShard(leaderId).getGroup());

      synchronized (division) {
        network.setBlocked((senderId, receiverId) -> senderId == leaderId);
        cluster.waitUntil("another broker leads", () -> hasOtherLeader(leaderId));
        network.setBlocked((senderId, receiverId) -> false);
        Thread.sleep(1000); // Many heartbeats. A slow machine can only make this test weaker.

        assertThat(ManagementFactory.getThreadMXBean().dumpAllThreads(false, false))
            .filteredOn(thread -> thread.getLockOwnerId() == Thread.currentThread().getId())
            .extracting(ThreadInfo::getThreadName)
            .noneMatch(name -> name.contains("PipelinedAppender"));
      }
      cluster.assertConsistent(0, 1, 2);
    }
  }

  @Test
  void leaderWhoseStateMachineStallsResigns() throws Exception {
    cluster.startAll(3);
    int leaderId = cluster.awaitLeader();
    // Holding the state machine's monitor blocks its apply method.
    synchronized (cluster.getShard(leaderId)) {
      var unused =
          cluster.getShard(leaderId).getGroup().append(new byte[Long.BYTES], Duration.ofSeconds(1));
      cluster.waitUntil("another broker leads", () -> hasOtherLeader(leaderId));
    }
    cluster.assertConsistent(0, 1, 2);
  }

  private boolean hasOtherLeader(int leaderId) {
    return IntStream.range(0, 3)
        .anyMatch(id -> id != leaderId && cluster.getShard(id).getGroup().isLeader());
  }
}
