package dev.headstart.report;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.TenantSettings;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.ScalingDecision;
import dev.headstart.core.history.HistoryNote;
import dev.headstart.core.history.HistorySource;
import dev.headstart.core.history.LatencyPage;
import dev.headstart.core.history.NotePage;
import dev.headstart.core.history.ProducerWait;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Builds the report of a time range from a cluster's history.
 *
 * <p>The shards' logs have counted each message once, with the time from its first attempt to its
 * score. A message that is refused below the ceiling is late, even if a retry saved it. A window
 * whose verdict depends on {@link ObservationGaps} is unknown.
 */
public final class RangeReport {
  /** The name of the parameter that holds the Unix time of the first second. */
  static final String START_PARAMETER = "start_ms";

  /** The name of the parameter that says why the counts may be too high. */
  static final String OVERCOUNT_PARAMETER = "may_overcount";

  /** The history that is read on each side of the range, for the outages that cross its ends. */
  static final int MARGIN_S = 15 * 60;

  /** Brokers store the notes of a second, and score its messages, in about this time. */
  private static final long SETTLING_TIME_MS = 2500;

  private static final String UNSCORED =
      "the messages that were received from then on are not all scored yet";

  private static final String OVERCOUNT =
      "a producer cancelled a refused batch and continued without refused_ms, so messages that it resent count again in offered and refused";

  private final HistorySource source;
  private final long startMs;
  private final boolean isShadow;
  private final long deadlineMs;
  private final ReportBuilder report;
  private final ReportBudget budget;
  private final ObservationGaps gaps;
  private final RangeCounts counts;
  private final NotedTraffic notedTraffic;
  private final ProducerWaits waits;
  private final BrokerFailures failures = new BrokerFailures();
  private final RangeCost cost;
  private final Set<Object> seenItems = new HashSet<>();
  private final List<Report.Decision> decisions = new ArrayList<>();
  private final TenantLedger ledger;
  private final MatchMerger merger;
  private final RangeSamples samples;
  private int durationS;

  /** The Unix second before which some shard's latencies have expired, or 0. */
  private long firstSecond;

  private RangeReport(
      HistorySource source,
      ClusterStatus status,
      long startSecond,
      int durationS,
      long maxBytes,
      TenantSettings tenants,
      MatchMerger merger) {
    ClusterStatus.Parameters cluster = status.parameters();
    this.source = source;
    this.durationS = durationS;
    startMs = startSecond * 1000;
    isShadow = cluster.shadow();
    deadlineMs = cluster.deadlineMs();
    report =
        new ReportBuilder(
            isShadow ? "shadow" : "live", status.policy(), new Contract(deadlineMs, 0), durationS);
    budget = new ReportBudget(maxBytes, durationS);
    gaps = new ObservationGaps(deadlineMs);
    counts = new RangeCounts(report, budget, gaps, startSecond, durationS);
    notedTraffic = new NotedTraffic(counts, budget, gaps, deadlineMs);
    waits = new ProducerWaits(startMs, deadlineMs, budget);
    cost = new RangeCost(cluster.prices(), isShadow);
    this.merger = merger;
    ledger = new TenantLedger(tenants, startSecond);
    samples = new RangeSamples(report, budget, ledger, merger, startMs);
    describeCluster(status).forEach(report::setParameter);
  }

  /**
   * Reports the whole seconds from {@code fromMs} to {@code toMs}. The report ends earlier, and
   * says so in its parameters, if later messages are still unscored.
   */
  public static Report buildReport(
      HistorySource source, long fromMs, long toMs, Duration maxDuration) throws IOException {
    return buildReport(source, fromMs, toMs, maxDuration, Long.MAX_VALUE);
  }

  /**
   * Throws {@link InvalidInputException} before it takes more than about {@code maxBytes} of heap.
   */
  public static Report buildReport(
      HistorySource source, long fromMs, long toMs, Duration maxDuration, long maxBytes)
      throws IOException {
    return buildReport(source, fromMs, toMs, maxDuration, maxBytes, MatchMerger.NONE);
  }

  /** With {@code onlyMatch}, the report has the other matches only as their sum. */
  public static Report buildReport(
      HistorySource source,
      @Nullable String onlyMatch,
      long fromMs,
      long toMs,
      Duration maxDuration)
      throws IOException {
    return buildReport(
        source,
        fromMs,
        toMs,
        maxDuration,
        Long.MAX_VALUE,
        onlyMatch == null ? MatchMerger.NONE : MatchMerger.NONE.selectMatch(onlyMatch));
  }

  static Report buildReport(
      HistorySource source,
      long fromMs,
      long toMs,
      Duration maxDuration,
      long maxBytes,
      MatchMerger merger)
      throws IOException {
    ClusterStatus status = source.readStatus();
    boolean hasTenants = !status.tenants().isEmpty();
    RangeReport range =
        create(
            source,
            status,
            fromMs,
            toMs,
            maxDuration,
            maxBytes,
            hasTenants ? source.readTenants() : TenantSettings.NONE,
            merger);
    return range.readHistory(status, hasTenants);
  }

  /** Is like {@link #buildReport}, but always has the tenants' results, and names fewer matches. */
  static Report buildTenantReport(
      HistorySource source,
      long fromMs,
      long toMs,
      Duration maxDuration,
      long maxBytes,
      TenantSettings tenants,
      MatchMerger merger)
      throws IOException {
    ClusterStatus status = source.readStatus();
    return create(source, status, fromMs, toMs, maxDuration, maxBytes, tenants, merger)
        .readHistory(status, true);
  }

  /**
   * Returns the usage of a range. Unlike a report, that is defined where no controller has acted.
   */
  static RangeUsage.Part measureUsage(
      HistorySource source, long fromMs, long toMs, TenantSettings tenants) throws IOException {
    ClusterStatus status = source.readStatus();
    RangeReport range =
        create(
            source,
            status,
            fromMs,
            toMs,
            Duration.ofMillis(toMs - fromMs),
            Long.MAX_VALUE,
            tenants,
            new MatchMerger(match -> false));
    List<TenantResult> results;
    try {
      results = range.readHistory(status, true).tenants();
    } catch (NoHistoryException e) {
      results = range.ledger.computeResults(List.of(), new FleetHistory(), range.durationS);
    }
    return new RangeUsage.Part(range.startMs + range.durationS * 1000L, results);
  }

  private static final class NoHistoryException extends InvalidInputException {
    private static final long serialVersionUID = 1;

    NoHistoryException(String message) {
      super(message);
    }
  }

  private static RangeReport create(
      HistorySource source,
      ClusterStatus status,
      long fromMs,
      long toMs,
      Duration maxDuration,
      long maxBytes,
      TenantSettings tenants,
      MatchMerger merger) {
    if (status.tenant() != null) {
      throw new InvalidInputException("a tenant's token cannot read the cluster's history");
    }
    long startSecond = fromMs / 1000;
    long requestedEndSecond = (Math.min(toMs, status.timeMs()) + 999) / 1000;
    if (requestedEndSecond <= startSecond
        || requestedEndSecond - startSecond > maxDuration.toSeconds() + 1) {
      throw new InvalidInputException(
          "a report's range must start in the past, and last from 1 s to "
              + maxDuration.toHours()
              + " h, found "
              + Instant.ofEpochMilli(fromMs)
              + " to "
              + Instant.ofEpochMilli(toMs));
    }
    return new RangeReport(
        source,
        status,
        startSecond,
        (int) (requestedEndSecond - startSecond),
        maxBytes,
        tenants,
        merger);
  }

  private Report readHistory(ClusterStatus status, boolean includesTenants) throws IOException {
    if (includesTenants) {
      report.setLedger(ledger);
    }
    int finalEndS = addLatencies(status.timeMs() / 1000);
    setRange(finalEndS);
    return addNotes(finalEndS);
  }

  /** Returns the second until which the counts are final, which may lie beyond the range. */
  private int addLatencies(long nowSecond) throws IOException {
    long endSecond = startMs / 1000 + durationS;
    long settledSecond =
        Math.max(
            Math.min(endSecond + SETTLING_TIME_MS / 1000, nowSecond + 3),
            Math.min(endSecond + MARGIN_S, nowSecond - 3));
    long nextSecond = Math.max(0, startMs / 1000 - MARGIN_S);
    while (nextSecond < settledSecond) {
      LatencyPage page = merger.readPage(source, nextSecond);
      if (page.nextSecond() == nextSecond
          && source.readStatus().timeMs() > settledSecond * 1000 + SETTLING_TIME_MS) {
        break;
      }
      firstSecond = Math.max(firstSecond, page.firstSecond());
      ledger.addPage(page, firstSecond);
      page = merger.mergeRows(page);
      for (LatencyPage.RefusalRow row : page.refusals()) {
        if (row.second() >= firstSecond) {
          counts.addRefusal(row.match(), counts.toSecond(row.second()), row.reason(), row.count());
        }
      }
      for (LatencyPage.Row row : page.rows()) {
        if (row.second() >= firstSecond && row.second() < settledSecond) {
          counts.addCohorts(row);
          notedTraffic.addRow(row, counts.toSecond(row.second()));
        }
      }
      for (LatencyPage.LateCommitRow row : page.lateCommits()) {
        if (row.messages().offeredSecond() >= firstSecond) {
          counts.addLateCommit(row.messages());
        }
      }
      for (LatencyPage.WaitRow row : page.waits()) {
        if (row.interval().kind() != ProducerWait.Kind.UNMARKED) {
          waits.addWait(row.interval());
        } else if (counts.isInRange(counts.toSecond(row.second()))) {
          report.setParameter(OVERCOUNT_PARAMETER, OVERCOUNT);
        }
      }
      nextSecond = page.nextSecond();
    }
    return counts.toSecond(Math.min(nextSecond, settledSecond));
  }

  private void setRange(int finalEndS) {
    int requestedS = durationS;
    durationS = Math.max(0, Math.min(durationS, finalEndS));
    report.setParameter(START_PARAMETER, startMs);
    report.setParameter("from", Instant.ofEpochMilli(startMs).toString());
    report.setParameter("to", Instant.ofEpochMilli(startMs).plusSeconds(durationS).toString());
    if (durationS < requestedS) {
      report.endEarly(durationS);
      counts.endEarly(durationS);
      report.setParameter("ended_early", UNSCORED);
      report.addUnknownWindow(
          ContractWindow.UNSCORED,
          durationS,
          requestedS,
          "The report ends early: " + UNSCORED + ". Request it again when they are.");
    }
  }

  /** Returns the settings that a report states beside its figures. */
  public static Map<String, Object> describeCluster(ClusterStatus status) {
    ClusterStatus.Parameters cluster = status.parameters();
    Map<String, Object> parameters = new LinkedHashMap<>();
    parameters.put("scorer", cluster.scorer());
    parameters.put("brokers", status.brokers().size());
    parameters.put("agents", status.fleet().agents());
    parameters.put("replicas_share_machine", status.replicasShareMachine());
    parameters.put("cold_start_s", cluster.coldStartMs() / 1000.0);
    parameters.put("resume_s", cluster.resumeMs() / 1000.0);
    parameters.put("warm_price", cluster.prices().warm());
    parameters.put("broker_cores", cluster.prices().brokerCores());
    return parameters;
  }

  private Report addNotes(int finalEndS) throws IOException {
    int notedEndS = Math.min(durationS + MARGIN_S, toSecond(source.readStatus().timeMs()));
    // Notes can outlast the latencies of their seconds, which would then seem to have been idle.
    long fromMs = Math.max(firstSecond * 1000, startMs - MARGIN_S * 1000L);
    long toMs = startMs + (durationS + MARGIN_S) * 1000L;
    NotePage page = new NotePage(List.of(), 0, false);
    while (!page.complete()) {
      page = source.readNotes(fromMs, toMs, page.next());
      page.notes().stream()
          .filter(note -> seenItems.add(note.timeMs() + ":" + note.brokerId()))
          .forEach(note -> addNote(note, finalEndS));
    }
    if (samples.isEmpty() || durationS == 0) {
      throw new NoHistoryException(
          "the cluster has no finished history from "
              + Instant.ofEpochMilli(startMs)
              + " on in this range: it was not running, has unscored messages, or storage.series_retention has passed");
    }
    // An empty range finds the position of fromMs.
    long firstPosition = source.readNotes(fromMs, 0, 0).next();
    CostSampleSearch search = new CostSampleSearch(source, counts, cost);
    if (fromMs == startMs - MARGIN_S * 1000L) {
      search.addEarlierCostSample(fromMs, firstPosition);
    }
    search.addLaterCostSamples(toMs, durationS);
    decisions.stream()
        .sorted(Comparator.comparingLong(Report.Decision::timeMs))
        .forEach(report::addDecision);
    report.setParameter("unrecorded_s", durationS - gaps.countAvailableSeconds(durationS));
    // The time before a new cluster is no outage. Releases before 0.3 ran without a history.
    boolean isNewCluster =
        firstSecond == 0 && firstPosition == 0 && !cost.hasCostBeforeFirstSample();
    int openingEndS = isNewCluster ? cost.findOpeningEndS() : Integer.MIN_VALUE;
    report.setOpeningEnd(openingEndS);
    notedTraffic.finishCounts();
    int clusterStartS = isNewCluster ? gaps.findFirstAvailableSecond(-MARGIN_S) : -MARGIN_S;
    addFailures(clusterStartS, notedEndS);
    addGaps(clusterStartS, Math.max(durationS, finalEndS));

    samples.addSignalRecords();
    return report.build(
        cost.computeCost(durationS, openingEndS, report, ledger), null, Optional.empty());
  }

  private void addFailures(int clusterStartS, int endS) {
    List<BrokerFailures.Failure> found = failures.listFailures(endS);
    gaps.addProducerWaits(waits.listIntervals(found, clusterStartS));
    for (BrokerFailures.Failure failure : found) {
      if (failure.isLegacy()) {
        gaps.addCommonGap(failure.earliestS(), failure.endS(), Problem.UNRECORDED_PRODUCERS);
      }
    }
    // Any other cluster has its counts in the log, before it answers.
    if (isShadow) {
      failures
          .listHoles(endS)
          .forEach(hole -> gaps.addCommonGap(hole.startS(), hole.endS(), Problem.LOST_COUNTS));
    }
  }

  private void addGaps(int startS, int endS) {
    List<ObservationGaps.Gap> outages = gaps.findOutages(startS, endS);
    for (ObservationGaps.Gap outage : outages) {
      if (outage.endMs() > 0 && outage.startMs() < durationS * 1000L) {
        report.addUnknownWindow(
            ContractWindow.OUTAGE,
            (int) Math.max(0, outage.startMs() / 1000),
            (int) Math.min(durationS, (outage.endMs() + deadlineMs) / 1000),
            "The cluster could not take messages, or has no history of this time.");
      }
    }
    for (String match : gaps.listMatches()) {
      for (ObservationGaps.Gap gap : gaps.findGaps(match, outages)) {
        long endMs = Math.min(gap.endMs(), durationS * 1000L);
        long timeMs = Math.max(0, gap.startMs());
        while (timeMs < endMs) {
          int second = (int) (timeMs / 1000);
          long nextMs = Math.min(endMs, (second + 1) * 1000L);
          budget.chargeMatch(match, second);
          report.addUnobserved(
              match,
              second,
              (long) Math.ceil(gap.share() * (nextMs - timeMs)),
              timeMs == gap.startMs() ? gap.messageCount() : 0);
          report.addProblem(second, gap.cause());
          if (gap.cause() == Problem.OUTAGE) {
            // No controller could record it in a sample.
            report.addProblem(second, Problem.SHARD_UNAVAILABLE);
          }
          timeMs = nextMs;
        }
      }
    }
  }

  private void addNote(HistoryNote note, int finalEndS) {
    int second = toSecond(note.timeMs());
    budget.chargeBytes(
        2 * ReportBudget.MAP_ENTRY_BYTES
            + (long) ReportBudget.ITEM_BYTES * (note.events().size() + note.decisions().size()));
    if (note.sample() != null) {
      budget.chargeBytes(4 * ReportBudget.MAP_ENTRY_BYTES);
      gaps.addSample(second, note.sample().problems());
      cost.addSample(second, note.sample());
      if (second < durationS) {
        samples.addSample(second, note.sample());
      }
    }
    failures.addNote(second, note);
    for (HistoryNote.Traffic traffic : note.traffic()) {
      if (note.run() == null || traffic.simulatedLatencyMs() != null) {
        ledger.addNotedTraffic(second, traffic);
        notedTraffic.addTraffic(second, traffic, second < finalEndS);
      }
    }
    for (ClusterStatus.Event event : note.events()) {
      if (counts.isInRange(toSecond(event.timeMs())) && seenItems.add(event)) {
        report.addEvent(
            new Report.Event(
                event.timeMs() - startMs,
                event.match(),
                Objects.requireNonNullElse(event.player(), ""),
                event.event()));
      }
    }
    for (ScalingDecision decision : note.decisions()) {
      if (counts.isInRange(toSecond(decision.timeMs())) && seenItems.add(decision)) {
        decisions.add(Report.Decision.of(decision, startMs));
      }
    }
  }

  private int toSecond(long timeMs) {
    return counts.toSecond(timeMs / 1000);
  }
}
