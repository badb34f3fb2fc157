package dev.headstart.broker.cluster.topology;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Places the groups of a new cluster. Pure. */
public final class InitialPlacement {
  private InitialPlacement() {}

  /**
   * Gives each group the three least loaded brokers that are on different machines.
   *
   * @param machineIds each broker's machine, by broker id
   * @throws InvalidInputException if there are fewer than three machines
   */
  public static List<Topology.Placement> placeGroups(
      Map<Integer, String> machineIds, int shardCount, int laneCount) {
    if (Set.copyOf(machineIds.values()).size() < ClusterConfig.REPLICA_COUNT) {
      throw new InvalidInputException(
          "the brokers must run on at least 3 machines, found "
              + machineIds
              + ". Containers on one host are one machine. Move the brokers, correct node.machine_id, or set cluster.single_machine to true for a test");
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
                        chooseReplicas(machineIds, placements),
                        EntryPosition.NONE,
                        List.of())));
    return placements;
  }

  /** Returns up to three brokers on different machines that have the fewest of {@code placed}. */
  public static List<Integer> chooseReplicas(
      Map<Integer, String> machineIds, List<Topology.Placement> placed) {
    Comparator<Integer> byLoad =
        Comparator.comparingLong(
                (Integer id) ->
                    placed.stream()
                        .filter(placement -> placement.replicaIds().contains(id))
                        .count())
            .thenComparingInt(id -> id);
    Set<String> usedMachines = new HashSet<>();
    List<Integer> replicaIds = new ArrayList<>();
    for (int id : machineIds.keySet().stream().sorted(byLoad).toList()) {
      if (replicaIds.size() < ClusterConfig.REPLICA_COUNT && usedMachines.add(machineIds.get(id))) {
        replicaIds.add(id);
      }
    }
    return replicaIds.stream().sorted().toList();
  }
}
