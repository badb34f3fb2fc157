package dev.headstart.system.function;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.Readiness;
import dev.headstart.system.BackgroundReplay;
import dev.headstart.system.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A cluster of real processes whose load needs functions, with an audit of every message. */
@Tag("long")
class FunctionTierSystemTest {
  private static final HeadstartConfig CONFIG =
      TestCluster.createPacedConfig()
          .with("autoscaler.min_workers", "1")
          .with("autoscaler.max_warm_workers", "0")
          // Machines that start in time for a burst would be cheaper than functions.
          .with("autoscaler.min_lead", "10s")
          .with("autoscaler.cold_start", "12s")
          .with("agent.cold_start_delay", "12s")
          .with("functions", "{kind: http, start: 3s, keep_alive: 4s, idle_timeout: 8s}")
          .with("functions.hourly_budget", "1000000");

  @Test
  void scoresTheOverflowThroughReclaimsAndTheLossOfTheController() throws Exception {
    Path directory = TestCluster.createDirectory("functions");
    // With one machine, the load can be scored only by functions.
    HeadstartConfig config = CONFIG.with("autoscaler.max_workers", "1");
    try (LocalProvider provider = new LocalProvider(config);
        TestCluster cluster =
            TestCluster.start(directory, provider.configureTarget(config, directory), 3)) {
      BackgroundReplay replay = new BackgroundReplay(cluster, 2500, 25);
      ClusterStatus busy =
          cluster.waitForStatus("functions score", status -> status.load().scoredRate() > 1500);
      assertThat(busy.workers().hot()).isEqualTo(1);
      assertThat(busy.fleet().functions().startMs()).isGreaterThanOrEqualTo(2900);

      long startCount = provider.getStartCount();
      provider.reclaimInstances();
      TestCluster.waitUntil("instances start again", () -> provider.getStartCount() > startCount);
      cluster.getBroker(busy.controller().brokerId()).kill();
      ClusterStatus adopted =
          cluster.waitForStatus(
              "the next controller uses functions",
              status ->
                  status.controller() != null
                      && status.controller().epoch() > busy.controller().epoch()
                      && status.fleet().functions().ready() >= 3);

      assertThat(replay.assertCleanAudit().report().cost().functions()).isPositive();
      assertThat(adopted.cost().functions()).isPositive();
    }
  }

  @Test
  void fallsBackToMachinesWhenTheProviderRefusesStarts() throws Exception {
    Path directory = TestCluster.createDirectory("functions-refused");
    try (LocalProvider provider = new LocalProvider(CONFIG)) {
      // No start is measured: a slow one, on a loaded machine, would cause a fallback of its own.
      provider.setFaults(
          CONFIG.with("simulation.functions.refuses_starts", "true").simulation().functions());
      try (TestCluster cluster =
          TestCluster.start(directory, provider.configureTarget(CONFIG, directory), 3)) {
        BackgroundReplay replay = new BackgroundReplay(cluster, 500, 20);

        cluster.waitForStatus(
            "machines hold the reserve, and readiness names the refusal",
            status ->
                status.workers().hot() == 4
                    && status.fleet().functions().reliedCapacity() == 0
                    && status.readiness().reasons().stream()
                        .anyMatch(FunctionTierSystemTest::isRefusal));

        replay.assertCleanAudit();
      }
    }
  }

  private static boolean isRefusal(Readiness.Reason reason) {
    return reason.code() == Readiness.Code.FUNCTIONS_UNAVAILABLE
        && reason.message().contains("status 429: no instance is available");
  }
}
