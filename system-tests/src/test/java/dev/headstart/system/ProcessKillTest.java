package dev.headstart.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.message.ShardHash;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Kills one process of each kind while one key alone needs more than one worker. */
@Tag("long")
class ProcessKillTest {
  @AutoClose static TestCluster cluster;
  private BackgroundReplay replay;
  private ClusterStatus status;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start("process-kill", TestCluster.createPacedConfig());
  }

  @BeforeEach
  void startLoad() throws Exception {
    cluster.startStoppedNodes();
    cluster.waitForStatus("the cluster is idle", current -> current.load().scoredRate() < 1);
    replay = new BackgroundReplay(cluster, 2500, 15);
    status =
        cluster.waitForStatus(
            "messages are being scored",
            current ->
                current.load().scoredRate() > 100
                    && current.controller() != null
                    && current.shards().stream().allMatch(shard -> shard.leader() != null));
  }

  @AfterEach
  void auditOutput() throws Exception {
    replay.assertCleanAudit();
  }

  @Test
  void replacesKilledWorker() throws Exception {
    cluster
        .getNodes()
        .getAgent()
        .getProcess()
        .children()
        .filter(child -> child.info().command().orElse("").endsWith("java"))
        .findFirst()
        .orElseThrow()
        .destroyForcibly();
    assertThat(replay.isRunning()).isTrue();
    cluster.waitForStatus(
        "the worker is replaced",
        current ->
            current.fleet().failedWorkers() > status.fleet().failedWorkers()
                && current.workers().hot() == 4);
  }

  @Test
  void electsNewLeaderOfHotShard() throws Exception {
    int hotShard = ShardHash.getShard("m1", "p9", status.shards().size());
    int leaderId = status.shards().get(hotShard).leader();
    cluster.getBroker(leaderId).kill();
    assertThat(replay.isRunning()).isTrue();
    cluster.waitForStatus(
        "the shard has a new leader",
        current -> {
          Integer currentLeaderId = current.shards().get(hotShard).leader();
          return currentLeaderId != null && currentLeaderId != leaderId;
        });
  }

  @Test
  void raisesEpochAfterControllerIsKilled() throws Exception {
    cluster.getBroker(status.controller().brokerId()).kill();
    assertThat(replay.isRunning()).isTrue();
    cluster.waitForStatus(
        "a new controller acts",
        current ->
            current.controller() != null
                && current.controller().epoch() > status.controller().epoch());
  }
}
