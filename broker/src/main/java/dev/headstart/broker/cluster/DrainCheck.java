package dev.headstart.broker.cluster;

import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.ByteSize;
import dev.headstart.core.membership.ZoneSpread;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a drain whose replicas would not fit on the other brokers. With lanes each broker holds a
 * share of the messages, so every removal adds to the others' disks. Pure.
 */
final class DrainCheck {
  /**
   * One broker's disk.
   *
   * @param spareBytes the free space above {@code storage.min_free_disk}
   * @param bytesByGroup the size of each replica, by its group's name
   */
  record DiskUsage(long spareBytes, Map<String, Long> bytesByGroup) {}

  private DrainCheck() {}

  /**
   * Throws {@link InvalidInputException}. The replicas that other drains have yet to move count
   * too. {@code usageById} has the reachable brokers.
   */
  static void requireSpace(Topology topology, int drainedId, Map<Integer, DiskUsage> usageById) {
    Map<Integer, Long> spareBytesById = new TreeMap<>();
    Set<Integer> leavingIds = new TreeSet<>(Set.of(drainedId));
    for (Topology.Member member : topology.members()) {
      int id = member.address().id();
      DiskUsage usage = usageById.get(id);
      if (member.state() != Topology.MemberState.ACTIVE) {
        leavingIds.add(id);
      } else if (id != drainedId && usage != null) {
        spareBytesById.put(id, usage.spareBytes());
      }
    }
    List<Topology.Placement> largestFirst =
        topology.placements().stream()
            .sorted(Comparator.comparingLong(placement -> -getBytes(placement, usageById)))
            .toList();
    for (Topology.Placement placement : largestFirst) {
      List<Integer> replicaIds = new ArrayList<>(placement.replicaIds());
      long bytes = getBytes(placement, usageById);
      for (int leavingId : placement.replicaIds().stream().filter(leavingIds::contains).toList()) {
        // Without another broker, the replica stays where it is.
        Map.Entry<Integer, Long> target =
            spareBytesById.entrySet().stream()
                .filter(spare -> !replicaIds.contains(spare.getKey()))
                .filter(spare -> keepsZonesSpread(topology, replicaIds, leavingId, spare.getKey()))
                .max(Map.Entry.comparingByValue())
                .orElse(null);
        if (target != null && target.getValue() < bytes) {
          throw new InvalidInputException(
              "the replicas of broker %d do not fit on the others: %s needs %s, and %s would be left above storage.min_free_disk. Add a broker or disk space, or lower the retention"
                  .formatted(
                      drainedId,
                      placement.group(),
                      new ByteSize(bytes),
                      new ByteSize(Math.max(0, target.getValue()))));
        } else if (target != null) {
          target.setValue(target.getValue() - bytes);
          replicaIds.set(replicaIds.indexOf(leavingId), target.getKey());
        }
      }
    }
  }

  private static boolean keepsZonesSpread(
      Topology topology, List<Integer> replicaIds, int fromId, int toId) {
    return computeZoneExcess(topology, replicaIds.stream()) > 0
        || computeZoneExcess(topology, replicaIds.stream().map(id -> id == fromId ? toId : id))
            == 0;
  }

  private static int computeZoneExcess(Topology topology, Stream<Integer> replicaIds) {
    List<@Nullable String> zones = new ArrayList<>();
    replicaIds.forEach(
        id -> zones.add(topology.findMember(id).map(Topology.Member::zone).orElse(null)));
    return ZoneSpread.computeExcess(zones);
  }

  private static long getBytes(Topology.Placement placement, Map<Integer, DiskUsage> usageById) {
    return usageById.values().stream()
        .mapToLong(usage -> usage.bytesByGroup().getOrDefault(placement.group().toString(), 0L))
        .max()
        .orElse(0);
  }
}
