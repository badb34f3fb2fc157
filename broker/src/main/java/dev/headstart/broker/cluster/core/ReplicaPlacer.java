package dev.headstart.broker.cluster.core;

import static java.util.Objects.requireNonNull;

import dev.headstart.broker.cluster.topology.InitialPlacement;
import dev.headstart.broker.cluster.topology.Site;
import dev.headstart.core.membership.ClusterLayout;
import dev.headstart.core.membership.ClusterLayout.BrokerView;
import dev.headstart.core.membership.ClusterLayout.GroupView;
import dev.headstart.core.membership.ZoneSpread;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Chooses the brokers that receive or give up a group's replicas. Pure. */
final class ReplicaPlacer {
  private final ClusterView view;
  private final ClusterLayout layout;
  private final Map<Integer, Integer> replicaCountsById = new HashMap<>();

  ReplicaPlacer(ClusterView view, ClusterLayout layout) {
    this.view = view;
    this.layout = layout;
  }

  /** Returns the best broker to take over the replica on {@code from}. */
  Optional<BrokerView> findHost(GroupView group, BrokerView from) {
    return layout.brokers().stream()
        .filter(broker -> canHost(group, from, broker))
        .min(
            Comparator.comparingInt((BrokerView to) -> computeExcessChange(group, from, to))
                .thenComparing(this::hasStalled)
                .thenComparingInt(this::countReplicas)
                .thenComparingInt(to -> group.sealed() ? layout.getGroupsOn(to.id()).size() : 0));
  }

  /**
   * True if {@code target} can take over the replica on {@code from} without sharing a machine, and
   * without giving a zone a majority that none had. Five voters replace one failed replica although
   * a second has failed.
   */
  boolean canHost(GroupView group, BrokerView from, BrokerView target) {
    List<BrokerView> others = getHosts(group).filter(host -> host.id() != from.id()).toList();
    List<BrokerView> caughtUp = others.stream().filter(host -> isCaughtUp(group, host)).toList();
    int failureLimit =
        isCaughtUp(group, from) ? 0 : ZoneSpread.getFaultLimit(group.replicas().size()) - 1;
    return others.size() - caughtUp.size() <= failureLimit
        && canJoin(group, caughtUp, target)
        && others.stream().noneMatch(host -> Objects.equals(host.machineId(), target.machineId()))
        && keepsZonesSpread(group, replaceId(group, from, target));
  }

  /** Returns by how much the move would raise {@link ZoneSpread#computeExcess}. */
  int computeExcessChange(GroupView group, BrokerView from, BrokerView to) {
    return layout.computeZoneExcess(replaceId(group, from, to))
        - layout.computeZoneExcess(group.getReplicaIds());
  }

  /** Returns the brokers that bring {@code group} up to {@code replicaCount}, or none. */
  List<Integer> chooseAddedIds(GroupView group, int replicaCount) {
    List<BrokerView> hosts = getHosts(group).toList();
    if (!hosts.stream().allMatch(host -> isCaughtUp(group, host))) {
      return List.of();
    }
    Map<Integer, Site> sites = new HashMap<>();
    Stream.concat(
            hosts.stream(),
            layout.brokers().stream()
                .filter(broker -> canJoin(group, hosts, broker) && !hasStalled(broker)))
        .forEach(broker -> sites.put(broker.id(), view.findSite(broker.id()).orElseThrow()));
    List<Integer> newIds =
        InitialPlacement.chooseReplicas(
            sites, group.getReplicaIds(), replicaCount, this::countReplicas);
    return newIds.size() == replicaCount && keepsZonesSpread(group, newIds)
        ? newIds.stream().filter(id -> !group.getReplicaIds().contains(id)).toList()
        : List.of();
  }

  /**
   * Returns the followers without which {@code group} has {@code replicaCount} replicas, or none.
   */
  List<Integer> chooseRemovedIds(GroupView group, int replicaCount) {
    Map<Integer, Site> sites = new HashMap<>();
    getHosts(group)
        .filter(host -> isCaughtUp(group, host))
        .forEach(host -> sites.put(host.id(), view.findSite(host.id()).orElseThrow()));
    Integer leaderId = group.leaderId();
    if (leaderId == null || !sites.containsKey(leaderId)) {
      return List.of();
    }
    List<Integer> newIds =
        InitialPlacement.chooseReplicas(
            sites,
            List.of(leaderId),
            replicaCount,
            id ->
                layout.findBroker(id).orElseThrow().draining()
                    ? Integer.MAX_VALUE
                    : countReplicas(id));
    return newIds.size() == replicaCount && keepsZonesSpread(group, newIds)
        ? group.getReplicaIds().stream().filter(id -> !newIds.contains(id)).toList()
        : List.of();
  }

  /** Omits the sealed lanes, which carry no writes and expire. */
  int countReplicas(BrokerView broker) {
    return countReplicas(broker.id());
  }

  boolean hasStalled(BrokerView target) {
    return view.peers.values().stream()
        .anyMatch(
            peer ->
                peer.isReachable(view.nowNs) && peer.response().stalledIds().contains(target.id()));
  }

  Stream<BrokerView> getHosts(GroupView group) {
    return group.getReplicaIds().stream().flatMap(id -> layout.findBroker(id).stream());
  }

  static boolean isCaughtUp(GroupView group, BrokerView broker) {
    return group.replicas().stream()
        .anyMatch(replica -> replica.brokerId() == broker.id() && replica.problem() == null);
  }

  private int countReplicas(int brokerId) {
    return replicaCountsById.computeIfAbsent(
        brokerId,
        unused ->
            (int) layout.getGroupsOn(brokerId).stream().filter(group -> !group.sealed()).count());
  }

  private boolean canJoin(GroupView group, List<BrokerView> peers, BrokerView target) {
    return view.findSample(target.id())
            .filter(sample -> sample.health().disk() == BrokerHealth.DiskState.WRITABLE)
            .isPresent()
        && !target.draining()
        && !group.getReplicaIds().contains(target.id())
        && peers.stream()
            .allMatch(
                peer ->
                    requireNonNull(view.peers.get(target.id()))
                        .response()
                        .reachableIds()
                        .contains(peer.id()));
  }

  private boolean keepsZonesSpread(GroupView group, List<Integer> newIds) {
    return layout.computeZoneExcess(newIds) == 0
        || layout.computeZoneExcess(group.getReplicaIds()) > 0;
  }

  private static List<Integer> replaceId(GroupView group, BrokerView from, BrokerView to) {
    return group.getReplicaIds().stream().map(id -> id == from.id() ? to.id() : id).toList();
  }
}
