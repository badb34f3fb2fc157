package dev.headstart.system.fault;

import dev.headstart.system.fault.ScenarioLines.Fault;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A seeded scenario in which every broker, the network, the agents and the load fail independently,
 * so their faults overlap. Only one broker ever loses data, and only one has a wrong clock, which
 * are the limits of the promises.
 */
final class RandomScenario {
  private static final long FIRST_FAULT_MS = 30_000;
  private static final long LAST_FAULT_MS = 270_000;
  private static final String HEADER =
      """
      set storage.retention=10m
      set storage.shared_dispatch_rate=100/s
      set storage.segment_size=1MiB
      set replication.snapshot_interval=3s
      set replication.replace_after=10s
      0 load window overlapping-faults safety
      1 load send_goal m1
      10 load ramp 0.7 10
      """;
  private static final String FOOTER =
      """
      290 broker* start
      290 load ramp 0.0667 0
      340 load check_times
      340 load end
      """;

  private final SplittableRandom random;
  private final int brokerCount;
  private final ScenarioLines lines;

  RandomScenario(long seed, int brokerCount) {
    random = new SplittableRandom(seed);
    this.brokerCount = brokerCount;
    lines = new ScenarioLines(random, FIRST_FAULT_MS, LAST_FAULT_MS);
  }

  String generateText() {
    int dataLossBroker = random.nextInt(brokerCount);
    List<Fault> networkFaults = new ArrayList<>();
    List<Fault> loadChanges =
        new ArrayList<>(
            List.of(
                new Fault("ramp 1.5 0", "ramp 0.7 0"),
                new Fault("ramp 0.1 0", "ramp 0.7 0"),
                new Fault("send_goal m1", "send_goal m2"),
                new Fault("inject_text fault:THROW", "inject_text fault:NAN")));
    for (int broker = 0; broker < brokerCount; broker++) {
      String node = "broker" + broker;
      addBrokerFaults(node, broker == dataLossBroker);
      for (String action : List.of("partition ", "drop_packets_from ", "drop_packets_to ")) {
        networkFaults.add(new Fault(action + node, "heal"));
        networkFaults.add(
            new Fault(action + node + " broker" + (broker + 1) % brokerCount, "heal"));
      }
      loadChanges.add(new Fault("move_hot_shard " + broker, "send_goal m1"));
    }
    lines.addFaults("external", 20_000, networkFaults);
    lines.addFaults("load", 8000, loadChanges);
    lines.addFaults(
        "broker" + random.nextInt(brokerCount),
        10_000,
        List.of(
            new Fault("step_clock +3600", "step_clock -3600"),
            new Fault("step_clock -3600", "step_clock +3600")));
    lines.addFaults(
        "agent0",
        60_000,
        List.of(new Fault("kill", "start"), new Fault("kill_workers 1", "start")));
    lines.addFaults(
        "agent[12]",
        30_000,
        List.of(new Fault("freeze", "unfreeze"), new Fault("freeze_workers 1", "unfreeze")));
    return lines.formatLines(HEADER, FOOTER);
  }

  private void addBrokerFaults(String node, boolean mayLoseData) {
    List<Fault> faults =
        new ArrayList<>(
            List.of(
                new Fault("kill", "start"),
                new Fault("restart", "start"),
                new Fault("drop_unsynced_writes", "start"),
                new Fault("drop_unsynced_writes,start", "drop_unsynced_writes,start"),
                new Fault("freeze", "unfreeze"),
                new Fault("fill_disk 0", "free_disk,start"),
                new Fault("fill_disk 0", "kill,free_disk,start"),
                new Fault("fail_disk", "repair_disk,start"),
                new Fault("limit_descriptors -20", "restore_descriptors,start"),
                new Fault("limit_descriptors 1", "restore_descriptors,start")));
    if (mayLoseData) {
      lines.addActions(FIRST_FAULT_MS - 5000, node, "freeze,copy_data,unfreeze");
      for (String action : List.of("delete_data", "restore_data")) {
        faults.add(new Fault("kill," + action, "start"));
        faults.add(new Fault("kill," + action + ",start", "kill,start"));
      }
    }
    lines.addFaults(node, 15_000, faults);
  }
}
