package dev.headstart.broker.legacy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.headstart.core.Json;
import dev.headstart.core.version.ClusterVersion;
import dev.headstart.core.version.VersionRange;

/** Converts the JSON of a topology of format versions 2 and 3. */
public final class LegacyTopology {
  private LegacyTopology() {}

  /** Modifies {@code root}, unless it already has the current format. */
  public static void addMissingFields(JsonNode root) {
    for (JsonNode placement : root.path("placements")) {
      if (placement.has("recovery")) {
        migrateRecoveries((ObjectNode) placement);
      }
    }
    if (!root.has("legacy_machine_ids")) {
      migrateVersion3((ObjectNode) root);
    }
    if (!root.has("version")) {
      ((ObjectNode) root)
          .set(
              "version",
              Json.MAPPER.valueToTree(ClusterVersion.of(VersionRange.MIGRATED_DATA_VERSION)));
    }
  }

  private static void migrateVersion3(ObjectNode root) {
    root.put("legacy_machine_ids", true);
    for (JsonNode placement : root.path("placements")) {
      for (JsonNode recovery : placement.path("recoveries")) {
        ((ObjectNode) recovery).put("origin", "EARLIER_RELEASE");
      }
    }
  }

  /**
   * Version 2 has a linked list of recoveries, and saved each before any replica had its term. Only
   * those after which the group has committed an entry are known to have taken effect.
   */
  private static void migrateRecoveries(ObjectNode placement) {
    long committedTerm = placement.path("version").path("term").asLong();
    ArrayNode recoveries = placement.putArray("recoveries");
    for (JsonNode recovery = placement.path("recovery");
        recovery.path("term").asLong() > 0;
        recovery = recovery.path("previous")) {
      if (recovery.path("term").asLong() <= committedTerm) {
        recoveries.add(recovery);
      }
    }
  }
}
