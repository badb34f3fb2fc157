package dev.headstart.broker.cluster.core;

import static java.util.Objects.requireNonNull;

import dev.headstart.broker.cluster.topology.InitialPlacement;
import dev.headstart.broker.cluster.topology.Lane;
import dev.headstart.broker.cluster.topology.Site;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.control.Readiness;
import dev.headstart.core.membership.ClusterLayout;
import dev.headstart.core.membership.LaneStatus;
import dev.headstart.core.membership.ZoneSpread;
import dev.headstart.replication.GroupId;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds and seals lanes until as many are active as {@code cluster.lanes} asks for. Pure.
 *
 * <p>Two brokers can propose one id with different voters, and two groups with one id would store
 * different chunks at the same positions. A merge keeps the greater proposal, and a broker
 * activates its own copy only once every member has saved it. A member's answer carries any greater
 * proposal or earlier activation, so only one proposal is ever activated.
 */
public final class LanePlanner {
  private static final Logger LOG = LoggerFactory.getLogger(LanePlanner.class);

  private LanePlanner() {}

  /** Returns the topology after the next step, if this broker must take one. */
  static Optional<Topology> planChange(
      ClusterView view, ClusterConfig config, Duration minStableTime) {
    Topology topology = view.topology;
    if (topology == null || !topology.restore().isServing()) {
      return Optional.empty();
    }
    List<Topology.Member> members = topology.getCurrentMembers();
    List<Integer> memberIds = members.stream().map(member -> member.address().id()).toList();
    List<Lane> active = topology.listLanes(LaneStatus.ACTIVE);
    int targetCount = config.getLaneCount(members.size());
    if (active.size() == targetCount
        || memberIds.get(0) != view.getSelfId()
        || !members.stream().allMatch(member -> isSettled(view, member, minStableTime))) {
      return Optional.empty();
    }
    if (active.size() > targetCount) {
      // Sealing lowers the capacity, unless every broker holds every lane.
      if (members.size() > topology.getReplicaCount()
          && memberIds.stream()
              .anyMatch(id -> view.findSample(id).orElseThrow().health().burstExpected())) {
        return Optional.empty();
      }
      Lane last = active.get(active.size() - 1);
      LOG.info("Sealing {}: the cluster needs {} lanes", last.getGroup(), targetCount);
      return Optional.of(topology.withLane(last.withStatus(LaneStatus.SEALED)));
    }
    // A proposal that names a removed broker stays unused.
    Optional<Lane> proposal =
        topology.listLanes(LaneStatus.PROPOSED).stream()
            .filter(lane -> memberIds.containsAll(lane.firstReplicaIds()))
            .findFirst();
    if (proposal.isEmpty()) {
      return proposeLane(view, topology, memberIds).map(topology::withLane);
    }
    Lane lane = proposal.get();
    Topology expected =
        new Topology(topology.clusterId(), List.of(), List.of(), List.of()).withLane(lane);
    if (!memberIds.stream().allMatch(id -> view.hasSaved(id, expected, view.startedAtNs))) {
      return Optional.empty();
    }
    LOG.info("Adding {} on brokers {}", lane.getGroup(), lane.firstReplicaIds());
    return Optional.of(topology.withLane(lane.withStatus(LaneStatus.ACTIVE)));
  }

  /**
   * Returns how many lanes will be added, or if negative sealed, once the brokers have been stable.
   * It is 0 while something else prevents that.
   */
  static int countPendingLanes(ClusterView view) {
    Topology topology = view.topology;
    if (topology == null
        || !topology.restore().isServing()
        || !topology.getCurrentMembers().stream()
            .allMatch(member -> isSettled(view, member, Duration.ZERO))) {
      return 0;
    }
    List<Integer> memberIds = view.brokers.stream().map(BrokerAddress::id).toList();
    int count =
        view.findSample(memberIds.get(0)).orElseThrow().targets().laneCount()
            - topology.listLanes(LaneStatus.ACTIVE).size();
    return count > 0 && proposeLane(view, topology, memberIds).isEmpty() ? 0 : count;
  }

  /** Returns a reason while the cluster lacks lanes, and has no id left for another. */
  public static List<Readiness.Reason> listReasons(ClusterView view) {
    Topology topology = view.topology;
    if (topology == null || findNextId(topology) < GroupId.LANE_ID_LIMIT) {
      return List.of();
    }
    int activeCount = topology.listLanes(LaneStatus.ACTIVE).size();
    int targetCount =
        view.findSample(view.getSelfId()).map(own -> own.targets().laneCount()).orElse(0);
    return activeCount >= targetCount
        ? List.of()
        : List.of(
            new Readiness.Reason(
                Readiness.Code.LANE_LIMIT,
                "The cluster has used all %d lane ids, so it runs %d of %d lanes, and its highest rate is lower. Only a new cluster without a restore has unused ids."
                    .formatted(GroupId.LANE_ID_LIMIT, activeCount, targetCount)));
  }

  /** A replacement first adds a broker and then drains one, which must not change the lanes. */
  private static boolean isSettled(
      ClusterView view, Topology.Member member, Duration minStableTime) {
    int brokerId = member.address().id();
    return member.state() == Topology.MemberState.ACTIVE
        && view.isReachable(brokerId)
        && view.nowNs - requireNonNull(view.peers.get(brokerId)).reachableSinceNs()
            >= minStableTime.toNanos();
  }

  private static Optional<Lane> proposeLane(
      ClusterView view, Topology topology, List<Integer> memberIds) {
    Map<Integer, Site> sites = new TreeMap<>();
    for (int brokerId : memberIds) {
      view.findSample(brokerId)
          .filter(sample -> sample.health().disk() == BrokerHealth.DiskState.WRITABLE)
          .ifPresent(sample -> sites.put(brokerId, sample.site()));
    }
    int replicaCount = topology.getReplicaCount();
    List<Integer> replicaIds = chooseReplicas(view, topology, sites);
    ClusterLayout layout = view.describeLayout();
    if (layout.computeZoneExcess(replicaIds) > 0
        && ZoneSpread.canSpread(layout.brokers(), replicaCount)) {
      // A zone's disks are full or have failed.
      return Optional.empty();
    }
    int id = findNextId(topology);
    return replicaIds.size() == replicaCount && id < GroupId.LANE_ID_LIMIT
        ? Optional.of(new Lane(id, LaneStatus.PROPOSED, replicaIds))
        : Optional.empty();
  }

  private static int findNextId(Topology topology) {
    return topology.lanes().stream().mapToInt(Lane::id).max().orElse(-1) + 1;
  }

  /**
   * Chooses the least loaded brokers, unless one of them would then have to lead two lanes while
   * another broker leads none. That happens once the first brokers hold several shards.
   */
  private static List<Integer> chooseReplicas(
      ClusterView view, Topology topology, Map<Integer, Site> sites) {
    List<Topology.Placement> unsealed =
        topology.placements().stream()
            .filter(placement -> !view.isSealed(placement.group()))
            .toList();
    ToIntFunction<Integer> load = brokerId -> InitialPlacement.countReplicas(unsealed, brokerId);
    int replicaCount = topology.getReplicaCount();
    List<Integer> replicaIds =
        InitialPlacement.chooseReplicas(sites, List.of(), replicaCount, load);
    LeaderMatching matching =
        new LeaderMatching(
            topology.listLanes(LaneStatus.ACTIVE).stream()
                .map(lane -> topology.getPlacement(lane.getGroup()).replicaIds())
                .toList());
    return matching.addGroup(replicaIds)
        ? replicaIds
        : sites.keySet().stream()
            .filter(brokerId -> !matching.isLeader(brokerId))
            .min(Comparator.comparingInt(load))
            .map(id -> InitialPlacement.chooseReplicas(sites, List.of(id), replicaCount, load))
            .orElse(replicaIds);
  }
}
