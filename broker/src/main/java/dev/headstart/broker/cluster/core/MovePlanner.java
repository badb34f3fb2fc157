package dev.headstart.broker.cluster.core;

import static dev.headstart.broker.cluster.core.ReplicaPlacer.isCaughtUp;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.ReplicationConfig;
import dev.headstart.core.membership.ClusterLayout;
import dev.headstart.core.membership.ClusterLayout.BrokerView;
import dev.headstart.core.membership.ClusterLayout.GroupView;
import dev.headstart.replication.GroupId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Chooses the cluster's next move. Every broker runs this pure function on nearly the same layout,
 * and only the leader of the chosen group acts, so moves happen one at a time without a
 * coordinator. If two brokers disagree, two groups move at once, which is safe.
 */
public final class MovePlanner {
  private final ClusterView view;
  private final ClusterLayout layout;
  private final ReplicaPlacer placer;
  private final ReplicationConfig config;

  public MovePlanner(ClusterView view, ReplicationConfig config) {
    this(view, view.describeLayout(), config);
  }

  /** Plans for a {@code layout} that may lie in the future. */
  MovePlanner(ClusterView view, ClusterLayout layout, ReplicationConfig config) {
    this.view = view;
    this.layout = layout;
    placer = new ReplicaPlacer(view, layout);
    this.config = config;
  }

  /** Returns a hand-over for each group that this broker leads although a follower is fitter. */
  List<Move> planUnfitHandovers() {
    int selfId = view.getSelfId();
    List<Move> handovers = new ArrayList<>();
    for (GroupView group : getLedGroups().filter(led -> led.isLedBy(selfId)).toList()) {
      placer
          .getHosts(group)
          .filter(host -> canTakeOver(group, host) && isBestCandidate(group, host))
          .sorted(
              Comparator.comparing(
                      (BrokerView host) -> host.draining() || !host.acceptsLeadership())
                  .thenComparingLong(host -> countLeaders(getKind(group), host.id())))
          .flatMap(
              to ->
                  findHandoverReason(group, selfId, to.id())
                      .map(
                          reason ->
                              createMove(group, Move.Kind.LEADERSHIP, selfId, to.id(), reason))
                      .stream())
          .findFirst()
          .ifPresent(handovers::add);
    }
    return handovers;
  }

  /** True if the broker's replica is caught up, and no other is fitter. */
  public boolean isFitToLead(GroupId groupId, int brokerId) {
    return layout
        .findGroup(groupId.toString())
        .flatMap(
            group ->
                layout
                    .findBroker(brokerId)
                    .filter(host -> canTakeOver(group, host) && isBestCandidate(group, host)))
        .isPresent();
  }

  /** True if a broker that {@code move} copies a replica to cannot receive it. */
  boolean isTargetUnavailable(Move move) {
    return move.toIds().stream()
        .anyMatch(
            toId ->
                layout
                    .findBroker(toId)
                    .map(target -> isUnavailableFor(target, config.rebalanceAfter()))
                    .orElse(true));
  }

  /**
   * While {@code burstExpected}, only a lost or colocated replica moves, and a lane's leadership:
   * other lanes take its writes meanwhile, and a broker without one forwards all of its own.
   */
  Optional<Move> planMove(boolean burstExpected) {
    if (isCopying()) {
      return Optional.empty();
    }
    Optional<Move> repair =
        planEvacuation((group, host) -> isLost(host), "its broker or disk is lost")
            .or(
                () ->
                    planEvacuation(this::isColocated, "it shares a machine with another replica"));
    if (repair.isPresent() || burstExpected) {
      return repair.or(this::planLaneLeaderBalance);
    }
    return planRequestedMove()
        .or(this::planReplicaBalance)
        .or(this::planShardLeaderBalance)
        .or(this::planLaneLeaderBalance);
  }

  /** Plans what an operator's change requires, which a burst delays only for a limited time. */
  Optional<Move> planRequestedMove() {
    return isCopying()
        ? Optional.empty()
        : planLeaderDrain()
            .or(this::planResize)
            .or(() -> planEvacuation((group, host) -> host.draining(), "its broker is draining"))
            .or(this::planZoneRepair);
  }

  boolean isCopying() {
    return layout.groups().stream().anyMatch(group -> group.incomingId() != null);
  }

  /**
   * Plans the first step of making broker {@code toId} the leader of {@code shard}. Returns empty
   * if it leads already, or is receiving a replica.
   *
   * @throws InvalidInputException if the broker cannot take the shard
   * @throws IOException if the shard has no leader
   */
  public Optional<Move> planForcedMove(int shard, int toId) throws IOException {
    GroupView group =
        layout
            .findGroup(GroupId.ofShard(shard).toString())
            .orElseThrow(() -> new InvalidInputException("the cluster has no shard " + shard));
    BrokerView target =
        layout
            .findBroker(toId)
            .orElseThrow(() -> new InvalidInputException("the cluster has no broker " + toId));
    Integer leaderId = group.leaderId();
    if (leaderId == null) {
      throw new IOException(group.name() + " has no leader");
    }
    return leaderId == toId || Objects.equals(group.incomingId(), toId)
        ? Optional.empty()
        : Optional.of(planForcedStep(group, leaderId, target));
  }

  private Move planForcedStep(GroupView group, int leaderId, BrokerView target) {
    String reason = "an operator asked for it";
    if (canLead(group, target)) {
      return createMove(group, Move.Kind.LEADERSHIP, leaderId, target.id(), reason);
    }
    BrokerView leader = layout.findBroker(leaderId).orElseThrow();
    if (placer.canHost(group, leader, target)
        && placer
            .getHosts(group)
            .noneMatch(from -> from.id() != leaderId && placer.canHost(group, from, target))) {
      // Only the leader's replica can go to the target's zone or machine, so it first hands over.
      Optional<Move> handover = planHandover(group, leader, reason);
      if (handover.isPresent()) {
        return handover.get();
      }
    }
    return placer
        .getHosts(group)
        .filter(from -> from.id() != leaderId && placer.canHost(group, from, target))
        .max(
            Comparator.comparingInt(
                    (BrokerView from) -> -placer.computeExcessChange(group, from, target))
                .thenComparingInt(placer::countReplicas))
        .map(from -> createMove(group, Move.Kind.REPLICA, from.id(), target.id(), reason))
        .orElseThrow(
            () ->
                new InvalidInputException(
                    "cannot move "
                        + group.name()
                        + " to broker "
                        + target.id()
                        + ": the broker must reach the other replicas, have free disk space and not be draining, and the resulting replicas must be caught up, on different machines and without a majority in one zone"));
  }

  /** True if {@code target} has a caught-up replica and is not draining. */
  private boolean canLead(GroupView group, BrokerView target) {
    return !target.draining() && isCaughtUp(group, target);
  }

  private boolean isLost(BrokerView broker) {
    return isUnavailableFor(broker, broker.draining() ? Duration.ZERO : config.replaceAfter());
  }

  private boolean isUnavailableFor(BrokerView broker, Duration duration) {
    return findHealth(broker.id())
        .map(
            health ->
                health.disk() != BrokerHealth.DiskState.WRITABLE
                    && health.diskStateAgeMs() >= duration.toMillis())
        .orElse(broker.stableMs() >= duration.toMillis());
  }

  private boolean isColocated(GroupView group, BrokerView host) {
    return LayoutBuilder.findColocatedId(view, group.getReplicaIds(), group.leaderId(), host.id())
        .isPresent();
  }

  /** True if {@code candidate} would keep the leadership, because no other replica is fitter. */
  private boolean isBestCandidate(GroupView group, BrokerView candidate) {
    return placer
        .getHosts(group)
        .filter(host -> canTakeOver(group, host))
        .allMatch(host -> findHandoverReason(group, candidate.id(), host.id()).isEmpty());
  }

  private boolean canTakeOver(GroupView group, BrokerView host) {
    return isCaughtUp(group, host) && !getResponse(host).resignedKinds().contains(getKind(group));
  }

  private Optional<String> findHandoverReason(GroupView group, int brokerId, int otherId) {
    GroupId.Kind kind = getKind(group);
    return findHealth(brokerId)
        .flatMap(own -> findHealth(otherId).flatMap(other -> own.findHandoverReason(kind, other)));
  }

  private PollResponse getResponse(BrokerView reachable) {
    return requireNonNull(view.peers.get(reachable.id())).response();
  }

  private Optional<BrokerHealth> findHealth(int brokerId) {
    return view.findSample(brokerId).map(BrokerSample::health);
  }

  private Optional<Move> planEvacuation(
      BiPredicate<GroupView, BrokerView> isLeaving, String reason) {
    return getLedGroups()
        .flatMap(
            group ->
                placer
                    .getHosts(group)
                    .filter(host -> isLeaving.test(group, host))
                    .flatMap(
                        from ->
                            placer
                                .findHost(group, from)
                                .flatMap(to -> planReplicaMove(group, from, to, reason))
                                .stream()))
        .findFirst();
  }

  private Optional<Move> planLeaderDrain() {
    return getLedGroups()
        .flatMap(
            group ->
                placer
                    .getHosts(group)
                    .filter(host -> host.draining() && group.isLedBy(host.id()))
                    .flatMap(from -> planHandover(group, from, "its broker is draining").stream()))
        .findFirst();
  }

  /**
   * Follows {@code cluster.replicas} once every broker has the same value, except those that are
   * lost, so a rolling restart changes each group once.
   */
  private Optional<Move> planResize() {
    List<Integer> counts = layout.listConfiguredReplicaCounts();
    if (counts.size() != 1
        || !layout.brokers().stream().allMatch(broker -> broker.reachable() || isLost(broker))) {
      return Optional.empty();
    }
    int count = counts.get(0);
    return getLedGroups()
        .filter(group -> group.replicas().size() != count)
        .map(
            group ->
                new Move(
                    GroupId.parseName(group.name()),
                    group.term(),
                    Move.Kind.RESIZE,
                    group.replicas().size() > count
                        ? placer.chooseRemovedIds(group, count)
                        : List.of(),
                    group.replicas().size() < count
                        ? placer.chooseAddedIds(group, count)
                        : List.of(),
                    "cluster.replicas is " + count))
        .filter(move -> !move.fromIds().isEmpty() || !move.toIds().isEmpty())
        .findFirst();
  }

  /** A group with a broker that has no zone yet stays, because it may turn out to be spread. */
  private Optional<Move> planZoneRepair() {
    return getLedGroups()
        .filter(
            group ->
                placer.getHosts(group).allMatch(host -> host.zone() != null)
                    && layout.computeZoneExcess(group.getReplicaIds()) > 0)
        .flatMap(
            group ->
                placer
                    .getHosts(group)
                    .sorted(
                        Comparator.comparing((BrokerView host) -> group.isLedBy(host.id()))
                            .thenComparingInt(host -> -placer.countReplicas(host)))
                    .flatMap(
                        from ->
                            placer
                                .findHost(group, from)
                                .filter(to -> placer.computeExcessChange(group, from, to) < 0)
                                .flatMap(
                                    to ->
                                        planReplicaMove(
                                            group, from, to, "one zone holds a majority"))
                                .stream()))
        .findFirst();
  }

  /** New lanes fill the brokers that have just joined, without a copy, so they come first. */
  private Optional<Move> planReplicaBalance() {
    if (LanePlanner.countPendingLanes(view) > 0) {
      return Optional.empty();
    }
    int minCount = layout.brokers().stream().mapToInt(placer::countReplicas).min().orElse(0);
    return getLedGroups()
        .filter(group -> !group.sealed())
        .flatMap(
            group ->
                placer
                    .getHosts(group)
                    .filter(host -> host.reachable() && placer.countReplicas(host) - minCount > 1)
                    .sorted(
                        Comparator.comparingInt(placer::countReplicas)
                            .reversed()
                            .thenComparing(host -> group.isLedBy(host.id())))
                    .flatMap(
                        from ->
                            placer
                                .findHost(group, from)
                                .filter(
                                    to ->
                                        isStable(to.stableMs())
                                            && !placer.hasStalled(to)
                                            && placer.computeExcessChange(group, from, to) <= 0
                                            && placer.countReplicas(from) - placer.countReplicas(to)
                                                > 1)
                                .flatMap(
                                    to ->
                                        planReplicaMove(group, from, to, "replicas are unbalanced"))
                                .stream()))
        .findFirst();
  }

  /** The control group stays where it is: it costs little, and a move would start a new epoch. */
  private Optional<Move> planShardLeaderBalance() {
    GroupId.Kind kind = GroupId.Kind.SHARD;
    return streamBalancingHandovers(kind)
        .filter(move -> countLeaders(kind, move.fromId()) - countLeaders(kind, move.toId()) > 1)
        .findFirst();
  }

  /** A broker's lanes may have replicas only on brokers that lead one each. */
  private Optional<Move> planLaneLeaderBalance() {
    Map<Integer, Long> leaderCounts = new HashMap<>();
    for (BrokerView broker : layout.brokers()) {
      leaderCounts.put(broker.id(), countLeaders(GroupId.Kind.LANE, broker.id()));
    }
    if (leaderCounts.values().stream().allMatch(count -> count <= 1)) {
      return Optional.empty();
    }
    return HandoverChain.findLastMove(
        streamBalancingHandovers(GroupId.Kind.LANE).toList(), leaderCounts);
  }

  private Stream<Move> streamBalancingHandovers(GroupId.Kind kind) {
    return getLedGroups()
        .filter(group -> getKind(group) == kind && !group.sealed())
        // The first leader of a lane is random, and has replaced none that failed.
        .filter(
            group ->
                isStable(group.leaderAgeMs()) || (kind == GroupId.Kind.LANE && group.term() == 1))
        .flatMap(
            group ->
                placer
                    .getHosts(group)
                    .filter(host -> group.isLedBy(host.id()))
                    .flatMap(
                        from ->
                            streamHandovers(group, from, "leaders are unbalanced")
                                .limit(kind == GroupId.Kind.LANE ? Long.MAX_VALUE : 1)))
        .filter(move -> isStable(layout.findBroker(move.toId()).orElseThrow().stableMs()))
        .filter(move -> hasReportedSinceElections(move.toId()));
  }

  /** A broker that has just frozen still looks reachable, and has lost its leaderships. */
  private boolean hasReportedSinceElections(int brokerId) {
    long reportAgeMs =
        NANOSECONDS.toMillis(view.nowNs - requireNonNull(view.peers.get(brokerId)).requestedAtNs());
    return layout.getGroupsOn(brokerId).stream()
        .allMatch(group -> group.leaderId() != null && group.leaderAgeMs() >= reportAgeMs);
  }

  /** A leader first hands over, because removing it would cost an election timeout. */
  private Optional<Move> planReplicaMove(
      GroupView group, BrokerView from, BrokerView to, String reason) {
    return group.isLedBy(from.id())
        ? planHandover(group, from, reason)
        : Optional.of(createMove(group, Move.Kind.REPLICA, from.id(), to.id(), reason));
  }

  private Optional<Move> planHandover(GroupView group, BrokerView from, String reason) {
    return streamHandovers(group, from, reason).findFirst();
  }

  /** The brokers with the fewest leaderships come first. */
  private Stream<Move> streamHandovers(GroupView group, BrokerView from, String reason) {
    return placer
        .getHosts(group)
        .filter(host -> host.id() != from.id() && host.acceptsLeadership() && canLead(group, host))
        .filter(
            host ->
                isBestCandidate(group, host)
                    && findHandoverReason(group, host.id(), from.id()).isEmpty())
        .sorted(Comparator.comparingLong(host -> countLeaders(getKind(group), host.id())))
        .map(to -> createMove(group, Move.Kind.LEADERSHIP, from.id(), to.id(), reason));
  }

  private Stream<GroupView> getLedGroups() {
    return layout.groups().stream().filter(group -> group.leaderId() != null);
  }

  private boolean isStable(long ageMs) {
    return ageMs >= config.rebalanceAfter().toMillis();
  }

  /** Lanes are spread by themselves, and the other groups by the shards' leaders. */
  private long countLeaders(GroupId.Kind kind, int brokerId) {
    GroupId.Kind countedKind = kind == GroupId.Kind.LANE ? kind : GroupId.Kind.SHARD;
    return layout.groups().stream()
        .filter(
            group -> group.isLedBy(brokerId) && getKind(group) == countedKind && !group.sealed())
        .count();
  }

  private static Move createMove(
      GroupView group, Move.Kind kind, int fromId, int toId, String reason) {
    return new Move(GroupId.parseName(group.name()), group.term(), kind, fromId, toId, reason);
  }

  private static GroupId.Kind getKind(GroupView group) {
    return GroupId.parseName(group.name()).kind();
  }
}
