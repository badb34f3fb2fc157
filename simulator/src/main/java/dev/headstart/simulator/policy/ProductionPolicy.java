package dev.headstart.simulator.policy;

import dev.headstart.autoscaler.Autoscaler;
import dev.headstart.autoscaler.AutoscalerState;
import dev.headstart.autoscaler.Decision;
import dev.headstart.autoscaler.FleetSizing;
import dev.headstart.autoscaler.Observation;
import dev.headstart.autoscaler.RuntimeSettings;
import dev.headstart.autoscaler.feedback.WorkerThroughput;
import dev.headstart.autoscaler.function.FunctionDirective;
import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.Tenants;
import dev.headstart.simulator.cluster.ClusterMetrics;
import dev.headstart.simulator.cluster.ScalingPolicy;
import dev.headstart.simulator.cluster.SimulatedFleet;
import dev.headstart.simulator.traffic.Interval;
import dev.headstart.workload.Names;
import dev.headstart.workload.trace.EventLine;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The production {@link Autoscaler}, given the observations that the live controller gives it. */
final class ProductionPolicy implements ScalingPolicy {
  /**
   * A parameter's name is its key in the autoscaler section, with {@code _s} after a duration's.
   */
  static final List<Parameter> SIGNAL_PARAMETERS =
      List.of(
          Parameter.ofRange("alert_hedge", 0, 2, 0.02),
          Parameter.ofValues("headroom", 0.05, 0.1, 0.2),
          Parameter.ofValues("reserve_headroom", 0, 0.05, 0.15),
          Parameter.ofValues("standing_hedge", 0, 0.1, 0.3, 1));

  static List<Parameter> listFeedbackParameters(PolicyContext context) {
    double[] fleetCaps =
        ReplicaPolicy.FLEET_CAP.candidates().stream()
            .filter(share -> share <= 1)
            .mapToDouble(share -> Math.ceil(share * context.countPeakWorkers()))
            .toArray();
    return List.of(
        context.createMinWorkersParameter(),
        Parameter.ofValues("max_workers", fleetCaps),
        Parameter.ofValues("reserve_headroom", 0, 0.05, 0.15),
        Parameter.ofValues("headroom", 0.02, 0.1, 0.5, 2),
        Parameter.ofValues("min_ramp_s", 5, 10, 20),
        Parameter.ofValues("standing_hedge", 0, 0.5));
  }

  private final Tenants tenants;
  private final Autoscaler autoscaler;
  private final FleetSizing sizing;

  private double unreportedBusyMs;
  private double unreportedMessageCount;
  private double unreportedTextBytes;

  ProductionPolicy(PolicyContext context, AutoscalerConfig.Policy mode) {
    HeadstartConfig config = context.config().with("autoscaler.policy", Names.formatName(mode));
    // The minimum is clamped, and applied before the maximum, so that each step is a valid
    // configuration.
    Map<String, Double> values = new TreeMap<>(context.values()).descendingMap();
    values.put(
        "min_workers",
        Math.min(
            values.getOrDefault("min_workers", (double) config.autoscaler().minWorkers()),
            values.getOrDefault("max_workers", (double) config.autoscaler().maxWorkers())));
    for (Map.Entry<String, Double> entry : values.entrySet()) {
      String unit = entry.getKey().endsWith("_s") ? "s" : "";
      config =
          config.with(
              "autoscaler." + entry.getKey().replaceFirst("_s$", ""),
              Parameter.formatValue(entry.getValue()) + unit);
    }
    tenants = Tenants.of(config.tenants());
    autoscaler = new Autoscaler(config, AutoscalerState.INITIAL);

    sizing = FleetSizing.compute(config, context.workload().getOpeningRate());
  }

  @Override
  public OpeningFleet getOpeningFleet() {
    return new OpeningFleet(
        sizing.hotWorkers(), sizing.warmWorkersByTier(), sizing.functions().quietInstances());
  }

  @Override
  public Response decideActions(
      Interval interval, ClusterMetrics metrics, SimulatedFleet fleet, long nowMs) {
    unreportedBusyMs += metrics.utilization() * Interval.DURATION_MS;
    unreportedMessageCount += metrics.scoredCount();
    unreportedTextBytes += metrics.scoredTextBytes();
    List<WorkerThroughput> throughput = List.of();
    if (nowMs % 1000 == 0) {
      throughput =
          fleet.reportThroughput(
              unreportedBusyMs, unreportedTextBytes / Math.max(1, unreportedMessageCount));
      unreportedMessageCount = 0;
      unreportedTextBytes = 0;
      unreportedBusyMs = 0;
    }
    Observation observation =
        new Observation(
            interval.listDigests(tenants),
            interval.events().stream().map(EventLine::toMatchEvent).toList(),
            fleet.getPools().listViews(),
            fleet.getColdSlotCount(),
            throughput,
            metrics.backlog(),
            metrics.capacityRefusedCount(),
            metrics.maxWaitMs(),
            RuntimeSettings.NONE,
            nowMs,
            metrics.functions(),
            fleet.listZones());
    Decision decision = autoscaler.decide(observation, nowMs);
    return new Response(
        decision.actions(),
        decision.outlook(),
        decision.matches(),
        decision.workersWithoutAlerts(),
        decision.functions() == null ? FunctionDirective.NONE : decision.functions().directive());
  }
}
