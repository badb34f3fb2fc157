package dev.headstart.broker.shard.replica;

import dev.headstart.broker.BrokerContext;
import dev.headstart.broker.dispatch.Dispatcher;
import dev.headstart.broker.rpc.ClusterTimeSource;
import dev.headstart.broker.shard.LossSource;
import dev.headstart.broker.shard.leader.LatencyMeters;
import dev.headstart.broker.shard.leader.ShardLeader;
import dev.headstart.broker.shard.scoring.ShardPeers;
import dev.headstart.broker.shard.segment.SegmentFormat;
import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.broker.shard.state.SeriesSettings;
import dev.headstart.broker.shard.state.ShardState;
import dev.headstart.core.config.StorageConfig;
import dev.headstart.replication.RecordFormat;
import dev.headstart.replication.ReplicatedGroup;
import dev.headstart.replication.ReplicatedStateMachine;
import dev.headstart.replication.StateMachineFactory;
import dev.headstart.replication.StateSnapshot;
import dev.headstart.replication.replica.ReplicaContext;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Opens this broker's shard replicas, and tracks the current one of each shard. Thread-safe. */
public final class LocalReplicas implements StateMachineFactory, AutoCloseable {
  private final Map<Integer, ShardReplica> replicaByShard = new ConcurrentHashMap<>();
  private final ShardReplica.Dependencies dependencies;
  private final MeterRegistry meters;
  private final int shardCount;

  public LocalReplicas(
      BrokerContext context,
      Dispatcher dispatcher,
      ShardPeers peers,
      LongSupplier oldestCommitAgeMs,
      ClusterTimeSource clusterTimeMs,
      LossSource losses) {
    StorageConfig config = context.config().storage();
    meters = context.meters();
    shardCount = context.config().cluster().shards();
    ReplicaContext.registerRepairCounter(meters);
    dependencies =
        new ShardReplica.Dependencies(
            config,
            SeriesSettings.from(context.config()),
            config.cacheSize().bytes() / shardCount,
            dispatcher,
            peers,
            new ReadExecutors(),
            LatencyMeters.registerMeters(meters, context.config().admission().deadline()),
            oldestCommitAgeMs,
            clusterTimeMs,
            context::getClusterVersion,
            losses);
    registerGauges("keys", "Keys in this broker's replica", state -> state.getKeys().getKeyCount());
    registerGauges(
        "matches", "Matches in this broker's replica", state -> state.getKeys().getMatchCount());
    registerGauges(
        "producers",
        "Producers registered in this broker's replica",
        state -> state.getProducers().getRegisteredBatches().getProducerCount());
    registerGauges(
        "parked.records",
        "Records with \"retrying\": true that have no final result yet",
        state -> state.getParkedList().getSize());
    registerGauges(
        "expired.parked.records",
        "Parked records that retention has removed since this broker's replica opened",
        state -> (double) state.getParkedList().getExpiredCount());
    registerGauges(
        "corrections",
        "Corrections that the shard has committed",
        state -> (double) state.getCorrectionCount());
    registerGauges(
        "stored.bytes",
        "Retained segment bytes in this broker's replica",
        state -> (double) state.getLogs().stream().mapToLong(SegmentLog::getLengthBytes).sum());
  }

  @Override
  public ReplicatedStateMachine open(
      ReplicatedGroup group, Path directory, Optional<StateSnapshot> snapshot) {
    ShardReplica replica = new ShardReplica(group, directory, snapshot, dependencies);
    replicaByShard.put(group.getId().index(), replica);
    return replica;
  }

  @Override
  public RecordFormat getRecordFormat() {
    return new SegmentFormat();
  }

  public Optional<ShardReplica> findReplica(int shard) {
    ShardReplica replica = replicaByShard.get(shard);
    if (replica != null && !replica.isOpen()) {
      replicaByShard.remove(shard, replica);
      return Optional.empty();
    }
    return Optional.ofNullable(replica);
  }

  public Optional<ShardLeader> findLeader(int shard) {
    return findReplica(shard).flatMap(ShardReplica::findLeader);
  }

  @Override
  public void close() {
    dependencies.executors().close();
  }

  private void registerGauges(String name, String description, ToDoubleFunction<ShardState> value) {
    IntStream.range(0, shardCount)
        .forEach(
            shard ->
                Gauge.builder(
                        "headstart.shard." + name,
                        () ->
                            findReplica(shard)
                                .map(replica -> value.applyAsDouble(replica.getState()))
                                .orElse(0.0))
                    .description(description)
                    .tag("shard", Integer.toString(shard))
                    .register(meters));
  }
}
