package dev.headstart.system.simulation;

import dev.headstart.broker.control.state.ControlEntry;
import dev.headstart.broker.control.state.RecordedEvent;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.WorkerTarget;
import dev.headstart.core.message.MatchEvent;
import dev.headstart.core.message.MatchEventType;
import dev.headstart.worker.agent.Fence;
import dev.headstart.worker.agent.FenceStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A deterministic run of three brokers and their agents: a start-up, several minutes of bursts
 * under random faults, and a recovery without faults. A violated {@link Invariant} names the seed.
 */
final class ClusterSimulation {
  static final HeadstartConfig CONFIG =
      HeadstartConfig.DEFAULTS
          .with("admission.ceiling", "1500/s")
          .with("cluster.shards", "3")
          .with("autoscaler.worker_rate", SimulatedWorker.RATE + "/s")
          .with("agent.slots", "3")
          .with("agent.cold_start_delay", "20s")
          .with("agent.resume_delay", "5s");
  private static final int AGENT_COUNT = 8;
  private static final long BASELINE_RATE = 150;
  private static final long BURST_RATE = 1200;
  private static final int FAULT_COUNT = 50;
  private static final int MAX_FAULT_GAP_MS = 15_000;
  private static final List<Long> FAULT_DURATIONS_MS =
      List.of(500L, 2000L, 2000L, 5000L, 5000L, 15_000L, 15_000L, 40_000L, 130_000L);

  final VirtualClock clock;
  final SimulatedNetwork network;
  final SimulatedLog log;
  final List<SimulatedShard> shards = Stream.generate(SimulatedShard::new).limit(3).toList();
  final List<SimulatedBroker> brokers = new ArrayList<>();
  final Map<String, SimulatedAgent> agents = new TreeMap<>();
  final Set<String> launchedIds = new HashSet<>();
  final Map<String, Fence> acceptedFences = new HashMap<>();
  boolean goalsAreIdentical;
  long staleEpochCount;
  long offeredRate = BASELINE_RATE;
  private final long seed;
  private final Function<String, FenceStore> fenceStores;

  /** {@code fenceStores} opens the fence of an agent id at each start of that agent. */
  ClusterSimulation(long seed, Function<String, FenceStore> fenceStores) {
    this.fenceStores = fenceStores;
    this.seed = seed;
    clock = new VirtualClock(seed);
    network = new SimulatedNetwork(clock);
    log = new SimulatedLog(network, brokers);
    shards.forEach(shard -> brokers.add(new SimulatedBroker(this, brokers.size())));
    for (int index = 0; index < AGENT_COUNT; index++) {
      startAgent("agent-" + index);
    }
    new SimulatedProcess(clock, "log").repeatAction(400, () -> log.runElection(clock.random));
  }

  void runScenario() {
    try {
      network.setFaultProbability(clock.random.nextDouble(0.1));
      for (int index = 0; index < FAULT_COUNT; index++) {
        clock.advanceTime(clock.random.nextInt(MAX_FAULT_GAP_MS));
        injectFault();
      }
      network.setFaultProbability(0);
      clock.advanceTime(400_000);
      checkRecovery();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(
          "seed " + seed + " at " + clock.getNowMs() + " ms: " + e.getMessage(), e);
    }
  }

  private void injectFault() {
    long durationMs = pickItem(FAULT_DURATIONS_MS);
    SimulatedBroker anyBroker = pickItem(brokers);
    SimulatedBroker leader =
        brokers.stream()
            .filter(candidate -> candidate.process.equals(log.getLeader(log.getTerm())))
            .findAny()
            .orElse(anyBroker);
    SimulatedBroker broker = pickItem(List.of(anyBroker, leader));
    SimulatedAgent agent = pickItem(List.copyOf(agents.values()));
    Optional<String> workerId = agent.workers.keySet().stream().findFirst();
    switch (clock.random.nextInt(10)) {
      case 0 -> broker.process.pauseFor(durationMs);
      case 1 -> network.partitionMachine(broker.process.machine, durationMs);
      case 2 -> restartBroker(broker, durationMs);
      case 3 -> broker.wallClockOffsetMs = pickItem(List.of(-300_000L, 300_000L));
      case 4 -> agent.process.pauseFor(durationMs);
      case 5 -> network.partitionMachine(agent.process.machine, durationMs);
      case 6 -> restartAgent(agent, durationMs);
      case 7 -> workerId.ifPresent(id -> agent.workers.get(id).process.pauseFor(Integer.MAX_VALUE));
      case 8 -> {
        // The controller dies while it launches the replacement.
        workerId.ifPresent(agent::crashWorker);
        clock.scheduleAction(clock.random.nextInt(1000), () -> restartBroker(leader, 2000));
      }
      default -> {
        startBurst(leader);
        clock.scheduleAction(clock.random.nextInt(500), () -> leader.process.pauseFor(durationMs));
      }
    }
  }

  private void startBurst(SimulatedBroker leader) {
    log.appendEntry(
        leader.process,
        new ControlEntry.AddEvent(
            clock.random.nextLong(),
            new RecordedEvent(
                clock.getNowMs(),
                new MatchEvent(
                    "m1", MatchEventType.GOAL, goalsAreIdentical ? "p9" : "p" + log.getIndex()),
                /* stale= */ false,
                /* retained= */ true)));
    clock.scheduleAction(20_000, () -> offeredRate = BURST_RATE);
    clock.scheduleAction(35_000, () -> offeredRate = BASELINE_RATE);
  }

  private void restartBroker(SimulatedBroker broker, long downtimeMs) {
    if (broker.process.isAlive()) {
      broker.process.kill();
      int id = brokers.indexOf(broker);
      clock.scheduleAction(downtimeMs, () -> brokers.set(id, new SimulatedBroker(this, id)));
    }
  }

  private void restartAgent(SimulatedAgent agent, long downtimeMs) {
    if (agent.process.isAlive()) {
      agent.close();
      clock.scheduleAction(downtimeMs, () -> startAgent(agent.process.machine));
    }
  }

  private void startAgent(String agentId) {
    agents.put(agentId, new SimulatedAgent(this, agentId, fenceStores.apply(agentId)));
  }

  private void checkRecovery() {
    Map<String, WorkerTarget> expected = new TreeMap<>();
    log.getState()
        .fleet()
        .workers()
        .forEach((id, worker) -> expected.put(id, worker.intent().target()));
    Map<String, WorkerTarget> actual = new TreeMap<>();
    for (SimulatedAgent agent : agents.values()) {
      agent.workers.forEach(
          (id, worker) -> {
            Invariant.FLEET_CONVERGES.check(worker.isSuspended() || worker.process.isRunning(), id);
            actual.put(id, worker.isSuspended() ? WorkerTarget.WARM : WorkerTarget.HOT);
          });
    }
    Invariant.FLEET_CONVERGES.check(actual.equals(expected), actual, expected);
    Invariant.RESERVE_IS_RESTORED.check(
        actual.size() >= CONFIG.admission().ceiling().perSecond() / SimulatedWorker.RATE
            && Collections.frequency(actual.values(), WorkerTarget.WARM) > actual.size() / 2,
        actual);
    offeredRate = 0;
    clock.advanceTime(2000);
    shards.forEach(
        shard ->
            Invariant.BACKLOG_DRAINS.check(
                shard.scoredCount == shard.admittedCount, shard.scoredCount, shard.admittedCount));
  }

  private <T> T pickItem(List<T> items) {
    return items.get(clock.random.nextInt(items.size()));
  }
}
