package dev.headstart.simulator.cluster;

import dev.headstart.autoscaler.pool.PoolWorker;
import dev.headstart.autoscaler.pool.ZoneSlots;
import dev.headstart.core.config.SimulationConfig;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Puts each new worker in the emptiest zone, and there on the emptiest machine. Not thread-safe.
 */
final class SimulatedPlacement {
  private static final class Zone {
    /** Is empty if each worker has its own machine. */
    final Map<String, Integer> workerCountsByMachine = new LinkedHashMap<>();

    int workerCount;
  }

  record Location(String zone, String machineId) {}

  private final Map<String, Zone> zones = new LinkedHashMap<>();

  SimulatedPlacement(SimulationConfig config) {
    for (int zoneIndex = 0; zoneIndex < config.zoneCount(); zoneIndex++) {
      Zone zone = new Zone();
      for (int index = zoneIndex;
          index < config.machineCount().orElse(0);
          index += config.zoneCount()) {
        zone.workerCountsByMachine.put("machine" + index, 0);
      }
      zones.put(config.zoneCount() == 1 ? "" : "zone" + zoneIndex, zone);
    }
  }

  Location addWorker(String workerId) {
    Map.Entry<String, Zone> emptiest =
        Collections.min(
            zones.entrySet(), Comparator.comparingInt(entry -> entry.getValue().workerCount));
    Zone zone = emptiest.getValue();
    String machineId =
        zone.workerCountsByMachine.entrySet().stream()
            .min(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey)
            .orElse(workerId);
    addCount(zone, machineId, 1);
    return new Location(emptiest.getKey(), machineId);
  }

  void removeWorker(PoolWorker worker) {
    Zone zone = zones.get(worker.zone());
    if (zone != null) {
      addCount(zone, worker.machineId(), -1);
    }
  }

  void removeMachine(String machineId) {
    zones.values().forEach(zone -> zone.workerCountsByMachine.remove(machineId));
  }

  void removeZone(String name) {
    zones.remove(name);
  }

  List<ZoneSlots> listZones(int slotCount, boolean acceptsLaunches) {
    return zones.containsKey("")
        ? List.of()
        : zones.keySet().stream()
            .map(name -> new ZoneSlots(name, slotCount, acceptsLaunches))
            .toList();
  }

  private static void addCount(Zone zone, String machineId, int addedCount) {
    zone.workerCount += addedCount;
    zone.workerCountsByMachine.computeIfPresent(machineId, (unused, count) -> count + addedCount);
  }
}
