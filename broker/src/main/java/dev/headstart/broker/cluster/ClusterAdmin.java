package dev.headstart.broker.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.headstart.broker.cluster.core.ClusterEvent;
import dev.headstart.broker.cluster.core.ClusterView;
import dev.headstart.broker.cluster.core.Move;
import dev.headstart.broker.cluster.core.MoveForecast;
import dev.headstart.broker.cluster.core.MovePlanner;
import dev.headstart.broker.cluster.core.RecoveryScope;
import dev.headstart.broker.cluster.topology.RestoreState;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.broker.cluster.topology.Topology.MemberState;
import dev.headstart.broker.rpc.PeerRpc;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.ReplicationConfig;
import dev.headstart.core.membership.ClusterLayout;
import dev.headstart.core.membership.MoveProgress;
import dev.headstart.core.membership.RecoveryResult;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The operator's commands, which any broker accepts. A command that cannot be carried out fails
 * with {@link InvalidInputException} and changes nothing. After an {@link IOException} its outcome
 * is unknown, and it may be repeated. Thread-safe; no method blocks.
 */
public final class ClusterAdmin {
  private static final Duration MOVE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration MEASUREMENT_TIMEOUT = Duration.ofMillis(1500);

  private final ReplicationConfig config;
  private final Supplier<ClusterView> view;
  private final ClusterLoop loop;
  private final PeerRpc rpc;

  ClusterAdmin(
      ReplicationConfig config, Supplier<ClusterView> view, ClusterLoop loop, PeerRpc rpc) {
    this.config = config;
    this.view = view;
    this.loop = loop;
    this.rpc = rpc;
  }

  public CompletableFuture<ClusterLayout> describeLayout() {
    ClusterView current = view.get();
    // Such a broker knows no groups, which would read as "nothing is left to move".
    return current.findTopology().isEmpty()
        ? failedFuture(
            new IOException(
                "this broker has not joined a cluster: " + current.findProblem().orElseThrow()))
        : completedFuture(current.describeLayout());
  }

  public CompletableFuture<MoveProgress> describeProgress() {
    return describeLayout()
        .thenCompose(layout -> measureDisks(view.get()))
        .thenApplyAsync(
            usageById ->
                new MoveForecast(view.get(), config)
                    .computeProgress(
                        (group, id) ->
                            Optional.ofNullable(usageById.get(id))
                                .map(usage -> usage.bytesByGroup().get(group.toString()))
                                .orElse(0L)));
  }

  /** Adds a broker, or ends its drain. */
  public CompletableFuture<ClusterLayout> addBroker(BrokerAddress address) {
    return changeMember(address.id(), address, MemberState.ACTIVE);
  }

  /** Makes the broker give up its leaderships, and the replicas that other brokers can take. */
  public CompletableFuture<ClusterLayout> drainBroker(int brokerId) {
    return checkSpace(brokerId)
        .thenCompose(checked -> changeMember(brokerId, null, MemberState.DRAINING));
  }

  /** Removes a broker that holds no replica. */
  public CompletableFuture<ClusterLayout> removeBroker(int brokerId) {
    return changeMember(brokerId, null, MemberState.REMOVED);
  }

  /**
   * Starts making {@code toId} the leader of a shard, even during a burst. If it has no replica, it
   * first takes over a follower's.
   */
  public CompletableFuture<ClusterLayout> moveShard(int shard, int toId) {
    ClusterView current = view.get();
    try {
      Optional<Move> move = new MovePlanner(current, config).planForcedMove(shard, toId);
      if (move.isEmpty()) {
        return describeLayout();
      }
      int leaderId = current.findLeaderId(move.get().group()).orElse(current.getSelfId());
      return rpc.call(leaderId, ClusterMethods.MOVE_GROUP, move.get(), MOVE_TIMEOUT)
          .thenCompose(started -> describeLayout());
    } catch (IOException | InvalidInputException e) {
      return failedFuture(e);
    }
  }

  /**
   * Restarts every group that waits for lost replicas, from its most recent surviving log. It fails
   * rather than give up anything outside the {@link RecoveryScope}.
   *
   * @param lostIds null for the brokers that are unreachable now
   */
  public CompletableFuture<RecoveryResult> recoverGroups(
      @Nullable Set<Integer> lostIds, Set<String> emptyGroups) {
    RecoveryScope scope =
        new RecoveryScope(
            lostIds == null
                ? Set.copyOf(view.get().describeLayout().listUnreachableIds())
                : lostIds,
            emptyGroups);
    return loop.submitRequest(reply -> new ClusterEvent.RecoveryRequested(scope, reply));
  }

  /** Makes {@code version} required. It becomes active once every broker has saved that. */
  public CompletableFuture<Boolean> requireVersion(int version) {
    return loop.submitRequest(reply -> new ClusterEvent.VersionRequired(version, reply));
  }

  /** Merges {@code changed}, or returns false if the restore is no longer at {@code expected}. */
  public CompletableFuture<Boolean> changeRestore(RestoreState expected, Topology changed) {
    return loop.submitRequest(
        reply -> new ClusterEvent.RestoreChangeRequested(expected, changed, reply));
  }

  /** A broker that cannot measure its disk takes no replica either. */
  private CompletableFuture<Void> checkSpace(int drainedId) {
    ClusterView current = view.get();
    Topology topology = current.findTopology().orElse(null);
    if (topology == null || topology.lanes().isEmpty()) {
      return CompletableFuture.allOf();
    }
    return measureDisks(current)
        .thenAccept(usageById -> DrainCheck.requireSpace(topology, drainedId, usageById));
  }

  /** Omits the brokers that do not answer in time. */
  private CompletableFuture<Map<Integer, DrainCheck.DiskUsage>> measureDisks(ClusterView current) {
    Map<Integer, DrainCheck.DiskUsage> usageById = new ConcurrentHashMap<>();
    return CompletableFuture.allOf(
            current.findTopology().orElseThrow().getCurrentMembers().stream()
                .map(member -> member.address().id())
                .filter(current::isReachable)
                .map(
                    id ->
                        rpc.call(id, ClusterMethods.MEASURE_DISK, true, MEASUREMENT_TIMEOUT)
                            .orTimeout(MEASUREMENT_TIMEOUT.toMillis(), MILLISECONDS)
                            .thenAccept(usage -> usageById.put(id, usage))
                            .exceptionally(failure -> null))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> usageById);
  }

  private CompletableFuture<ClusterLayout> changeMember(
      int brokerId, @Nullable BrokerAddress address, MemberState state) {
    return loop.submitRequest(
        reply -> new ClusterEvent.MemberChangeRequested(brokerId, address, state, reply));
  }
}
