package dev.headstart.system.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.cli.local.LocalProfile;
import dev.headstart.cli.local.NodeProcess;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.io.ResourceStack;
import dev.headstart.system.worker.WorkerTestbed;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Three agents with four workers each, under a steady load that needs three workers. */
@EnabledOnOs(OS.LINUX)
@Tag("long")
class MachineLossTest {
  private static final int SLOT_COUNT = 4;
  private static final int MIN_SURVIVING_HOT_COUNT = 3;

  /** Three workers carry this from 192/s each. A machine short of CPU makes them slower. */
  private static final double MAX_MEASURED_LOAD = 1.15 * RecordedCluster.BASELINE_RATE;

  private static final HeadstartConfig CONFIG =
      LocalProfile.createCappedFleetConfig(3 * SLOT_COUNT, 200)
          .with("agent.slots", String.valueOf(SLOT_COUNT))
          .with("agent.resume_delay", "5s")
          .with("autoscaler.resume", "5s")
          .with("autoscaler.cold_start", "5s")
          .with("autoscaler.min_workers", "3")
          .with("worker.scorer", "paced");

  @Test
  void losesTheBusiestMachineWithoutRefusalsOrResumingThePool() throws Exception {
    try (ResourceStack resources = new ResourceStack()) {
      RecordedCluster run = resources.add(new RecordedCluster("machine-loss", CONFIG));
      List<NodeProcess> agents =
          List.of(run.getAgent(), startAgent(run, "second"), startAgent(run, "third"));
      resources.add(() -> agents.forEach(NodeProcess::kill));
      ClusterStatus before =
          run.getCluster()
              .waitForStatus(
                  "half of the fleet is suspended",
                  status ->
                      status.workers().warm() >= 6
                          && status.workers().starting() == 0
                          && status.phase().equals("quiet"));
      NodeProcess busiest =
          Collections.max(agents, Comparator.comparingLong(MachineLossTest::countRunningChildren));
      long lossMs = run.getRecorder().getClock().getNowMs();

      // Like a dead machine, stopped processes close no connection.
      ProcessHandle agent = busiest.getProcess().toHandle();
      for (ProcessHandle process : Stream.concat(Stream.of(agent), agent.children()).toList()) {
        RecordedCluster.sendSignal("STOP", process.pid());
      }
      ClusterStatus after =
          run.getCluster()
              .waitForStatus(
                  "the lost workers are no longer billed",
                  status ->
                      status.workers().hot() + status.workers().starting() + status.workers().warm()
                          == 2 * SLOT_COUNT);

      Map<Integer, Long> attemptCountsByStatus =
          run.getRecorder().getSchedule().getBatchesBySequence().values().stream()
              .filter(batch -> batch.getCreatedMs() >= lossMs)
              .flatMap(batch -> batch.getOutcome().attempts().stream())
              .collect(Collectors.groupingBy(attempt -> attempt.status(), Collectors.counting()));
      assertThat(attemptCountsByStatus).containsKey(200).doesNotContainKey(429);
      // Each remaining machine must carry the load alone, at the rate that its workers achieve.
      double workerRate = Math.min(before.fleet().workerRate(), after.fleet().workerRate());
      int neededHotCount = 2 * (int) Math.ceil(MAX_MEASURED_LOAD / workerRate);
      assertThat(after.fleet().resumes() - before.fleet().resumes())
          .as("resumes at %.0f messages/s for each worker", workerRate)
          .isLessThanOrEqualTo(neededHotCount - MIN_SURVIVING_HOT_COUNT);
      assertThat(after.workers().hot()).isLessThanOrEqualTo(neededHotCount + 1);
      busiest.kill();
      assertThat(run.collectViolations()).isEmpty();
    }
  }

  private static NodeProcess startAgent(RecordedCluster run, String name) throws IOException {
    Path directory = run.getAgent().getDataDirectory().getParent();
    NodeProcess agent =
        new NodeProcess(
            name, directory, List.of("agent", "--config=" + directory.resolve("generated.yaml")));
    agent.start();
    return agent;
  }

  private static long countRunningChildren(NodeProcess agent) {
    return agent
        .getProcess()
        .children()
        .filter(child -> WorkerTestbed.readState(child.pid()) != 'T')
        .count();
  }
}
