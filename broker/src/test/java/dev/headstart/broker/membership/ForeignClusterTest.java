package dev.headstart.broker.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.BrokerAddress;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Another cluster still runs, and this cluster's broker 2 takes the address of its broker 2. */
class ForeignClusterTest extends ClusterTestBase {
  private TestCluster foreign;

  @BeforeEach
  void startForeignCluster() throws IOException {
    foreign = new TestCluster(directory.resolve("foreign"));
    foreign.startAll(3);
  }

  @AfterEach
  void closeForeignCluster() throws IOException {
    foreign.close();
    foreign.releasePorts();
  }

  @Test
  void blankBrokersFormTheirOwnCluster() throws Exception {
    reuseForeignAddress();
    List<BrokerAddress> addresses = IntStream.range(0, 4).mapToObj(cluster::getAddress).toList();
    cluster.startBroker(2);
    Thread.sleep(2000); // Many polls. A slow machine can only make this test weaker.

    assertThat(cluster.getBroker(2).getBrokers()).isEqualTo(addresses);
    for (int id : List.of(0, 1, 3)) {
      cluster.startBroker(id);
    }
    cluster.awaitReady();
  }

  @Test
  void replicaIgnoresAForeignLeaderOfAHigherTerm() throws Exception {
    while (foreign.describeGroup(0, SHARD).term() < 3) {
      int leaderId = foreign.awaitLeader();
      foreign.stopBroker(leaderId);
      foreign.startBroker(leaderId);
      foreign.awaitReady();
    }
    reuseForeignAddress();
    cluster.startAll(3);

    for (int round = 0; round < 30; round++) {
      foreign.appendValues(2);
      cluster.appendValues(1);
    }

    cluster.assertConsistent(0, 1, 2);
    foreign.assertConsistent(0, 1);
  }

  private void reuseForeignAddress() {
    foreign.stopBroker(2);
    cluster.setAddress(foreign.getAddress(2));
  }
}
