package dev.headstart.broker.cluster.topology;

import static java.util.Objects.requireNonNull;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.membership.ZoneSpread;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Places new groups and added replicas. Pure. */
public final class InitialPlacement {
  private InitialPlacement() {}

  /**
   * Places the groups of a new cluster with {@link #chooseReplicas}.
   *
   * @param sites by broker id
   * @throws InvalidInputException if there are fewer machines than {@code replicaCount}
   */
  public static List<Topology.Placement> placeGroups(
      Map<Integer, Site> sites, int replicaCount, int shardCount, int laneCount) {
    Optional<String> shortage = findMachineShortage(sites, replicaCount);
    if (shortage.isPresent()) {
      throw new InvalidInputException(shortage.get());
    }
    List<Topology.Placement> placements = new ArrayList<>();
    Stream.of(
            IntStream.range(0, shardCount).mapToObj(GroupId::ofShard),
            Stream.of(GroupId.CONTROL),
            IntStream.range(0, laneCount).mapToObj(GroupId::ofLane))
        .flatMap(groups -> groups)
        .forEachOrdered(
            group ->
                placements.add(
                    new Topology.Placement(
                        group,
                        chooseReplicas(
                            sites, List.of(), replicaCount, id -> countReplicas(placements, id)),
                        EntryPosition.NONE,
                        List.of())));
    return placements;
  }

  /** Returns an error message if {@code sites} has fewer machines than {@code replicaCount}. */
  public static Optional<String> findMachineShortage(Map<Integer, Site> sites, int replicaCount) {
    if (sites.values().stream().map(Site::machineId).distinct().count() >= replicaCount) {
      return Optional.empty();
    }
    Map<Integer, String> machineIds = new TreeMap<>();
    sites.forEach((id, site) -> machineIds.put(id, site.machineId()));
    return Optional.of(
        "the brokers must run on at least %d machines, found %s. Containers on one host are one machine. Move the brokers, correct node.machine_id or cluster.replicas, or set cluster.single_machine to true for a test"
            .formatted(replicaCount, machineIds));
  }

  /**
   * Extends {@code keptIds} to at most {@code replicaCount} brokers on different machines. It
   * prefers the zones that would still hold a minority, and then the brokers with the lowest {@code
   * load}.
   *
   * @param sites the candidates and {@code keptIds}
   */
  public static List<Integer> chooseReplicas(
      Map<Integer, Site> sites,
      List<Integer> keptIds,
      int replicaCount,
      ToIntFunction<Integer> load) {
    List<Integer> replicaIds = new ArrayList<>(keptIds);
    while (replicaIds.size() < replicaCount) {
      List<Site> usedSites = replicaIds.stream().map(id -> requireNonNull(sites.get(id))).toList();
      Optional<Integer> next =
          sites.entrySet().stream()
              .filter(
                  entry ->
                      usedSites.stream()
                          .noneMatch(used -> used.machineId().equals(entry.getValue().machineId())))
              .min(
                  Comparator.comparingLong(
                          (Map.Entry<Integer, Site> entry) ->
                              rankZone(entry.getValue().zone(), usedSites, replicaCount))
                      .thenComparingInt(entry -> load.applyAsInt(entry.getKey()))
                      .thenComparing(Map.Entry::getKey))
              .map(Map.Entry::getKey);
      if (next.isEmpty()) {
        break;
      }
      replicaIds.add(next.get());
    }
    return replicaIds.stream().sorted().toList();
  }

  public static int countReplicas(List<Topology.Placement> placements, int brokerId) {
    return (int)
        placements.stream().filter(placement -> placement.replicaIds().contains(brokerId)).count();
  }

  /** A broker without a zone may give one a majority, so it ranks just before those that do. */
  private static long rankZone(@Nullable String zone, List<Site> usedSites, int replicaCount) {
    if (zone == null) {
      return 1;
    }
    long usedCount = usedSites.stream().filter(site -> zone.equals(site.zone())).count();
    return usedCount < ZoneSpread.getFaultLimit(replicaCount) ? 0 : 1 + usedCount;
  }
}
