package dev.headstart.broker.membership;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.replication.ratis.RaftNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Forms the cluster, keeps the local replicas in line with the topology, and starts planned moves.
 */
final class MembershipLoop {
  private static final Logger LOG = LoggerFactory.getLogger(MembershipLoop.class);
  private static final long WARNING_INTERVAL_NS = SECONDS.toNanos(15);

  private final HeadstartConfig config;
  private final int brokerId;
  private final TopologyStore topology;
  private final IncarnationFence fence;
  private final ReportExchange exchange;
  private final LocalReplicas replicas;
  private final ClusterObserver observer;
  private final MoveExecutor moves;
  private volatile BooleanSupplier burstExpected = () -> false;
  private long warnAtNs = System.nanoTime() + WARNING_INTERVAL_NS;
  private String lastFailure = "";

  MembershipLoop(
      HeadstartConfig config,
      int brokerId,
      TopologyStore topology,
      IncarnationFence fence,
      ReportExchange exchange,
      LocalReplicas replicas,
      ClusterObserver observer,
      MoveExecutor moves) {
    this.config = config;
    this.brokerId = brokerId;
    this.topology = topology;
    this.fence = fence;
    this.exchange = exchange;
    this.replicas = replicas;
    this.observer = observer;
    this.moves = moves;
  }

  void setBurstSignal(BooleanSupplier burstExpected) {
    this.burstExpected = burstExpected;
  }

  /** True if this broker is a member, and every replica placed on it is caught up. Thread-safe. */
  boolean isReady() {
    return isMember()
        && exchange.findDuplicateAddress().isEmpty()
        && topology.get().orElseThrow().placements().stream()
            .filter(placement -> placement.replicaIds().contains(brokerId))
            .allMatch(
                placement ->
                    replicas.findNode(placement.group()).filter(RaftNode::isCaughtUp).isPresent());
  }

  /** Runs periodically on one thread, and can block on the disk. */
  void runStep() {
    try {
      if (topology.get().isEmpty()) {
        formCluster();
      }
      stopIfDuplicate();
      replicas.reconcile();
      if (moves.isIdle() && replicas.getNodes().stream().anyMatch(RaftNode::isLeader)) {
        var unused =
            new MovePlanner(observer.describeLayout(), config.replication())
                .planMove(burstExpected.getAsBoolean())
                .map(moves::startMove);
      }
      abortStuckMoves();
      warnIfNotReady();
      lastFailure = "";
    } catch (IOException | RuntimeException e) {
      if (!lastFailure.equals(e.toString())) {
        LOG.error(
            "Cannot update this broker's replicas: {}",
            e.getMessage(),
            e instanceof InvalidInputException ? null : e);
      }
      lastFailure = e.toString();
    }
  }

  private void stopIfDuplicate() {
    if (fence.isSuperseded()) {
      LOG.warn("Another process has claimed broker id {}; stopping this one's replicas", brokerId);
      replicas.stopReplicas();
      fence.releaseClaim();
    }
    Optional<BrokerAddress> other = exchange.findDuplicateAddress();
    if (other.isPresent()) {
      replicas.stopReplicas();
      throw new InvalidInputException(
          "the cluster knows broker %d at %s:%d; this process runs no replica until that one has stopped"
              .formatted(brokerId, other.get().host(), other.get().port()));
    }
  }

  /**
   * A first boot differs from a wiped disk in that no broker knows a topology. So the broker with
   * the lowest id forms the cluster only when every configured broker says so.
   */
  private void formCluster() {
    Map<Integer, BrokerReport> reports = observer.collectReports();
    Map<Integer, String> machineIds = new TreeMap<>();
    for (BrokerAddress broker : config.cluster().brokers()) {
      BrokerReport report = reports.get(broker.id());
      if (broker.id() < brokerId || report == null || report.topology() != null) {
        return;
      }
      machineIds.put(broker.id(), report.machineId());
    }
    topology.merge(
        new Topology(
            UUID.randomUUID().toString(),
            config.cluster().brokers().stream()
                .map(address -> new Topology.Member(address, Topology.MemberState.ACTIVE, 0))
                .toList(),
            InitialPlacement.placeGroups(machineIds, config.cluster().shards()),
            List.of()));
    LOG.info("Formed a new cluster of brokers {}", machineIds.keySet());
  }

  /**
   * Ratis gives up on a silent incoming replica only while the group is idle, or with its
   * leadership.
   */
  private void abortStuckMoves() {
    for (RaftNode node : replicas.getNodes()) {
      Integer incomingId = moves.getIncomingId(node.getId());
      if (incomingId != null
          && !burstExpected.getAsBoolean()
          && observer
              .describeLayout()
              .findBroker(incomingId)
              .filter(
                  broker ->
                      broker.reachable()
                          || broker.stableMs() < config.replication().rebalanceAfter().toMillis())
              .isEmpty()) {
        var unused = node.getLeaderOperations().resign();
      }
    }
  }

  private boolean isMember() {
    return topology
        .get()
        .filter(
            known ->
                known.getCurrentMembers().stream()
                    .anyMatch(member -> member.address().id() == brokerId))
        .isPresent();
  }

  private void warnIfNotReady() {
    if (!isReady()) {
      if (System.nanoTime() - warnAtNs < 0) {
        return;
      }
      LOG.warn("Broker {} is not ready: {}", brokerId, describeProblem());
    }
    warnAtNs = System.nanoTime() + WARNING_INTERVAL_NS;
  }

  private String describeProblem() {
    if (topology.get().isEmpty()) {
      return "a new cluster forms once all of cluster.brokers answer, and only "
          + observer.collectReports().keySet()
          + " do";
    }
    if (!isMember()) {
      return "it is not a member of the cluster; run 'headstart brokers add'";
    }
    return observer.createOwnReport().replicas().stream()
            .filter(replica -> !replica.isCaughtUp())
            .map(replica -> replica.group() + ": " + replica.problem())
            .sorted()
            .collect(Collectors.joining("; "))
        + ". If brokers are lost for good, see docs/recovery.md";
  }
}
