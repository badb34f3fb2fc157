package dev.headstart.broker.shard.lane;

import dev.headstart.broker.BrokerContext;
import dev.headstart.broker.shard.ChunkSource;
import dev.headstart.broker.shard.ShardReports;
import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.broker.shard.replica.ReadExecutors;
import dev.headstart.broker.shard.segment.SegmentFormat;
import dev.headstart.core.config.StorageConfig;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.RecordFormat;
import dev.headstart.replication.ReplicatedGroup;
import dev.headstart.replication.ReplicatedStateMachine;
import dev.headstart.replication.Replication;
import dev.headstart.replication.StateMachineFactory;
import dev.headstart.replication.StateSnapshot;
import io.micrometer.core.instrument.Gauge;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadPoolExecutor;

/**
 * One broker's part in the lanes: it opens their local replicas, and writes to and reads from all.
 * It starts no thread in a cluster without lanes. Thread-safe. journal/lanes.md has the reasons.
 */
public final class LaneService implements StateMachineFactory, AutoCloseable {
  private static final int DISK_THREAD_COUNT = 4;

  // The shares of storage.cache_size for each replica's latest frames, and for resolved records.
  private static final int REPLICA_CACHE_DIVISOR = 8;
  private static final int RECORD_CACHE_DIVISOR = 4;

  private final Map<Integer, LaneReplica> replicasByLane = new ConcurrentHashMap<>();
  private final ThreadPoolExecutor diskExecutor =
      ReadExecutors.createExecutor("lane-disk-read", DISK_THREAD_COUNT);
  private final LaneServer.Dependencies dependencies;
  private final LaneWriter writer;
  private final ChunkLoader loader;
  private final ChunkResolver resolver;

  public LaneService(
      BrokerContext context,
      Replication replication,
      ShardReports reports,
      ReferringShards shards) {
    StorageConfig config = context.config().storage();
    Duration timeout = config.operationTimeout();
    LaneNetwork network =
        new RpcLaneNetwork(context.rpc(), replication, reports.getLanes(), timeout);
    dependencies =
        new LaneServer.Dependencies(
            config, () -> getRetentionMs(config, reports), network, shards, diskExecutor);
    SlowBrokers slowBrokers = new SlowBrokers(network::getTimeNs);
    LaneMeters meters = LaneMeters.registerMeters(context.meters());
    writer = new LaneWriter(network, shards, slowBrokers, meters, timeout, new Random());
    loader = new ChunkLoader(network, slowBrokers, meters, timeout);
    resolver =
        new ChunkResolver(
            loader, shards, meters, config.cacheSize().bytes() / RECORD_CACHE_DIVISOR);
    Gauge.builder(
            "headstart.lane.stored.bytes",
            () -> replicasByLane.values().stream().mapToLong(LaneReplica::getStoredBytes).sum())
        .description("Retained bytes in this broker's replicas of lanes")
        .register(context.meters());
    context
        .rpc()
        .registerHandler(
            LaneMethods.STORE_FRAMES,
            (sender, request) -> getServer(request.lane()).storeFrames(request));
    context
        .rpc()
        .registerHandler(
            LaneMethods.FETCH_FRAMES,
            (sender, request) -> getServer(request.getLane()).fetchFrames(request));
  }

  public LaneWriter getWriter() {
    return writer;
  }

  public ChunkSource getChunks() {
    return loader;
  }

  public ChunkResolver getResolver() {
    return resolver;
  }

  @Override
  public ReplicatedStateMachine open(
      ReplicatedGroup group, Path directory, Optional<StateSnapshot> snapshot) {
    int lane = group.getId().index();
    long cacheBytes = dependencies.config().cacheSize().bytes() / REPLICA_CACHE_DIVISOR;
    LaneReplica replica =
        new LaneReplica(
            group,
            new LaneState(directory, cacheBytes, snapshot),
            dependencies,
            closed -> replicasByLane.remove(lane, closed));
    replicasByLane.put(lane, replica);
    return replica;
  }

  @Override
  public RecordFormat getRecordFormat() {
    return new SegmentFormat();
  }

  @Override
  public void close() {
    diskExecutor.shutdown();
  }

  private LaneServer getServer(int lane) {
    LaneReplica replica = replicasByLane.get(lane);
    if (replica == null) {
      throw new ShardUnavailableException("it runs no replica of " + GroupId.ofLane(lane));
    }
    return replica.getServer();
  }

  /** It only sizes files; the shards decide what expires. */
  private static long getRetentionMs(StorageConfig config, ShardReports reports) {
    long configuredMs = config.retention().toMillis();
    return reports.getStatistics().stream()
        .mapToLong(shard -> shard.retention().resolveRetentionMs(configuredMs))
        .min()
        .orElse(configuredMs);
  }
}
