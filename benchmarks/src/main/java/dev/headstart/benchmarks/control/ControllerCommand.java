package dev.headstart.benchmarks.control;

import dev.headstart.benchmarks.ScratchDirectory;
import dev.headstart.cli.common.NodeLifecycle;
import dev.headstart.cli.local.LocalCluster;
import dev.headstart.cli.local.NodeProcess;
import dev.headstart.cli.local.ProcessSignals;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.io.ResourceStack;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Each round resumes 60% of the agents' workers in one decision, then fails the controller. */
@Command(
    name = "controller",
    description = "Measures command fan-out and controller failover with many agents.")
public final class ControllerCommand implements Callable<Integer> {
  private static final Duration PIN_DURATION = Duration.ofSeconds(8);

  private record Round(long fanOutMs, long termChanges, long failoverMs) {}

  @Option(
      names = "--agents",
      description = "Agents with one slot each (default: ${DEFAULT-VALUE}).")
  int agentCount = 1000;

  @Option(names = "--brokers", description = "Broker processes (default: ${DEFAULT-VALUE}).")
  int brokerCount = 3;

  @Option(
      names = "--rounds",
      description =
          "Rounds, which kill and freeze the controller in turn (default: ${DEFAULT-VALUE}).")
  int roundCount = 4;

  // Leaves out the fsync calls that queue on this machine's one disk. Off, because real agents do
  // sync; turn it on to see the controller's own share (journal/agent-fan-out.md).
  @Option(names = "--memory-fences", description = "Keeps the agents' fences in memory.")
  boolean memoryFences;

  @Override
  public Integer call() throws Exception {
    List<Round> rounds = new ArrayList<>();
    try (ResourceStack resources = new ResourceStack()) {
      NodeLifecycle.closeOnExit(resources);
      HeadstartConfig config =
          LocalCluster.configureFreePorts(HeadstartConfig.DEFAULTS, brokerCount)
              .with(
                  "node.data_directory", resources.add(ScratchDirectory.create()).path().toString())
              .with(
                  "admission.ceiling",
                  (1000 * getResumeCount() + 2 * ControllerRig.MESSAGE_RATE) + "/s")
              .with("autoscaler.max_workers", Integer.toString(agentCount))
              .with("autoscaler.max_warm_workers", Integer.toString(agentCount))
              .with("agent.slots", "1");
      ControllerRig rig = new ControllerRig(config, agentCount, !memoryFences, resources);
      for (int index = 0; index < roundCount; index++) {
        rounds.add(runRound(rig, index % 2 == 0 ? "KILL" : "STOP"));
      }
    }
    System.out.printf(
        "%d agents, worst of %d rounds: %d term changes during resumes, failover %d ms, fan-out %d ms%n",
        agentCount,
        roundCount,
        findMax(rounds, Round::termChanges),
        findMax(rounds, Round::failoverMs),
        findMax(rounds, Round::fanOutMs));
    return 0;
  }

  private Round runRound(ControllerRig rig, String signal) throws Exception {
    rig.waitForBrokers();
    ClusterStatus quiet =
        rig.waitForStatus(
            "a quiet fleet with its reserve",
            status ->
                status.fleet().reserveComplete()
                    && !status.phase().equals("burst")
                    && status.workers().starting() == 0
                    && status.workers().warm() >= getResumeCount()
                    && status.load().scoredRate() > 0.9 * ControllerRig.MESSAGE_RATE);
    long termsBefore = rig.sumTerms();
    int hotCount = quiet.workers().hot() + getResumeCount();
    rig.pinWorkers(hotCount, PIN_DURATION);
    ClusterStatus resumed =
        rig.waitForStatus("the resumed workers", status -> status.workers().hot() >= hotCount);
    ClusterStatus.FanOut fanOut = Objects.requireNonNull(getController(resumed).lastFanOut());
    Thread.sleep(PIN_DURATION.toMillis() / 2);
    long termChanges = rig.sumTerms() - termsBefore;
    System.out.printf(
        "resume: %d agents acknowledged in %d ms, %d term changes%n",
        fanOut.agents(), fanOut.durationMs(), termChanges);
    return new Round(fanOut.durationMs(), termChanges, measureFailover(rig, signal));
  }

  /** Returns the time from the fault until every agent's fence has a later epoch. */
  private static long measureFailover(ControllerRig rig, String signal) throws Exception {
    ClusterStatus.Controller failed =
        getController(rig.waitForStatus("a controller", status -> true));
    NodeProcess broker = rig.cluster.getBrokers().get(failed.brokerId());
    long startNs = System.nanoTime();
    ProcessSignals.sendSignal(broker, signal);
    ControllerRig.waitUntil(
        "the next epoch",
        2,
        () -> rig.agents.stream().allMatch(agent -> agent.getFence().epoch() > failed.epoch()));
    long failoverMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
    ClusterStatus.Controller successor =
        getController(
            rig.waitForStatus(
                "the reconciliation",
                status ->
                    getController(status).epoch() > failed.epoch()
                        && getController(status).reconcileMs() != null));
    System.out.printf(
        "SIG%s: all agents fenced %d ms after the signal; reconciled %d ms after the election%n",
        signal, failoverMs, successor.reconcileMs());
    if (signal.equals("STOP")) {
      ProcessSignals.sendSignal(broker, "CONT");
    } else {
      broker.getProcess().waitFor();
      broker.start();
    }
    return failoverMs;
  }

  private int getResumeCount() {
    return agentCount * 6 / 10;
  }

  private static ClusterStatus.Controller getController(ClusterStatus status) {
    return Objects.requireNonNull(status.controller());
  }

  private static long findMax(List<Round> rounds, ToLongFunction<Round> figure) {
    return rounds.stream().mapToLong(figure).max().orElse(0);
  }
}
