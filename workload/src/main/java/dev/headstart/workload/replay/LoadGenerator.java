package dev.headstart.workload.replay;

import dev.headstart.client.BatchSender;
import dev.headstart.client.Event;
import dev.headstart.client.MessageBatch;
import dev.headstart.core.message.ShardHash;
import dev.headstart.workload.TaskGroup;
import dev.headstart.workload.audit.SendLedger;
import dev.headstart.workload.audit.SentBatch;
import dev.headstart.workload.audit.SharedSender;
import dev.headstart.workload.trace.EventLine;
import dev.headstart.workload.trace.MessageSpan;
import dev.headstart.workload.trace.TraceExpander;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The sending side of a replay. The schedule never waits for the cluster (open loop): one thread
 * queues messages as they fall due, a fixed number of producers send them, and events have a thread
 * of their own.
 */
final class LoadGenerator {
  static final long TICK_US = 5000;
  private static final long MESSAGES_PER_TURN = 1000;
  private static final int MAX_REUSED_BUFFERS = 256;

  @FunctionalInterface
  private interface OutcomeListener {
    void recordOutcome(boolean isAcknowledged);
  }

  private final ReplayContext context;
  private final TraceExpander expander;
  private final TextPool texts;
  private final BatchQueue queue;
  private final OwnDelays delays;

  LoadGenerator(ReplayContext context, TraceExpander expander, TextPool texts) {
    this.context = context;
    this.expander = expander;
    this.texts = texts;
    queue = new BatchQueue(context.clock()::getTimeUs);
    delays =
        new OwnDelays(Measurement.Side.PRODUCER, context.initialStatus().parameters().deadlineMs());
  }

  OwnDelays getDelays() {
    return delays;
  }

  /** Starts the threads. The result completes when every batch and event has an outcome. */
  CompletableFuture<Void> startSending(TaskGroup tasks, List<EventLine> events) {
    List<CompletableFuture<Void>> completions = new ArrayList<>();
    String runId = UUID.randomUUID().toString();
    for (int index = 0; index < context.settings().producerCount(); index++) {
      int producer = index;
      BatchSender sender = context.client().createBatchSender("replay-" + runId + "-" + producer);
      completions.add(tasks.startTask("producer-" + producer, () -> sendBatches(producer, sender)));
    }
    completions.add(tasks.startTask("schedule", this::runSchedule));
    if (context.settings().isFirstPart()) {
      completions.add(tasks.startTask("events", () -> postEvents(events)));
    }
    return CompletableFuture.allOf(completions.toArray(CompletableFuture<?>[]::new));
  }

  /** After the threads have stopped, counts any rest of the trace as offered, and hence late. */
  void countUnsentMessages() {
    long timeUs = context.clock().getTimeUs();
    while (offerDueMessages(timeUs, run -> {})) {
      timeUs += 1_000_000;
    }
  }

  private void runSchedule() throws InterruptedException {
    List<MessageRun> dueRuns = new ArrayList<>();
    boolean hasMore = true;
    for (long timeUs = TICK_US; hasMore; timeUs += TICK_US) {
      context.clock().sleepUntil(timeUs);
      hasMore = offerDueMessages(timeUs, dueRuns::add);
      for (MessageRun run : dueRuns) {
        queue.addRun(run, texts.estimateMessageBytes(run.span().line()));
      }
      dueRuns.clear();
      queue.releaseBatches(timeUs);
    }
    queue.finishInput();
  }

  private boolean offerDueMessages(long timeUs, Consumer<MessageRun> consumer) {
    return expander.advanceTo(
        timeUs,
        new TraceExpander.Sink() {
          @Override
          public void acceptMessages(MessageSpan span, long fromIndex, long toIndex) {
            int shardCount = context.initialStatus().shards().size();
            int shard = ShardHash.getShard(span.line().match(), span.line().player(), shardCount);
            long turn = timeUs / TICK_US / countTicksPerTurn(span) + span.line().match().hashCode();
            if (context.settings().sendsMessages(shard, shardCount, turn)) {
              MessageRun run = new MessageRun(span, fromIndex, toIndex);
              context.recorder().addRun(Measurement.Outcome.OFFERED, run);
              consumer.accept(run);
            }
          }

          @Override
          public void acceptEvent(EventLine event) {
            // postEvents keeps its own schedule, so that a full queue delays no event.
          }
        });
  }

  /**
   * A small match stays with one part for long, or the few producers of every part would each have
   * to send a batch for every match.
   */
  static long countTicksPerTurn(MessageSpan span) {
    long durationUs = 1000 * (span.endMs() - span.line().timeMs());
    return Long.highestOneBit(Math.max(1, MESSAGES_PER_TURN * durationUs / span.count() / TICK_US));
  }

  private void sendBatches(int producer, BatchSender sender)
      throws IOException, InterruptedException {
    BatchEncoder encoder = new BatchEncoder(texts);
    MessageBatch messages = new MessageBatch();
    ProducerMeter meter = new ProducerMeter(delays);
    for (BatchQueue.Batch batch = queue.takeBatch(); batch != null; batch = queue.takeBatch()) {
      long takenUs = context.clock().getTimeUs();
      // A buffer for each of thousands of producers would keep the size of its largest batch.
      messages =
          context.settings().producerCount() > MAX_REUSED_BUFFERS ? new MessageBatch() : messages;
      OutcomeListener listener = encodeBatch(producer, batch, encoder, messages);
      long fillingUs = context.clock().getTimeUs() - takenUs;
      BatchSender.Outcome outcome =
          sender.sendBatch(messages, BatchSender.RefusalPolicy.ABANDON_FIRST_ATTEMPT);
      long encodingUs = fillingUs + sender.getEncodingTime().toNanos() / 1000;
      meter.recordBatch(
          batch, new ProducerMeter.Timing(takenUs, encodingUs, context.clock().getTimeUs()));
      listener.recordOutcome(outcome.refusalReason() == null);
      if (outcome.refusalReason() != null) {
        batch.runs.forEach(run -> context.recorder().addRun(Measurement.Outcome.REFUSED, run));
      }
    }
  }

  /** Fills {@code messages}, and enters them in the audit. */
  private OutcomeListener encodeBatch(
      int producer, BatchQueue.Batch batch, BatchEncoder encoder, MessageBatch messages) {
    SharedShard shared = context.sharedShard();
    if (shared != null) {
      SharedSender.Batch sent = shared.getSender().createBatch(producer);
      encoder.encodeBatch(batch, sent, messages);
      return isAcknowledged -> {
        shared.getSender().recordOutcome(sent, isAcknowledged);
        if (!isAcknowledged) {
          batch.runs.forEach(
              run -> context.recorder().addForMerge(new Measurement.Refused(run.getNumbers())));
        }
      };
    }
    SendLedger ledger = context.auditor().getLedger();
    SentBatch sent = ledger.createBatch(producer, batch.match, batch.messageCount);
    encoder.encodeBatch(batch, sent, messages);
    ledger.recordSend(sent);
    return isAcknowledged -> {
      if (isAcknowledged) {
        ledger.recordAcknowledgement(sent);
      } else {
        ledger.recordRefusal(sent);
      }
    };
  }

  private void postEvents(List<EventLine> events) throws IOException, InterruptedException {
    for (EventLine event : events) {
      context.clock().sleepUntil(event.timeMs() * 1000);
      context.client().sendEvent(Event.of(event.match(), event.event(), event.player()));
      context.recorder().addMeasurement(new Measurement.Event(event));
    }
  }
}
