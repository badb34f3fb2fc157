package dev.headstart.simulator.policy;

import dev.headstart.simulator.cluster.ClusterMetrics;
import java.util.ArrayDeque;
import java.util.List;

/**
 * A re-implementation of the Kubernetes Horizontal Pod Autoscaler, on CPU utilization or, as KEDA's
 * Kafka scaler feeds it, on lag. Each period it proposes replicas in proportion to the metric,
 * holds within a 10% tolerance, grows to at most max(2N, 4), and shrinks only to the highest
 * proposal of the stabilization window. Metrics arrive without a scrape delay, which favours it.
 */
final class HpaRule implements ReplicaRule {
  /** The metric that replicas are proportional to. */
  enum Metric {
    UTILIZATION,
    LAG
  }

  private static final Parameter LAG_THRESHOLD =
      Parameter.ofValues("lag_threshold", 7, 10, 12, 15, 20, 30, 50, 100, 300);
  private static final Parameter PERIOD = Parameter.ofValues("period_s", 1, 5, 15);
  private static final Parameter STABILIZATION =
      Parameter.ofValues("stabilization_s", 0, 15, 60, 300);
  private static final Parameter GROWTH_LIMIT = Parameter.ofValues("growth_limit", 2, 100);
  static final List<Parameter> HPA_PARAMETERS =
      List.of(PERIOD, STABILIZATION, TARGET_UTILIZATION, GROWTH_LIMIT);
  static final List<Parameter> KEDA_PARAMETERS =
      List.of(PERIOD, STABILIZATION, LAG_THRESHOLD, GROWTH_LIMIT);

  private static final double TOLERANCE = 0.1;
  private static final int MIN_GROWTH_LIMIT_REPLICAS = 4;

  private record Proposal(long timeMs, double replicas) {}

  private final Metric metric;
  private final double target;
  private final long periodMs;
  private final long stabilizationMs;
  private final double growthLimit;
  private final double openingReplicas;
  private final SlidingMean utilization;
  // In descending order of replicas, so the first is the window's highest.
  private final ArrayDeque<Proposal> proposals = new ArrayDeque<>();
  private long previousPassMs;

  HpaRule(PolicyContext context, Metric metric) {
    this.metric = metric;
    target =
        metric == Metric.LAG
            ? context.getValue(LAG_THRESHOLD, 10)
            : context.getValue(TARGET_UTILIZATION, 0.8);
    periodMs = context.getMillis(PERIOD, 15);
    stabilizationMs = context.getMillis(STABILIZATION, 300);
    growthLimit = context.getValue(GROWTH_LIMIT, 2);
    utilization = new SlidingMean(periodMs);
    double openingLag =
        context.workload().getOpeningRate() * context.getMachines().inFlightMs() / 1000;
    openingReplicas =
        metric == Metric.LAG
            ? Math.max(context.getOpeningLoad(), openingLag / target)
            : context.getOpeningLoad() / target;
  }

  @Override
  public double getOpeningReplicas() {
    return openingReplicas;
  }

  @Override
  public double chooseReplicas(ClusterMetrics metrics, Replicas replicas, long nowMs) {
    double meanUtilization = utilization.addValue(metrics.utilization());
    int current = replicas.requestedCount();
    if (nowMs - previousPassMs < periodMs) {
      return current;
    }
    previousPassMs = nowMs;
    double proposal =
        (metric == Metric.LAG
                ? metrics.backlog().messageCount()
                : replicas.readyCount() * meanUtilization)
            / target;
    // Unready replicas count as idle; that may cancel a scale-up, but never reverses it.
    boolean reversed =
        metric == Metric.UTILIZATION && meanUtilization > target && proposal < current;
    if (reversed || Math.abs(proposal / current - 1) <= TOLERANCE) {
      proposal = current;
    }
    double highest = recordProposal(proposal, nowMs);
    return proposal > current
        ? Math.min(proposal, Math.max(growthLimit * current, MIN_GROWTH_LIMIT_REPLICAS))
        : Math.min(current, highest);
  }

  /** Returns the highest proposal of the stabilization window, this one included. */
  private double recordProposal(double replicas, long nowMs) {
    while (!proposals.isEmpty() && proposals.getLast().replicas <= replicas) {
      proposals.removeLast();
    }
    proposals.addLast(new Proposal(nowMs, replicas));
    while (proposals.getFirst().timeMs < nowMs - stabilizationMs) {
      proposals.removeFirst();
    }
    return proposals.getFirst().replicas;
  }
}
