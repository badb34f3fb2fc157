package dev.headstart.workload.replay;

import static java.util.Objects.requireNonNullElse;

import dev.headstart.client.ClientConfig;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.RequestRejectedException;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.Json;
import dev.headstart.core.config.Tenants;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.SettingsStatus;
import dev.headstart.core.io.ResourceStack;
import dev.headstart.report.Contract;
import dev.headstart.report.GroundTruth;
import dev.headstart.report.RangeReport;
import dev.headstart.report.Report;
import dev.headstart.workload.RemoteHistory;
import dev.headstart.workload.TaskGroup;
import dev.headstart.workload.audit.AuditResult;
import dev.headstart.workload.audit.Auditor;
import dev.headstart.workload.trace.GroundTruthFile;
import dev.headstart.workload.trace.TraceExpander;
import dev.headstart.workload.trace.TraceReader;
import dev.headstart.workload.trace.TraceSummary;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Replays a trace against a live cluster in an open loop, and audits the output. */
public final class Replayer {
  private static final Duration START_DELAY = Duration.ofMillis(500);
  private static final long POLL_INTERVAL_MS = 50;
  private static final int PROGRESS_INTERVAL_S = 5;

  private final ReplayContext context;
  private final Consumer<String> progressListener;
  private final TaskGroup tasks = new TaskGroup();
  private final ClusterSampler sampler;
  private final LoadGenerator generator;
  private final OwnDelays receiveDelays;
  private long progressTimeS;

  private Replayer(
      ReplayContext context, LoadGenerator generator, Consumer<String> progressListener) {
    this.context = context;
    this.generator = generator;
    this.progressListener = progressListener;
    sampler = new ClusterSampler(context);
    receiveDelays =
        new OwnDelays(Measurement.Side.CONSUMER, context.initialStatus().parameters().deadlineMs());
  }

  /**
   * Runs a replay to its end. The cluster may hold earlier data and carry other traffic.
   *
   * @param progressListener gets one line of text every 5 seconds, on the calling thread
   * @throws IOException if the replay cannot start, or a broker rejects its token; a later failure
   *     is part of the result
   */
  public static ReplayResult replayTrace(
      ClientConfig config, ReplaySettings settings, Consumer<String> progressListener)
      throws IOException, InterruptedException {
    TraceSummary summary = TraceSummary.scanFile(settings.trace());
    Optional<GroundTruth> truth = GroundTruthFile.readBeside(settings.trace());
    TextPool texts = TextPool.loadTexts(settings.textsFile(), settings.ownTextRate());
    try (TraceExpander expander = TraceExpander.open(settings.trace(), summary, settings.scale());
        HeadstartClient client = HeadstartClient.connect(config)) {
      ClusterStatus status = ClusterSampler.awaitCurrentStatus(client);
      Map<Integer, Long> startOffsets = client.fetchEndOffsets();
      startOffsets.keySet().removeIf(shard -> !settings.readsShard(shard));
      if (status.parameters().shadow()) {
        if (settings.part() != null) {
          throw new InvalidInputException("a shadow cluster takes a replay in one part only");
        }
        client.allowShadowCluster();
        startOffsets.clear();
      }
      SettingsStatus clusterSettings =
          Json.decode(client.getJson("/v1/settings"), SettingsStatus.class);
      Measurement.Start start =
          describeStart(
              settings,
              status,
              summary.durationS(),
              truth,
              status.tenants().isEmpty() ? Tenants.NONE : clusterSettings.tenants());
      int shardCount = status.shards().size();
      TraceClock clock = TraceClock.startAt(Instant.ofEpochMilli(start.startTimeMs()));
      try (MeasurementRecorder recorder = new MeasurementRecorder(start, settings.part());
          SharedShard shared =
              settings.sharesShards(shardCount)
                  ? new SharedShard(settings, start, shardCount, summary, texts, clock)
                  : null) {
        ReplayContext context =
            new ReplayContext(
                settings,
                config,
                client,
                status,
                summary.durationS(),
                clock,
                new Auditor(
                    shardCount,
                    startOffsets,
                    shared == null ? null : shared.getExpectedMessages(),
                    requireNonNullElse(clusterSettings.retentionMs(), Long.MAX_VALUE)),
                shared,
                recorder);
        return new Replayer(context, new LoadGenerator(context, expander, texts), progressListener)
            .runReplay(summary, startOffsets);
      }
    }
  }

  private static Measurement.Start describeStart(
      ReplaySettings settings,
      ClusterStatus status,
      int durationS,
      Optional<GroundTruth> truth,
      Tenants tenants) {
    ReplaySettings.Part part = settings.part();
    Instant startTime = part == null ? Instant.now().plus(START_DELAY) : part.startTime();
    if (part != null && startTime.isBefore(Instant.now())) {
      throw new InvalidInputException(
          "the start time "
              + startTime
              + " passed before the replay was ready, at "
              + Instant.now());
    }
    ClusterStatus.Parameters cluster = status.parameters();
    Map<String, Object> parameters = new LinkedHashMap<>();
    parameters.put("trace", String.valueOf(settings.trace().getFileName()));
    parameters.put("from", Instant.ofEpochMilli(startTime.toEpochMilli()).toString());
    parameters.put("scale", settings.scale());
    if (settings.textsFile() != null) {
      parameters.put("texts", String.valueOf(settings.textsFile().getFileName()));
      parameters.put("texts_above", settings.ownTextRate());
    }
    parameters.put("producers", settings.producerCount());
    parameters.putAll(RangeReport.describeCluster(status));
    return new Measurement.Start(
        Measurement.Start.VERSION,
        startTime.toEpochMilli(),
        part == null ? 0 : part.index(),
        part == null ? 1 : part.count(),
        status.policy(),
        new Contract(cluster.deadlineMs(), status.ceiling()),
        durationS,
        parameters,
        truth.orElse(null),
        tenants);
  }

  private ReplayResult runReplay(TraceSummary summary, Map<Integer, Long> startOffsets)
      throws IOException, InterruptedException {
    ReceiveSettings receiving =
        ReceiveSettings.choose(
            summary.peakRate() * context.settings().scale(),
            summary.matches().size(),
            context.initialStatus().brokers().size(),
            context.initialStatus().parameters().deadlineMs());
    try {
      startOffsets.forEach(
          (shard, offset) ->
              new ShardReceiver(context, receiving, receiveDelays, shard)
                  .startReceiving(tasks, offset));
      CompletableFuture<Void> sampling = tasks.startTask("status", sampler::sampleUntilEnd);
      CompletableFuture<Void> sending = generator.startSending(tasks, summary.events());
      waitUntil(() -> sending.isDone() && sampling.isDone());
      if (context.initialStatus().parameters().shadow() && tasks.getFailure() == null) {
        return reportShadowRun();
      }
      drainOutput();
      if (tasks.getFailure() == null) {
        recordStages();
      }
    } finally {
      tasks.stopTasks(context.client()::close);
    }
    Throwable failure = tasks.getFailure();
    if (failure instanceof RequestRejectedException rejection && rejection.isUnauthorized()) {
      throw rejection;
    } else if (failure != null && !(failure instanceof IOException)) {
      throw new IllegalStateException("a replay thread failed", failure);
    }
    generator.countUnsentMessages();
    recordSharedShard();
    context.recorder().addMeasurement(generator.getDelays().getTotals());
    context.recorder().addMeasurement(receiveDelays.getTotals());
    return context
        .recorder()
        .buildResult(
            new Measurement.End(
                sampler.computeCost(),
                finishAudit(),
                context.client().getFailedAttemptCount(),
                sampler.countLateScores(),
                failure == null ? null : String.valueOf(failure.getMessage())),
            /* hasVerdict= */ context.sharedShard() == null);
  }

  private void recordSharedShard() {
    SharedShard shared = context.sharedShard();
    if (shared != null) {
      MeasurementRecorder recorder = context.recorder();
      recorder.addMeasurement(
          new Measurement.Acknowledged(shared.getSender().getAcknowledgedCount()));
      shared.lookAhead();
      shared
          .getExpectedMessages()
          .listMissing()
          .forEach(range -> recorder.addForMerge(new Measurement.Missing(range)));
    }
  }

  private void recordStages() {
    try {
      sampler.recordStages();
    } catch (IOException e) {
      // The verdict does not depend on them.
      progressListener.accept("The report lacks the stages of the latency: " + e.getMessage());
    }
  }

  /** A shadow cluster has no output to audit, so its own history gives the report. */
  private ReplayResult reportShadowRun() throws IOException {
    long startMs = System.currentTimeMillis() - context.clock().getTimeUs() / 1000;
    Report report =
        RangeReport.buildReport(
            new RemoteHistory(context.client()),
            startMs,
            startMs + context.durationS() * 1000L,
            Duration.ofMillis(TraceReader.MAX_TIME_MS));
    return new ReplayResult(
        report,
        new AuditResult(0, 0, 0, Map.of(), List.of(), Map.of()),
        List.of(),
        /* hasVerdict= */ true);
  }

  /** Waits for the acknowledged messages for as long as they keep arriving. */
  private void drainOutput() throws InterruptedException {
    long previousCount = Long.MAX_VALUE;
    for (long count = countOutstanding();
        count > 0 && count < previousCount;
        count = countOutstanding()) {
      long outstandingCount = count;
      long deadlineNs = System.nanoTime() + context.settings().drainTimeout().toNanos();
      waitUntil(() -> countOutstanding() < outstandingCount || System.nanoTime() - deadlineNs > 0);
      previousCount = count;
    }
  }

  private long countOutstanding() {
    SharedShard shared = context.sharedShard();
    if (shared == null) {
      return context.auditor().getLedger().countOutstanding();
    }
    shared.lookAhead();
    return shared.getExpectedMessages().countMissing();
  }

  /** Reports progress until {@code condition} holds or a task has failed. */
  private void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean() && tasks.getFailure() == null) {
      long nextProgressUs = (progressTimeS + PROGRESS_INTERVAL_S) * 1_000_000;
      context
          .clock()
          .sleepUntil(
              Math.min(nextProgressUs, context.clock().getTimeUs() + POLL_INTERVAL_MS * 1000));
      if (context.clock().getTimeUs() >= nextProgressUs) {
        progressTimeS += PROGRESS_INTERVAL_S;
        reportProgress();
      }
    }
  }

  private void reportProgress() {
    MeasurementRecorder.Progress progress = context.recorder().takeProgress();
    ClusterStatus status = sampler.getLatestStatus();
    progressListener.accept(
        String.format(
                Locale.ROOT,
                "%4d/%d s  %,9d/s  p99 %,5d ms  late %,d  hot %d  starting %d  warm %d  %s",
                progressTimeS,
                context.durationS(),
                progress.offeredCount() / PROGRESS_INTERVAL_S,
                progress.p99Ms(),
                progress.totalLateCount(),
                status.workers().hot(),
                status.workers().starting(),
                status.workers().warm(),
                status.phase())
            + generator.getDelays().takeProgressNote()
            + receiveDelays.takeProgressNote());
  }

  private AuditResult finishAudit() throws IOException {
    try (ResourceStack clients = new ResourceStack()) {
      List<Auditor.RangeReader> readers = new ArrayList<>();
      for (URI url : context.client().listBrokerUrls()) {
        BrokerRangeReader reader = BrokerRangeReader.connect(context.config(), url);
        clients.add(reader.client());
        readers.add(reader);
      }
      return context.auditor().finishAudit(readers);
    }
  }
}
