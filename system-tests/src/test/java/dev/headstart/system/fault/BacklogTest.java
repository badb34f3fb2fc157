package dev.headstart.system.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.system.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** With every worker frozen the backlog cannot drain, so a warning that arrives has bypassed it. */
@Tag("long")
class BacklogTest {
  private static final int BACKLOG_SIZE = 300_000;
  static final HeadstartConfig CONFIG =
      TestCluster.createPacedConfig()
          .with("worker.scorer_options", "{wait_ms: 0}")
          .with("worker.max_rate", "10000/s")
          .with("autoscaler.worker_rate", "10000/s")
          .with("admission.ceiling", "38000/s")
          .with("admission.refuse_over_capacity", "false");

  @Test
  void warningBypassesTheBacklogAndAStalledConsumerBlocksNobody() throws Exception {
    try (RecordedCluster run = new RecordedCluster("backlog", CONFIG);
        BrokerPool brokers = new BrokerPool(run.getCluster().getNodes().getUrls(), new RunClock());
        BrokerPool.ResponseStream stalledConsumer =
            brokers.openStream(0, "/v1/scores", TestCluster.TIMEOUT.toMillis())) {
      assertThat(stalledConsumer.status()).isEqualTo(200);
      run.waitForOutput();
      Process agent = run.getAgent().getProcess();
      RecordedCluster.sendSignal("STOP", agent.pid());
      List<ProcessHandle> workers = agent.children().toList();
      for (ProcessHandle worker : workers) {
        RecordedCluster.sendSignal("STOP", worker.pid());
      }
      run.getRecorder().getSchedule().rampRate(30_000, 0);
      run.getCluster()
          .waitForStatus(
              "the backlog is " + BACKLOG_SIZE, status -> status.load().backlog() >= BACKLOG_SIZE);
      run.getRecorder().getSchedule().rampRate(RecordedCluster.BASELINE_RATE, 0);

      run.getRecorder().sendGoal("m2");
      run.getCluster()
          .waitForStatus(
              "m2 has an alert while the backlog remains",
              status ->
                  status.load().backlog() >= BACKLOG_SIZE
                      && status.matches().stream()
                          .anyMatch(match -> match.match().equals("m2") && match.alert()));

      for (ProcessHandle worker : workers) {
        RecordedCluster.sendSignal("CONT", worker.pid());
      }
      RecordedCluster.sendSignal("CONT", agent.pid());
      assertThat(run.collectViolations()).isEmpty();
    }
  }
}
