package dev.headstart.system.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.cli.local.NodeProcess;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.system.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Fencing, the two-minute rule and process leaks, with two hot workers and one suspended worker.
 */
@Tag("long")
class AgentFaultTest {
  private static final HeadstartConfig CONFIG =
      TestCluster.createPacedConfig()
          .with("admission.ceiling", "2800/s")
          .with("agent.slots", "3")
          .with("autoscaler.min_workers", "2")
          .with("agent.cold_start_delay", "5s");

  @Test
  void leaksNoWorkerWhenTheAgentIsKilledAndTheControllerDiesDuringTheRelaunch() throws Exception {
    try (RecordedCluster run =
        new RecordedCluster("agent-faults", CONFIG, ClassOverride.DELAYED_COMMAND)) {
      run.getCluster()
          .waitForStatus("a worker is suspended", status -> status.workers().warm() > 0);
      run.getAgent().kill();
      TestCluster.waitUntil(
          "every worker of the killed agent has ended",
          () -> !run.checkAgent().violations().containsKey(Promise.NO_PROCESS_LEAK));

      int launchCount = run.checkAgent().launchCount();
      run.getAgent().start();
      TestCluster.waitUntil("a launch begins", () -> run.checkAgent().launchCount() > launchCount);
      run.killController();

      assertThat(run.collectViolations()).isEmpty();
      assertThat(run.checkAgent().rejectedCommandCount()).isPositive();
    }
  }

  @Test
  void releasesLaunchedWorkersWhileNoBrokerAnswers() throws Exception {
    HeadstartConfig config = CONFIG.with("agent.cold_start_delay", "20s");
    try (RecordedCluster run = new RecordedCluster("agent-cut-off", config)) {
      run.waitForOutput();
      run.getAgent().kill();
      int launchCount = run.checkAgent().launchCount();
      run.getAgent().start();
      TestCluster.waitUntil("a launch begins", () -> run.checkAgent().launchCount() > launchCount);

      signalBrokers(run, "STOP");
      TestCluster.waitUntil(
          "no worker is unassigned", () -> run.checkAgent().unassignedCount() == 0);
      signalBrokers(run, "CONT");

      assertThat(run.collectViolations()).isEmpty();
    }
  }

  private static void signalBrokers(RecordedCluster run, String signal) throws Exception {
    for (NodeProcess broker : run.getCluster().getNodes().getBrokers()) {
      RecordedCluster.sendSignal(signal, broker.getProcess().pid());
    }
  }
}
