package dev.headstart.broker.cluster;

import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.ByteSize;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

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

  /** Throws {@link InvalidInputException}. {@code usageById} has the reachable brokers. */
  static void requireSpace(Topology topology, int drainedId, Map<Integer, DiskUsage> usageById) {
    Map<Integer, Long> spareBytesById = new TreeMap<>();
    for (Topology.Member member : topology.members()) {
      int id = member.address().id();
      DiskUsage usage = usageById.get(id);
      if (id != drainedId && usage != null && member.state() == Topology.MemberState.ACTIVE) {
        spareBytesById.put(id, usage.spareBytes());
      }
    }
    List<Topology.Placement> largestFirst =
        topology.placements().stream()
            .filter(placement -> placement.replicaIds().contains(drainedId))
            .sorted(Comparator.comparingLong(placement -> -getBytes(placement, usageById)))
            .toList();
    for (Topology.Placement placement : largestFirst) {
      // Without another broker, the replica stays where it is.
      Map.Entry<Integer, Long> target =
          spareBytesById.entrySet().stream()
              .filter(spare -> !placement.replicaIds().contains(spare.getKey()))
              .max(Map.Entry.comparingByValue())
              .orElse(null);
      long bytes = getBytes(placement, usageById);
      if (target != null && target.getValue() < bytes) {
        throw new InvalidInputException(
            "the replicas of broker %d do not fit on the others: %s needs %s, and %s would be left above storage.min_free_disk. Add a broker or disk space, or lower the retention"
                .formatted(
                    drainedId,
                    placement.group(),
                    new ByteSize(bytes),
                    new ByteSize(Math.max(0, target.getValue()))));
      } else if (target != null) {
        spareBytesById.put(target.getKey(), target.getValue() - bytes);
      }
    }
  }

  private static long getBytes(Topology.Placement placement, Map<Integer, DiskUsage> usageById) {
    return usageById.values().stream()
        .mapToLong(usage -> usage.bytesByGroup().getOrDefault(placement.group().toString(), 0L))
        .max()
        .orElse(0);
  }
}
