package dev.headstart.report;

import dev.headstart.core.config.Tenant;
import dev.headstart.core.config.TenantSettings;
import dev.headstart.core.config.Tenants;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.history.LateCommit;
import dev.headstart.core.history.LatencyStage;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
  private int durationS;
  private final TrafficCounts traffic;
  private final LatencyCounts latencies;
  private final FleetHistory fleets = new FleetHistory();
  private final WindowCauses causes = new WindowCauses(fleets);
  private final Map<String, Double> costByTier = new LinkedHashMap<>();
  private final SignalHistory signals = new SignalHistory();
  private final NavigableMap<Integer, Double> ceilingsBySecond = new TreeMap<>();
  private final BitSet ceilingRefusalSeconds = new BitSet();
  private final List<ContractWindow> unknownWindows = new ArrayList<>();
  private final List<Report.Event> events = new ArrayList<>();
  private final List<Report.Decision> decisions = new ArrayList<>();
  private final Map<String, Object> parameters = new LinkedHashMap<>();
  private Tenants tenants = Tenants.NONE;
  private @Nullable TenantLedger historyLedger;
  private double openingCost;
  private int openingEndS = -1;

  /** Starts a report with {@code durationS} rows; {@code mode} is that of the {@link Report}. */
  public ReportBuilder(String mode, String policy, Contract contract, int durationS) {
    this.mode = mode;
    this.policy = policy;
    this.contract = contract;
    this.durationS = durationS;
    traffic = new TrafficCounts(durationS);
    latencies = new LatencyCounts(durationS);
  }

  public synchronized boolean hasMatch(String match) {
    return traffic.hasMatch(match);
  }

  /** Makes the report judge and price each of {@code tenants}, from the run's own counts. */
  public synchronized void setTenants(Tenants tenants) {
    this.tenants = tenants;
  }

  /** Takes the tenants' figures from {@code ledger}, which a cluster's history fills. */
  synchronized void setLedger(TenantLedger ledger) {
    historyLedger = ledger;
  }

  /** Records that {@code match} got 429 with the reason {@code quota}. */
  synchronized void addQuotaRefusal(String match, int second) {
    traffic.getSeries(match).markOverQuota(second);
  }

  long getDeadlineMs() {
    return contract.deadlineMs();
  }

  /** Ends the report before {@code endS}, and omits what was added for later seconds. */
  synchronized void endEarly(int endS) {
    durationS = endS;
    traffic.endEarly(endS);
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
    fleets.setSample(second, sample);
  }

  /** Records that the autoscaler held an alert for {@code match}. */
  public synchronized void addAlert(int second, String match) {
    signals.addAlert(second, match);
  }

  /** States the part of the starting cost that pays for the cold starts of the first fleet. */
  public synchronized void setOpeningCost(double coreSeconds) {
    openingCost = coreSeconds;
    parameters.put("opening_fleet_core_seconds", coreSeconds);
  }

  /** Leaves the launches up to {@code second}, those of the first fleet, out of the totals. */
  synchronized void setOpeningEnd(int second) {
    openingEndS = second;
  }

  /** Records a possible cause of a failed window that includes {@code second}. */
  synchronized void addProblem(int second, Problem problem) {
    causes.addProblem(second, problem);
    if (problem == Problem.REFUSED_FOR_CEILING) {
      ceilingRefusalSeconds.set(second);
    }
  }

  /** Sets the ceiling from {@code second} on. The report's contract states the highest one. */
  synchronized void setCeiling(int second, double ceilingPerSecond) {
    ceilingsBySecond.put(second, ceilingPerSecond);
  }

  /**
   * Counts messages that were refused in {@code second} and saved by a retry. An error has a
   * latency of -1.
   */
  synchronized void addRetried(String match, int second, long latencyMs, long count) {
    boolean isOnTime = latencyMs >= 0 && latencyMs <= contract.deadlineMs();
    TrafficCounts.Series series = traffic.getSeries(match);
    series.addRetried(second, count, isOnTime ? count : 0);
    // The refusal of a body that was not read has only an estimate of its messages.
    long missingCount = Math.max(0, series.getRetried(second) - series.getRefused(second));
    series.addOffered(second, missingCount);
    series.addRefused(second, missingCount);
    if (latencyMs >= 0) {
      latencies.addLatency(second, latencyMs, count);
    }
  }

  /** Makes messages of {@code second} late that were added as on time. */
  synchronized void addLateCommit(int second, LateCommit late) {
    if (late.loggedLatencyMs() > contract.deadlineMs()
        || late.latencyMs() <= contract.deadlineMs()) {
      // admission.deadline has changed since.
      return;
    }
    TrafficCounts.Series series = traffic.getSeries(late.match());
    if (late.retried()) {
      series.addRetried(second, 0, -late.count());
    } else {
      series.addOnTime(second, -late.count());
    }
    series.addLate(second, late.stage(), late.count());
    latencies.addLateCommit(second, late);
  }

  /** Counts refused messages in the {@code second} in which a retry saved them. */
  synchronized void addReadmitted(String match, int second, long count) {
    traffic.getSeries(match).addReadmitted(second, count);
  }

  /** Records the longest stage of messages that were scored after the deadline. */
  public synchronized void addLate(String match, int second, LatencyStage stage, long count) {
    traffic.getSeries(match).addLate(second, stage, count);
  }

  /** Records that late messages were output with an error. */
  synchronized void addErrors(String match, int second, long count) {
    traffic.getSeries(match).addErrors(second, count);
  }

  /** Adds the time that {@code count} messages spent in each {@link LatencyStage}. */
  public synchronized void addStages(int second, List<Long> sumsMs, long count) {
    latencies.addStages(second, sumsMs, count);
  }

  /** Records a time, and counted messages, whose punctuality no broker knows. */
  synchronized void addUnobserved(String match, int second, long durationMs, long messageCount) {
    traffic.getSeries(match).addUnobserved(second, durationMs, messageCount);
  }

  /** Adds a window of all matches that cannot be judged. */
  synchronized void addUnknownWindow(String kind, int startS, int endS, String cause) {
    unknownWindows.add(
        new ContractWindow(
            kind, ContractEvaluator.ALL_MATCHES, startS, endS, 0, 0, 0, 0, false, true, cause));
  }

  synchronized void addTierCost(String tier, double coreSeconds) {
    costByTier.merge(tier, coreSeconds, Double::sum);
  }

  /**
   * Takes each signal's hits and false alarms from the status at the start and the end of the run.
   */
  public synchronized void setSignalRecords(
      List<ClusterStatus.SignalRecord> opening, List<ClusterStatus.SignalRecord> closing) {
    signals.setRecords(opening, closing);
  }

  /** Records a signal's level as a multiple of its threshold: it fires at 1 and above. */
  public synchronized void recordSignal(int second, String match, String signal, double level) {
    signals.recordLevel(second, match, signal, level);
  }

  /** Marks an event on the timeline. An incident of play is a firing of the signal "event". */
  public synchronized void addEvent(Report.Event event) {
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
    List<GroundTruth.Burst> measured = BurstFinder.findBursts(traffic);
    List<GroundTruth.Burst> bursts = truth.isPresent() ? injected : measured;
    TenantLedger ledger = tenants.isEmpty() ? historyLedger : createLedger(cost);
    ContractEvaluator evaluator =
        new ContractEvaluator(traffic, this::getCeiling, ceilingRefusalSeconds);
    List<ContractWindow> judged = evaluator.judgeWindows(injected);
    TrafficCounts.Series total = traffic.sumMatches();
    List<ContractWindow> windows =
        Stream.concat(
                judged.stream()
                    .map(
                        window -> window.held() ? window : explainWindow(window, evaluator, total)),
                unknownWindows.stream())
            .sorted(Comparator.comparingInt(ContractWindow::startS))
            .toList();
    boolean isAuditClean = audit == null || audit.countViolations() == 0;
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
    Map<String, List<ContractWindow>> windowsByMatch =
        windows.stream().collect(Collectors.groupingBy(ContractWindow::match));
    parameters.put("ground_truth", truth.isPresent());
    List<MatchVerdict> verdicts =
        traffic.getMatches().stream().map(match -> judgeMatch(match, windowsByMatch)).toList();
    return new Report(
        mode,
        policy,
        isAuditClean && windows.stream().allMatch(ContractWindow::held),
        isAuditClean && isUnknown(windows),
        cost,
        new CostDivision(fleets, evaluator.getAdmittedRates())
            .divideCost(
                cost,
                openingCost,
                signals.listAlertSeconds(),
                signals.listTrueAlertSeconds(measured)),
        new LinkedHashMap<>(costByTier),
        audit,
        computeTotals(bursts, evaluator.countPermittedRefusals()),
        new Contract(
            contract.deadlineMs(),
            IntStream.range(0, durationS)
                .mapToDouble(this::getCeiling)
                .max()
                .orElse(contract.ceilingPerSecond())),
        new LinkedHashMap<>(parameters),
        verdicts,
        ledger == null ? List.of() : ledger.computeResults(verdicts, fleets, durationS),
        windows,
        signals.computeStatistics(bursts),
        bursts,
        truth.map(GroundTruth::decoys).orElse(List.of()),
        List.copyOf(events),
        List.copyOf(decisions),
        timeline);
  }

  private TenantLedger createLedger(Report.Cost cost) {
    QuotaOverloads.markSeconds(traffic, tenants);
    TenantLedger ledger = new TenantLedger(TenantSettings.ofConfigured(tenants), 0);
    for (String match : traffic.getMatches()) {
      TrafficCounts.Series series = traffic.getSeries(match);
      for (int second = 0; second < durationS; second++) {
        ledger.addAccepted(match, second, series.getOffered(second) - series.getRefused(second));
        ledger.addRefused(match, second, series.getRefused(second));
      }
    }
    signals
        .getAlertSecondsByMatch()
        .forEach(
            (match, seconds) -> {
              Tenant tenant = tenants.getOwner(match);
              seconds.stream()
                  .forEach(
                      second ->
                          ledger.setAlert(
                              tenant.name(),
                              second,
                              Math.min(tenant.ceilingPerSecond(), getCeiling(second))));
            });
    ledger.spreadCost(cost, fleets, durationS);
    return ledger;
  }

  private double getCeiling(int second) {
    Map.Entry<Integer, Double> entry = ceilingsBySecond.floorEntry(second);
    if (entry == null) {
      entry = ceilingsBySecond.firstEntry();
    }
    return entry == null ? contract.ceilingPerSecond() : entry.getValue();
  }

  private ContractWindow explainWindow(
      ContractWindow window, ContractEvaluator evaluator, TrafficCounts.Series total) {
    TrafficCounts.Series series =
        window.spansAllMatches() ? total : traffic.getSeries(window.match());
    return window.withCause(
        causes.describeCause(window, evaluator.countLateRefusals(window), series, total));
  }

  private static boolean isUnknown(List<ContractWindow> windows) {
    return windows.stream().anyMatch(ContractWindow::unknown)
        && windows.stream().noneMatch(ContractWindow::isMissed);
  }

  private MatchVerdict judgeMatch(String match, Map<String, List<ContractWindow>> windowsByMatch) {
    TrafficCounts.Series series = traffic.getSeries(match);
    List<ContractWindow> windows =
        ContractEvaluator.selectWindows(
            Stream.of(match, ContractEvaluator.ALL_MATCHES)
                .distinct()
                .flatMap(name -> windowsByMatch.getOrDefault(name, List.of()).stream())
                .toList(),
            match,
            second ->
                new MatchCounts(
                    series.getOffered(second),
                    series.getRefused(second),
                    series.getOnTime(second)));
    return new MatchVerdict(
        match,
        windows.stream().allMatch(ContractWindow::held),
        isUnknown(windows),
        traffic.streamSeconds(series::getOffered).sum(),
        traffic.streamSeconds(series::getRefused).sum(),
        traffic.streamSeconds(series::getOnTime).sum());
  }

  private synchronized TimelineRow buildRow(int second) {
    FleetSample fleet = fleets.getSample(second);
    Map<String, Double> stageMs = latencies.computeStageMeans(second, second + 1);
    boolean hasLatency = latencies.hasLatency(second);
    return new TimelineRow(
        second,
        fleet.hot(),
        fleet.starting(),
        fleet.warm(),
        fleets.getColdStarts(second),
        Math.round(fleet.capacityPerSecond()),
        hasLatency ? latencies.computePercentileMs(50, second, second + 1) : null,
        hasLatency ? latencies.computePercentileMs(99, second, second + 1) : null,
        stageMs.isEmpty() ? null : stageMs,
        traffic.getCounts(second),
        signals.getLevels(second));
  }

  private Report.Totals computeTotals(List<GroundTruth.Burst> bursts, long permittedRefusals) {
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
        traffic.streamSeconds(total::getLate).sum(),
        permittedRefusals,
        traffic.streamSeconds(total::getRetried).sum(),
        latencies.computePercentileMs(99, 0, durationS),
        worstBurstP99Ms,
        traffic
            .streamSeconds(second -> second > openingEndS ? fleets.getColdStarts(second) : 0)
            .sum(),
        latencies.computeStageMeans(0, durationS));
  }
}
