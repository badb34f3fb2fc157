package dev.headstart.system.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.cli.local.NodeProcess;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.io.FileTrees;
import dev.headstart.system.TestCluster;
import org.junit.jupiter.api.Test;

/** Every broker is killed and started again, while the agent keeps running. */
class AllBrokersRestartTest {
  @Test
  void agentAcceptsRecreatedBrokers() throws Exception {
    try (TestCluster cluster = TestCluster.start("recreated", TestCluster.createPacedConfig())) {
      ClusterStatus.Controller first = waitForWorkers(cluster, 1).controller();
      cluster.getBroker(first.brokerId()).kill();
      waitForWorkers(cluster, first.epoch() + 1);

      for (NodeProcess broker : cluster.getNodes().getBrokers()) {
        broker.kill();
      }
      for (NodeProcess broker : cluster.getNodes().getBrokers()) {
        FileTrees.deleteRecursively(broker.getDataDirectory());
      }
      cluster.startStoppedNodes();

      assertThat(waitForWorkers(cluster, 1).fleet().agents()).isOne();
    }
  }

  private static ClusterStatus waitForWorkers(TestCluster cluster, long minEpoch) throws Exception {
    return cluster.waitForStatus(
        "the reserve is complete",
        status ->
            status.controller() != null
                && status.controller().epoch() >= minEpoch
                && status.controller().reconcileMs() != null
                && status.fleet().reserveComplete());
  }
}
