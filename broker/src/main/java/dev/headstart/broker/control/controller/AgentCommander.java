package dev.headstart.broker.control.controller;

import dev.headstart.broker.control.state.ControlState;
import dev.headstart.broker.control.state.FleetIntent;
import dev.headstart.broker.control.state.WorkerAssignment;
import dev.headstart.core.control.AgentCommand;
import dev.headstart.core.control.AgentReport;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.DrainRequest;
import dev.headstart.core.control.LogPosition;
import dev.headstart.core.control.TierSettings;
import dev.headstart.core.control.WorkerIntent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings every agent to the committed intent during one epoch. It sends only what the replicated
 * state holds, so no agent acts on an uncommitted decision. Not thread-safe.
 */
final class AgentCommander {
  private static final Logger LOG = LoggerFactory.getLogger(AgentCommander.class);
  private static final long RESEND_INTERVAL_MS = 500;
  private static final long DELIVERY_TIMEOUT_MS = 10_000;
  private static final long ABANDONED_RESEND_INTERVAL_MS = 10_000;
  private static final int MIN_LOGGED_FAN_OUT = 20;

  /** The longest that a new controller waits for slow agents before it acts without them. */
  private static final long RECONCILE_TIMEOUT_MS = 1000;

  /** In a large fleet some agent is always stalled, so this share of them is not waited for. */
  private static final double MAX_UNRECONCILED_SHARE = 0.02;

  private final long epoch;
  private final List<TierSettings> tiers;
  private final AgentTable agents;
  private final ControllerOutput output;
  private final Map<String, LogPosition> requiredPositions = new HashMap<>();
  private final Map<String, Long> sentAtMs = new HashMap<>();
  private final Map<String, Long> outdatedSinceMs = new HashMap<>();

  private final Map<String, Long> incarnations = new HashMap<>();
  private final List<CommandDelivery> deliveries = new ArrayList<>();
  private final CommandDelivery reconciliation;
  private Map<String, List<WorkerIntent>> intentsByAgent;
  private LogPosition position;
  private long nextAbandonedSendMs = Long.MIN_VALUE;

  private long nextDrainHeartbeatMs = Long.MIN_VALUE;
  private @Nullable Long reconcileMs;
  private ClusterStatus.@Nullable FanOut lastFanOut;
  private ClusterStatus.@Nullable FanOut largestFanOut;

  /** Fences every reachable agent by sending it the intent of {@code state}. */
  AgentCommander(
      long epoch,
      ControlState state,
      List<TierSettings> tiers,
      AgentTable agents,
      ControllerOutput output,
      long nowMs) {
    this.epoch = epoch;
    this.tiers = tiers;
    this.agents = agents;
    this.output = output;
    intentsByAgent = groupByAgent(state.fleet());
    position = state.position();
    List<String> agentIds =
        agents.getReachableReports(nowMs).stream().map(AgentReport::agentId).toList();
    reconciliation = new CommandDelivery(position, agentIds, nowMs);
    agentIds.forEach(agentId -> sendCommand(agentId, nowMs));
  }

  /** Commands the agents whose intent changed through the proposal made at {@code decidedMs}. */
  void acceptCommit(ControlState state, long decidedMs, long nowMs) {
    Map<String, List<WorkerIntent>> previous = intentsByAgent;
    intentsByAgent = groupByAgent(state.fleet());
    position = state.position();
    Set<String> changedIds = new LinkedHashSet<>(intentsByAgent.keySet());
    changedIds.addAll(previous.keySet());
    changedIds.removeIf(
        agentId -> Objects.equals(previous.get(agentId), intentsByAgent.get(agentId)));
    for (String agentId : changedIds) {
      requiredPositions.put(agentId, position);
      sendCommand(agentId, nowMs);
    }
    changedIds.removeIf(agentId -> !agents.isReachable(agentId, nowMs));
    if (!changedIds.isEmpty()) {
      deliveries.add(new CommandDelivery(position, changedIds, decidedMs));
    }
  }

  void acceptReport(AgentReport report, long nowMs) {
    if (report.epoch() == epoch) {
      reconciliation.acceptReport(report, nowMs);
      deliveries.forEach(delivery -> delivery.acceptReport(report, nowMs));
    }
    Long previousIncarnation = incarnations.put(report.agentId(), report.incarnation());
    if (previousIncarnation != null && previousIncarnation != report.incarnation()) {
      // An agent that the brokers had refused terminates no orphan until it gets a command.
      sendCommand(report.agentId(), nowMs);
    }
    resendIfOutdated(report, nowMs);
  }

  /** Repeats unacknowledged commands, and records the deliveries that have finished. */
  void pollAgents(long nowMs) {
    requiredPositions.keySet().removeIf(agentId -> agents.getEntry(agentId) == null);
    incarnations.keySet().retainAll(requiredPositions.keySet());
    outdatedSinceMs.keySet().removeIf(agentId -> !agents.isReachable(agentId, nowMs));
    sentAtMs.values().removeIf(timeMs -> nowMs - timeMs >= RESEND_INTERVAL_MS);
    agents.getReachableReports(nowMs).forEach(report -> resendIfOutdated(report, nowMs));
    announceAbandonedWorkers(nowMs);
    sendDrainHeartbeats(nowMs);
    if (reconcileMs == null && reconciliation.isFinished(DELIVERY_TIMEOUT_MS, nowMs)) {
      reconcileMs = reconciliation.getResult().durationMs();
      LOG.info(
          "Epoch {}: reconciled {} agents in {} ms; {} did not answer",
          epoch,
          reconciliation.getResult().agents(),
          reconcileMs,
          reconciliation.getPendingCount());
    }
    List<CommandDelivery> finished =
        deliveries.stream()
            .filter(delivery -> delivery.isFinished(DELIVERY_TIMEOUT_MS, nowMs))
            .toList();
    finished.forEach(this::recordFanOut);
    deliveries.removeAll(finished);
  }

  /** Returns whether the agent has accepted this epoch and is applying its commands. */
  boolean isApplyingCommands(AgentReport report, long nowMs) {
    return report.epoch() == epoch
        && nowMs - outdatedSinceMs.getOrDefault(report.agentId(), nowMs)
            <= AgentTable.REPORT_TIMEOUT_MS;
  }

  boolean isReconciled(long nowMs) {
    return reconciliation.isFinished(RECONCILE_TIMEOUT_MS, nowMs)
        || reconciliation.getPendingCount()
            <= MAX_UNRECONCILED_SHARE * reconciliation.getResult().agents();
  }

  ClusterStatus.Controller getStatus(int brokerId) {
    return new ClusterStatus.Controller(brokerId, epoch, reconcileMs, lastFanOut, largestFanOut);
  }

  private void recordFanOut(CommandDelivery delivery) {
    ClusterStatus.FanOut result = delivery.getResult();
    lastFanOut = result;
    if (largestFanOut == null || result.agents() >= largestFanOut.agents()) {
      largestFanOut = result;
    }
    if (result.agents() >= MIN_LOGGED_FAN_OUT || delivery.getPendingCount() > 0) {
      LOG.info(
          "Epoch {}: a decision reached {} agents in {} ms; {} did not answer",
          epoch,
          result.agents(),
          result.durationMs(),
          delivery.getPendingCount());
    }
  }

  private void resendIfOutdated(AgentReport report, long nowMs) {
    // An agent that is new, or returns after its expiry, may have missed any change.
    LogPosition required = requiredPositions.computeIfAbsent(report.agentId(), agentId -> position);
    boolean outdated =
        report.epoch() < epoch || (report.epoch() == epoch && required.isAfter(report.position()));
    if (!outdated) {
      outdatedSinceMs.remove(report.agentId());
    } else if (!sentAtMs.containsKey(report.agentId())) {
      outdatedSinceMs.putIfAbsent(report.agentId(), nowMs);
      sendCommand(report.agentId(), nowMs);
    }
  }

  private void sendCommand(String agentId, long nowMs) {
    sentAtMs.put(agentId, nowMs);
    output.sendCommand(
        agentId,
        new AgentCommand(
            epoch,
            position,
            intentsByAgent.getOrDefault(agentId, List.of()),
            tiers,
            listAbandonedWorkers()));
  }

  private void sendDrainHeartbeats(long nowMs) {
    if (nowMs >= nextDrainHeartbeatMs) {
      nextDrainHeartbeatMs = nowMs + DrainRequest.HEARTBEAT_INTERVAL.toMillis();
      agents.getReachableReports(nowMs).stream()
          .filter(report -> report.drain().mode() == DrainRequest.Mode.FORCED)
          .filter(report -> !report.workers().isEmpty())
          .forEach(report -> sendCommand(report.agentId(), nowMs));
    }
  }

  /** The other agents' intents may not change for a long time, so nothing else would tell them. */
  private void announceAbandonedWorkers(long nowMs) {
    if (nowMs >= nextAbandonedSendMs && !listAbandonedWorkers().isEmpty()) {
      nextAbandonedSendMs = nowMs + ABANDONED_RESEND_INTERVAL_MS;
      agents.getReachableReports(nowMs).stream()
          .filter(report -> report.machineId() == null)
          .forEach(report -> sendCommand(report.agentId(), nowMs));
    }
  }

  /**
   * Names only workers that their agent has reported to this process. The intent alone would not
   * do: a cluster that runs on copies of another's disks drops that cluster's workers.
   */
  private Map<String, List<String>> listAbandonedWorkers() {
    Map<String, List<String>> workerIdsByAgent = new TreeMap<>();
    for (AgentTable.Entry entry : agents.getLostEntries()) {
      String agentId = entry.report().agentId();
      Set<String> workerIds = new TreeSet<>(entry.workers().keySet());
      intentsByAgent
          .getOrDefault(agentId, List.of())
          .forEach(intent -> workerIds.remove(intent.workerId()));
      if (!workerIds.isEmpty()) {
        workerIdsByAgent.put(agentId, List.copyOf(workerIds));
      }
    }
    return workerIdsByAgent;
  }

  private static Map<String, List<WorkerIntent>> groupByAgent(FleetIntent fleet) {
    return fleet.workers().values().stream()
        .collect(
            Collectors.groupingBy(
                WorkerAssignment::agentId,
                LinkedHashMap::new,
                Collectors.mapping(WorkerAssignment::intent, Collectors.toList())));
  }
}
