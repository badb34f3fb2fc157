package dev.headstart.benchmarks.kafka;

import dev.headstart.client.ScoredMessage;
import dev.headstart.report.Contract;
import dev.headstart.report.Report;
import dev.headstart.report.ReportBuilder;
import dev.headstart.workload.TaskGroup;
import dev.headstart.workload.audit.AuditResult;
import dev.headstart.workload.audit.Auditor;
import dev.headstart.workload.audit.SendLedger;
import dev.headstart.workload.audit.SentBatch;
import dev.headstart.workload.audit.ShardAuditor;
import dev.headstart.workload.replay.ReplayResult;
import dev.headstart.workload.replay.ReplaySettings;
import dev.headstart.workload.replay.TraceClock;
import dev.headstart.workload.trace.EventLine;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.MessageSpan;
import dev.headstart.workload.trace.TraceExpander;
import dev.headstart.workload.trace.TraceSummary;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One open-loop replay against Kafka, with the schedule, audit and contract of Headstart's
 * replayer. One thread sends, and the calling thread consumes.
 */
final class KafkaReplay implements TraceExpander.Sink {
  private static final long TICK_US = 5000;
  private static final long START_DELAY_MS = 500;
  private static final Contract CONTRACT = new Contract(2000, Double.MAX_VALUE);

  private final KafkaClients clients;
  private final Path traceFile;
  private final List<String> texts;
  private final TraceSummary summary;
  private final Auditor auditor;
  private final ReportBuilder report;
  private final TraceClock clock;
  private volatile @Nullable Exception sendFailure;

  KafkaReplay(KafkaClients clients, Path traceFile, List<String> texts) {
    this.clients = clients;
    this.traceFile = traceFile;
    this.texts = texts;
    summary = TraceSummary.scanFile(traceFile);
    auditor = new Auditor(clients.getNextOffsets().size(), clients.getNextOffsets());
    report = new ReportBuilder("live", "kafka-streams", CONTRACT, summary.durationS());
    clock = TraceClock.startAt(Instant.now().plusMillis(START_DELAY_MS));
  }

  ReplayResult runReplay() throws InterruptedException {
    TaskGroup tasks = new TaskGroup();
    try {
      consumeOutput(tasks.startTask("schedule", this::sendTrace));
    } finally {
      tasks.stopTasks(() -> {});
    }
    AuditResult audit = auditor.finishAudit(List.of());
    return new ReplayResult(
        report.build(Report.Cost.sumParts(0, 0, 0, 0), audit.toReportAudit(), Optional.empty()),
        audit,
        Stream.of(tasks.getFailure(), sendFailure)
            .filter(Objects::nonNull)
            .map(String::valueOf)
            .toList(),
        /* hasVerdict= */ true);
  }

  @Override
  public void acceptMessages(MessageSpan span, long fromIndex, long toIndex) {
    for (long index = fromIndex; index < toIndex; index++) {
      sendMessage(span.line(), span.getScheduledTimeUs(index));
    }
  }

  @Override
  public void acceptEvent(EventLine event) {
    // Events are inputs of Headstart's autoscaler, not of the job.
  }

  private void sendTrace() throws InterruptedException {
    try (TraceExpander expander = TraceExpander.open(traceFile, summary, 1)) {
      long timeUs = 0;
      do {
        timeUs += TICK_US;
        clock.sleepUntil(timeUs);
      } while (expander.advanceTo(timeUs, this));
    }
    clients.flushMessages();
  }

  /** Kafka acknowledges each message separately, so each is one batch in the ledger. */
  private void sendMessage(MessageLine line, long scheduledUs) {
    String text = texts.get(ThreadLocalRandom.current().nextInt(texts.size()));
    SendLedger ledger = auditor.getLedger();
    SentBatch batch = ledger.createBatch(0, line.match(), 1);
    String id = batch.getIdPrefix() + batch.addMessage(line.player(), text, scheduledUs);
    report.addOffered(line.match(), (int) (scheduledUs / 1_000_000), 1);
    ledger.recordSend(batch);
    clients.sendMessage(
        new JobRecord(line.match(), line.player(), id, text, 0, 0, 0),
        (metadata, failure) -> {
          if (failure == null) {
            ledger.recordAcknowledgement(batch);
          } else {
            sendFailure = failure;
          }
        });
  }

  /** Returns once every acknowledged message has appeared, or the output stops for too long. */
  private void consumeOutput(CompletableFuture<Void> sending) {
    long drainTimeoutUs = ReplaySettings.DEFAULT_DRAIN_TIMEOUT.toMillis() * 1000;
    long lastArrivalUs = 0;
    while (true) {
      List<ScoredMessage> messages = clients.pollOutput();
      long nowUs = clock.getTimeUs();
      if (!messages.isEmpty()) {
        lastArrivalUs = nowUs;
        messages.forEach(message -> recordArrival(message, nowUs));
      } else if (sending.isDone()
          && (auditor.getLedger().countOutstanding() == 0
              || nowUs - lastArrivalUs > drainTimeoutUs)) {
        return;
      }
    }
  }

  private void recordArrival(ScoredMessage message, long arrivalUs) {
    long scheduledUs = auditor.getShardAuditor(message.shard()).checkRecord(message, arrivalUs);
    if (scheduledUs != ShardAuditor.NOT_COUNTED) {
      report.addScored(
          message.match(),
          (int) (scheduledUs / 1_000_000),
          (arrivalUs - scheduledUs + 999) / 1000,
          1);
    }
  }
}
