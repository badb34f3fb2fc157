package dev.headstart.broker.cluster.topology;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.membership.LaneStatus;
import dev.headstart.core.net.Incarnation;
import dev.headstart.core.version.ClusterVersion;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.GroupMembers;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's brokers and the placement of its groups. Every broker stores a copy, and copies
 * converge through {@link #merge}, which is commutative, associative and idempotent. It cannot live
 * in a Raft group, because a broker needs it in order to find and rejoin its groups. It only
 * describes them: each group's own log decides who votes.
 *
 * @param clusterId random, chosen when the cluster formed
 * @param placements the groups that have replicas: the control group, the shards, then the lanes
 * @param incarnations the latest claim to each broker id
 * @param lanes every lane that the cluster has had
 * @param restore decides the shard count once a backup has been restored
 * @param legacyMachineIds whether a release up to 0.4 formed the cluster. Its brokers may be
 *     containers on one kernel, which must keep counting as separate machines.
 */
public record Topology(
    String clusterId,
    List<Member> members,
    List<Placement> placements,
    List<Incarnation> incarnations,
    List<Lane> lanes,
    RestoreState restore,
    boolean legacyMachineIds,
    ClusterVersion version) {
  /** What an operator wants of a broker. */
  public enum MemberState {
    ACTIVE,
    DRAINING,
    REMOVED
  }

  /**
   * One broker. The higher {@code version} wins a merge. The zone has its own {@code zoneVersion},
   * because the broker writes it, and the operator the rest.
   */
  public record Member(
      BrokerAddress address,
      MemberState state,
      long version,
      @Nullable String zone,
      long zoneVersion) {
    private static final Comparator<Member> ORDER =
        Comparator.comparingLong(Member::version)
            .thenComparing(member -> member.address + ", " + member.state);
    private static final Comparator<Member> ZONE_ORDER =
        Comparator.comparingLong(Member::zoneVersion)
            .thenComparing(member -> Objects.toString(member.zone, ""));

    public Member(BrokerAddress address, MemberState state, long version) {
      this(address, state, version, null, 0);
    }

    private Member merge(Member other) {
      Member newer = BinaryOperator.maxBy(ORDER).apply(this, other);
      Member zoned = BinaryOperator.maxBy(ZONE_ORDER).apply(this, other);
      return new Member(newer.address, newer.state, newer.version, zoned.zone, zoned.zoneVersion);
    }
  }

  /**
   * One group's committed voters, as of the configuration entry at {@code version}.
   *
   * @param recoveries all of them, because each still applies to a disk that has missed it
   */
  public record Placement(
      GroupId group, List<Integer> replicaIds, EntryPosition version, List<Recovery> recoveries) {
    public Placement {
      recoveries = Recovery.sortRecoveries(recoveries);
    }

    /** Returns a term that a majority of the group has reached. */
    public long getHighestTerm() {
      return Math.max(
          version.term(), recoveries.isEmpty() ? 0 : recoveries.get(recoveries.size() - 1).term());
    }

    /** Returns the latest recovery, unless the group is known to have committed since. */
    public Optional<Recovery> findPendingRecovery() {
      return recoveries.stream()
          .reduce((earlier, later) -> later)
          .filter(latest -> latest.term() > version.term());
    }

    private Placement merge(Placement other) {
      Placement newer = version.isAtLeast(other.version) ? this : other;
      return new Placement(
          group,
          newer.replicaIds,
          newer.version,
          Stream.concat(recoveries.stream(), other.recoveries.stream()).toList());
    }

    /**
     * True if this group has continued after a recovery that {@code other} has missed, and {@code
     * other} has a recovery of its own that the term does not mark as the earlier one.
     */
    private boolean hasForkedFrom(Placement other) {
      return recoveries.stream()
          .filter(own -> own.term() <= version.term() && !other.recoveries.contains(own))
          .anyMatch(
              own ->
                  other.recoveries.stream()
                      .filter(foreign -> !recoveries.contains(foreign))
                      .anyMatch(
                          foreign -> foreign.term() > own.term() - Recovery.MAX_ELECTION_GAP));
    }
  }

  /** Describes a cluster without lanes, to which no backup has been restored. */
  public Topology(
      String clusterId,
      List<Member> members,
      List<Placement> placements,
      List<Incarnation> incarnations) {
    this(
        clusterId,
        members,
        placements,
        incarnations,
        List.of(),
        RestoreState.NONE,
        false,
        ClusterVersion.UNKNOWN);
  }

  public Topology {
    restore = Objects.requireNonNullElse(restore, RestoreState.NONE); // Up to format version 3.
    lanes =
        Objects.requireNonNullElse(lanes, List.<Lane>of()).stream()
            .sorted(Comparator.comparingInt(Lane::id))
            .toList();
    List<GroupId> retiredGroups =
        lanes.stream()
            .filter(lane -> lane.status() == LaneStatus.RETIRED)
            .map(Lane::getGroup)
            .toList();
    int shardLimit = restore.shardCount() == 0 ? Integer.MAX_VALUE : restore.shardCount();
    members =
        members.stream().sorted(Comparator.comparingInt(member -> member.address().id())).toList();
    placements =
        placements.stream()
            .filter(
                placement ->
                    placement.group().kind() == GroupId.Kind.LANE
                        ? !retiredGroups.contains(placement.group())
                        : placement.group().index() < shardLimit)
            .sorted(
                Comparator.comparing((Placement placement) -> placement.group().kind())
                    .thenComparingInt(placement -> placement.group().index()))
            .toList();
    incarnations =
        incarnations.stream().sorted(Comparator.comparingInt(Incarnation::brokerId)).toList();
  }

  /** Throws {@link InvalidInputException} if the two copies describe different histories. */
  public void checkCompatible(Topology other) {
    if (!clusterId.equals(other.clusterId)) {
      throw new InvalidInputException(
          "the data directories belong to different clusters, %s and %s"
              .formatted(clusterId, other.clusterId));
    }
    for (Placement own : placements) {
      Placement foreign = other.getPlacement(own.group());
      if (own.hasForkedFrom(foreign) || foreign.hasForkedFrom(own)) {
        throw new InvalidInputException(
            "the data directories continue from different recoveries of %s; start the broker that returned with an empty one"
                .formatted(own.group()));
      }
    }
  }

  /** True if merging {@code other} would change nothing. */
  public boolean contains(Topology other) {
    return equals(other) || equals(merge(other));
  }

  public Topology merge(Topology other) {

    return new Topology(
        clusterId,
        mergeByKey(members, other.members, member -> member.address().id(), Member::merge),
        mergeByKey(placements, other.placements, Placement::group, Placement::merge),
        mergeByKey(
            incarnations,
            other.incarnations,
            Incarnation::brokerId,
            BinaryOperator.maxBy(Incarnation.ORDER)),
        mergeByKey(lanes, other.lanes, Lane::id, Lane::merge),
        BinaryOperator.maxBy(RestoreState.ORDER).apply(restore, other.restore),
        legacyMachineIds || other.legacyMachineIds,
        version.merge(other.version));
  }

  /** {@code addedShards} place the shards that {@code next} has beyond the current ones. */
  public Topology withRestore(RestoreState next, List<Placement> addedShards) {
    return merge(
        new Topology(
            clusterId, List.of(), addedShards, List.of(), List.of(), next, false, version));
  }

  /** Merges {@code lane}. One that has not had replicas before gets its first ones. */
  public Topology withLane(Lane lane) {
    List<Placement> added =
        lane.status().hasReplicas()
            ? List.of(
                new Placement(
                    lane.getGroup(), lane.firstReplicaIds(), EntryPosition.NONE, List.of()))
            : List.of();
    return merge(
        new Topology(
            clusterId,
            List.of(),
            added,
            List.of(),
            List.of(lane),
            RestoreState.NONE,
            false,
            version));
  }

  public Topology withMember(BrokerAddress address, MemberState state) {
    long version = findMember(address.id()).map(Member::version).orElse(0L) + 1;
    return merge(
        new Topology(
            clusterId, List.of(new Member(address, state, version)), List.of(), List.of()));
  }

  /** Changes nothing unless {@code brokerId} is a member. */
  public Topology withZone(int brokerId, @Nullable String zone) {
    return findMember(brokerId)
        .filter(member -> !Objects.equals(member.zone(), zone))
        .map(
            member ->
                new Member(
                    member.address(),
                    member.state(),
                    member.version(),
                    zone,
                    member.zoneVersion() + 1))
        .map(member -> merge(new Topology(clusterId, List.of(member), List.of(), List.of())))
        .orElse(this);
  }

  /** Returns the number of voters with which a new group starts. */
  public int getReplicaCount() {
    return getPlacement(GroupId.CONTROL).replicaIds().size();
  }

  /** Records the voters that a replica of {@code group} has committed. */
  public Topology withVoters(GroupId group, GroupMembers voters) {
    return getPlacement(group).version().isAtLeast(voters.position())
        ? this
        : withPlacement(new Placement(group, voters.brokerIds(), voters.position(), List.of()));
  }

  public Topology withVersion(ClusterVersion raised) {
    return merge(
        new Topology(
            clusterId,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            RestoreState.NONE,
            false,
            raised));
  }

  public Topology withIncarnation(Incarnation incarnation) {
    return merge(new Topology(clusterId, List.of(), List.of(), List.of(incarnation)));
  }

  public Topology withRecovery(GroupId group, Recovery recovery) {
    Placement placement = getPlacement(group);
    Topology changed =
        withPlacement(
            new Placement(group, placement.replicaIds(), placement.version(), List.of(recovery)));
    return findLane(group)
        .map(lane -> new Lane(lane.id(), lane.status(), lane.firstReplicaIds(), List.of(recovery)))
        .map(changed::withLane)
        .orElse(changed);
  }

  /** Returns nothing for a group of another kind. */
  public Optional<Lane> findLane(GroupId group) {
    return group.kind() == GroupId.Kind.LANE
        ? lanes.stream().filter(lane -> lane.id() == group.index()).findAny()
        : Optional.empty();
  }

  public List<Lane> listLanes(LaneStatus status) {
    return lanes.stream().filter(lane -> lane.status() == status).toList();
  }

  public boolean isRetired(GroupId group) {
    return findLane(group).filter(lane -> lane.status() == LaneStatus.RETIRED).isPresent();
  }

  /** Returns the recoveries of every group of {@code kind}, including the retired lanes. */
  public Stream<Recovery> streamRecoveries(GroupId.Kind kind) {
    return kind == GroupId.Kind.LANE
        ? lanes.stream().flatMap(lane -> lane.recoveries().stream())
        : placements.stream()
            .filter(placement -> placement.group().kind() == kind)
            .flatMap(placement -> placement.recoveries().stream());
  }

  public Optional<Member> findMember(int brokerId) {
    return members.stream().filter(member -> member.address().id() == brokerId).findFirst();
  }

  /** A lane that is retired, or that this copy does not know yet, has no replicas. */
  public Placement getPlacement(GroupId group) {
    for (Placement placement : placements) {
      if (placement.group().equals(group)) {
        return placement;
      }
    }
    return new Placement(group, List.of(), EntryPosition.NONE, List.of());
  }

  /** Returns the latest claim to {@code brokerId}. */
  public Incarnation getIncarnation(int brokerId) {
    for (Incarnation incarnation : incarnations) {
      if (incarnation.brokerId() == brokerId) {
        return incarnation;
      }
    }
    return Incarnation.createUnclaimed(brokerId);
  }

  /** Returns the members that are not removed, or that still hold a replica. */
  public List<Member> getCurrentMembers() {
    return members.stream()
        .filter(
            member -> member.state() != MemberState.REMOVED || holdsReplica(member.address().id()))
        .toList();
  }

  /** Identifies the loss of whatever followed the backup that was restored, in every shard. */
  public Optional<Long> findRestoreLossId() {
    return Optional.of(restore.backupId())
        .filter(backupId -> !backupId.isEmpty())
        .map(backupId -> UUID.nameUUIDFromBytes((clusterId + "," + backupId).getBytes(UTF_8)))
        .map(UUID::getLeastSignificantBits);
  }

  public int getShardCount() {
    return (int)
        placements.stream()
            .filter(placement -> placement.group().kind() == GroupId.Kind.SHARD)
            .count();
  }

  public boolean holdsReplica(int brokerId) {
    return placements.stream().anyMatch(placement -> placement.replicaIds().contains(brokerId));
  }

  private Topology withPlacement(Placement placement) {
    return merge(new Topology(clusterId, List.of(), List.of(placement), List.of()));
  }

  private static <T> List<T> mergeByKey(
      List<T> first, List<T> second, Function<T, Object> key, BinaryOperator<T> merger) {
    return List.copyOf(
        Stream.concat(first.stream(), second.stream())
            .collect(Collectors.toMap(key, Function.identity(), merger))
            .values());
  }
}
