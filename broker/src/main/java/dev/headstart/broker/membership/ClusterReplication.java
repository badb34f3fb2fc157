package dev.headstart.broker.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.headstart.broker.rpc.PeerRpc;
import dev.headstart.broker.rpc.RpcReplicaTransport;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.io.ResourceStack;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.Replication;
import dev.headstart.replication.StateMachineFactory;
import dev.headstart.replication.ratis.RaftNode;
import dev.headstart.replication.ratis.SerialExecutor;
import dev.headstart.replication.replica.ReplicaContext;
import dev.headstart.replication.replica.ReplicaReport;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A broker's {@link Replication}. It has its own port and I/O threads, so neither message traffic
 * nor a thousand workers that connect at once can delay a heartbeat.
 */
public final class ClusterReplication implements Replication, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterReplication.class);
  private static final long POLL_INTERVAL_MS = 200;
  private static final long HANDOVER_TIMEOUT_MS = 3000;

  private final ResourceStack resources;
  private final int brokerId;

  private final ReportExchange exchange;
  private final LocalReplicas replicas;
  private final ClusterObserver observer;
  private final MembershipLoop loop;
  private final ClusterAdmin admin;

  private ClusterReplication(
      HeadstartConfig config, PeerRpc rpc, MeterRegistry meters, ResourceStack resources)
      throws IOException {
    this.resources = resources;
    BrokerAddress address = rpc.getAddress();
    brokerId = address.id();
    Path directory = config.node().dataDirectory().toAbsolutePath().resolve("replicas");
    TopologyStore topology =
        new TopologyStore(directory.resolve("topology"), config.cluster().shards());

    IncarnationFence fence = new IncarnationFence(brokerId, topology::getIncarnations);

    ScheduledExecutorService timer = startScheduler("replication-timer", resources);
    SerialExecutor reportExecutor = resources.add(new SerialExecutor("replication-report"));
    exchange = new ReportExchange(address, config.cluster().brokers(), topology, rpc, fence);
    topology.setChangeListener(exchange::publishMembership);
    exchange.publishMembership();
    replicas =
        resources.add(
            new LocalReplicas(
                new ReplicaContext(
                    brokerId,
                    config.replication(),
                    directory,
                    new RpcReplicaTransport(rpc),
                    exchange,
                    timer,
                    meters,
                    exchange::announceChange),
                topology));
    MoveExecutor moves = new MoveExecutor(replicas);
    String machineId = rpc.getMachineId();
    TopologyReplicator replicator = new TopologyReplicator(brokerId, machineId, topology, rpc);
    observer = new ClusterObserver(brokerId, machineId, topology, fence, exchange, replicas, moves);
    loop =
        new MembershipLoop(config, brokerId, topology, fence, exchange, replicas, observer, moves);
    admin =
        new ClusterAdmin(
            brokerId,
            config.replication(),
            topology,
            replicator,
            observer,
            rpc,
            replicas,
            moves,
            resources.add(new SerialExecutor("replication-admin")));

    exchange.registerHandlers(() -> reportExecutor.submit(observer::createOwnReport));
    replicator.registerHandlers(resources.add(new SerialExecutor("topology-save")));
    admin.registerHandlers();

    var unusedPolls =
        timer.scheduleWithFixedDelay(exchange::pollBrokers, 0, POLL_INTERVAL_MS, MILLISECONDS);
    var unusedSteps =
        startScheduler("membership", resources)
            .scheduleWithFixedDelay(loop::runStep, 0, POLL_INTERVAL_MS, MILLISECONDS);
  }

  public static ClusterReplication start(HeadstartConfig config, PeerRpc rpc, MeterRegistry meters)
      throws IOException {
    ResourceStack resources = new ResourceStack();
    try {
      ClusterReplication replication = new ClusterReplication(config, rpc, meters, resources);
      replication.registerGauges(meters, GroupId.CONTROL);
      IntStream.range(0, config.cluster().shards())
          .forEach(shard -> replication.registerGauges(meters, GroupId.ofShard(shard)));
      return replication;
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  public ClusterAdmin getAdmin() {
    return admin;
  }

  @Override
  public void register(GroupId.Kind kind, StateMachineFactory factory) {
    replicas.registerFactory(kind, factory);
  }

  @Override
  public Optional<Integer> getLeaderId(GroupId group) {
    Optional<RaftNode> local = replicas.findNode(group);
    long localTerm = local.map(RaftNode::getTerm).orElse(0L);
    return exchange
        .findRemoteLeader(group)
        .filter(remote -> remote.getValue().getTerm() >= localTerm)
        .map(Map.Entry::getKey)
        .or(() -> local.filter(node -> node.isLeaderOfTerm(localTerm)).map(node -> brokerId));
  }

  @Override
  public List<Integer> getReplicaIds(GroupId group) {
    return exchange.getReplicaIds(group);
  }

  @Override
  public List<BrokerAddress> getBrokers() {
    return exchange.getBrokers();
  }

  @Override
  public boolean isReachable(int brokerId) {
    return exchange.isReachable(brokerId);
  }

  @Override
  public boolean isReady() {
    return loop.isReady();
  }

  @Override
  public void setBurstSignal(BooleanSupplier burstExpected) {
    loop.setBurstSignal(burstExpected);
  }

  @Override
  public void setHighestEpochSource(LongSupplier highestEpoch) {
    observer.setHighestEpochSource(highestEpoch);
  }

  /**
   * Hands every leadership to another broker, so that stopping costs no election timeout. Blocks.
   */
  public void handOverLeadership() {
    observer.markStopping();
    exchange.announceChange();
    CompletableFuture<?>[] handovers =
        replicas.getNodes().stream()
            .filter(RaftNode::isLeader)
            .map(node -> node.getLeaderOperations().resign())
            .toArray(CompletableFuture<?>[]::new);
    try {
      CompletableFuture.allOf(handovers).orTimeout(HANDOVER_TIMEOUT_MS, MILLISECONDS).join();
    } catch (CompletionException e) {
      LOG.info("Stopping without a complete handover: {}", e.getMessage());
    }
  }

  /** Stops without a handover, as a crash would. */
  @Override
  public void close() {
    resources.close();
  }

  private void registerGauges(MeterRegistry meters, GroupId group) {
    Map<String, ToLongFunction<RaftNode>> gauges =
        Map.of(
            "term", RaftNode::getTerm,
            "leader", node -> node.isLeader() ? 1 : 0,
            "applied.index", node -> node.getAppliedPosition().index());
    gauges.forEach(
        (name, reader) ->
            Gauge.builder(
                    "headstart.replication." + name,
                    () -> replicas.findNode(group).map(reader::applyAsLong).orElse(0L))
                .tag("group", group.toString())
                .register(meters));
    Gauge.builder("headstart.replication.replicas.caught.up", () -> countCaughtUpReplicas(group))
        .tag("group", group.toString())
        .register(meters);
  }

  private long countCaughtUpReplicas(GroupId group) {
    return replicas.findNode(group).filter(RaftNode::isCaughtUp).stream().count()
        + exchange.getRecentReports().stream()
            .flatMap(report -> report.findReplica(group).stream())
            .filter(ReplicaReport::isCaughtUp)
            .count();
  }

  private static ScheduledExecutorService startScheduler(
      String threadName, ResourceStack resources) {
    ScheduledExecutorService scheduler =
        Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory(threadName, true));
    resources.add(
        () -> {
          scheduler.shutdown();
          scheduler.awaitTermination(30, SECONDS);
        });
    return scheduler;
  }
}
