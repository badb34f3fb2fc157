package dev.headstart.simulator.policy;

import dev.headstart.simulator.cluster.ClusterMetrics;
import dev.headstart.simulator.traffic.Workload;
import dev.headstart.workload.trace.EventLine;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The baselines whose fleet is a function of time that is fixed before the run. */
final class PlannedRule implements ReplicaRule {
  private static final Parameter PEAK_SHARE = Parameter.ofRange("peak_share", 0.01, 1.2, 0.002);
  private static final Parameter BREAK_HEADROOM =
      Parameter.ofValues("break_headroom", 0.1, 0.25, 0.5, 1, 2, 4, 8);
  private static final Parameter HOLD = Parameter.ofValues("hold_s", 0, 60, 120, 300, 900);
  private static final Parameter LOAD_MULTIPLE = Parameter.ofRange("load_multiple", 0.8, 2, 0.01);
  static final List<Parameter> STATIC_PARAMETERS = List.of(PEAK_SHARE);
  static final List<Parameter> SCHEDULE_PARAMETERS = List.of(PEAK_SHARE, BREAK_HEADROOM, HOLD);
  static final List<Parameter> ORACLE_PARAMETERS = List.of(LOAD_MULTIPLE);

  private final double[] replicasBySecond;

  private PlannedRule(PolicyContext context, double replicas) {
    replicasBySecond = new double[context.workload().getDurationS() + 1];
    Arrays.fill(replicasBySecond, replicas);
  }

  /** The peak fleet all night. */
  static PlannedRule createStatic(PolicyContext context) {
    return new PlannedRule(context, context.countPeakWorkers() * context.getValue(PEAK_SHARE, 1));
  }

  /**
   * The peak fleet while a match is in play, ready on time. The fixture list is the trace's own
   * events, so it is exact; a match without them is in play throughout.
   */
  static PlannedRule createSchedule(PolicyContext context) {
    double peakReplicas = context.countPeakWorkers() * context.getValue(PEAK_SHARE, 1);
    PlannedRule rule =
        new PlannedRule(
            context, context.getOpeningLoad() * (1 + context.getValue(BREAK_HEADROOM, 0.5)));
    Set<String> matches = new LinkedHashSet<>();
    context
        .workload()
        .getIntervalsWithoutTexts()
        .forEach(interval -> matches.addAll(interval.countsByMatch().keySet()));
    for (String match : matches) {
      listPeriodsInPlay(context.workload(), match)
          .forEach(
              (startMs, endMs) ->
                  rule.raiseReplicas(
                      startMs - context.getScaleUpDelayMs(),
                      endMs + context.getMillis(HOLD, 120),
                      peakReplicas));
    }
    return rule;
  }

  /** Knows the future load and starts each worker just in time: a reference, not a rival. */
  static PlannedRule createOracle(PolicyContext context) {
    PlannedRule rule = new PlannedRule(context, 0);
    double[] rates = context.workload().computeRates();
    double replicasPerRate =
        context.getValue(LOAD_MULTIPLE, 1) / context.getMachines().workerRate();
    for (int second = 0; second < rates.length; second++) {
      rule.raiseReplicas(
          second * 1000L - context.getScaleUpDelayMs(),
          second * 1000L,
          rates[second] * replicasPerRate);
    }
    return rule;
  }

  /** Returns the end of each period by its start, in milliseconds. */
  private static Map<Long, Long> listPeriodsInPlay(Workload workload, String match) {
    NavigableMap<Long, Long> periods = new TreeMap<>();
    long traceEndMs = workload.getDurationS() * 1000L;
    for (EventLine event : workload.getEvents()) {
      if (event.match().equals(match)) {
        switch (event.event()) {
          case "kickoff", "second_half" -> periods.put(event.timeMs(), traceEndMs);
          case "half_time", "full_time" ->
              periods.put(periods.isEmpty() ? 0 : periods.lastKey(), event.timeMs());
          default -> {}
        }
      }
    }
    return periods.isEmpty() ? Map.of(0L, traceEndMs) : periods;
  }

  private void raiseReplicas(long startMs, long endMs, double replicas) {
    for (int second = (int) Math.max(0, startMs / 1000);
        second <= Math.min(endMs / 1000, replicasBySecond.length - 1);
        second++) {
      replicasBySecond[second] = Math.max(replicasBySecond[second], replicas);
    }
  }

  @Override
  public double getOpeningReplicas() {
    return replicasBySecond[0];
  }

  @Override
  public double chooseReplicas(ClusterMetrics metrics, Replicas replicas, long nowMs) {
    return replicasBySecond[(int) (nowMs / 1000)];
  }
}
