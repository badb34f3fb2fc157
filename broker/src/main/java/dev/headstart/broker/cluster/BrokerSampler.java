package dev.headstart.broker.cluster;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.headstart.broker.cluster.core.BrokerHealth;
import dev.headstart.broker.cluster.core.BrokerSample;
import dev.headstart.broker.cluster.core.ClusterView;
import dev.headstart.broker.cluster.core.GroupTargets;
import dev.headstart.broker.cluster.topology.Site;
import dev.headstart.broker.shard.ShardStatistics;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.replication.GroupId;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Reads this broker's state for the core. No source may block. Thread-safe. */
public final class BrokerSampler {
  private static final Duration SLOW_BROKER_PERIOD = Duration.ofMinutes(5);

  private final Supplier<String> machineId;
  private final HeadstartConfig config;
  private final ReplicaHost replicas;
  private final BrokerDisk disk;
  private final InternalPortProbe probe;
  private final IntSupplier starvedPercent;
  private final Supplier<ClusterView> view;
  private final Map<GroupId.Kind, IntSupplier> reachableCounts = new ConcurrentHashMap<>();
  private volatile Supplier<List<ShardStatistics>> shardStatistics = List::of;
  private volatile Supplier<Optional<String>> leadershipVeto = Optional::empty;
  private volatile BooleanSupplier burstExpected = () -> false;
  private volatile LongSupplier highestEpoch = () -> 0;

  BrokerSampler(
      Supplier<String> machineId,
      HeadstartConfig config,
      ReplicaHost replicas,
      BrokerDisk disk,
      InternalPortProbe probe,
      IntSupplier starvedPercent,
      Supplier<ClusterView> view) {
    this.probe = probe;
    this.starvedPercent = starvedPercent;
    this.view = view;
    this.machineId = machineId;
    this.config = config;
    this.replicas = replicas;
    this.disk = disk;
  }

  /** Supplies the entry for {@code kind} in {@link BrokerHealth#reachableCounts}. */
  public void setReachableCountSource(GroupId.Kind kind, IntSupplier count) {
    reachableCounts.put(kind, count);
  }

  /** Supplies the statistics of the shards that this broker leads. */
  public void setShardStatisticsSource(Supplier<List<ShardStatistics>> shardStatistics) {
    this.shardStatistics = shardStatistics;
  }

  /** While there is a reason, the broker hands every leadership to a broker that has none. */
  public void setLeadershipVeto(Supplier<Optional<String>> leadershipVeto) {
    this.leadershipVeto = leadershipVeto;
  }

  /** Planned moves of leaders and replicas wait while {@code burstExpected} is true. */
  public void setBurstSignal(BooleanSupplier burstExpected) {
    this.burstExpected = burstExpected;
  }

  /**
   * Supplies the highest controller epoch that this broker or any agent connected to it has seen.
   * {@code recover --accept-data-loss} raises the control group's term above it.
   */
  public void setHighestEpochSource(LongSupplier highestEpoch) {
    this.highestEpoch = highestEpoch;
  }

  /** Can wait for a log's lock. */
  BrokerSample takeSample() {
    Map<GroupId.Kind, Integer> counts = new EnumMap<>(GroupId.Kind.class);
    reachableCounts.forEach((kind, count) -> counts.put(kind, count.getAsInt()));
    long nowNs = System.nanoTime();
    BrokerDisk.Measurement measurement = disk.getMeasurement(nowNs);
    BrokerHealth health =
        new BrokerHealth(
            measurement.state(),
            NANOSECONDS.toMillis(nowNs - measurement.sinceNs()),
            leadershipVeto.get().or(view.get()::findInternalPortProblem).orElse(null),
            replicas.getNodes().stream().anyMatch(node -> node.wasSlowWithin(SLOW_BROKER_PERIOD)),
            starvedPercent.getAsInt(),
            counts,
            highestEpoch.getAsLong(),
            burstExpected.getAsBoolean(),
            probe.listSilentIds(),
            disk.getLostDataNames());
    return new BrokerSample(
        new Site(machineId.get(), config.node().zone().orElse(null)),
        new GroupTargets(
            config.cluster().replicas(), config.cluster().getLaneCount(view.get().countBrokers())),
        health,
        replicas.createReports(),
        shardStatistics.get());
  }
}
