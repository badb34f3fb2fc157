package dev.headstart.system.fault;

import dev.headstart.system.fault.ScenarioLines.Fault;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A seeded scenario with every {@link Feature}, for brokers and six agents in three zones. The
 * nodes are upgraded in random order. Then whole zones and single brokers fail at the same time,
 * and backups are taken. Only one broker ever loses data.
 */
final class FeatureScenario {
  private static final int ZONE_COUNT = 3;
  private static final int AGENT_COUNT = 6;
  private static final long UPGRADE_END_MS = 55_000;
  private static final long FIRST_FAULT_MS = 70_000;
  private static final long LAST_FAULT_MS = 190_000;
  private static final String HEADER =
      """
      # Needs ZONE_COUNT=3 AGENT_COUNT=6 TLS=1. PREVIOUS_HEADSTART may name release 0.5 or later.
      set node.warm_up=false
      set storage.retention=30m
      set storage.shared_dispatch_rate=100/s
      set storage.segment_size=1MiB
      set replication.snapshot_interval=3s
      set replication.replace_after=10s
      set replication.rebalance_after=5s
      set agent.cold_start_delay=3s
      set agent.resume_delay=1s
      set agent.stop_timeout=5s
      set autoscaler.cold_start=5s
      set autoscaler.resume=1s
      set series.tags=[team,seat]
      set tenants={first: {match_prefix: m1}, second: {match_prefix: m2, ceiling: 800/s}}
      0 load enable binary plain tags tenants corrections
      0 load permit_unsupported_keys
      0 load window upgrade safety
      1 load send_goal m1
      2 load ramp 0.5 5
      4 [ab]* upgrade
      58 load finalize
      70 load window overlapping-faults safety
      """;
  private static final String FOOTER =
      """
      210 [ab]* start
      210 load ramp 0.0667 0
      230 load check_times
      230 load end
      """;

  private final SplittableRandom random;
  private final int brokerCount;
  private final ScenarioLines lines;

  FeatureScenario(long seed, int brokerCount) {
    random = new SplittableRandom(seed);
    this.brokerCount = brokerCount;
    lines = new ScenarioLines(random, FIRST_FAULT_MS, LAST_FAULT_MS);
  }

  String generateText() {
    addUpgrade();
    int dataLossBroker = random.nextInt(brokerCount);
    lines.addActions(FIRST_FAULT_MS - 2000, "broker" + dataLossBroker, "freeze,copy_data,unfreeze");
    List<Fault> networkFaults = new ArrayList<>();
    for (int broker = 0; broker < brokerCount; broker++) {
      List<Fault> faults =
          new ArrayList<>(
              List.of(
                  new Fault("kill", "start"),
                  new Fault("restart", "start"),
                  new Fault("freeze", "unfreeze"),
                  new Fault("drop_unsynced_writes", "start"),
                  new Fault("limit_cpu", "restore_cpu")));
      if (broker == dataLossBroker) {
        faults =
            List.of(
                new Fault("kill,delete_data", "start"), new Fault("kill,restore_data", "start"));
      }
      lines.addFaults(
          "broker" + broker, broker == dataLossBroker ? 25_000 : 12_000L * brokerCount, faults);
      for (String action : List.of("partition", "drop_packets_from", "drop_packets_to")) {
        networkFaults.add(new Fault(action + " broker" + broker, "heal"));
      }
    }
    for (int zone = 0; zone < ZONE_COUNT; zone++) {
      networkFaults.add(new Fault("partition_zone " + zone, "heal"));
      networkFaults.add(new Fault("partition_zone " + zone, "heal"));
    }
    lines.addFaults("external", 12_000, networkFaults);
    addZoneLoss();
    lines.addFaults(
        "load",
        6000,
        List.of(
            new Fault("ramp 1.5 0", "ramp 0.5 0"),
            new Fault("ramp 0.1 0", "ramp 0.5 0"),
            new Fault("move_hot_shard " + random.nextInt(brokerCount), "send_goal m2"),
            new Fault("inject_text fault:THROW", "inject_text fault:NAN")));
    lines.addActions(random.nextLong(120_000, LAST_FAULT_MS), "load", "backup");
    return lines.formatLines(HEADER, FOOTER);
  }

  private void addUpgrade() {
    List<String> nodes = new ArrayList<>();
    IntStream.range(0, brokerCount).forEach(index -> nodes.add("broker" + index));
    IntStream.range(0, AGENT_COUNT).forEach(index -> nodes.add("agent" + index));
    long stepMs = (UPGRADE_END_MS - 5000) / nodes.size();
    for (long timeMs = 5000; !nodes.isEmpty(); timeMs += stepMs) {
      String node = nodes.remove(random.nextInt(nodes.size()));
      lines.addActions(timeMs, node, random.nextBoolean() ? "restart" : "kill,start");
    }
  }

  /** Kills every broker and agent of one zone. */
  private void addZoneLoss() {
    int zone = random.nextInt(ZONE_COUNT);
    long timeMs = random.nextLong(FIRST_FAULT_MS, LAST_FAULT_MS - 20_000);
    for (int index = zone; index < Math.max(brokerCount, AGENT_COUNT); index += ZONE_COUNT) {
      lines.addActions(timeMs, "[ab]*[a-z]" + index, "kill");
      lines.addActions(timeMs + 20_000, "[ab]*[a-z]" + index, "start");
    }
  }
}
