package dev.headstart.system.simulation;

import dev.headstart.core.control.AgentCommand;
import dev.headstart.core.control.AgentReport;
import dev.headstart.core.control.LogPosition;
import dev.headstart.core.control.TierSettings;
import dev.headstart.worker.agent.AgentCore;
import dev.headstart.worker.agent.AgentEvent;
import dev.headstart.worker.agent.AgentSettings;
import dev.headstart.worker.agent.Fence;
import dev.headstart.worker.agent.FenceStore;
import dev.headstart.worker.process.WorkerDirective;
import dev.headstart.worker.provision.WorkerDriver;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One run of an agent: the production core over simulated workers. */
final class SimulatedAgent implements WorkerDriver {
  private static final long CYCLE_INTERVAL_MS = 100;

  final SimulatedProcess process;
  final Map<String, SimulatedWorker> workers = new TreeMap<>();
  private final ClusterSimulation cluster;
  private final AgentCore core;

  SimulatedAgent(ClusterSimulation cluster, String agentId, FenceStore fenceStore) {
    this.cluster = cluster;
    process = new SimulatedProcess(cluster.clock, agentId);
    core =
        new AgentCore(
            new AgentSettings(
                agentId,
                agentId,
                null,
                cluster.clock.random.nextLong(),
                ClusterSimulation.CONFIG.agent(),
                ClusterSimulation.CONFIG.autoscaler().resume()),
            fenceStore,
            this,
            report -> cluster.brokers.forEach(broker -> sendReport(report, broker)),
            this::checkEvent);
    process.repeatAction(
        CYCLE_INTERVAL_MS,
        () -> {
          core.runCycle(cluster.clock.getNowMs());
          workers.values().forEach(SimulatedWorker::checkAssignment);
        });
  }

  void acceptCommand(AgentCommand command, SimulatedBroker sender) {
    core.onCommand(command, report -> sendReport(report, sender), cluster.clock.getNowMs());
  }

  void crashWorker(String workerId) {
    workers.remove(workerId).exitProcess();
    process.scheduleAction(0, () -> core.onWorkerExit(workerId, "crash", cluster.clock.getNowMs()));
  }

  @Override
  public CompletableFuture<Void> launch(String workerId) {
    Invariant.LAUNCH_AT_MOST_ONCE.check(cluster.launchedIds.add(workerId), workerId);
    workers.put(
        workerId,
        new SimulatedWorker(
            cluster,
            process.machine,
            workerId,
            status ->
                process.scheduleAction(
                    0, () -> core.onWorkerStatus(workerId, status, cluster.clock.getNowMs()))));
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> suspend(String workerId, TierSettings tier) {
    return applyVerb(workers.get(workerId), worker -> worker.setSuspended(true));
  }

  @Override
  public CompletableFuture<Void> resume(String workerId, TierSettings tier) {
    return applyVerb(workers.get(workerId), worker -> worker.setSuspended(false));
  }

  @Override
  public CompletableFuture<Void> terminate(String workerId) {
    return applyVerb(workers.remove(workerId), SimulatedWorker::exitProcess);
  }

  @Override
  public CompletableFuture<Set<String>> list() {
    return CompletableFuture.completedFuture(new TreeSet<>(workers.keySet()));
  }

  @Override
  public void sendDirective(String workerId, WorkerDirective directive) {
    Optional.ofNullable(workers.get(workerId))
        .ifPresent(worker -> worker.acceptDirective(directive));
  }

  /** Kills the agent, and with it its workers. */
  @Override
  public void close() {
    process.kill();
    workers.values().forEach(SimulatedWorker::exitProcess);
    workers.clear();
  }

  private static CompletableFuture<Void> applyVerb(
      SimulatedWorker worker, Consumer<SimulatedWorker> verb) {
    Optional.ofNullable(worker).ifPresent(verb);
    return CompletableFuture.completedFuture(null);
  }

  private void sendReport(AgentReport report, SimulatedBroker broker) {
    cluster.network.sendMessage(process, broker.process, () -> broker.acceptAgentReport(report));
  }

  private void checkEvent(AgentEvent event) {
    if (event instanceof AgentEvent.Command command && command.accepted()) {
      Fence accepted =
          new Fence(null, command.epoch(), new LogPosition(command.term(), command.index()));
      Fence previous =
          Objects.requireNonNullElse(
              cluster.acceptedFences.put(process.machine, accepted), Fence.INITIAL);
      Invariant.STALE_COMMANDS_ARE_REJECTED.check(
          accepted.epoch() >= previous.epoch() && !previous.position().isAfter(accepted.position()),
          previous,
          accepted);
    } else if (event instanceof AgentEvent.Command command
        && "stale_epoch".equals(command.reason())) {
      cluster.staleEpochCount++;
    }
  }
}
