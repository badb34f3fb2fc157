package dev.headstart.broker.control.controller;

import dev.headstart.autoscaler.Decision;
import dev.headstart.autoscaler.DecisionInputs;
import dev.headstart.autoscaler.feedback.LearnedValues;
import dev.headstart.autoscaler.feedback.TrafficProfile;
import dev.headstart.autoscaler.forecast.MatchForecast;
import dev.headstart.autoscaler.pool.PoolState;
import dev.headstart.autoscaler.pool.PoolWorker;
import dev.headstart.autoscaler.signal.SignalKind;
import dev.headstart.broker.control.state.ControlState;
import dev.headstart.broker.control.state.FleetIntent;
import dev.headstart.broker.control.state.RecordedEvent;
import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.WarmTier;
import dev.headstart.core.control.AgentReport;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.FleetStatus;
import dev.headstart.core.control.FunctionStatus;
import dev.headstart.core.control.LaunchFailures;
import dev.headstart.core.control.MatchStatus;
import dev.headstart.core.control.ZoneStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Derives the published status figures from a decision and the fleet. Not thread-safe. */
public final class StatusCalculator {
  static final int MAX_MATCHES = 16;
  private static final int MAX_EVENTS = 20;

  /** Launched workers that are bound for the warm pool have been suspended after this long. */
  private static final long WARM_UP_TIMEOUT_MS = 20_000;

  private final AutoscalerConfig config;
  private final List<WarmTier> tiers;
  private long warmUpDeadlineMs = Long.MIN_VALUE;

  StatusCalculator(HeadstartConfig headstart) {
    config = headstart.autoscaler();
    tiers = headstart.listWarmTiers();
  }

  /** Returns the name of {@code value} as it appears in JSON. */
  public static String formatName(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  FleetStatus describeFleet(
      FleetIntent intent,
      FleetView fleet,
      PoolCounts pools,
      Decision decision,
      ToDoubleFunction<String> workerRate,
      long nowMs) {
    DecisionInputs inputs = decision.inputs();
    int slotCount = fleet.agents().stream().mapToInt(AgentReport::getUsableSlots).sum();
    LaunchFailures failures =
        fleet.agents().stream()
            .map(AgentReport::launchFailures)
            .reduce(LaunchFailures.NONE, LaunchFailures::plus);
    FunctionStatus functions = decision.functions() == null ? null : decision.functions().status();
    double readyCapacity = functions == null ? 0 : functions.capacity();
    double possibleCapacity =
        functions == null ? 0 : Math.max(readyCapacity, functions.reliedCapacity());
    return new FleetStatus(
        fleet.agents().size(),
        slotCount,
        inputs.workerRate(),
        (double) (fleet.workers().size() - fleet.countWorkers(PoolState.STARTING))
                * inputs.workerRate()
            + readyCapacity,
        decision.idle(),
        !decision.idle()
            && isReserveComplete(fleet, pools, decision, nowMs)
            && !isShortOfUsableWorkers(fleet, slotCount, decision)
            && (decision.functions() == null || decision.functions().complete()),
        Math.min(slotCount, config.maxWorkers()) * inputs.workerRate() + possibleCapacity
            >= inputs.ceiling(),
        intent.coldStarts(),
        intent.resumes(),
        intent.failedWorkers(),
        fleet.agents().stream().mapToLong(AgentReport::rejectedCommands).sum(),
        failures.count(),
        failures.lastError(),
        inputs.peakRate(),
        describeLearnedValues(decision.learned()),
        pools.describeTiers(),
        functions,
        describeZones(fleet, workerRate));
  }

  private static List<ZoneStatus> describeZones(
      FleetView fleet, ToDoubleFunction<String> workerRate) {
    if (!fleet.hasZones()) {
      return List.of();
    }
    List<ZoneStatus> zones = new ArrayList<>();
    fleet.agents().stream()
        .collect(Collectors.groupingBy(AgentReport::getZoneName, TreeMap::new, Collectors.toList()))
        .forEach(
            (zone, agents) -> {
              List<PoolWorker> workers =
                  fleet.workers().stream().filter(worker -> worker.zone().equals(zone)).toList();
              int hotCount = countWorkers(workers, Set.of(PoolState.HOT));
              int warmCount = countWorkers(workers, Set.of(PoolState.WARM, PoolState.SUSPENDING));
              zones.add(
                  new ZoneStatus(
                      agents.get(0).zone(),
                      agents.size(),
                      agents.stream().mapToInt(AgentReport::getUsableSlots).sum(),
                      hotCount,
                      workers.size() - hotCount - warmCount,
                      warmCount,
                      workers.stream()
                          .filter(worker -> worker.state() != PoolState.STARTING)
                          .mapToDouble(worker -> workerRate.applyAsDouble(worker.id()))
                          .sum()));
            });
    return zones;
  }

  private static int countWorkers(List<PoolWorker> workers, Set<PoolState> states) {
    return (int) workers.stream().filter(worker -> states.contains(worker.state())).count();
  }

  private Map<String, Double> describeLearnedValues(LearnedValues learned) {
    Map<String, Double> values = new LinkedHashMap<>();
    values.put("worker_rate", Math.rint(learned.workerRate()));
    values.put("cold_start_ms", (double) learned.coldStartMs());
    tiers.forEach(
        tier -> values.put("resume_ms." + tier.name(), (double) learned.getResumeMs(tier)));
    values.put("resume_failure_share", learned.resumeFailureShare());
    values.put(
        "min_ramp_ms",
        (double) (learned.rampMs() > 0 ? learned.rampMs() : config.minRamp().toMillis()));
    TrafficProfile traffic = learned.getTrafficOrEmpty();
    values.put("mean_rate", Math.rint(traffic.meanRate()));
    values.put("peak_rate", Math.rint(traffic.peakRate()));
    values.put("volatility", Math.rint(1000 * traffic.volatility()) / 1000);
    values.put("largest_rise", Math.rint(traffic.largestRise()));
    values.put("repeated_rise", Math.rint(traffic.repeatedRise()));
    return values;
  }

  /**
   * Returns at most {@code limit} of {@code matches}: half are the busiest, and those with an alert
   * have priority for the rest.
   */
  static List<MatchStatus> describeMatches(List<MatchForecast> matches, int limit) {
    List<MatchForecast> busiestFirst =
        matches.stream()
            .sorted(Comparator.comparingDouble(MatchForecast::measuredRate).reversed())
            .toList();
    // Within an order of magnitude the name decides, or the noise of sparse rates would change the
    // list every second.
    Stream<MatchForecast> alerted =
        matches.stream()
            .filter(match -> !match.alertSignals().isEmpty())
            .sorted(
                Comparator.comparingInt(
                        (MatchForecast match) ->
                            -(int) Math.log10(Math.max(10, match.measuredRate())))
                    .thenComparing(MatchForecast::match));
    return Stream.concat(
            Stream.concat(busiestFirst.stream().limit(limit / 2), alerted), busiestFirst.stream())
        .distinct()
        .limit(limit)
        .map(StatusCalculator::describeMatch)
        .sorted(Comparator.comparing(MatchStatus::match))
        .toList();
  }

  static MatchStatus describeMatch(MatchForecast match) {
    return new MatchStatus(
        match.match(),
        match.measuredRate(),
        getSignalStrengths(match),
        !match.alertSignals().isEmpty(),
        match.alertTerms());
  }

  static List<ClusterStatus.Event> describeEvents(ControlState state) {
    return state.events().getLastItems(MAX_EVENTS).stream().map(RecordedEvent::toStatus).toList();
  }

  static List<ClusterStatus.SignalRecord> describeSignals(ControlState state) {
    return state.checkpoint().autoscaler().signalOutcomes().stream()
        .map(
            outcome ->
                new ClusterStatus.SignalRecord(
                    formatName(outcome.signal()),
                    outcome.hitCount(),
                    outcome.falseAlarmCount(),
                    outcome.totalLeadMs()))
        .toList();
  }

  private static Map<String, Double> getSignalStrengths(MatchForecast match) {
    Map<String, Double> strengths = new LinkedHashMap<>();
    strengths.put(formatName(SignalKind.SENTIMENT), match.signals().sentimentStrength());
    strengths.put(formatName(SignalKind.KEYWORD), match.signals().keywordStrength());
    strengths.put(
        formatName(SignalKind.EVENT), match.alertSignals().contains(SignalKind.EVENT) ? 1.0 : 0.0);
    return strengths;
  }

  /** Returns whether unusable workers occupy slots that the reserve needs. */
  private boolean isShortOfUsableWorkers(FleetView fleet, int slotCount, Decision decision) {
    return FleetView.isLaunchLimited(decision)
        && fleet.workers().size() < Math.min(slotCount, config.maxWorkers());
  }

  private boolean isReserveComplete(
      FleetView fleet, PoolCounts pools, Decision decision, long nowMs) {
    if (fleet.isGrowing(decision)) {
      warmUpDeadlineMs = nowMs + WARM_UP_TIMEOUT_MS;
      return false;
    }
    double targetHotCount =
        Math.max(
            config.minWorkers(),
            Math.ceil(decision.inputs().targetHotCapacity() / decision.inputs().workerRate()));
    return fleet.countWorkers(PoolState.HOT) > 0
        && (nowMs >= warmUpDeadlineMs || pools.getTotals().hot() <= targetHotCount);
  }
}
