package dev.headstart.workload.replay;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Due messages that wait for a free producer, oldest first. Thread-safe.
 *
 * <p>A batch holds one match, so that a refusal of one match spares the others. It is handed out
 * once it is 20 ms old, and grows until then or, while every producer is busy, until it is full.
 * Adding blocks while a million runs wait; latency still counts from the scheduled time.
 */
final class BatchQueue {
  static final int MAX_BATCH_MESSAGES = 4000;
  private static final int MAX_BATCH_BYTES = 3 << 20;
  private static final int MAX_QUEUED_RUNS = 1_000_000;
  private static final long LINGER_US = 20_000;

  /** The queue stops changing a batch when it hands it out. */
  static final class Batch {
    final String match;
    final List<MessageRun> runs = new ArrayList<>();
    int messageCount;

    /** When the batch was offered to the producers, by the trace's clock. */
    long releasedUs;

    /** How far the schedule's thread was behind then, apart from waiting for a full queue. */
    long scheduleLagUs;

    private final long releaseTimeUs;
    private long estimatedBytes;

    private Batch(String match, long releaseTimeUs) {
      this.match = match;
      this.releaseTimeUs = releaseTimeUs;
    }

    private long countFreeSlots(int messageBytes) {
      return Math.min(
          MAX_BATCH_MESSAGES - messageCount, (MAX_BATCH_BYTES - estimatedBytes) / messageBytes);
    }
  }

  private final LongSupplier clockUs;

  /** The part of the schedule's lag that waiting for a full queue has caused. */
  private long blockedUs;

  private final ArrayDeque<Batch> lingering = new ArrayDeque<>();
  private final ArrayDeque<Batch> ready = new ArrayDeque<>();
  private final Map<String, Batch> growingByMatch = new HashMap<>();
  private final Semaphore readyPermits = new Semaphore(0);
  private final Semaphore runPermits = new Semaphore(MAX_QUEUED_RUNS);

  BatchQueue(LongSupplier clockUs) {
    this.clockUs = clockUs;
  }

  void addRun(MessageRun run, int messageBytes) throws InterruptedException {
    for (long from = run.fromIndex(); from < run.toIndex(); ) {
      if (!runPermits.tryAcquire()) {
        releaseBatches(Long.MAX_VALUE);
        long startUs = clockUs.getAsLong();
        runPermits.acquire();
        blockedUs += clockUs.getAsLong() - startUs;
      }
      from += appendMessages(run, from, messageBytes);
    }
  }

  private synchronized int appendMessages(MessageRun run, long from, int messageBytes) {
    String match = run.span().line().match();
    Batch batch = growingByMatch.get(match);
    if (batch == null || batch.countFreeSlots(messageBytes) <= 0) {
      batch = new Batch(match, run.span().getScheduledTimeUs(from) + LINGER_US);
      growingByMatch.put(match, batch);
      lingering.addLast(batch);
    }
    int count =
        (int) Math.min(run.toIndex() - from, Math.max(1, batch.countFreeSlots(messageBytes)));
    batch.runs.add(new MessageRun(run.span(), from, from + count));
    batch.messageCount += count;
    batch.estimatedBytes += (long) count * messageBytes;
    return count;
  }

  /** Offers the producers every batch that has lingered long enough at {@code timeUs}. */
  synchronized void releaseBatches(long timeUs) {
    long nowUs = clockUs.getAsLong();
    if (timeUs <= nowUs) {
      blockedUs = Math.min(blockedUs, nowUs - timeUs);
    }
    while (!lingering.isEmpty() && lingering.getFirst().releaseTimeUs <= timeUs) {
      Batch batch = lingering.removeFirst();
      batch.releasedUs = nowUs;
      batch.scheduleLagUs = Math.max(0, nowUs - batch.releaseTimeUs - blockedUs);
      ready.addLast(batch);
      readyPermits.release();
    }
  }

  /** Ends the input: once the queue is empty, {@link #takeBatch} returns null. */
  void finishInput() {
    releaseBatches(Long.MAX_VALUE);
    readyPermits.release();
  }

  @Nullable Batch takeBatch() throws InterruptedException {
    readyPermits.acquire();
    synchronized (this) {
      Batch batch = ready.pollFirst();
      if (batch == null) {
        readyPermits.release();
      } else {
        growingByMatch.remove(batch.match, batch);
        runPermits.release(batch.runs.size());
      }
      return batch;
    }
  }
}
