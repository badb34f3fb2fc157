package dev.headstart.simulator.policy;

import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.simulator.cluster.ScalingPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The policies that the simulator can run. */
public enum PolicyKind {
  SIGNAL,
  FEEDBACK,
  HEDGED,
  STATIC,
  SCHEDULE,
  HPA,
  KEDA,
  KNATIVE,
  FLINK,
  ORACLE;

  /** Returns whether this is the production autoscaler rather than a baseline. */
  public boolean isProduction() {
    return this == SIGNAL || this == FEEDBACK;
  }

  public boolean hasWarmPoolByDefault() {
    return isProduction() || this == HEDGED;
  }

  /** Returns whether {@code signal} is compared with this policy. */
  public boolean isRival() {
    return this != SIGNAL && this != ORACLE;
  }

  public ScalingPolicy createPolicy(PolicyContext context) {
    return switch (this) {
      case SIGNAL -> new ProductionPolicy(context, AutoscalerConfig.Policy.SIGNAL);
      case FEEDBACK -> new ProductionPolicy(context, AutoscalerConfig.Policy.FEEDBACK);
      case HEDGED -> new ReplicaPolicy(context, new HedgedRule(context));
      case STATIC -> new ReplicaPolicy(context, PlannedRule.createStatic(context));
      case SCHEDULE -> new ReplicaPolicy(context, PlannedRule.createSchedule(context));
      case HPA -> new ReplicaPolicy(context, new HpaRule(context, HpaRule.Metric.UTILIZATION));
      case KEDA -> new ReplicaPolicy(context, new HpaRule(context, HpaRule.Metric.LAG));
      case KNATIVE -> new ReplicaPolicy(context, new KnativeRule(context));
      case FLINK -> new ReplicaPolicy(context, new FlinkRule(context));
      case ORACLE -> new ReplicaPolicy(context, PlannedRule.createOracle(context));
    };
  }

  /** Returns the tunable parameters. Raising the first one adds both capacity and cost. */
  public List<Parameter> listParameters(PolicyContext context) {
    Parameter minWorkers = context.createMinWorkersParameter();
    List<Parameter> parameters =
        new ArrayList<>(
            switch (this) {
              case SIGNAL -> ProductionPolicy.SIGNAL_PARAMETERS;
              case FEEDBACK -> ProductionPolicy.listFeedbackParameters(context);
              case HEDGED -> prependParameter(minWorkers, HedgedRule.PARAMETERS);
              case STATIC -> PlannedRule.STATIC_PARAMETERS;
              case SCHEDULE -> PlannedRule.SCHEDULE_PARAMETERS;
              case HPA -> prependParameter(minWorkers, HpaRule.HPA_PARAMETERS);
              case KEDA -> prependParameter(minWorkers, HpaRule.KEDA_PARAMETERS);
              case KNATIVE -> prependParameter(minWorkers, KnativeRule.PARAMETERS);
              case FLINK -> prependParameter(minWorkers, FlinkRule.PARAMETERS);
              case ORACLE -> PlannedRule.ORACLE_PARAMETERS;
            });
    if (!isProduction()) {
      parameters.add(1, ReplicaPolicy.FLEET_CAP);
      parameters.addAll(ReserveLayout.listParameters(context));
    }
    return parameters;
  }

  /**
   * Returns a second starting point for tuning, at which the policy reacts as fast as it can. From
   * the defaults, no single change reveals the gain of shortening several delays together.
   */
  public Map<String, Double> getFastestValues() {
    return switch (this) {
      case HPA ->
          Map.of(
              "fleet_cap",
              1.0,
              "period_s",
              1.0,
              "stabilization_s",
              0.0,
              "growth_limit",
              100.0,
              "target_utilization",
              0.3);
      case KEDA ->
          Map.of(
              "fleet_cap",
              1.0,
              "period_s",
              1.0,
              "stabilization_s",
              0.0,
              "growth_limit",
              100.0,
              "lag_threshold",
              30.0);
      case KNATIVE ->
          Map.of(
              "fleet_cap",
              1.0,
              "period_s",
              1.0,
              "stable_window_s",
              6.0,
              "panic_window_s",
              1.0,
              "panic_threshold",
              1.1,
              "target_utilization",
              0.3);
      case FLINK ->
          Map.of(
              "fleet_cap",
              1.0,
              "period_s",
              1.0,
              "window_s",
              1.0,
              "stabilization_s",
              0.0,
              "scale_down_delay_s",
              0.0,
              "restart_s",
              0.0,
              "utilization_boundary",
              0.02,
              "target_utilization",
              0.3);
      case HEDGED -> Map.of("standing_hedge", 0.0);
      case SIGNAL, FEEDBACK, STATIC, SCHEDULE, ORACLE -> Map.of();
    };
  }

  private static List<Parameter> prependParameter(Parameter first, List<Parameter> others) {
    return Stream.concat(Stream.of(first), others.stream()).toList();
  }
}
