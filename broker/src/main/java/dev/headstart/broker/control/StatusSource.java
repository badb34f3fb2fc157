package dev.headstart.broker.control;

import dev.headstart.autoscaler.forecast.Phase;
import dev.headstart.broker.control.controller.ControllerUpdate;
import dev.headstart.broker.control.controller.StatusCalculator;
import dev.headstart.broker.control.controller.TenantOverview;
import dev.headstart.broker.history.TenantView;
import dev.headstart.broker.rpc.ClusterClock;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.broker.shard.ShardStatistics;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.CostStatus;
import dev.headstart.core.control.FleetStatus;
import dev.headstart.core.control.LoadStatus;
import dev.headstart.core.control.Readiness;
import dev.headstart.core.membership.ClusterLayout;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.Replication;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Combines the controller's latest update with this broker's view of brokers and shards, so that
 * every broker answers status requests from memory, also without a controller. Thread-safe.
 */
final class StatusSource {
  /** A controller that has not published for this long is no longer shown as acting. */
  private static final long UPDATE_TIMEOUT_MS = 3000;

  private record ReceivedUpdate(ControllerUpdate update, long receivedMs) {}

  private final HeadstartConfig config;
  private final double initialCeiling;
  private final Replication replication;
  private final ShardService shardService;
  private final ClusterClock clock;
  private final Supplier<ClusterLayout> layout;
  private final AgentConnections agents;
  private final Map<Integer, Long> pidsByBroker = new ConcurrentHashMap<>();
  private final List<Supplier<List<Readiness.Reason>>> reasonSources = new CopyOnWriteArrayList<>();
  private volatile @Nullable ReceivedUpdate latest;

  StatusSource(
      HeadstartConfig config,
      double initialCeiling,
      Replication replication,
      ShardService shardService,
      ClusterClock clock,
      Supplier<ClusterLayout> layout,
      AgentConnections agents) {
    this.config = config;
    this.initialCeiling = initialCeiling;
    this.replication = replication;
    this.shardService = shardService;
    this.clock = clock;
    this.layout = layout;
    this.agents = agents;
  }

  void acceptUpdate(ControllerUpdate update, long nowMs) {
    latest = new ReceivedUpdate(update, nowMs);
  }

  void addReasonSource(Supplier<List<Readiness.Reason>> source) {
    reasonSources.add(source);
  }

  void recordPid(int brokerId, long pid) {
    pidsByBroker.put(brokerId, pid);
  }

  /** Returns whether the last known phase is an alert, a burst or its decay. */
  boolean isBurstExpected() {
    ReceivedUpdate received = latest;
    return received != null && received.update().phase() != Phase.QUIET;
  }

  ClusterStatus getStatus() {
    ReceivedUpdate received = latest;
    long nowMs = IntervalTimer.getNowMs();
    Map<Integer, ShardStatistics> statistics =
        shardService.getStatistics().stream()
            .collect(Collectors.toMap(ShardStatistics::shard, shard -> shard));
    List<ClusterStatus.Shard> shards =
        IntStream.range(0, config.cluster().shards())
            .mapToObj(shard -> describeShard(shard, statistics.get(shard)))
            .toList();
    ControllerUpdate current =
        received != null && nowMs - received.receivedMs() <= UPDATE_TIMEOUT_MS
            ? received.update()
            : null;
    Readiness readiness = checkReadiness(current, shards, statistics, nowMs);
    Optional<ControllerUpdate> update = Optional.ofNullable(received).map(ReceivedUpdate::update);
    return new ClusterStatus(
        clock.getTimeMs(),
        received == null ? null : Long.valueOf(nowMs - received.receivedMs()),
        current == null ? null : current.controller(),
        describeBrokers(),
        update.map(ControllerUpdate::workers).orElse(new ClusterStatus.Workers(0, 0, 0)),
        StatusCalculator.formatName(
            update.map(ControllerUpdate::policy).orElse(config.autoscaler().policy())),
        update.map(ControllerUpdate::phase).map(StatusCalculator::formatName).orElse("unknown"),
        update.map(ControllerUpdate::ceiling).orElse(initialCeiling),
        update.map(ControllerUpdate::load).orElse(LoadStatus.EMPTY),
        update.map(ControllerUpdate::fleet).orElse(FleetStatus.EMPTY),
        update.map(ControllerUpdate::cost).orElse(CostStatus.ZERO),
        update.map(ControllerUpdate::matches).orElse(List.of()),
        update.map(ControllerUpdate::events).orElse(List.of()),
        update.map(ControllerUpdate::signals).orElse(List.of()),
        shards,
        ClusterStatus.Parameters.fromConfig(config),
        config.cluster().singleMachine(),
        readiness,
        readiness.listMessages(),
        null,
        update.map(ControllerUpdate::tenantOverview).orElse(TenantOverview.EMPTY).tenants());
  }

  ClusterStatus getStatus(TenantView view) {
    ReceivedUpdate received = latest;
    TenantOverview overview =
        received == null ? TenantOverview.EMPTY : received.update().tenantOverview();
    ClusterStatus status = getStatus();
    return overview.tenants().isEmpty()
        ? view.confineStatus(status, status.matches(), status.events())
        : view.confineStatus(status, overview.matches(), overview.events());
  }

  List<ClusterStatus.Broker> describeBrokers() {
    return replication.getBrokers().stream()
        .map(
            broker ->
                new ClusterStatus.Broker(
                    broker.id(),
                    broker.getUrl(config.security()),
                    pidsByBroker.get(broker.id()),
                    replication.isReachable(broker.id()),
                    replication.findZone(broker.id()).orElse(null)))
        .toList();
  }

  /** {@code update} is null while no controller is acting. */
  private Readiness checkReadiness(
      @Nullable ControllerUpdate update,
      List<ClusterStatus.Shard> shards,
      Map<Integer, ShardStatistics> statistics,
      long nowMs) {
    ReadinessCheck check = new ReadinessCheck(config);
    if (config.cluster().shadow()) {
      check.addReason(
          Readiness.Code.SHADOW,
          "This is a shadow cluster: it saves no message, and its workers are simulated.");
    }
    if (update == null) {
      check.addReason(
          Readiness.Code.NO_CONTROLLER,
          "No controller is acting: the fleet does not scale, and the figures are not current.");
    } else {
      check.checkLoad(update.load(), update.workers().hot());
      check.checkFleet(update.fleet(), update.ceiling());
      long epoch = update.controller().epoch();
      agents
          .findHighestFence()
          .filter(agent -> agent.epoch() > epoch)
          .ifPresent(
              agent ->
                  check.addReason(
                      Readiness.Code.AGENT_UNUSABLE,
                      "Agent %s has seen epoch %s and rejects the controller of epoch %s."
                          .formatted(agent.agentId(), agent.epoch(), epoch)));
    }
    agents
        .findDuplicateId(nowMs)
        .ifPresent(
            agentId ->
                check.addReason(
                    Readiness.Code.AGENT_UNUSABLE,
                    "Two agents have the id " + agentId + "; only one of them is used."));
    agents
        .findRejectingId(nowMs)
        .ifPresent(
            agentId ->
                check.addReason(
                    Readiness.Code.AGENT_UNUSABLE,
                    "Agent %s rejects every command, as when it cannot write agent.state. Its workers run beyond the planned fleet."
                        .formatted(agentId)));
    if (shardService.isDiskFull()) {
      check.addReason(
          Readiness.Code.DISK_FULL,
          "New batches get 429, because brokers have less free space than storage.min_free_disk.");
    }
    check.checkClock(clock.getStepMs());
    check.checkLayout(layout.get());
    shards.forEach(shard -> check.checkShard(shard, statistics.get(shard.id())));
    reasonSources.stream()
        .flatMap(source -> source.get().stream())
        .forEach(reason -> check.addReason(reason.code(), reason.message()));
    return check.getReadiness();
  }

  private ClusterStatus.Shard describeShard(int shard, @Nullable ShardStatistics statistics) {
    GroupId group = GroupId.ofShard(shard);
    Integer leaderId = replication.getLeaderId(group).orElse(null);
    return new ClusterStatus.Shard(
        shard,
        leaderId,
        replication.getReplicaIds(group),
        statistics == null ? 0 : statistics.getBacklog(),
        statistics != null && Objects.equals(leaderId, statistics.leaderId())
            ? statistics.lateCount()
            : 0);
  }
}
