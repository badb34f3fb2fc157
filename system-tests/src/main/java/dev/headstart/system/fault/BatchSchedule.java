package dev.headstart.system.fault;

import dev.headstart.system.worker.FaultyScorerProvider;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The open-loop load. Messages become due whatever the cluster does, and a free producer takes
 * those that are due. A batch's latency runs from its oldest message. Thread-safe.
 */
final class BatchSchedule {
  private static final int BATCH_INTERVAL_MS = 15;
  private static final int MAX_MESSAGE_COUNT = 4000;
  private static final int FAILING_TEXT_INTERVAL = 101;
  private static final long FAILING_TEXT_MS = 3000;
  private static final long TEXT_WARNING_MS = 8000;

  private final RunClock clock;
  private final RecorderOptions options;
  private final double baselineRate;
  private final Map<Integer, Batch> batchesBySequence = new ConcurrentHashMap<>();
  private final Queue<String> injectedTexts = new ConcurrentLinkedQueue<>();
  private volatile Ramp ramp;
  private volatile History.Warning textWarning = new History.Warning(0, "", "text");
  private int lastSequence;
  private long scheduledUntilMs;
  private double dueCount;

  private record Ramp(long startMs, long durationMs, double startRate, double endRate) {
    double getRate(long timeMs) {
      double progress = (timeMs - startMs) / (double) Math.max(1, durationMs);
      return startRate + (endRate - startRate) * Math.max(0, Math.min(1, progress));
    }
  }

  BatchSchedule(RunClock clock, RecorderOptions options) {
    this.clock = clock;
    this.options = options;
    baselineRate = options.baselineRate();
    scheduledUntilMs = clock.getNowMs();
    ramp = new Ramp(0, 0, baselineRate, baselineRate);
  }

  void rampRate(double rate, long durationMs) {
    long nowMs = clock.getNowMs();
    double currentRate = ramp.getRate(nowMs);
    ramp = new Ramp(nowMs, durationMs, currentRate, rate);
  }

  void startTextWarning(History.Warning warning) {
    textWarning = warning;
  }

  void injectText(String text) {
    injectedTexts.add(text);
  }

  /** Blocks until messages are due. */
  synchronized Batch takeBatch() throws InterruptedException {
    long scheduledMs = scheduledUntilMs;
    while (dueCount < 1) {
      clock.sleepUntil(scheduledUntilMs + BATCH_INTERVAL_MS);
      long nowMs = clock.getNowMs();
      while (scheduledUntilMs < nowMs && dueCount < MAX_MESSAGE_COUNT) {
        dueCount += ramp.getRate(scheduledUntilMs++) / 1000;
      }
    }
    int messageCount = (int) dueCount;
    dueCount -= messageCount;
    History.Warning warning = textWarning;
    int sequence = lastSequence + 1;
    if (options.features().contains(Feature.CORRECTIONS) && sequence % FAILING_TEXT_INTERVAL == 1) {
      injectText(FaultyScorerProvider.createTransientText(FAILING_TEXT_MS));
    }
    return addBatch(
        new BatchContent(
            sequence,
            messageCount,
            Math.max(0, 1 - baselineRate / ramp.getRate(scheduledMs)),
            scheduledMs < warning.timeMs() + TEXT_WARNING_MS ? warning.match() : "",
            Objects.requireNonNullElse(injectedTexts.poll(), ""),
            BatchFormat.selectFormat(sequence, options)),
        scheduledMs);
  }

  /**
   * Returns a batch with one message for every key. By key order, whatever was acknowledged earlier
   * and has not arrived before this batch is lost, so no timeout has to decide that.
   */
  synchronized Batch createBarrierBatch() {
    return addBatch(
        new BatchContent(lastSequence + 1, BatchContent.KEY_COUNT, 0, "", ""), clock.getNowMs());
  }

  /** Registers a batch of an earlier recording. */
  synchronized void addBatch(Batch batch) {
    batchesBySequence.put(batch.getContent().sequence(), batch);
    lastSequence = Math.max(lastSequence, batch.getContent().sequence());
  }

  /** Returns a live view. */
  Map<Integer, Batch> getBatchesBySequence() {
    return Collections.unmodifiableMap(batchesBySequence);
  }

  private Batch addBatch(BatchContent content, long scheduledMs) {
    Batch batch = new Batch(content, scheduledMs, clock.getNowMs());
    addBatch(batch);
    return batch;
  }
}
