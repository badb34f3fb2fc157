package dev.headstart.broker.control;

import dev.headstart.autoscaler.forecast.MatchForecast;
import dev.headstart.broker.BrokerContext;
import dev.headstart.broker.control.controller.Controller;
import dev.headstart.broker.control.controller.ControllerOutput;
import dev.headstart.broker.control.controller.ControllerUpdate;
import dev.headstart.broker.control.controller.LoadReport;
import dev.headstart.broker.control.shadow.ShadowFleet;
import dev.headstart.broker.control.state.ControlCodec;
import dev.headstart.broker.control.state.ControlEntry;
import dev.headstart.broker.control.state.ControlState;
import dev.headstart.broker.dispatch.FunctionReport;
import dev.headstart.broker.rpc.PeerRpc;
import dev.headstart.broker.shard.SettingVersion;
import dev.headstart.broker.shard.ShardStatistics;
import dev.headstart.core.control.AgentCommand;
import dev.headstart.core.control.AgentReport;
import dev.headstart.core.control.DrainRequest;
import dev.headstart.core.control.LogPosition;
import dev.headstart.core.control.TopicList;
import dev.headstart.core.io.CorruptDataException;
import dev.headstart.replication.NotLeaderException;
import dev.headstart.replication.ReplicatedGroup;
import dev.headstart.replication.ReplicatedStateMachine;
import dev.headstart.replication.StateSnapshot;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One local replica of the control log. It runs its {@link Controller} on its own thread, and
 * connects it to the log and the network. It holds no files: a snapshot is the encoded state.
 * Thread-safe.
 *
 * <p>Inputs wait in bounded slots rather than in a task queue: the latest replica state, the latest
 * report of each agent, and a bounded queue of broker reports.
 */
final class ControllerRunner implements ReplicatedStateMachine, ControllerOutput {
  private static final Logger LOG = LoggerFactory.getLogger(ControllerRunner.class);
  private static final Duration APPEND_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_QUEUED_BROKER_REPORTS = 256;
  private static final int FAILED_PROPOSALS_PER_WARNING = 3;
  private static final long MIN_DECISION_INTERVAL_MS = 20;

  /** How long after the brokers send their reports the controller decides. */
  private static final long DECISION_PHASE_MS = 25;

  private record ReplicaView(ControlState state, OptionalLong epoch) {}

  private final ReplicatedGroup group;
  private final AgentConnections agents;
  private final PeerRpc rpc;
  private final Supplier<List<ShardStatistics>> shardStatistics;
  private final LongSupplier clusterTimeMs;
  private final IntervalTimer timer = new IntervalTimer("controller");
  private final Map<String, AgentReport> agentReports = new ConcurrentHashMap<>();
  private final BlockingQueue<LoadReport> brokerReports =
      new ArrayBlockingQueue<>(MAX_QUEUED_BROKER_REPORTS);
  private final BlockingQueue<FunctionReport> functionReports =
      new ArrayBlockingQueue<>(MAX_QUEUED_BROKER_REPORTS);
  private final AtomicBoolean drainScheduled = new AtomicBoolean();
  private final AtomicLong viewCount = new AtomicLong();
  private final AtomicLong failedProposalCount = new AtomicLong();
  private volatile ReplicaView replica;

  // Confined to the timer's thread.
  private final Controller controller;
  private final Optional<ShadowFleet> shadowFleet;
  private long lastDecisionMs = IntervalTimer.getNowMs();

  ControllerRunner(
      BrokerContext context,
      ReplicatedGroup group,
      Optional<StateSnapshot> snapshot,
      AgentConnections agents,
      Supplier<List<ShardStatistics>> shardStatistics,
      LongSupplier clusterTimeMs) {
    this.group = group;
    this.agents = agents;
    this.rpc = context.rpc();
    this.shardStatistics = shardStatistics;
    this.clusterTimeMs = clusterTimeMs;
    ControlState state =
        snapshot
            .map(saved -> ControlCodec.decodeValue(saved.checkpoint(), ControlState.class))
            .orElse(ControlState.INITIAL);
    replica = new ReplicaView(state, OptionalLong.empty());
    shadowFleet =
        Optional.of(context.config())
            .filter(config -> config.cluster().shadow())
            .map(ShadowFleet::new);
    controller =
        new Controller(
            context.address().id(),
            () -> context.rpc().getIdentity().clusterId(),
            context.config(),
            this,
            lastDecisionMs);
  }

  void startDeciding() {
    timer.scheduleRepeating(
        DECISION_PHASE_MS,
        () -> {
          drainInputs();
          makeDecision();
        });
  }

  ControlState getState() {
    return replica.state();
  }

  List<MatchForecast> getMatches() {
    return controller.getMatches();
  }

  TopicList getTopics(String match) {
    return new TopicList(controller.getTopics(match));
  }

  boolean isLeader() {
    return group.isLeader();
  }

  /** Confirms the leadership with a majority first, so a deposed leader returns no old value. */
  CompletableFuture<ControlView> readView(int decisionCount) {
    return group
        .awaitReadBarrier(APPEND_TIMEOUT)
        .thenApply(
            ignored -> {
              ReplicaView view = replica;
              long term = group.getTerm();
              if (!view.epoch().equals(OptionalLong.of(term))) {
                throw new NotLeaderException(group.getId());
              }
              ControlState state = view.state();
              return new ControlView(
                  state.settings(),
                  state.getRetention(),
                  state.decisions().getLastItems(decisionCount),
                  new SettingVersion(state.computeTermBase() + term, viewCount.incrementAndGet()),
                  state.requestIds().totalCount());
            });
  }

  CompletableFuture<Boolean> appendRequest(ControlEntry.VersionedRequest versioned) {
    return appendEntry(versioned)
        .thenApply(
            ignored -> {
              if (!getState().hasRequest(versioned.request().requestId())) {
                throw new IllegalStateException("too many later requests have overtaken this one");
              }
              return true;
            });
  }

  void acceptAgentReport(AgentReport report) {
    agentReports.put(report.agentId(), report);
    if (replica.epoch().isPresent()) {
      scheduleDrain();
    }
  }

  void acceptBrokerReport(LoadReport report) {
    while (!brokerReports.offer(report)) {
      brokerReports.poll();
    }
  }

  void acceptFunctionReport(FunctionReport report) {
    while (!functionReports.offer(report)) {
      functionReports.poll();
    }
  }

  @Override
  public byte[] apply(long term, long index, ByteBuffer encodedEntry) {
    byte[] bytes = new byte[encodedEntry.remaining()];
    encodedEntry.duplicate().get(bytes);
    ControlEntry entry = ControlCodec.decodeValue(bytes, ControlEntry.class);
    ControlState state = getState().applyEntry(entry, new LogPosition(term, index));
    replica = new ReplicaView(state, replica.epoch());
    scheduleDrain();
    return new byte[0];
  }

  @Override
  public CompletableFuture<StateSnapshot> takeSnapshot() {
    return CompletableFuture.completedFuture(
        new StateSnapshot(ControlCodec.encodeValue(getState()), List.of()));
  }

  @Override
  public void onLeadershipGained(long epoch) {
    replica = new ReplicaView(replica.state(), OptionalLong.of(epoch));
    scheduleDrain();
  }

  @Override
  public void onLeadershipLost() {
    replica = new ReplicaView(replica.state(), OptionalLong.empty());
    scheduleDrain();
  }

  @Override
  public void close() {
    timer.close();
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The controller retries on its own timeout.
  public void appendProposal(ControlEntry.Proposal proposal) {
    appendEntry(proposal)
        .whenComplete(
            (result, failure) -> {
              if (failure == null) {
                failedProposalCount.set(0);
              } else if (failedProposalCount.incrementAndGet() == FAILED_PROPOSALS_PER_WARNING) {
                failedProposalCount.set(0);
                LOG.warn(
                    "The fleet cannot change, because {} proposals in a row failed: {}",
                    FAILED_PROPOSALS_PER_WARNING,
                    failure.toString());
              }
            });
  }

  @Override
  public void sendCommand(String agentId, AgentCommand command) {
    agents.sendCommand(agentId, command);
  }

  @Override
  public void refuseDrain(String agentId, String reason) {
    var unused =
        agents.sendDrainRequest(
            agentId, new DrainRequest(DrainRequest.Mode.NONE, reason), IntervalTimer.getNowMs());
  }

  @Override
  public void publishUpdate(ControllerUpdate update) {
    rpc.broadcast(ControlMethods.PUBLISH_UPDATE, update);
  }

  private CompletableFuture<byte[]> appendEntry(ControlEntry entry) {
    try {
      return group.append(ControlCodec.encodeEntry(entry), APPEND_TIMEOUT);
    } catch (CorruptDataException e) {
      LOG.error("Refusing to append a control entry that cannot be decoded", e);
      return CompletableFuture.failedFuture(e);
    }
  }

  private void scheduleDrain() {
    if (drainScheduled.compareAndSet(false, true)) {
      timer.executeTask(
          () -> {
            drainScheduled.set(false);
            drainInputs();
            if (controller.hasUnhandledEvents()
                && IntervalTimer.getNowMs() - lastDecisionMs >= MIN_DECISION_INTERVAL_MS) {
              makeDecision();
            }
          });
    }
  }

  private void drainInputs() {
    long nowMs = IntervalTimer.getNowMs();
    ReplicaView view = replica;

    agentReports.forEach(
        (agentId, report) -> {
          agentReports.remove(agentId, report);
          controller.acceptAgentReport(report, IntervalTimer.getNowMs());
        });
    shadowFleet.ifPresent(
        fleet ->
            controller.acceptAgentReport(
                fleet.createReport(
                    view.state(),
                    view.epoch().orElseGet(group::getTerm),
                    clusterTimeMs.getAsLong(),
                    nowMs),
                nowMs));
    List<LoadReport> reports = new ArrayList<>();
    brokerReports.drainTo(reports);
    reports.forEach(report -> controller.acceptBrokerReport(report, nowMs));
    for (FunctionReport report = functionReports.poll();
        report != null;
        report = functionReports.poll()) {
      controller.acceptFunctionReport(report, nowMs);
    }
    controller.acceptReplica(view.state(), view.epoch(), nowMs);
  }

  private void makeDecision() {
    lastDecisionMs = IntervalTimer.getNowMs();
    controller.makeDecision(shardStatistics.get(), clusterTimeMs.getAsLong(), lastDecisionMs);
  }
}
