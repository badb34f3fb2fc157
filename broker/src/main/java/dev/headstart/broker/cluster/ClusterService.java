package dev.headstart.broker.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.headstart.broker.cluster.core.ClusterCore;
import dev.headstart.broker.cluster.core.ClusterView;
import dev.headstart.broker.cluster.core.StopProofPlanner;
import dev.headstart.broker.cluster.disk.DiskRecord;
import dev.headstart.broker.cluster.disk.PromiseTable;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.broker.cluster.topology.TopologyFile;
import dev.headstart.broker.rpc.PeerRpc;
import dev.headstart.broker.shard.LaneDirectory;
import dev.headstart.broker.shard.ShardReports;
import dev.headstart.broker.shard.ShardStatistics;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.io.DurableFiles;
import dev.headstart.core.io.ResourceStack;
import dev.headstart.core.version.VersionRange;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.Replication;
import dev.headstart.replication.StateMachineFactory;
import dev.headstart.replication.ratis.RaftNode;
import dev.headstart.replication.replica.Replica;
import dev.headstart.replication.replica.ReplicaReport;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One broker's part in the cluster. Every query reads the core's latest view. Thread-safe. */
public final class ClusterService implements Replication, ShardReports, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterService.class);
  private static final long HANDOVER_TIMEOUT_MS = 3000;
  private static final Duration STOP_NOTICE_TIMEOUT = Duration.ofSeconds(1);
  private static final long HANDOVER_CHECK_INTERVAL_MS = 10;

  private final Timelines timelines = new Timelines();
  private final ResourceStack resources = new ResourceStack();
  private final AtomicReference<ClusterView> view;
  private final ReplicaHost replicas;
  private final InternalPortProbe portProbe;
  private final BrokerSampler sampler;
  private final ClusterLoop loop;
  private final ClusterAdmin admin;
  private volatile boolean isStoppingInOrder;

  /** Reads the topology. Nothing runs until {@link #start}. */
  public ClusterService(HeadstartConfig config, PeerRpc rpc, MeterRegistry meters)
      throws IOException {
    Path dataDirectory = config.node().dataDirectory().toAbsolutePath();
    Path directory = dataDirectory.resolve("replicas");
    Path topologyFile = directory.resolve("topology");
    DurableFiles.createDirectories(directory);
    int brokerId = rpc.getAddress().id();
    Topology savedTopology = TopologyFile.readTopology(topologyFile).orElse(null);
    DiskRecordFile recordFile = new DiskRecordFile(directory);
    DiskRecord diskRecord = recordFile.readRecord();
    RuntimeDirectory runtime =
        resources.add(RuntimeDirectory.open(config.node(), brokerId, config.cluster().shards()));
    ClusterCore core =
        new ClusterCore(
            config.cluster(),
            config.replication(),
            rpc.getAddress(),
            VersionRange.getSupported(),
            savedTopology,
            diskRecord,
            runtime.inheritPromises(brokerId, savedTopology, diskRecord),
            new SecureRandom(),
            System.nanoTime());
    view = new AtomicReference<>(core.getView());
    // Runs after the core and the replicas have stopped.
    resources.add(() -> leaveProofs(rpc, runtime.getPromises()));
    BrokerDisk disk =
        resources.add(
            new BrokerDisk(
                dataDirectory, topologyFile, recordFile, runtime, config.storage().minFreeDisk()));
    replicas =
        resources.add(
            new ReplicaHost(
                config.replication(),
                directory,
                rpc,
                this::getView,
                runtime.getPromises(),
                meters));
    rpc.registerHandler(ClusterMethods.MEASURE_DISK, (sender, unused) -> disk.measureUsage());
    portProbe = resources.add(new InternalPortProbe(rpc));
    sampler =
        new BrokerSampler(
            rpc::getMachineId,
            config,
            replicas,
            disk,
            portProbe,
            resources.add(CpuStarvationMeter.start())::getPercent,
            this::getView);
    loop =
        resources.add(
            new ClusterLoop(core, view, rpc, replicas, sampler, disk, runtime.getPromises()));
    admin = new ClusterAdmin(config.replication(), this::getView, loop, rpc);

    Gauge.builder(
            "headstart.disk.free.bytes", () -> disk.getMeasurement(System.nanoTime()).freeBytes())
        .description("Free space in the data directory")
        .register(meters);
    Set<GroupId> meteredLanes = ConcurrentHashMap.newKeySet();
    replicas.setStartListener(
        group -> {
          if (group.kind() == GroupId.Kind.LANE && meteredLanes.add(group)) {
            registerGauges(meters, group);
          }
        });
    registerGauges(meters, GroupId.CONTROL);
    for (int shard = 0; shard < config.cluster().shards(); shard++) {
      registerGauges(meters, GroupId.ofShard(shard));
    }
  }

  /** Joins the cluster. Every kind of group must have been {@linkplain #register registered}. */
  public void start(LongSupplier clusterTimeMs) {
    loop.start(clusterTimeMs);
    portProbe.start();
  }

  /** Completes if the core throws. The broker then serves no group until its process restarts. */
  public CompletionStage<Throwable> getFailure() {
    return loop.getFailure();
  }

  /** Completes if a restore changes the shard count. See {@link ShardCountAdoption}. */
  public CompletionStage<Topology> getAdoptedTopology() {
    return loop.getAdoptedTopology();
  }

  public Optional<Replica> findReplica(GroupId group) {
    return replicas.findReplica(group);
  }

  public ClusterView getView() {
    return requireNonNull(view.get());
  }

  public ClusterAdmin getAdmin() {
    return admin;
  }

  public BrokerSampler getSampler() {
    return sampler;
  }

  @Override
  public void register(GroupId.Kind kind, StateMachineFactory factory) {
    replicas.registerFactory(kind, factory);
  }

  @Override
  public Optional<Integer> getLeaderId(GroupId group) {
    return getView().findLeaderId(group);
  }

  @Override
  public List<Integer> getReplicaIds(GroupId group) {
    return getView().getReplicaIds(group);
  }

  @Override
  public List<BrokerAddress> getBrokers() {
    return getView().getMembership().brokers();
  }

  @Override
  public boolean isReachable(int brokerId) {
    return brokerId == getView().getSelfId() || getView().isReachable(brokerId);
  }

  @Override
  public Optional<String> findZone(int brokerId) {
    return getView().findZone(brokerId);
  }

  /** True once the cluster has formed and every local replica is caught up and voting. */
  public boolean isReady() {
    return getView().findProblem().isEmpty();
  }

  @Override
  public LaneDirectory getLanes() {
    return new TopologyLanes(this::getView, admin);
  }

  @Override
  public boolean isDiskFull() {
    return getView().isDiskFull();
  }

  @Override
  public List<ShardStatistics> getStatistics() {
    return getView().getShards().getStatistics(System.nanoTime());
  }

  @Override
  public boolean isLocalReplicaReadable(int shard) {
    return getView().hasPassedGuard(GroupId.ofShard(shard));
  }

  @Override
  public Optional<String> findTimelineId() {
    return getView().findTopology().map(timelines::getTimelineId);
  }

  @Override
  public List<Long> listLossIds(int shard) {
    return getView()
        .findTopology()
        .map(topology -> Timelines.listLossIds(topology, shard))
        .orElse(List.of());
  }

  @Override
  public long getPreviousScoredCount(int shard) {
    return getView().getShards().getPreviousScoredCount(shard);
  }

  /**
   * Hands every leadership to another broker, so that stopping costs no election timeout. Blocks.
   */
  public void handOverLeadership() {
    isStoppingInOrder = true;
    long startNs = System.nanoTime();
    long deadlineNs = startNs + MILLISECONDS.toNanos(HANDOVER_TIMEOUT_MS);
    sampler.setLeadershipVeto(() -> Optional.of("it is stopping"));
    resignLeaderships(deadlineNs);
    // Peers learn of the veto at their next poll, and may move a leadership here until then.
    while (System.nanoTime() - deadlineNs < 0
        && (getView().mayReceiveLeadership(startNs)
            || replicas.getNodes().stream().anyMatch(RaftNode::isAssumingLeadership))) {
      LockSupport.parkNanos(MILLISECONDS.toNanos(HANDOVER_CHECK_INTERVAL_MS));
    }
    resignLeaderships(deadlineNs);
  }

  /** Without a previous {@link #handOverLeadership}, it stops as a crash would. */
  @Override
  public void close() {
    resources.close();
  }

  private void leaveProofs(PeerRpc rpc, PromiseTable promises) {
    if (!isStoppingInOrder) {
      return;
    }
    CompletableFuture<?>[] calls =
        StopProofPlanner.takeNotices(getView(), promises).entrySet().stream()
            .map(
                notice ->
                    rpc.call(
                        notice.getKey(),
                        ClusterMethods.LEAVE_PROOFS,
                        notice.getValue(),
                        STOP_NOTICE_TIMEOUT))
            .toArray(CompletableFuture<?>[]::new);
    try {
      CompletableFuture.allOf(calls).join();
    } catch (CompletionException e) {
      LOG.info("The next start may wait for all other replicas: {}", e.getMessage());
    }
  }

  private void resignLeaderships(long deadlineNs) {
    CompletableFuture<?>[] handovers =
        replicas.getNodes().stream()
            .filter(RaftNode::isLeader)
            .map(node -> node.getLeaderOperations().resign())
            .toArray(CompletableFuture<?>[]::new);
    try {
      CompletableFuture.allOf(handovers)
          .orTimeout(deadlineNs - System.nanoTime(), NANOSECONDS)
          .join();
    } catch (CompletionException e) {
      LOG.info("Stopping without a complete handover: {}", e.getMessage());
    }
  }

  private void registerGauges(MeterRegistry meters, GroupId group) {
    Supplier<Optional<ReplicaReport>> own =
        () -> getView().findReplica(getView().getSelfId(), group);
    Map<String, Supplier<Number>> gauges =
        Map.of(
            "term", () -> own.get().map(ReplicaReport::getTerm).orElse(0L),
            "leader", () -> own.get().filter(ReplicaReport::leader).isPresent() ? 1 : 0,
            "applied.index", () -> own.get().map(report -> report.applied().index()).orElse(0L),
            "replicas.caught.up",
                () ->
                    getReplicaIds(group).isEmpty() && group.kind() == GroupId.Kind.LANE
                        ? Double.NaN
                        : countCaughtUpReplicas(group));
    gauges.forEach(
        (name, value) ->
            Gauge.builder("headstart.replication." + name, value)
                .tag("group", group.toString())
                .register(meters));
  }

  private long countCaughtUpReplicas(GroupId group) {
    return getView().describeLayout().findGroup(group.toString()).stream()
        .flatMap(layout -> layout.replicas().stream())
        .filter(replica -> replica.problem() == null)
        .count();
  }
}
