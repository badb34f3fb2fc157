package dev.headstart.broker.output;

import java.util.concurrent.Semaphore;

/**
 * Sizes the reads of one stream. Not thread-safe.
 *
 * <p>A shard has one read outstanding, so a stream that is served from another broker or from disk
 * gets one read per round trip. Small reads would cap it below the shard's rate, and large ones for
 * every consumer would exhaust the heap. So each large read takes a permit that all streams share.
 */
final class ReadBudget {
  static final int SMALL_READ_BYTES = 128 << 10;
  static final int LARGE_READ_BYTES = 1 << 20;
  static final int LARGE_READS_PER_BROKER = 32;

  private final Semaphore sharedPermits;
  private int heldPermitCount;

  ReadBudget(Semaphore sharedPermits) {
    this.sharedPermits = sharedPermits;
  }

  /** Returns the size of the next read, which is small if no permit is free. */
  int reserveRead(boolean preferLarge) {
    if (!preferLarge || !sharedPermits.tryAcquire()) {
      return SMALL_READ_BYTES;
    }
    heldPermitCount++;
    return LARGE_READ_BYTES;
  }

  /** {@code readBytes} is the result of {@link #reserveRead} for a read that is fully written. */
  void releaseRead(int readBytes) {
    if (readBytes == LARGE_READ_BYTES) {
      heldPermitCount--;
      sharedPermits.release();
    }
  }

  boolean holdsPermit() {
    return heldPermitCount > 0;
  }

  /** No earlier read may be passed to {@link #releaseRead} afterwards. */
  void releaseAllReads() {
    sharedPermits.release(heldPermitCount);
    heldPermitCount = 0;
  }
}
