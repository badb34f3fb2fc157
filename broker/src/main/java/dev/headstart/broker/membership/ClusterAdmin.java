package dev.headstart.broker.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.headstart.broker.membership.Topology.MemberState;
import dev.headstart.broker.rpc.PeerRpc;
import dev.headstart.broker.rpc.RpcMethod;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.Json;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.ReplicationConfig;
import dev.headstart.core.membership.ClusterLayout;
import dev.headstart.core.membership.ClusterLayout.BrokerView;
import dev.headstart.core.membership.ClusterLayout.GroupView;
import dev.headstart.core.membership.RecoveryResult;
import dev.headstart.core.net.TrafficClass;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.ReplicaTransport;
import dev.headstart.replication.ratis.SerialExecutor;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * The operator's commands, which any broker accepts. They run one at a time on their own thread. A
 * command that cannot be carried out fails with {@link InvalidInputException} and changes nothing.
 * After an {@link IOException} its outcome is unknown, and it may be repeated.
 */
public final class ClusterAdmin {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration SETTLING_TIME = Duration.ofMillis(1500);

  private static final RpcMethod<Move, Boolean> MOVE_GROUP =
      RpcMethod.ofJson(122, "move group", TrafficClass.HEARTBEAT, Move.class, Boolean.class);
  private static final RpcMethod<RecoveryPlanner.Step, Boolean> RECOVER_GROUP =
      RpcMethod.ofJson(
          123, "recover group", TrafficClass.HEARTBEAT, RecoveryPlanner.Step.class, Boolean.class);

  private final int selfId;
  private final ReplicationConfig config;
  private final TopologyStore topology;
  private final TopologyReplicator replicator;
  private final ClusterObserver observer;
  private final PeerRpc rpc;
  private final LocalReplicas replicas;
  private final MoveExecutor moves;
  private final SerialExecutor executor;

  ClusterAdmin(
      int selfId,
      ReplicationConfig config,
      TopologyStore topology,
      TopologyReplicator replicator,
      ClusterObserver observer,
      PeerRpc rpc,
      LocalReplicas replicas,
      MoveExecutor moves,
      SerialExecutor executor) {
    this.selfId = selfId;
    this.config = config;
    this.topology = topology;
    this.replicator = replicator;
    this.observer = observer;
    this.rpc = rpc;
    this.replicas = replicas;
    this.moves = moves;
    this.executor = executor;
  }

  void registerHandlers() {
    rpc.registerHandler(MOVE_GROUP, (sender, move) -> startForcedMove(move));
    rpc.registerHandler(RECOVER_GROUP, (sender, step) -> startRecovery(step));
  }

  public CompletableFuture<ClusterLayout> describeLayout() {
    return executor.submit(observer::describeLayout);
  }

  /** Adds a broker, or ends its drain. */
  public CompletableFuture<ClusterLayout> addBroker(BrokerAddress address) {
    return executor.submit(
        () -> {
          Topology base = replicator.fetchTopology();
          for (BrokerView other : observer.describeLayout().brokers()) {
            boolean sameAddress =
                other.host().equals(address.host()) && other.port() == address.port();
            if (sameAddress != (other.id() == address.id())) {
              throw new InvalidInputException(
                  "broker "
                      + other.id()
                      + " already exists at "
                      + other.host()
                      + ":"
                      + other.port());
            }
          }
          return saveMember(base, address, MemberState.ACTIVE);
        });
  }

  /**
   * Makes the broker give up its leaderships, and its replicas as far as other brokers can take
   * them.
   */
  public CompletableFuture<ClusterLayout> drainBroker(int brokerId) {
    return executor.submit(
        () -> {
          Topology base = replicator.fetchTopology();
          BrokerView broker = getBroker(observer.describeLayout(), brokerId);
          return saveMember(base, toAddress(broker), MemberState.DRAINING);
        });
  }

  /** Removes a broker that holds no replica. Removing it again succeeds, so a retry is safe. */
  public CompletableFuture<ClusterLayout> removeBroker(int brokerId) {
    return executor.submit(
        () -> {
          Topology base = replicator.fetchTopology();
          Topology.Member member =
              base.findMember(brokerId).orElseThrow(() -> createUnknownBrokerError(brokerId));
          ClusterLayout layout = observer.describeLayout();
          List<String> groupNames =
              layout.getGroupsOn(brokerId).stream().map(GroupView::name).toList();
          if (!groupNames.isEmpty()) {
            throw new InvalidInputException(
                "broker " + brokerId + " still holds " + groupNames + "; drain it first");
          }
          checkNoMoveInvolves(brokerId);
          return saveMember(base, member.address(), MemberState.REMOVED);
        });
  }

  /**
   * Starts making {@code toId} the leader of a shard, even during a burst. If it has no replica, it
   * first takes over a follower's.
   */
  public CompletableFuture<ClusterLayout> moveShard(int shard, int toId) {
    return executor.submit(
        () -> {
          ClusterLayout layout = observer.describeLayout();
          GroupView group =
              layout
                  .findGroup(GroupId.ofShard(shard).toString())
                  .orElseThrow(
                      () -> new InvalidInputException("the cluster has no shard " + shard));
          BrokerView target = getBroker(layout, toId);
          Integer leaderId = group.leaderId();
          if (leaderId == null) {
            throw new IOException(group.name() + " has no leader");
          }
          if (leaderId != toId && !Objects.equals(group.incomingId(), toId)) {
            Move move = new MovePlanner(layout, config).planForcedMove(group, leaderId, target);
            runOnBroker(leaderId, MOVE_GROUP, move);
          }
          return observer.describeLayout();
        });
  }

  /** Restarts every group that waits for lost replicas, from its most recent surviving log. */
  public CompletableFuture<RecoveryResult> recoverGroups() {
    return executor.submit(
        () -> {
          List<RecoveryResult.RecoveredGroup> recovered = new ArrayList<>();
          for (RecoveryPlanner.Step step : planSettledRecovery()) {
            for (int brokerId : step.brokerIds()) {
              runOnBroker(brokerId, RECOVER_GROUP, step);
            }
            recovered.add(
                new RecoveryResult.RecoveredGroup(
                    step.group().toString(),
                    step.recovery().term(),
                    step.recovery().lastEntry().index(),
                    step.missingIds()));
          }
          return new RecoveryResult(recovered);
        });
  }

  /**
   * Plans twice, because reports are slightly stale and a group in an election has no leader
   * either.
   */
  private List<RecoveryPlanner.Step> planSettledRecovery()
      throws IOException, InterruptedException {
    List<RecoveryPlanner.Step> first =
        RecoveryPlanner.planRecovery(topology.getRequired(), observer.collectReports());
    Thread.sleep(SETTLING_TIME.plus(config.electionTimeout().multipliedBy(4)).toMillis());
    List<RecoveryPlanner.Step> second =
        RecoveryPlanner.planRecovery(topology.getRequired(), observer.collectReports());
    if (!first.containsAll(second)) {
      throw new IOException("the replicas are still changing, so nothing was recovered; try again");
    }
    return second;
  }

  /** Answers once a leadership has moved, or once the copy of a replica has begun. */
  private CompletableFuture<Boolean> startForcedMove(Move move) {
    CompletableFuture<Void> moved = moves.startMove(move);
    if (move.kind() == Move.Kind.LEADERSHIP || moved.isCompletedExceptionally()) {
      return moved.thenApply(ignored -> true);
    }
    // The delay lets the new voter apply the log that it has, which would otherwise lengthen the
    // pause.
    var unused =
        moved.thenComposeAsync(
            ignored ->
                moves.startMove(
                    new Move(
                        move.groupName(),
                        Move.Kind.LEADERSHIP,
                        selfId,
                        move.toId(),
                        move.reason())),
            CompletableFuture.delayedExecutor(1, SECONDS, Runnable::run));
    return CompletableFuture.completedFuture(true);
  }

  /**
   * The recovery is on disk before the group continues, so every returning replica learns of it.
   */
  private CompletableFuture<Boolean> startRecovery(RecoveryPlanner.Step step) {
    return CompletableFuture.supplyAsync(
        () -> {
          if (!step.missingIds().isEmpty()) {
            topology.update(known -> known.withRecovery(step.group(), step.recovery()));
          }
          try {
            topology.save();
          } catch (IOException e) {
            throw new CompletionException(e);
          }
          replicas.getReplica(step.group()).requestRecovery(step.recovery());
          return true;
        });
  }

  private <T> void runOnBroker(int brokerId, RpcMethod<T, Boolean> method, T command)
      throws IOException {
    ReplicaTransport.awaitResponse(
        rpc.call(brokerId, method, command, REQUEST_TIMEOUT)
            .thenApply(Json::encode)
            .orTimeout(REQUEST_TIMEOUT.toMillis(), MILLISECONDS));
  }

  /** The others close their links to a removed broker, and a group would wait for it forever. */
  private void checkNoMoveInvolves(int brokerId) throws IOException {
    Map<Integer, BrokerReport> reports = observer.collectReports();
    List<GroupId> groups = new ArrayList<>();
    for (Topology.Placement placement : topology.getRequired().placements()) {
      // A log that ends before the placement's entry names the voters of a completed move.
      if (reports.values().stream()
          .flatMap(report -> report.findReplica(placement.group()).stream())
          .filter(replica -> replica.getLastEntry().isAtLeast(placement.version()))
          .anyMatch(replica -> replica.includesBroker(brokerId))) {
        groups.add(placement.group());
      }
    }
    if (!groups.isEmpty()) {
      throw new IOException("a move of " + groups + " involves broker " + brokerId);
    }
  }

  private ClusterLayout saveMember(Topology base, BrokerAddress address, MemberState state)
      throws IOException {
    replicator.saveMember(base, address, state);
    return observer.describeLayout();
  }

  private static BrokerView getBroker(ClusterLayout layout, int brokerId) {
    return layout.findBroker(brokerId).orElseThrow(() -> createUnknownBrokerError(brokerId));
  }

  private static InvalidInputException createUnknownBrokerError(int brokerId) {
    return new InvalidInputException("the cluster has no broker " + brokerId);
  }

  private static BrokerAddress toAddress(BrokerView broker) {
    return new BrokerAddress(broker.id(), broker.host(), broker.port());
  }
}
