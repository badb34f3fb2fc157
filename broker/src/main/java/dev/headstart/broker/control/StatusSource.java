package dev.headstart.broker.control;

import dev.headstart.autoscaler.forecast.Phase;
import dev.headstart.broker.control.controller.ControllerUpdate;
import dev.headstart.broker.control.controller.StatusCalculator;
import dev.headstart.broker.shard.ShardStatistics;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.CostStatus;
import dev.headstart.core.control.FleetStatus;
import dev.headstart.core.control.LoadStatus;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.Replication;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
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
  private final Supplier<List<ShardStatistics>> shardStatistics;
  private final StatusWarnings warnings;
  private final Map<Integer, Long> pidsByBroker = new ConcurrentHashMap<>();
  private volatile @Nullable ReceivedUpdate latest;

  StatusSource(
      HeadstartConfig config,
      double initialCeiling,
      Replication replication,
      Supplier<List<ShardStatistics>> shardStatistics,
      StatusWarnings warnings) {
    this.config = config;
    this.initialCeiling = initialCeiling;
    this.replication = replication;
    this.shardStatistics = shardStatistics;
    this.warnings = warnings;
  }

  void acceptUpdate(ControllerUpdate update, long nowMs) {
    latest = new ReceivedUpdate(update, nowMs);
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
    String policy = StatusCalculator.formatName(config.autoscaler().policy());
    List<ClusterStatus.Broker> brokers = describeBrokers();
    List<ClusterStatus.Shard> shards = describeShards();
    if (received == null) {
      return new ClusterStatus(
          System.currentTimeMillis(),
          null,
          null,
          brokers,
          new ClusterStatus.Workers(0, 0, 0),
          policy,
          "unknown",
          initialCeiling,
          LoadStatus.EMPTY,
          FleetStatus.EMPTY,
          CostStatus.ZERO,
          List.of(),
          List.of(),
          List.of(),
          shards,
          ClusterStatus.Parameters.fromConfig(config),
          config.cluster().singleMachine(),
          warnings.findWarnings(null, brokers, shards, nowMs));
    }
    ControllerUpdate update = received.update();
    long ageMs = nowMs - received.receivedMs();
    boolean acting = ageMs <= UPDATE_TIMEOUT_MS;
    return new ClusterStatus(
        System.currentTimeMillis(),
        ageMs,
        acting ? update.controller() : null,
        brokers,
        update.workers(),
        policy,
        StatusCalculator.formatName(update.phase()),
        update.ceiling(),
        update.load(),
        update.fleet(),
        update.cost(),
        update.matches(),
        update.events(),
        update.signals(),
        shards,
        ClusterStatus.Parameters.fromConfig(config),
        config.cluster().singleMachine(),
        warnings.findWarnings(acting ? update : null, brokers, shards, nowMs));
  }

  List<ClusterStatus.Broker> describeBrokers() {
    return replication.getBrokers().stream()
        .map(
            broker ->
                new ClusterStatus.Broker(
                    broker.id(),
                    broker.getUrl(config.security()),
                    pidsByBroker.get(broker.id()),
                    replication.isReachable(broker.id())))
        .toList();
  }

  private List<ClusterStatus.Shard> describeShards() {
    List<ShardStatistics> statistics = shardStatistics.get();
    Map<Integer, Long> backlogs =
        statistics.stream()
            .collect(Collectors.toMap(ShardStatistics::shard, ShardStatistics::getBacklog));
    Map<Integer, Long> lateCounts =
        statistics.stream()
            .filter(
                shard ->
                    replication
                        .getLeaderId(GroupId.ofShard(shard.shard()))
                        .equals(Optional.of(shard.leaderId())))
            .collect(Collectors.toMap(ShardStatistics::shard, ShardStatistics::lateCount));
    return IntStream.range(0, config.cluster().shards())
        .mapToObj(
            shard ->
                new ClusterStatus.Shard(
                    shard,
                    replication.getLeaderId(GroupId.ofShard(shard)).orElse(null),
                    replication.getReplicaIds(GroupId.ofShard(shard)),
                    backlogs.getOrDefault(shard, 0L),
                    lateCounts.getOrDefault(shard, 0L)))
        .toList();
  }
}
