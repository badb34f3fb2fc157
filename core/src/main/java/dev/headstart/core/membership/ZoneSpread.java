package dev.headstart.core.membership;

import dev.headstart.core.membership.ClusterLayout.BrokerView;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Judges how a group's replicas are spread over zones. Pure. A null zone is that of a broker
 * without {@code node.zone}, which may be in any zone.
 */
public final class ZoneSpread {
  private ZoneSpread() {}

  /** Returns how many of {@code replicaCount} replicas may fail while a majority remains. */
  public static int getFaultLimit(int replicaCount) {
    return (replicaCount - 1) / 2;
  }

  /** Returns how many replicas one zone may hold beyond a minority; 0 if no zone has a majority. */
  public static int computeExcess(List<@Nullable String> zones) {
    int largestCount =
        zones.stream()
            .filter(Objects::nonNull)
            .mapToInt(zone -> Collections.frequency(zones, zone))
            .max()
            .orElse(0);
    return Math.max(
        0, largestCount + Collections.frequency(zones, null) - getFaultLimit(zones.size()));
  }

  /** True if {@code brokers} can hold {@code replicaCount} replicas with no majority in a zone. */
  public static boolean canSpread(Collection<BrokerView> brokers, int replicaCount) {
    Map<String, Set<String>> machinesByZone = new HashMap<>();
    for (BrokerView broker : brokers) {
      if (broker.zone() != null) {
        machinesByZone
            .computeIfAbsent(broker.zone(), zone -> new HashSet<>())
            .add(Objects.requireNonNullElse(broker.machineId(), "broker " + broker.id()));
      }
    }
    return machinesByZone.values().stream()
            .mapToInt(machines -> Math.min(machines.size(), getFaultLimit(replicaCount)))
            .sum()
        >= replicaCount;
  }
}
