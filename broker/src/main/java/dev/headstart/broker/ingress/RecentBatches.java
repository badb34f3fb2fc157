package dev.headstart.broker.ingress;

import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.RequestIds;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the last batch that each producer or idempotency key offered to this broker, so that
 * its retries reach the detectors once and keep its arrival time. Thread-safe and of fixed size:
 * when two ids share an index, a retry may count as a first attempt, which affects no stored data.
 */
final class RecentBatches {
  /** Producers and keys have this many each, so that keys displace no producer. */
  private static final int TABLE_SIZE = 1 << 16;

  private record FirstAttempt(BatchId batch, long arrivalNs) {}

  private final AtomicReferenceArray<FirstAttempt> attempts =
      new AtomicReferenceArray<>(2 * TABLE_SIZE);
  private final long idempotencyWindowNs;

  RecentBatches(Duration idempotencyWindow) {
    idempotencyWindowNs = idempotencyWindow.toNanos();
  }

  /** Records an attempt, and returns false if it repeats the previous one of its id. */
  boolean recordAttempt(BatchId batch) {
    return recordAttempt(batch, System.nanoTime());
  }

  boolean recordAttempt(BatchId batch, long arrivalNs) {
    boolean isFirst = !hasAttempt(batch);
    if (isFirst && !RequestIds.isSlot(batch.producer())) {
      attempts.set(getIndex(batch.producer()), new FirstAttempt(batch, arrivalNs));
    }
    return isFirst;
  }

  boolean hasAttempt(BatchId batch) {
    return findAttempt(batch) != null;
  }

  /** Returns the {@link System#nanoTime} of the batch's first attempt, or now if it is unknown. */
  long getArrivalNs(BatchId batch) {
    FirstAttempt attempt = findAttempt(batch);
    return attempt == null ? System.nanoTime() : attempt.arrivalNs();
  }

  private @Nullable FirstAttempt findAttempt(BatchId batch) {
    FirstAttempt attempt = attempts.get(getIndex(batch.producer()));
    if (attempt == null
        || attempt.batch.sequence() != batch.sequence()
        || !attempt.batch.producer().equals(batch.producer())) {
      return null;
    }
    boolean isOtherUse =
        RequestIds.isKey(batch.producer())
            && (System.nanoTime() - attempt.arrivalNs >= idempotencyWindowNs
                || !attempt.batch.mayHaveSameBody(batch));
    return isOtherUse ? null : attempt;
  }

  private static int getIndex(String id) {
    return (id.hashCode() & (TABLE_SIZE - 1)) + (RequestIds.isRequest(id) ? TABLE_SIZE : 0);
  }
}
