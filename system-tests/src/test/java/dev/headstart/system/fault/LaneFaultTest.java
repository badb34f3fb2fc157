package dev.headstart.system.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.membership.ClusterLayout;
import dev.headstart.system.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Checks every promise on five brokers with lanes, while their leaders are killed and frozen, and
 * then on three brokers that are restored from their backup.
 */
@Tag("long")
class LaneFaultTest {
  @Test
  void keepsEveryPromiseWhileLeadersAreKilledAndFrozen(@TempDir Path backupDirectory)
      throws Exception {
    HeadstartConfig config =
        TestCluster.createPacedConfig().with("cluster.shards", "2").with("cluster.lanes", "5");
    try (RecordedCluster run =
        new RecordedCluster(
            "lane-faults", config, 5, /* zoneCount= */ 0, RecordedCluster.ALL_FEATURES)) {
      TestCluster cluster = run.getCluster();
      run.waitForOutput();
      for (String group : List.of("lane-0", "shard-0")) {
        cluster.getBroker(waitForLeaderId(cluster, group)).kill();
        run.waitForOutput();
        cluster.startStoppedNodes();

        long pid = cluster.getBroker(waitForLeaderId(cluster, group)).getProcess().pid();
        RecordedCluster.sendSignal("STOP", pid);
        try {
          run.waitForOutput();
        } finally {
          RecordedCluster.sendSignal("CONT", pid);
        }
        cluster.startStoppedNodes();
      }

      RecordedBackup backup = RecordedBackup.takeBackup(run.getRecorder(), backupDirectory);
      run.waitForOutput();

      assertThat(run.collectViolations()).isEmpty();
      assertThat(run.getRecorder().getCorrectionCount()).isPositive();
      assertThat(cluster.sumMetric("headstart_lane_stored_bytes")).isPositive();
      assertThat(run.collectRestoreViolations(backup)).isEmpty();
    }
  }

  private static int waitForLeaderId(TestCluster cluster, String group) throws Exception {
    return TestCluster.waitForValue(
        group + " has a leader",
        () -> cluster.fetchLayout().findGroup(group).map(ClusterLayout.GroupView::leaderId));
  }
}
