package dev.headstart.broker.membership;

import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.net.Incarnation;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.replica.Recovery;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The cluster's brokers and the placement of its groups. Every broker stores a copy, and copies
 * converge through {@link #merge}, which is commutative, associative and idempotent. It cannot live
 * in a Raft group, because a broker needs it in order to find and rejoin its groups. It only
 * describes them: each group's own log decides who votes.
 *
 * @param clusterId random, chosen when the cluster formed
 * @param incarnations the latest claim to each broker id
 */
public record Topology(
    String clusterId,
    List<Member> members,
    List<Placement> placements,
    List<Incarnation> incarnations) {
  /** What an operator wants of a broker. */
  public enum MemberState {
    ACTIVE,
    DRAINING,
    REMOVED
  }

  /** One broker. The higher {@code version} wins a merge. */
  public record Member(BrokerAddress address, MemberState state, long version) {}

  /** One group's committed voters, as of the configuration entry at {@code version}. */
  public record Placement(
      GroupId group, List<Integer> replicaIds, EntryPosition version, Recovery recovery) {
    private Placement merge(Placement other) {
      Placement newer = version.isAtLeast(other.version) ? this : other;
      return new Placement(
          group,
          newer.replicaIds,
          newer.version,
          Collections.max(
              List.of(recovery, other.recovery),
              Comparator.comparingLong(Recovery::term).thenComparing(Recovery::toString)));
    }
  }

  public Topology {
    members =
        members.stream().sorted(Comparator.comparingInt(member -> member.address().id())).toList();
    placements =
        placements.stream()
            .sorted(
                Comparator.comparing((Placement placement) -> placement.group().kind())
                    .thenComparingInt(placement -> placement.group().index()))
            .toList();
    incarnations =
        incarnations.stream().sorted(Comparator.comparingInt(Incarnation::brokerId)).toList();
  }

  Topology merge(Topology other) {
    BinaryOperator<Member> pickMember =
        BinaryOperator.maxBy(
            Comparator.comparingLong(Member::version).thenComparing(Member::toString));
    return new Topology(
        clusterId,
        mergeByKey(members, other.members, member -> member.address().id(), pickMember),
        mergeByKey(placements, other.placements, Placement::group, Placement::merge),
        mergeByKey(
            incarnations,
            other.incarnations,
            Incarnation::brokerId,
            BinaryOperator.maxBy(Incarnation.ORDER)));
  }

  Topology withMember(BrokerAddress address, MemberState state) {
    long version = findMember(address.id()).map(Member::version).orElse(0L) + 1;
    return merge(
        new Topology(
            clusterId, List.of(new Member(address, state, version)), List.of(), List.of()));
  }

  Topology withPlacement(Placement placement) {
    return merge(new Topology(clusterId, List.of(), List.of(placement), List.of()));
  }

  Topology withIncarnation(Incarnation incarnation) {
    return merge(new Topology(clusterId, List.of(), List.of(), List.of(incarnation)));
  }

  Topology withRecovery(GroupId group, Recovery recovery) {
    Placement placement = findPlacement(group).orElseThrow();
    return withPlacement(
        new Placement(group, placement.replicaIds(), placement.version(), recovery));
  }

  Optional<Member> findMember(int brokerId) {
    return members.stream().filter(member -> member.address().id() == brokerId).findFirst();
  }

  Optional<Placement> findPlacement(GroupId group) {
    return placements.stream().filter(placement -> placement.group().equals(group)).findFirst();
  }

  /** Returns the members that are not removed, or that still hold a replica. */
  List<Member> getCurrentMembers() {
    return members.stream()
        .filter(
            member -> member.state() != MemberState.REMOVED || holdsReplica(member.address().id()))
        .toList();
  }

  boolean holdsReplica(int brokerId) {
    return placements.stream().anyMatch(placement -> placement.replicaIds().contains(brokerId));
  }

  int getShardCount() {
    return placements.size() - 1;
  }

  private static <T> List<T> mergeByKey(
      List<T> first, List<T> second, Function<T, Object> key, BinaryOperator<T> merger) {
    return List.copyOf(
        Stream.concat(first.stream(), second.stream())
            .collect(Collectors.toMap(key, Function.identity(), merger))
            .values());
  }
}
