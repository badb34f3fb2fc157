package dev.headstart.workload.audit;

import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The producers' side of the audit. Thread-safe.
 *
 * <p>A message id is {@code RUN-BATCH-INDEX}, so a record leads straight to its entry. A batch is
 * forgotten once it is acknowledged and all of it has appeared; a later record of it can only be a
 * duplicate. Memory therefore follows the messages in flight, plus one bit per batch. Sends and
 * acknowledgements are ordered by one counter, not by a clock.
 */
public final class SendLedger {
  final String runPrefix =
      Long.toString(ThreadLocalRandom.current().nextLong(1L << 32, 1L << 36), 36) + "-";

  private final Findings findings;
  private final Map<Integer, SentBatch> openBatches = new ConcurrentHashMap<>();
  private final BitSet refusedBatches = new BitSet();
  private final AtomicInteger batchCount = new AtomicInteger();
  private final AtomicLong ticks = new AtomicLong();
  private final AtomicLong acknowledgedCount = new AtomicLong();

  SendLedger(Findings findings) {
    this.findings = findings;
  }

  public SentBatch createBatch(int producer, String match, int capacity) {
    return new SentBatch(runPrefix, batchCount.getAndIncrement(), producer, match, capacity);
  }

  /** Must be called before the batch's first byte is sent. */
  public void recordSend(SentBatch batch) {
    batch.sendTick = ticks.incrementAndGet();
    openBatches.put(batch.number, batch);
  }

  public void recordAcknowledgement(SentBatch batch) {
    batch.acknowledgementTick = ticks.incrementAndGet();
    acknowledgedCount.addAndGet(batch.size);
    removeIfComplete(batch, batch.seenCount.get());
  }

  public synchronized void recordRefusal(SentBatch batch) {
    refusedBatches.set(batch.number);
    openBatches.remove(batch.number);
    if (batch.seenCount.get() > 0) {
      findings.addViolations(
          Violation.REFUSED_APPEARED, batch.seenCount.get(), "ids " + batch.getIdPrefix() + "*");
    }
  }

  /** Returns how many acknowledged messages have not appeared yet. */
  public long countOutstanding() {
    return openBatches.values().stream()
        .filter(SentBatch::isAcknowledged)
        .mapToLong(batch -> batch.size - batch.seenCount.get())
        .sum();
  }

  @Nullable SentBatch findOpenBatch(int number) {
    return openBatches.get(number);
  }

  /** Classifies a record of a batch that is not open. */
  synchronized Violation classifyClosedBatch(int number) {
    if (number < 0 || number >= batchCount.get()) {
      return Violation.ALTERED;
    }
    return refusedBatches.get(number) ? Violation.REFUSED_APPEARED : Violation.DUPLICATED;
  }

  void recordAppearance(SentBatch batch, int index) {
    batch.seen[index] = true;
    removeIfComplete(batch, batch.seenCount.incrementAndGet());
  }

  long getAcknowledgedCount() {
    return acknowledgedCount.get();
  }

  /** Reports what is outstanding as lost, and returns the count of messages with no outcome. */
  long settleOpenBatches() {
    long unknownCount = 0;
    for (SentBatch batch : openBatches.values()) {
      int missingCount = batch.size - batch.seenCount.get();
      if (!batch.isAcknowledged()) {
        unknownCount += batch.size;
      } else if (missingCount > 0) {
        findings.addViolations(
            Violation.LOST,
            missingCount,
            missingCount + " of the ids " + batch.getIdPrefix() + "*");
      }
    }
    return unknownCount;
  }

  private void removeIfComplete(SentBatch batch, int seenCount) {
    if (seenCount == batch.size && batch.isAcknowledged()) {
      openBatches.remove(batch.number);
    }
  }
}
