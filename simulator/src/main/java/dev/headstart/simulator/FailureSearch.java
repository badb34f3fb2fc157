package dev.headstart.simulator;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.report.ContractWindow;
import dev.headstart.report.GroundTruth;
import dev.headstart.report.Report;
import dev.headstart.simulator.traffic.Workload;
import dev.headstart.workload.generator.SearchNight;
import dev.headstart.workload.generator.SearchOptions;
import dev.headstart.workload.generator.TracePlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Searches for bursts that miss the contract, on seeded nights and faults of the warm tiers. */
public final class FailureSearch {
  // A window that fails this long after a peak is attributed to the next burst.
  private static final long RECOVERY_MS = 60_000;
  private static final String THREE_TIERS =
      "[{name: a, kind: frozen, resume: 1s, price: 0.35},"
          + " {name: b, kind: hibernated, resume: 10s, price: 0.1},"
          + " {name: c, kind: stopped, resume: 36s, price: 0.01}]";

  private record PoolVariant(String name, Map<String, String> settings) {}

  private static final List<PoolVariant> POOL_VARIANTS =
      List.of(
          new PoolVariant("configured", Map.of()),
          new PoolVariant("three_tiers", Map.of("warm_pool.tiers", THREE_TIERS)),
          new PoolVariant("configured", Map.of()),
          new PoolVariant("failing_resumes", Map.of("simulation.resume_failure_share", "0.02")),
          new PoolVariant("configured", Map.of()),
          new PoolVariant(
              "lost_machine", Map.of("simulation", "{machine_count: 40, machine_failure: 500s}")),
          new PoolVariant("uneven_workers", Map.of("simulation.rate_spread", "1.7")));

  /**
   * The verdict on one burst and the time since the previous one.
   *
   * @param properties what the seed drew, as key=value pairs
   * @param failedWindows empty if the contract held
   */
  public record BurstResult(
      long seed, List<String> properties, List<ContractWindow> failedWindows) {}

  private FailureSearch() {}

  /** Simulates the night of {@code seed}, and returns one result for each of its bursts. */
  public static List<BurstResult> runNight(
      long seed, SearchOptions options, HeadstartConfig config) {
    PoolVariant pool = POOL_VARIANTS.get(Math.floorMod(seed, POOL_VARIANTS.size()));
    HeadstartConfig varied = config;
    for (Map.Entry<String, String> setting : pool.settings().entrySet()) {
      varied = varied.with(setting.getKey(), setting.getValue());
    }
    SearchNight night = new SearchNight(seed, options);
    TracePlan plan = night.createPlan();
    Report report =
        Simulator.createReport(Workload.fromPlan(plan, 1), Trial.ofConfiguredPolicy(varied));
    List<GroundTruth.Burst> bursts = plan.getTruth().bursts();
    List<ContractWindow> remaining = new ArrayList<>(report.listFailedWindows());
    List<BurstResult> results = new ArrayList<>();
    for (int index = 0; index < bursts.size(); index++) {
      long endMs =
          index == bursts.size() - 1 ? Long.MAX_VALUE : bursts.get(index).peakMs() + RECOVERY_MS;
      List<ContractWindow> failed =
          remaining.stream().filter(window -> window.startS() * 1000L < endMs).toList();
      remaining.removeAll(failed);
      List<String> properties = new ArrayList<>(night.describeBurst(index));
      properties.add("pool=" + pool.name());
      results.add(new BurstResult(seed, properties, failed));
    }
    return results;
  }
}
