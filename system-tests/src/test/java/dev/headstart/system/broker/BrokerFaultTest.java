package dev.headstart.system.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.system.TestCluster;
import dev.headstart.workload.replay.ReplayResult;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Audits the output through broker faults. {@code bin/benchmark failover} measures the stalls. */
@Tag("long")
class BrokerFaultTest {
  @Test
  void noFaultLosesDuplicatesOrReordersAMessage() throws Exception {
    try (TestCluster cluster =
        TestCluster.start(
            "broker-faults",
            TestCluster.createPacedConfig().with("replication.snapshot_log_size", "128KiB"))) {
      BrokerFaultRig rig = new BrokerFaultRig(cluster.getNodes(), 1000, null);
      for (BrokerFault fault :
          List.of(
              BrokerFault.PAUSE,
              BrokerFault.EMPTY_DISK,
              BrokerFault.FULL_DISK,
              BrokerFault.CRASH_ALL,
              BrokerFault.ROLLING_RESTART)) {
        assertCleanAudit(fault, rig.replayWithFault(fault));
      }
    }
  }

  static void assertCleanAudit(BrokerFault fault, ReplayResult result) {
    String description = fault + ": " + result.formatSummary();
    System.out.println(description);
    assertThat(result.failures()).as(() -> description).isEmpty();
    assertThat(result.audit().acknowledged()).as(() -> description).isPositive();
    assertThat(result.report().audit().countViolations()).as(() -> description).isZero();
  }
}
