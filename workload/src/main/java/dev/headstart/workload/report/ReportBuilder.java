package dev.headstart.workload.report;

import dev.headstart.workload.trace.EventLine;
import dev.headstart.workload.trace.GroundTruth;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Collects the measurements of a replay or a simulation and builds its {@link Report}. A {@code
 * second} argument counts from the start of the trace; for messages it is the second of the
 * scheduled send time. Thread-safe through one lock, so callers should record runs of messages.
 */
public final class ReportBuilder {

  private final String mode;
  private final String policy;
  private final Contract contract;
  private final int durationS;
  private final TrafficCounts traffic;
  private final LatencyCounts latencies;
  private final NavigableMap<Integer, FleetSample> fleetBySecond = new TreeMap<>();
  private final SignalHistory signals = new SignalHistory();
  private final List<EventLine> events = new ArrayList<>();
  private final List<Report.Decision> decisions = new ArrayList<>();
  private final Map<String, Object> parameters = new LinkedHashMap<>();

  /** Starts a report with {@code durationS} rows; {@code mode} is "live" or "simulated". */
  public ReportBuilder(String mode, String policy, Contract contract, int durationS) {
    this.mode = mode;
    this.policy = policy;
    this.contract = contract;
    this.durationS = durationS;
    traffic = new TrafficCounts(durationS);
    latencies = new LatencyCounts(durationS);
  }

  public synchronized void addOffered(String match, int second, long count) {
    traffic.getSeries(match).addOffered(second, count);
  }

  /** Counts offered messages whose first attempt was refused. */
  public synchronized void addRefused(String match, int second, long count) {
    traffic.getSeries(match).addRefused(second, count);
  }

  /** Counts messages that reached a consumer with a score. All other offered messages are late. */
  public synchronized void addScored(String match, int second, long latencyMs, long count) {
    latencies.addLatency(second, latencyMs, count);
    if (latencyMs <= contract.deadlineMs()) {
      traffic.getSeries(match).addOnTime(second, count);
    }
  }

  /** Sets the pools of one second. A second without a sample repeats the previous pool sizes. */
  public synchronized void setFleet(int second, FleetSample sample) {
    fleetBySecond.put(second, sample);
  }

  /** Records a signal's level as a multiple of its threshold: it fires at 1 and above. */
  public synchronized void recordSignal(int second, String match, String signal, double level) {
    signals.recordLevel(second, match, signal, level);
  }

  /** Marks an event on the timeline. An incident of play is a firing of the signal "event". */
  public synchronized void addEvent(EventLine event) {
    events.add(event);
    switch (event.event()) {
      case "goal", "own_goal", "score_change", "wicket", "red_card", "penalty" ->
          signals.recordLevel((int) (event.timeMs() / 1000), event.match(), "event", 1);
      default -> {}
    }
  }

  public synchronized void addDecision(Report.Decision decision) {
    decisions.add(decision);
  }

  /** States an assumption or input of the run; {@code name} is snake_case. */
  public synchronized void setParameter(String name, Object value) {
    parameters.put(name, value);
  }

  /**
   * Judges the run. The contract holds if every window holds and the audit has no violation. The
   * timeline is a view whose rows are built on access, so add no measurement afterwards.
   */
  public synchronized Report build(
      Report.Cost cost, Report.@Nullable Audit audit, Optional<GroundTruth> truth) {
    List<GroundTruth.Burst> injected = truth.map(GroundTruth::bursts).orElse(List.of());
    List<GroundTruth.Burst> bursts = truth.isPresent() ? injected : BurstFinder.findBursts(traffic);
    List<ContractWindow> windows =
        ContractEvaluator.evaluateWindows(traffic, contract.ceilingPerSecond(), injected);
    boolean held =
        windows.stream().allMatch(ContractWindow::held)
            && (audit == null || audit.countViolations() == 0);
    List<TimelineRow> timeline =
        new AbstractList<>() {
          @Override
          public TimelineRow get(int second) {
            return buildRow(Objects.checkIndex(second, durationS));
          }

          @Override
          public int size() {
            return durationS;
          }
        };
    parameters.put("ground_truth", truth.isPresent());
    return new Report(
        mode,
        policy,
        held,
        cost,
        audit,
        computeTotals(bursts),
        contract,
        new LinkedHashMap<>(parameters),
        windows,
        signals.computeStatistics(bursts),
        bursts,
        truth.map(GroundTruth::decoys).orElse(List.of()),
        List.copyOf(events),
        List.copyOf(decisions),
        timeline);
  }

  private synchronized TimelineRow buildRow(int second) {
    Map.Entry<Integer, FleetSample> entry = fleetBySecond.floorEntry(second);
    FleetSample fleet = entry == null ? new FleetSample(0, 0, 0, 0, 0) : entry.getValue();
    boolean hasLatency = latencies.hasLatency(second);
    return new TimelineRow(
        second,
        fleet.hot(),
        fleet.starting(),
        fleet.warm(),
        fleetBySecond.containsKey(second) ? fleet.coldStarts() : 0,
        Math.round(fleet.capacityPerSecond()),
        hasLatency ? latencies.computePercentileMs(50, second, second + 1) : null,
        hasLatency ? latencies.computePercentileMs(99, second, second + 1) : null,
        traffic.getCounts(second),
        signals.getLevels(second));
  }

  private Report.Totals computeTotals(List<GroundTruth.Burst> bursts) {
    TrafficCounts.Series total = traffic.sumMatches();
    long offered = traffic.streamSeconds(total::getOffered).sum();
    long onTime = traffic.streamSeconds(total::getOnTime).sum();
    long worstBurstP99Ms =
        bursts.stream()
            .mapToLong(
                burst ->
                    latencies.computePercentileMs(
                        99, ContractEvaluator.getStartS(burst), ContractEvaluator.getEndS(burst)))
            .max()
            .orElse(0);
    return new Report.Totals(
        offered,
        traffic.streamSeconds(total::getRefused).sum(),
        onTime,
        offered - onTime,
        latencies.computePercentileMs(99, 0, durationS),
        worstBurstP99Ms,
        fleetBySecond.subMap(0, durationS).values().stream()
            .mapToLong(FleetSample::coldStarts)
            .sum());
  }
}
