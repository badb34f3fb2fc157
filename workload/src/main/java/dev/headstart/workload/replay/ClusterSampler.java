package dev.headstart.workload.replay;

import dev.headstart.client.HeadstartClient;
import dev.headstart.core.Json;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.CostStatus;
import dev.headstart.core.control.DecisionList;
import dev.headstart.core.control.FunctionStatus;
import dev.headstart.core.control.MatchStatus;
import dev.headstart.core.control.ScalingDecision;
import dev.headstart.core.history.HistorySource;
import dev.headstart.core.history.LatencyPage;
import dev.headstart.report.FleetSample;
import dev.headstart.report.Report;
import dev.headstart.workload.RemoteHistory;
import java.io.IOException;
import java.time.Duration;

/**
 * Samples the pools, signals, cost and decisions while the trace runs. One thread runs it; any may
 * read the latest status.
 */
final class ClusterSampler {
  private static final long SAMPLE_INTERVAL_MS = 250;
  private static final long DECISION_INTERVAL_US = 10_000_000;
  private static final long FINAL_SAMPLE_TIMEOUT_US = 3_000_000;
  private static final long MAX_STATUS_AGE_MS = 1500;
  private static final Duration CONTROLLER_TIMEOUT = Duration.ofSeconds(60);

  private final ReplayContext context;
  private final LateScoreCounter lateScores = new LateScoreCounter();
  private volatile ClusterStatus latest;
  private ClusterStatus opening;
  private long openingTimeMs;
  private int currentSecond;
  private long coldStartsBeforeSecond;
  private long coldStarts;
  private long lastDecisionIndex = -1;

  ClusterSampler(ReplayContext context) {
    this.context = context;
    latest = context.initialStatus();
    opening = latest;
  }

  /** Waits until a broker has current figures from a controller. */
  static ClusterStatus awaitCurrentStatus(HeadstartClient client)
      throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    while (System.nanoTime() - startNs < CONTROLLER_TIMEOUT.toNanos()) {
      ClusterStatus status = fetchStatus(client);
      if (isCurrent(status)) {
        return status;
      }
      Thread.sleep(SAMPLE_INTERVAL_MS);
    }
    throw new IOException(
        "the cluster has had no controller for " + CONTROLLER_TIMEOUT.toSeconds() + " s");
  }

  ClusterStatus getLatestStatus() {
    return latest;
  }

  /** Returns once the trace's last second has been sampled. */
  void sampleUntilEnd() throws IOException, InterruptedException {
    TraceClock clock = context.clock();
    clock.sleepUntil(0);
    opening = awaitCurrentStatus(context.client());
    openingTimeMs = opening.timeMs() - clock.getTimeUs() / 1000;
    coldStarts = opening.fleet().coldStarts();
    coldStartsBeforeSecond = coldStarts;
    recordStatus(opening, 0);
    long endUs = context.durationS() * 1_000_000L;
    long nextDecisionsUs = DECISION_INTERVAL_US;
    long sampledUs = 0;
    while (sampledUs < endUs && clock.getTimeUs() < endUs + FINAL_SAMPLE_TIMEOUT_US) {
      long intervalUs = SAMPLE_INTERVAL_MS * 1000;
      clock.sleepUntil((clock.getTimeUs() / intervalUs + 1) * intervalUs);
      ClusterStatus status = fetchStatus(context.client());
      if (isCurrent(status)) {
        sampledUs = clock.getTimeUs();
        recordStatus(status, (int) (Math.min(sampledUs, endUs - 1) / 1_000_000));
      }
      if (sampledUs >= nextDecisionsUs) {
        recordDecisions();
        nextDecisionsUs = sampledUs + DECISION_INTERVAL_US;
      }
    }
    recordDecisions();
    addMeasurement(
        new Measurement.Totals(
            opening.signalRecords(), latest.signalRecords(), computeOpeningCost()));
  }

  /** Takes the stages of the latency from the cluster's history, as far as that is final. */
  void recordStages() throws IOException {
    HistorySource history = new RemoteHistory(context.client());
    long startSecond = (openingTimeMs + 500) / 1000;
    long endSecond = startSecond + context.durationS();
    long deadlineMs = opening.parameters().deadlineMs();
    for (long second = startSecond; context.settings().isFirstPart() && second < endSecond; ) {
      LatencyPage page = history.readLatencies(second);
      for (LatencyPage.Row row : page.rows()) {
        if (row.second() < endSecond && row.countTimedMessages() > 0) {
          addMeasurement(
              new Measurement.Stages(
                  (int) (row.second() - startSecond), row.stageSumsMs(), row.countTimedMessages()));
        }
        for (LatencyPage.Cohort cohort : row.cohorts()) {
          if (cohort.latencyMs() > deadlineMs
              && cohort.offeredSecond() >= startSecond
              && cohort.offeredSecond() < endSecond) {
            addMeasurement(
                new Measurement.LateStage(
                    (int) (cohort.offeredSecond() - startSecond),
                    row.match(),
                    cohort.stage(),
                    cohort.count()));
          }
        }
      }
      second = page.nextSecond() > second ? page.nextSecond() : endSecond;
    }
  }

  /**
   * Returns the cost during the trace, plus one start per worker and instance of the opening fleet.
   */
  CostStatus computeCost() {
    if (!context.settings().isFirstPart()) {
      return CostStatus.ZERO;
    }
    FunctionStatus functions = opening.fleet().functions();
    double instanceCost =
        functions == null ? 0 : functions.ready() * functions.price() * functions.startMs() / 1000;
    return latest
        .cost()
        .minus(opening.cost())
        .plus(CostStatus.of(0, computeOpeningCost(), 0, 0))
        .plus(CostStatus.ofFunctions(instanceCost));
  }

  private double computeOpeningCost() {
    ClusterStatus.Parameters parameters = opening.parameters();
    return (opening.workers().hot() + opening.workers().warm())
        * (parameters.coldStartMs() / 1000.0)
        * parameters.prices().starting();
  }

  long countLateScores() {
    return context.settings().isFirstPart() ? lateScores.getLateCount() : 0;
  }

  private void recordStatus(ClusterStatus status, int second) {
    latest = status;
    status.shards().forEach(lateScores::recordShard);
    if (second != currentSecond) {
      currentSecond = second;
      coldStartsBeforeSecond = coldStarts;
    }
    coldStarts = Math.max(coldStarts, status.fleet().coldStarts());

    addMeasurement(
        new Measurement.Fleet(
            second,
            FleetSample.of(status.workers(), status.load(), coldStarts - coldStartsBeforeSecond)));
    for (MatchStatus match : status.matches()) {
      if (match.alert()) {
        addMeasurement(new Measurement.Alert(second, match.match()));
      }
      match
          .signals()
          .forEach(
              (name, level) ->
                  addMeasurement(new Measurement.Signal(second, match.match(), name, level)));
    }
  }

  private void recordDecisions() throws IOException {
    for (ScalingDecision decision :
        Json.decode(context.client().getJson("/v1/decisions?limit=200"), DecisionList.class)
            .decisions()) {
      long timeMs = decision.timeMs() - openingTimeMs;
      if (decision.index() > lastDecisionIndex
          && timeMs >= 0
          && timeMs < context.durationS() * 1000L) {
        lastDecisionIndex = decision.index();
        addMeasurement(new Measurement.Decision(Report.Decision.of(decision, openingTimeMs)));
      }
    }
  }

  private void addMeasurement(Measurement measurement) {
    if (context.settings().isFirstPart()) {
      context.recorder().addMeasurement(measurement);
    }
  }

  private static ClusterStatus fetchStatus(HeadstartClient client) throws IOException {
    return Json.decode(client.getJson("/v1/status"), ClusterStatus.class);
  }

  /** A broker that is cut off from the controller still answers, with old figures. */
  private static boolean isCurrent(ClusterStatus status) {
    return status.ageMs() != null && status.ageMs() <= MAX_STATUS_AGE_MS;
  }
}
