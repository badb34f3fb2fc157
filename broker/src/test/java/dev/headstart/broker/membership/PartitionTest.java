package dev.headstart.broker.membership;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.broker.replication.ReplicatedGroup;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
  void leaderWhoseStateMachineStallsResigns() throws Exception {
    cluster.startAll(3);
    int leaderId = cluster.awaitLeader();
    // Holding the state machine's monitor blocks its apply method.
    synchronized (cluster.getShard(leaderId)) {
      var unused =
          cluster.getShard(leaderId).getGroup().append(new byte[Long.BYTES], Duration.ofSeconds(1));
      cluster.waitUntil(
          "another broker leads",
          () ->
              IntStream.range(0, 3)
                  .anyMatch(id -> id != leaderId && cluster.getShard(id).getGroup().isLeader()));
    }
    cluster.assertConsistent(0, 1, 2);
  }
}
