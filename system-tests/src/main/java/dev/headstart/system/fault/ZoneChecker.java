package dev.headstart.system.fault;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Checks the placement and the reserve of a cluster that was formed in three zones. Thread-safe.
 */
final class ZoneChecker {
  private static final long POLL_INTERVAL_MS = 1000;
  private static final long TIMEOUT_MS = 2000;

  /** docs/guarantees.md allows this for the noise of measured rates. */
  private static final double MIN_COVERED_SHARE = 0.975;

  /** The time that the readiness may take to report a missing reserve. */
  private static final long MAX_UNREPORTED_MS = 10_000;

  /** Without a controller, the readiness says that the fleet's figures are not current. */
  private static final Set<String> EXPLAINING_REASONS = Set.of("zone_reserve", "no_controller");

  private final Violations violations;
  private final Map<Integer, Long> unreportedMsByBroker = new ConcurrentHashMap<>();
  private final Map<Integer, Long> sampleTimeMsByBroker = new ConcurrentHashMap<>();

  ZoneChecker(Violations violations) {
    this.violations = violations;
  }

  /** Runs until the thread is interrupted. */
  void pollLayouts(BrokerPool brokers) throws InterruptedException {
    for (int pollCount = 0; ; pollCount++) {
      int broker = brokers.chooseBroker(pollCount);
      checkLayout(brokers.sendRequest(broker, "GET", "/v1/admin/cluster", null, TIMEOUT_MS).body());
      Thread.sleep(POLL_INTERVAL_MS);
    }
  }

  void checkLayout(JsonNode layout) {
    Map<Integer, String> zonesByBroker = new HashMap<>();
    for (JsonNode broker : layout.path("brokers")) {
      if (broker.hasNonNull("zone")) {
        zonesByBroker.put(broker.path("id").asInt(), broker.path("zone").asText());
      }
    }
    for (JsonNode group : layout.path("groups")) {
      List<String> zones =
          group
              .path("replicas")
              .valueStream()
              .map(replica -> zonesByBroker.getOrDefault(replica.path("broker_id").asInt(), ""))
              .toList();
      if (zones.stream()
          .anyMatch(
              zone -> !zone.isEmpty() && 2 * Collections.frequency(zones, zone) > zones.size())) {
        violations.addViolation(Promise.ZONE_TOLERANCE, "the zones are " + zones + ": " + group);
      }
    }
  }

  /** One thread calls this for each {@code broker}. */
  void checkStatus(int broker, JsonNode status, long nowMs) {
    JsonNode fleet = status.path("fleet");
    DoubleSummaryStatistics capacities =
        fleet
            .path("zones")
            .valueStream()
            .mapToDouble(zone -> zone.path("reserve_capacity").asDouble())
            .summaryStatistics();
    boolean isUnreported =
        capacities.getCount() > 0
            && fleet.path("reserve_complete").asBoolean()
            && capacities.getSum() - capacities.getMax()
                < MIN_COVERED_SHARE * fleet.path("planned_peak").asDouble()
            && status.at("/readiness/reasons").findValuesAsText("code").stream()
                .noneMatch(EXPLAINING_REASONS::contains);
    // The time in which a broker gave no answer does not count.
    long elapsedMs =
        Math.min(POLL_INTERVAL_MS, nowMs - sampleTimeMsByBroker.getOrDefault(broker, nowMs));
    sampleTimeMsByBroker.put(broker, nowMs);
    if (!isUnreported) {
      unreportedMsByBroker.remove(broker);
    } else if (unreportedMsByBroker.merge(broker, elapsedMs, Long::sum) > MAX_UNREPORTED_MS) {
      violations.addViolation(
          Promise.ZONE_TOLERANCE,
          "at " + nowMs + " ms, " + status.path("readiness") + ": " + fleet);
    }
  }
}
