package dev.headstart.broker.ingress;

import dev.headstart.broker.shard.BatchId;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Remembers the last batch that each producer offered to this broker, so that the retries of a
 * refused batch reach the detectors once. Thread-safe and of fixed size: when two producers share a
 * slot, a retry may be sampled again, which affects no stored data.
 */
final class RecentBatches {
  private static final int SLOT_COUNT = 1 << 16;

  private final AtomicLongArray fingerprints = new AtomicLongArray(SLOT_COUNT);

  /** Records {@code batch}, and returns false if it repeats its producer's previous attempt. */
  boolean recordAttempt(BatchId batch) {
    int slot = batch.producer().hashCode() & (SLOT_COUNT - 1);
    long fingerprint = 31 * batch.bodyHash() + batch.hashCode();
    return fingerprints.getAndSet(slot, fingerprint) != fingerprint;
  }
}
