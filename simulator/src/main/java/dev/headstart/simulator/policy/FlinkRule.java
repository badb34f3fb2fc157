package dev.headstart.simulator.policy;

import dev.headstart.simulator.cluster.ClusterMetrics;
import java.util.List;

/**
 * A re-implementation of the Flink autoscaler. With mean arrival rate A, catch-up duration C and
 * restart time R, the target capacity is {@code lag / C + A * R / C + A / target_utilization}. It
 * acts when utilization is more than 0.3 from the target, waits after each rescale, and shrinks by
 * at most 60% after a delay. A rescale causes no downtime and does not clear the window, which
 * favours it.
 */
final class FlinkRule implements ReplicaRule {

  private static final Parameter BOUNDARY =
      Parameter.ofValues("utilization_boundary", 0.02, 0.1, 0.3);
  private static final Parameter WINDOW = Parameter.ofValues("window_s", 1, 30, 900);
  private static final Parameter PERIOD = Parameter.ofValues("period_s", 1, 10);
  private static final Parameter STABILIZATION = Parameter.ofValues("stabilization_s", 0, 300);
  private static final Parameter SCALE_DOWN_DELAY =
      Parameter.ofValues("scale_down_delay_s", 0, 30, 3600);
  private static final Parameter CATCH_UP = Parameter.ofValues("catch_up_s", 5, 1800);
  private static final Parameter RESTART = Parameter.ofValues("restart_s", 0, 300);
  static final List<Parameter> PARAMETERS =
      List.of(
          TARGET_UTILIZATION,
          BOUNDARY,
          WINDOW,
          PERIOD,
          STABILIZATION,
          SCALE_DOWN_DELAY,
          CATCH_UP,
          RESTART);

  private static final double MAX_SHRINK_SHARE = 0.6;

  private final PolicyContext context;
  private final double workerRate;
  private final double targetUtilization;
  private final SlidingMean arrivalRate;
  private long nextPassMs;
  private long lastNeededMs;

  FlinkRule(PolicyContext context) {
    this.context = context;
    workerRate = context.getMachines().workerRate();
    targetUtilization = context.getValue(TARGET_UTILIZATION, 0.7);
    arrivalRate = new SlidingMean(context.getMillis(WINDOW, 900));
  }

  @Override
  public double getOpeningReplicas() {
    return computeReplicas(context.workload().getOpeningRate(), 0, targetUtilization);
  }

  @Override
  public double chooseReplicas(ClusterMetrics metrics, Replicas replicas, long nowMs) {
    double rate = arrivalRate.addValue(metrics.offeredRate());
    int current = replicas.requestedCount();
    if (nowMs < nextPassMs) {
      return current;
    }
    nextPassMs = nowMs + context.getMillis(PERIOD, 10);
    double lag = metrics.backlog().messageCount();
    double boundary = context.getValue(BOUNDARY, 0.3);
    boolean tooSmall =
        current < computeReplicas(rate, lag, Math.min(1, targetUtilization + boundary));
    boolean tooLarge =
        targetUtilization > boundary
            && current > computeReplicas(rate, lag, targetUtilization - boundary);
    if (!tooLarge) {
      lastNeededMs = nowMs;
    }
    if (!tooSmall
        && !(tooLarge && nowMs - lastNeededMs >= context.getMillis(SCALE_DOWN_DELAY, 3600))) {
      return current;
    }
    nextPassMs += context.getMillis(STABILIZATION, 300);
    return Math.max(
        computeReplicas(rate, lag, targetUtilization), (1 - MAX_SHRINK_SHARE) * current);
  }

  private double computeReplicas(double rate, double lag, double utilization) {
    double catchUpRate =
        (lag + rate * context.getValue(RESTART, 300)) / context.getValue(CATCH_UP, 1800);
    return (catchUpRate + rate / utilization) / workerRate;
  }
}
