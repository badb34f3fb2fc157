package dev.headstart.broker.membership;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.ReplicationConfig;
import dev.headstart.core.membership.ClusterLayout;
import dev.headstart.core.membership.ClusterLayout.BrokerView;
import dev.headstart.core.membership.ClusterLayout.GroupView;
import dev.headstart.replication.GroupId;
import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses the cluster's next move. Every broker runs this pure function on nearly the same layout,
 * and only the leader of the chosen group acts, so moves happen one at a time without a
 * coordinator. If two brokers disagree, two groups move at once, which is safe.
 */
final class MovePlanner {
  private final ClusterLayout layout;
  private final ReplicationConfig config;

  MovePlanner(ClusterLayout layout, ReplicationConfig config) {
    this.layout = layout;
    this.config = config;
  }

  /** Only the replacement of a lost replica goes ahead while {@code burstExpected}. */
  Optional<Move> planMove(boolean burstExpected) {
    if (layout.groups().stream().anyMatch(group -> group.incomingId() != null)) {
      return Optional.empty();
    }
    Optional<Move> repair = planEvacuation(this::isLost, "its broker is lost");
    if (repair.isPresent() || burstExpected) {
      return repair;
    }
    return planLeaderDrain()
        .or(() -> planEvacuation(BrokerView::draining, "its broker is draining"))
        .or(this::planReplicaBalance)
        .or(this::planLeaderBalance);
  }

  /**
   * Plans the first step of making {@code target} the leader, or throws {@link
   * InvalidInputException}.
   */
  Move planForcedMove(GroupView group, int leaderId, BrokerView target) {
    String reason = "an operator asked for it";
    if (canLead(group, target)) {
      return new Move(group.name(), Move.Kind.LEADERSHIP, leaderId, target.id(), reason);
    }
    return getHosts(group)
        .filter(from -> from.id() != leaderId && canHost(group, from.id(), target))
        .max(Comparator.comparingInt(this::countReplicas))
        .map(from -> new Move(group.name(), Move.Kind.REPLICA, from.id(), target.id(), reason))
        .orElseThrow(
            () ->
                new InvalidInputException(
                    "cannot move "
                        + group.name()
                        + " to broker "
                        + target.id()
                        + ": the broker must be reachable and not draining, and the resulting replicas must be caught up and on different machines"));
  }

  /**
   * True if {@code target} can take over the replica on {@code fromId} without sharing a machine.
   */
  private boolean canHost(GroupView group, int fromId, BrokerView target) {
    return target.reachable()
        && !target.draining()
        && !group.getReplicaIds().contains(target.id())
        && getHosts(group)
            .filter(host -> host.id() != fromId)
            .allMatch(
                host ->
                    isCaughtUp(group, host)
                        && !Objects.equals(host.machineId(), target.machineId()));
  }

  /** True if {@code target} has a caught-up replica and is not draining. */
  private boolean canLead(GroupView group, BrokerView target) {
    return !target.draining() && isCaughtUp(group, target);
  }

  private boolean isLost(BrokerView broker) {
    return !broker.reachable()
        && (broker.draining() || broker.stableMs() >= config.replaceAfter().toMillis());
  }

  private Optional<Move> planEvacuation(Predicate<BrokerView> isLeaving, String reason) {
    return getLedGroups()
        .flatMap(
            group ->
                getHosts(group)
                    .filter(isLeaving)
                    .flatMap(
                        from ->
                            findHost(group, from)
                                .flatMap(to -> planReplicaMove(group, from, to, reason))
                                .stream()))
        .findFirst();
  }

  private Optional<Move> planLeaderDrain() {
    return getLedGroups()
        .flatMap(
            group ->
                getHosts(group)
                    .filter(host -> host.draining() && group.isLedBy(host.id()))
                    .flatMap(from -> planHandover(group, from, "its broker is draining").stream()))
        .findFirst();
  }

  private Optional<Move> planReplicaBalance() {
    return getLedGroups()
        .flatMap(
            group ->
                getHosts(group)
                    .filter(BrokerView::reachable)
                    .sorted(
                        Comparator.comparingInt(this::countReplicas)
                            .reversed()
                            .thenComparing(host -> group.isLedBy(host.id())))
                    .flatMap(
                        from ->
                            findHost(group, from)
                                .filter(
                                    to ->
                                        isSettled(to.stableMs())
                                            && countReplicas(from) - countReplicas(to) > 1)
                                .flatMap(
                                    to ->
                                        planReplicaMove(group, from, to, "replicas are unbalanced"))
                                .stream()))
        .findFirst();
  }

  /** The control group stays where it is: it costs little, and a move would start a new epoch. */
  private Optional<Move> planLeaderBalance() {
    return getLedGroups()
        .filter(group -> isShard(group) && isSettled(group.leaderAgeMs()))
        .flatMap(
            group ->
                getHosts(group)
                    .filter(host -> group.isLedBy(host.id()))
                    .flatMap(from -> planHandover(group, from, "leaders are unbalanced").stream()))
        .filter(move -> countShardLeaders(move.fromId()) - countShardLeaders(move.toId()) > 1)
        .filter(move -> isSettled(layout.findBroker(move.toId()).orElseThrow().stableMs()))
        .findFirst();
  }

  /** A leader first hands over, because removing it would cost an election timeout. */
  private Optional<Move> planReplicaMove(
      GroupView group, BrokerView from, BrokerView to, String reason) {
    return group.isLedBy(from.id())
        ? planHandover(group, from, reason)
        : Optional.of(new Move(group.name(), Move.Kind.REPLICA, from.id(), to.id(), reason));
  }

  private Optional<Move> planHandover(GroupView group, BrokerView from, String reason) {
    return getHosts(group)
        .filter(host -> host.id() != from.id() && host.acceptsLeadership() && canLead(group, host))
        .min(Comparator.comparingLong(host -> countShardLeaders(host.id())))
        .map(to -> new Move(group.name(), Move.Kind.LEADERSHIP, from.id(), to.id(), reason));
  }

  private Optional<BrokerView> findHost(GroupView group, BrokerView from) {
    return layout.brokers().stream()
        .filter(broker -> canHost(group, from.id(), broker))
        .min(Comparator.comparingInt(this::countReplicas));
  }

  private Stream<GroupView> getLedGroups() {
    return layout.groups().stream().filter(group -> group.leaderId() != null);
  }

  private Stream<BrokerView> getHosts(GroupView group) {
    return group.getReplicaIds().stream().flatMap(id -> layout.findBroker(id).stream());
  }

  private boolean isSettled(long ageMs) {
    return ageMs >= config.rebalanceAfter().toMillis();
  }

  private int countReplicas(BrokerView broker) {
    return layout.getGroupsOn(broker.id()).size();
  }

  private long countShardLeaders(int brokerId) {
    return layout.groups().stream()
        .filter(group -> isShard(group) && group.isLedBy(brokerId))
        .count();
  }

  private static boolean isCaughtUp(GroupView group, BrokerView broker) {
    return group.replicas().stream()
        .anyMatch(replica -> replica.brokerId() == broker.id() && replica.problem() == null);
  }

  private static boolean isShard(GroupView group) {
    return !group.name().equals(GroupId.CONTROL.toString());
  }
}
