package dev.headstart.system.simulation;

import dev.headstart.autoscaler.admission.AdmissionGate;
import dev.headstart.autoscaler.forecast.Phase;
import dev.headstart.autoscaler.signal.TrafficDigest;
import dev.headstart.autoscaler.signal.TrafficSampler;
import dev.headstart.broker.control.BrokerReporter;
import dev.headstart.broker.control.controller.Controller;
import dev.headstart.broker.control.controller.ControllerOutput;
import dev.headstart.broker.control.controller.ControllerUpdate;
import dev.headstart.broker.control.controller.LoadReport;
import dev.headstart.broker.control.state.ControlEntry;
import dev.headstart.broker.control.state.ControlState;
import dev.headstart.broker.control.state.RecentItems;
import dev.headstart.broker.control.state.RecordedEvent;
import dev.headstart.broker.dispatch.FeedQueue;
import dev.headstart.broker.dispatch.TaskScheduler;
import dev.headstart.broker.shard.RetentionOverride;
import dev.headstart.broker.shard.ShardStatistics;
import dev.headstart.core.config.AdmissionConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.AgentCommand;
import dev.headstart.core.control.AgentReport;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** One run of a broker: the production controller, reporter and scheduler for one shard. */
final class SimulatedBroker implements ControllerOutput {
  private static final long ADMISSION_INTERVAL_MS = 100;
  private static final long CYCLE_INTERVAL_MS = 50;

  final SimulatedProcess process;
  final TaskScheduler scheduler =
      new TaskScheduler(AdmissionConfig.DEFAULTS.deadline(), text -> {});
  long wallClockOffsetMs;
  private final ClusterSimulation cluster;
  private final VirtualClock clock;
  private final SimulatedShard shard;
  private final FeedQueue feed;
  private final TrafficSampler sampler;
  private final BrokerReporter reporter;
  private final Controller controller;
  private long appliedIndex;
  private long knownTerm;
  private long knownEventCount;

  SimulatedBroker(ClusterSimulation cluster, int id) {
    this.cluster = cluster;
    clock = cluster.clock;
    process = new SimulatedProcess(clock, "broker-" + id);
    shard = cluster.shards.get(id);
    feed = new FeedQueue(shard.scoredCount, shard, () -> true);
    scheduler.addFeed(feed);
    shard.offerMessages(shard.scoredCount, scheduler, feed);
    HeadstartConfig config = ClusterSimulation.CONFIG;
    sampler = new TrafficSampler(process.machine);
    reporter =
        new BrokerReporter(
            id,
            sampler,
            new AdmissionGate(process.machine, config, clock.getNowMs()),
            clock.getNowMs());
    controller = new Controller(id, () -> "simulated", config, this, clock.getNowMs());
    process.repeatAction(ADMISSION_INTERVAL_MS, this::admitMessages);
    process.repeatAction(CYCLE_INTERVAL_MS, () -> scheduler.runCycle(clock.getNowMs()));
    process.repeatAction(CYCLE_INTERVAL_MS, this::followLog);
    process.repeatAction(TrafficDigest.INTERVAL_MS, this::finishInterval);
  }

  void acceptAgentReport(AgentReport report) {
    controller.acceptAgentReport(report, clock.getNowMs());
  }

  @Override
  public void appendProposal(ControlEntry.Proposal proposal) {
    cluster.network.sendMessage(process, process, () -> cluster.log.appendEntry(process, proposal));
  }

  @Override
  public void sendCommand(String agentId, AgentCommand command) {
    cluster.log.checkCommand(process, agentId, command);
    SimulatedAgent agent = cluster.agents.get(agentId);
    cluster.network.sendMessage(process, agent.process, () -> agent.acceptCommand(command, this));
  }

  @Override
  public void refuseDrain(String agentId, String reason) {
    throw new AssertionError("agent " + agentId + " has no strict drain to refuse: " + reason);
  }

  @Override
  public void publishUpdate(ControllerUpdate update) {
    RecentItems<RecordedEvent> goals = cluster.log.getState().events();
    if (knownTerm == cluster.log.getTerm() && knownEventCount == goals.totalCount()) {
      for (RecordedEvent goal : goals.getLastItems(1)) {
        // An identical event within 15 s is a duplicate, which does not extend the alert.
        long originalTimeMs =
            goals.getLastItems(10).stream()
                .filter(other -> other.event().equals(goal.event()))
                .mapToLong(RecordedEvent::timeMs)
                .filter(timeMs -> goal.timeMs() - timeMs <= 15_000)
                .min()
                .orElseThrow();
        Invariant.ALERT_SURVIVES_FAILOVER.check(
            clock.getNowMs() - originalTimeMs > 30_000 || update.phase() != Phase.QUIET,
            goal,
            update);
      }
    }
  }

  private void admitMessages() {
    long firstOffset = shard.admittedCount;
    long count = cluster.offeredRate * ADMISSION_INTERVAL_MS / 1000 / cluster.shards.size();
    shard.admittedCount += count;
    sampler.offer("m1", new byte[0], 0, 0, (double) count);
    shard.offerMessages(firstOffset, scheduler, feed);
  }

  private void followLog() {
    long index = cluster.log.getIndex();
    long term = cluster.log.getTerm();
    ControlState state = cluster.log.getState();
    if (index > appliedIndex) {
      cluster.network.sendMessage(process, process, () -> applyLog(index, term, state));
    }
  }

  private void applyLog(long index, long term, ControlState state) {
    if (index <= appliedIndex) {
      return;
    }
    appliedIndex = index;
    knownTerm = term;
    knownEventCount = state.events().totalCount();
    controller.acceptReplica(
        state,
        process.equals(cluster.log.getLeader(term)) ? OptionalLong.of(term) : OptionalLong.empty(),
        clock.getNowMs());
  }

  private void finishInterval() {
    List<ShardStatistics> statistics =
        IntStream.range(0, cluster.shards.size())
            .mapToObj(
                id ->
                    new ShardStatistics(
                        id,
                        id,
                        0,
                        0,
                        cluster.shards.get(id).admittedCount,
                        cluster.shards.get(id).scoredCount,
                        0,
                        0,
                        0,
                        RetentionOverride.NONE,
                        List.of()))
            .toList();
    LoadReport report =
        reporter.createReport(
            statistics,
            scheduler.getStatistics(),
            /* producersDelayed= */ false,
            /* longestSaveMs= */ 0,
            clock.getNowMs());
    for (SimulatedBroker peer : cluster.brokers) {
      cluster.network.sendMessage(
          process,
          peer.process,
          () -> peer.controller.acceptBrokerReport(report, clock.getNowMs()));
    }
    controller.makeDecision(statistics, clock.getNowMs() + wallClockOffsetMs, clock.getNowMs());
  }
}
