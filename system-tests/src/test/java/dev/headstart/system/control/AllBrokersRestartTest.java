package dev.headstart.system.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.cli.local.NodeProcess;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.Role;
import dev.headstart.core.Json;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.DecisionList;
import dev.headstart.core.control.ScalingDecision;
import dev.headstart.core.io.FileTrees;
import dev.headstart.system.TestCluster;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Every broker is killed and started again, while the agent keeps running. */
@Tag("long")
class AllBrokersRestartTest {
  private static final int MAX_LEARNING_ATTEMPT_COUNT = 3;

  @Test
  void agentAcceptsRecreatedBrokers() throws Exception {
    try (TestCluster cluster = TestCluster.start("recreated", TestCluster.createPacedConfig())) {
      ClusterStatus.Controller first = waitForWorkers(cluster, 1).controller();
      cluster.getBroker(first.brokerId()).kill();
      waitForWorkers(cluster, first.epoch() + 1);

      cluster.getNodes().getBrokers().forEach(NodeProcess::kill);
      for (NodeProcess broker : cluster.getNodes().getBrokers()) {
        FileTrees.deleteRecursively(broker.getDataDirectory());
      }
      cluster.startStoppedNodes();

      assertThat(waitForWorkers(cluster, 1).fleet().agents()).isOne();
    }
  }

  @Test
  void learnedColdStartAndTheFleetSurvive() throws Exception {
    HeadstartConfig config =
        TestCluster.createPacedConfig()
            .with("autoscaler.cold_start", "115s")
            .with("autoscaler.min_workers", "2");
    try (TestCluster cluster = TestCluster.start("restarted", config)) {
      ClusterStatus before = waitForLearnedColdStart(cluster);
      ScalingDecision expected = fetchLastDecision(cluster);

      cluster.getNodes().getBrokers().forEach(NodeProcess::kill);
      cluster.startStoppedNodes();
      assertThat(waitForWorkers(cluster, 1).fleet().coldStarts())
          .isEqualTo(before.fleet().coldStarts());
      try (HeadstartClient client = cluster.connectClient()) {
        client.requestJson(
            Role.ADMIN,
            "PUT",
            "/v1/settings/pin",
            Json.encode(Map.of("workers", 4, "duration", "5m")),
            TestCluster.TIMEOUT);
      }
      TestCluster.waitUntil(
          "the new controller decides",
          () -> fetchLastDecision(cluster).epoch() > expected.epoch());

      // A learned delay decays to cold_start with a half-life of 1 h, and is rounded to 1 ms.
      ScalingDecision actual = fetchLastDecision(cluster);
      double weight = Math.pow(0.5, (actual.timeMs() - expected.timeMs()) / 3_600_000.0);
      double decayedMs = weight * expected.inputs().get("cold_start_ms") + (1 - weight) * 115_000;
      assertThat(actual.inputs().get("cold_start_ms"))
          .isLessThanOrEqualTo(decayedMs + 1)
          .isLessThan(115_000);
    }
  }

  /**
   * A controller learns nothing from the launches that span its pause or its election, which a busy
   * machine causes. The fleet is then launched again.
   */
  private static ClusterStatus waitForLearnedColdStart(TestCluster cluster) throws Exception {
    long previousColdStartCount = 0;
    for (int attempt = 0; attempt < MAX_LEARNING_ATTEMPT_COUNT; attempt++) {
      long minColdStartCount = previousColdStartCount + 1;
      // A suspension is committed with a checkpoint, which follows the measured cold starts.
      ClusterStatus status =
          cluster.waitForStatus(
              "a new worker is suspended",
              current ->
                  current.fleet().coldStarts() >= minColdStartCount
                      && current.fleet().reserveComplete()
                      && current.workers().warm() > 0);
      if (fetchLastDecision(cluster).inputs().get("cold_start_ms") < 115_000) {
        return status;
      }
      previousColdStartCount = status.fleet().coldStarts();
      cluster.getNodes().getAgent().kill();
      cluster.startStoppedNodes();
    }
    throw new AssertionError(
        "no cold start was learned from " + previousColdStartCount + " launches");
  }

  private static ScalingDecision fetchLastDecision(TestCluster cluster) throws IOException {
    try (HeadstartClient client = cluster.connectClient()) {
      return Json.decode(client.getJson("/v1/decisions?limit=1"), DecisionList.class)
          .decisions()
          .get(0);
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
