package dev.headstart.simulator.policy;

import dev.headstart.simulator.cluster.ClusterMetrics;
import java.util.List;

/**
 * A re-implementation of the Knative Pod Autoscaler on requests per second. It follows the mean
 * rate of the stable window. Panic begins when the panic window asks for a multiple of the ready
 * replicas; it never shrinks, and ends one stable window after that was last so. One step at most
 * halves the fleet.
 */
final class KnativeRule implements ReplicaRule {

  private static final Parameter STABLE_WINDOW =
      Parameter.ofValues("stable_window_s", 1, 6, 20, 60);
  private static final Parameter PANIC_WINDOW = Parameter.ofValues("panic_window_s", 1, 6);
  private static final Parameter PANIC_THRESHOLD =
      Parameter.ofValues("panic_threshold", 1.1, 2, 10);
  private static final Parameter PERIOD = Parameter.ofValues("period_s", 1, 2);
  static final List<Parameter> PARAMETERS =
      List.of(STABLE_WINDOW, PANIC_WINDOW, PERIOD, TARGET_UTILIZATION, PANIC_THRESHOLD);

  private final double ratePerReplica;
  private final double openingRate;
  private final long stableWindowMs;
  private final double panicThreshold;
  private final long periodMs;
  private final SlidingMean stableRate;
  private final SlidingMean panicRate;
  private long previousPassMs;
  private long panicEndMs;

  KnativeRule(PolicyContext context) {
    ratePerReplica = context.getMachines().workerRate() * context.getValue(TARGET_UTILIZATION, 0.7);
    openingRate = context.workload().getOpeningRate();
    stableWindowMs = context.getMillis(STABLE_WINDOW, 60);
    panicThreshold = context.getValue(PANIC_THRESHOLD, 2);
    periodMs = context.getMillis(PERIOD, 2);
    stableRate = new SlidingMean(stableWindowMs);
    panicRate = new SlidingMean(context.getMillis(PANIC_WINDOW, 6));
  }

  @Override
  public double getOpeningReplicas() {
    return openingRate / ratePerReplica;
  }

  @Override
  public double chooseReplicas(ClusterMetrics metrics, Replicas replicas, long nowMs) {
    double stableProposal = stableRate.addValue(metrics.offeredRate()) / ratePerReplica;
    double panicProposal = panicRate.addValue(metrics.offeredRate()) / ratePerReplica;
    if (nowMs - previousPassMs < periodMs) {
      return replicas.requestedCount();
    }
    previousPassMs = nowMs;
    if (panicProposal >= panicThreshold * replicas.readyCount()) {
      panicEndMs = nowMs + stableWindowMs;
    }
    return nowMs < panicEndMs
        ? Math.max(replicas.requestedCount(), Math.max(stableProposal, panicProposal))
        : Math.max(stableProposal, Math.floor(replicas.readyCount() / 2.0));
  }
}
