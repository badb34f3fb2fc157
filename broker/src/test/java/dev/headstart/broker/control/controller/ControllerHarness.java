package dev.headstart.broker.control.controller;

import dev.headstart.autoscaler.admission.AdmissionNotice;
import dev.headstart.autoscaler.admission.AdmissionReport;
import dev.headstart.autoscaler.admission.PipelineReading;
import dev.headstart.autoscaler.signal.MatchDigest;
import dev.headstart.autoscaler.signal.TrafficDigest;
import dev.headstart.broker.control.state.ControlEntry;
import dev.headstart.broker.control.state.ControlState;
import dev.headstart.broker.shard.RetentionOverride;
import dev.headstart.broker.shard.ShardStatistics;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.AgentCommand;
import dev.headstart.core.control.AgentReport;
import dev.headstart.core.control.DrainRequest;
import dev.headstart.core.control.LaunchFailures;
import dev.headstart.core.control.LogPosition;
import dev.headstart.core.control.WorkerIntent;
import dev.headstart.core.control.WorkerReport;
import dev.headstart.core.control.WorkerState;
import dev.headstart.core.control.WorkerTarget;
import dev.headstart.core.version.AgentVersions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Drives one controller in virtual time, with a manual log and agents that apply commands at once.
 */
final class ControllerHarness implements ControllerOutput {
  static final HeadstartConfig CONFIG =
      HeadstartConfig.DEFAULTS.with("admission.ceiling", "10k/s").with("cluster.shards", "1");
  static final String CLUSTER_ID = "cluster";
  private static final int SLOTS_PER_AGENT = 8;

  final List<ControlEntry.Proposal> uncommitted = new ArrayList<>();
  final Map<String, AgentCommand> commands = new TreeMap<>();
  final Set<String> reportingAgents = new TreeSet<>(List.of("a", "b", "c"));
  final Set<String> exitedWorkers = new HashSet<>();
  final Set<String> unavailableWorkers = new HashSet<>();
  final Set<String> resumingWorkers = new HashSet<>();
  final Set<String> rejectingAgents = new HashSet<>();
  final Map<String, Integer> slotCounts = new TreeMap<>();
  final Map<String, String> zonesByAgent = new TreeMap<>();

  /** Their launches fail. */
  final Set<String> refusingAgents = new HashSet<>();

  final Map<String, Integer> incarnations = new TreeMap<>();
  final Map<String, DrainRequest> drains = new TreeMap<>();
  LoadReport.Dispatch dispatch;
  LaunchFailures launchFailures = LaunchFailures.NONE;
  ControlState state = ControlState.INITIAL;
  Controller controller;
  ControllerUpdate update;
  boolean committing = true;
  boolean producersDelayed;
  boolean workersRemote;
  boolean launchesPending;
  double offeredPerInterval = 250;
  long wallClockOffsetMs;
  long nowMs;
  private final HeadstartConfig config;
  private final Set<String> startedWorkers = new HashSet<>();
  private long epoch;
  private long logIndex;

  ControllerHarness(HeadstartConfig config) {
    this.config = config;
    controller = new Controller(0, () -> CLUSTER_ID, config, this, 0);
  }

  void electController() {
    controller.acceptReplica(state, OptionalLong.of(++epoch), nowMs);
  }

  /** Replaces the controller with a standby that has only the replicated state. */
  void replaceWithStandby() {
    uncommitted.clear();
    controller = new Controller(1, () -> CLUSTER_ID, config, this, nowMs);
    controller.acceptReplica(state, OptionalLong.empty(), nowMs);
  }

  void exitWorkers(String agentId) {
    commands.get(agentId).workers().forEach(intent -> exitedWorkers.add(intent.workerId()));
  }

  void commitEntry(ControlEntry entry) {
    state = state.applyEntry(entry, new LogPosition(epoch, ++logIndex));
    controller.acceptReplica(state, OptionalLong.of(epoch), nowMs);
  }

  void advanceTime(long durationMs) {
    for (long endMs = nowMs + durationMs; nowMs < endMs; ) {
      nowMs += TrafficDigest.INTERVAL_MS;
      reportingAgents.forEach(this::sendAgentReport);
      controller.acceptBrokerReport(
          new LoadReport(
              0,
              1,
              new AdmissionReport(
                  new AdmissionNotice("0", 0, nowMs, 0, 0, 0, 0, 0, 0, Map.of()),
                  250,
                  new AdmissionReport.FlowCounts(Map.of(), Map.of()),
                  new AdmissionReport.FlowCounts(Map.of(), Map.of()),
                  offeredPerInterval,
                  offeredPerInterval,
                  Map.of(),
                  0,
                  new PipelineReading(Map.of(), 0, 0, 0, 0, /* outputBlocked= */ false),
                  1600,
                  0),
              producersDelayed,
              new TrafficDigest(
                  "0", 250, List.of(new MatchDigest("m1", offeredPerInterval, List.of()))),
              dispatch),
          nowMs);
      controller.makeDecision(
          List.of(
              new ShardStatistics(
                  0, 0, 0, 0, nowMs, nowMs, 0, 10, 20, RetentionOverride.NONE, List.of())),
          nowMs + wallClockOffsetMs,
          nowMs);
      while (committing && !uncommitted.isEmpty()) {
        commitEntry(uncommitted.remove(0));
      }
    }
  }

  @Override
  public void appendProposal(ControlEntry.Proposal proposal) {
    uncommitted.add(proposal);
  }

  @Override
  public void sendCommand(String agentId, AgentCommand command) {
    if (!reportingAgents.contains(agentId)) {
      return;
    }
    if (rejectingAgents.contains(agentId)) {
      commands.computeIfPresent(agentId, (unused, applied) -> applyTerminations(applied, command));
    } else {
      commands.put(agentId, command);
    }
  }

  @Override
  public void refuseDrain(String agentId, String reason) {
    drains.put(agentId, new DrainRequest(DrainRequest.Mode.NONE, reason));
  }

  /** Does what an agent does that cannot save its fence. */
  private static AgentCommand applyTerminations(AgentCommand applied, AgentCommand rejected) {
    List<String> listedIds = rejected.workers().stream().map(WorkerIntent::workerId).toList();
    return new AgentCommand(
        applied.epoch(),
        applied.position(),
        applied.workers().stream().filter(intent -> listedIds.contains(intent.workerId())).toList(),
        applied.tiers());
  }

  @Override
  public void publishUpdate(ControllerUpdate published) {
    update = published;
  }

  private WorkerState advanceWorker(WorkerIntent intent) {
    if (launchesPending && !startedWorkers.contains(intent.workerId())) {
      return WorkerState.STARTING;
    }
    startedWorkers.add(intent.workerId());
    if (resumingWorkers.contains(intent.workerId())) {
      return WorkerState.RESUMING;
    }
    return intent.target() == WorkerTarget.HOT ? WorkerState.HOT : WorkerState.WARM;
  }

  private boolean isRefused(String agentId, WorkerIntent intent) {
    return refusingAgents.contains(agentId) && !startedWorkers.contains(intent.workerId());
  }

  private void sendAgentReport(String agentId) {
    AgentCommand command =
        commands.getOrDefault(
            agentId, new AgentCommand(0, LogPosition.ORIGIN, List.of(), List.of()));
    List<WorkerReport> workers =
        command.workers().stream()
            .filter(
                intent -> !exitedWorkers.contains(intent.workerId()) && !isRefused(agentId, intent))
            .map(
                intent ->
                    new WorkerReport(
                        intent.workerId(),
                        advanceWorker(intent),
                        true,
                        unavailableWorkers.contains(intent.workerId())))
            .toList();
    controller.acceptAgentReport(
        new AgentReport(
            agentId,
            workersRemote ? null : agentId,
            incarnations.getOrDefault(agentId, 1),
            nowMs,
            slotCounts.getOrDefault(agentId, SLOTS_PER_AGENT),
            command.epoch(),
            command.position(),
            0,
            launchFailures,
            workers,
            AgentVersions.ofWorkers(Map.of()),
            drains.getOrDefault(agentId, DrainRequest.NONE),
            zonesByAgent.get(agentId)),
        nowMs);
  }
}
