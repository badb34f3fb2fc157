package dev.headstart.broker.ingress;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Remembers the last batch that each producer offered to this broker, so that the retries of a
 * refused batch reach the detectors once. Thread-safe and of fixed size: when two producers share a
 * slot, a retry may be sampled again, which affects no stored data.
 */
final class RecentBatches {
  private static final int SLOT_COUNT = 1 << 16;

  private final AtomicLongArray fingerprints = new AtomicLongArray(SLOT_COUNT);

  /** Records an attempt, and returns false if it repeats the producer's previous one. */
  boolean recordAttempt(String producer, long sequence) {
    int slot = producer.hashCode() & (SLOT_COUNT - 1);
    long fingerprint = ~sequence ^ ((long) producer.hashCode() << Integer.SIZE);
    return fingerprints.getAndSet(slot, fingerprint) != fingerprint;
  }
}
