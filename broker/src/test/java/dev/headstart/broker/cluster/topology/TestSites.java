package dev.headstart.broker.cluster.topology;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Places groups on brokers without zones. */
public final class TestSites {
  private TestSites() {}

  public static List<Topology.Placement> placeGroups(
      Map<Integer, String> machineIds, int shardCount, int laneCount) {
    Map<Integer, Site> sites = new TreeMap<>();
    machineIds.forEach((id, machineId) -> sites.put(id, new Site(machineId, null)));
    return InitialPlacement.placeGroups(sites, 3, shardCount, laneCount);
  }
}
