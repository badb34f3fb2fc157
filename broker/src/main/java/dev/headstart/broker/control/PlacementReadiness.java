package dev.headstart.broker.control;

import dev.headstart.core.control.Readiness;
import dev.headstart.core.membership.ClusterLayout;
import dev.headstart.core.membership.ClusterLayout.BrokerView;
import dev.headstart.core.membership.ClusterLayout.GroupView;
import dev.headstart.core.membership.ZoneSpread;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the groups whose replicas are not placed as {@code node.zone} and {@code cluster.replicas}
 * require. Pure.
 */
final class PlacementReadiness {
  private PlacementReadiness() {}

  static List<Readiness.Reason> listReasons(ClusterLayout layout) {
    return Stream.concat(
            listZoneProblems(layout).stream()
                .map(message -> new Readiness.Reason(Readiness.Code.ZONE_MAJORITY, message)),
            findCountProblem(layout).stream()
                .map(message -> new Readiness.Reason(Readiness.Code.REPLICA_COUNT, message)))
        .toList();
  }

  private static List<String> listZoneProblems(ClusterLayout layout) {
    if (layout.brokers().stream().allMatch(broker -> broker.zone() == null)) {
      return List.of();
    }
    List<String> messages = new ArrayList<>();
    List<Integer> unzonedIds =
        layout.brokers().stream()
            .filter(broker -> broker.zone() == null)
            .map(BrokerView::id)
            .toList();
    if (!unzonedIds.isEmpty()) {
      messages.add(
          "Brokers %s have no node.zone, so one zone may hold a majority of their groups."
              .formatted(unzonedIds));
    }
    Map<String, List<GroupView>> groupsByZone = new TreeMap<>();
    for (GroupView group : layout.groups()) {
      List<@Nullable String> zones = layout.listZones(group.getReplicaIds());
      zones.stream()
          .filter(Objects::nonNull)
          .filter(zone -> 2 * Collections.frequency(zones, zone) > zones.size())
          .findAny()
          .ifPresent(
              zone -> groupsByZone.computeIfAbsent(zone, unused -> new ArrayList<>()).add(group));
    }
    groupsByZone.forEach(
        (zone, groups) ->
            messages.add(
                "Zone %s holds a majority of %s, so its loss would stop them and can lose acknowledged messages. %s"
                    .formatted(
                        zone, joinNames(groups), describeZoneRemedy(layout, groups, unzonedIds))));
    return messages;
  }

  private static Optional<String> findCountProblem(ClusterLayout layout) {
    List<Integer> counts = layout.listConfiguredReplicaCounts();
    if (counts.size() != 1) {
      return counts.isEmpty()
          ? Optional.empty()
          : Optional.of(
              "The brokers differ in cluster.replicas, so the groups keep their replicas.");
    }
    int count = counts.get(0);
    List<GroupView> groups =
        layout.groups().stream().filter(group -> group.replicas().size() != count).toList();
    return groups.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "cluster.replicas is %d, but the count is %d for %s. %s"
                .formatted(
                    count,
                    groups.get(0).replicas().size(),
                    joinNames(groups),
                    describeRemedy(layout, count)));
  }

  /** No replica moves for its zone while one of its group's brokers has none. */
  private static String describeZoneRemedy(
      ClusterLayout layout, List<GroupView> groups, List<Integer> unzonedIds) {
    return groups.stream()
            .allMatch(group -> Collections.disjoint(group.getReplicaIds(), unzonedIds))
        ? describeRemedy(layout, groups.get(0).replicas().size())
        : "First restart brokers %s with a node.zone.".formatted(unzonedIds);
  }

  private static String describeRemedy(ClusterLayout layout, int replicaCount) {
    List<BrokerView> usable =
        layout.brokers().stream()
            .filter(broker -> broker.reachable() && !broker.draining())
            .toList();
    if (usable.stream().map(BrokerView::machineId).distinct().count() < replicaCount) {
      return "That needs running brokers on %d machines.".formatted(replicaCount);
    }
    return usable.stream().anyMatch(broker -> broker.zone() != null)
            && !ZoneSpread.canSpread(usable, replicaCount)
        ? "The zones have too few running brokers for %d replicas with at most %d in each; start or add brokers in other zones."
            .formatted(replicaCount, ZoneSpread.getFaultLimit(replicaCount))
        : "Replicas move by themselves; see 'headstart brokers wait'.";
  }

  private static String joinNames(List<GroupView> groups) {
    return groups.stream().map(GroupView::name).collect(Collectors.joining(", "));
  }
}
