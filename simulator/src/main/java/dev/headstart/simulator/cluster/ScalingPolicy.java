package dev.headstart.simulator.cluster;

import dev.headstart.autoscaler.admission.CapacityOutlook;
import dev.headstart.autoscaler.forecast.MatchForecast;
import dev.headstart.autoscaler.function.FunctionDirective;
import dev.headstart.autoscaler.pool.PoolAction;
import dev.headstart.simulator.traffic.Interval;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A controller under simulation. An instance serves one run. */
public interface ScalingPolicy {
  /** The workers that the policy holds at the trace's opening rate; warm ones by tier. */
  record OpeningFleet(int hotCount, List<Integer> warmCounts, int instanceCount) {
    public OpeningFleet(int hotCount, List<Integer> warmCounts) {
      this(hotCount, warmCounts, 0);
    }
  }

  /**
   * The result of one control interval.
   *
   * @param outlook advice for admission; null from a policy that gives none
   * @param matches detector readings for the report
   * @param workersWithoutAlerts null from a policy that does not record it
   */
  record Response(
      List<PoolAction> actions,
      @Nullable CapacityOutlook outlook,
      List<MatchForecast> matches,
      @Nullable Integer workersWithoutAlerts,
      FunctionDirective functions) {}

  OpeningFleet getOpeningFleet();

  /** Decides at {@code nowMs}, the end of {@code interval}. */
  Response decideActions(
      Interval interval, ClusterMetrics metrics, SimulatedFleet fleet, long nowMs);
}
