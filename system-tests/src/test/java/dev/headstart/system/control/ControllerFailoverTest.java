package dev.headstart.system.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.cli.local.ProcessSignals;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.Role;
import dev.headstart.core.Json;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.DecisionList;
import dev.headstart.core.message.MatchEvent;
import dev.headstart.core.message.MatchEventType;
import dev.headstart.system.TestCluster;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Real processes. The durations are printed, not asserted: bin/benchmark controller times them. */
@Tag("long")
class ControllerFailoverTest {
  @Test
  void alertSurvivesAFrozenAndThenAKilledController() throws Exception {
    HeadstartConfig config =
        TestCluster.createPacedConfig()
            .with("autoscaler.min_workers", "1")
            .with("autoscaler.max_lead", "10m");
    try (TestCluster cluster = TestCluster.start("controller-failover", config, 4);
        HeadstartClient client = cluster.connectClient()) {
      ClusterStatus before = waitForEpochAfter(cluster, 0);
      client.requestJson(
          Role.PRODUCE,
          "POST",
          "/v1/events",
          Json.encode(new MatchEvent("m1", MatchEventType.GOAL, "p9")),
          Duration.ofSeconds(6));

      ClusterStatus afterFreeze = failController(cluster, before, "STOP");
      sendSignal(cluster, before, "CONT");
      cluster.startStoppedNodes();
      ClusterStatus afterKill =
          failController(cluster, waitForEpochAfter(cluster, before.controller().epoch()), "KILL");

      assertThat(List.of(afterFreeze, afterKill))
          .allSatisfy(
              status -> {
                assertThat(status.phase()).isEqualTo("alert");
                assertThat(status.events())
                    .extracting(ClusterStatus.Event::player)
                    .containsOnly("p9");
                assertThat(status.fleet().coldStarts()).isEqualTo(before.fleet().coldStarts());
              });
      assertThat(
              Json.decode(client.getJson("/v1/decisions"), DecisionList.class)
                  .decisions()
                  .get(0)
                  .actions()
                  .launch())
          .isPositive();
    }
  }

  private static ClusterStatus failController(
      TestCluster cluster, ClusterStatus status, String signal) throws Exception {
    URI survivor = cluster.getUrl(status.controller().brokerId() == 3 ? 0 : 3);
    try (HeadstartClient client =
        HeadstartClient.connect(
            cluster.getProbe().getClientConfig().withBrokers(List.of(survivor), false))) {
      long startNs = System.nanoTime();
      sendSignal(cluster, status, signal);
      ClusterStatus next =
          TestCluster.waitForValue(
              "a successor acts",
              () ->
                  Optional.of(Json.decode(client.getJson("/v1/status"), ClusterStatus.class))
                      .filter(current -> hasEpochAfter(current, status.controller().epoch())));
      System.out.println(
          "SIG"
              + signal
              + ": a successor published after "
              + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs)
              + " ms");
      return next;
    }
  }

  private static ClusterStatus waitForEpochAfter(TestCluster cluster, long epoch) throws Exception {
    return cluster.waitForStatus("a controller acts", status -> hasEpochAfter(status, epoch));
  }

  private static boolean hasEpochAfter(ClusterStatus status, long epoch) {
    return status.controller() != null && status.controller().epoch() > epoch;
  }

  private static void sendSignal(TestCluster cluster, ClusterStatus status, String signal)
      throws Exception {
    ProcessSignals.sendSignal(cluster.getBroker(status.controller().brokerId()), signal);
  }
}
