package dev.headstart.broker.http;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the bytes of request or response bodies that a broker holds. Thread-safe. */
final class InFlightBudget {
  private final long limitBytes;
  private final AtomicLong reservedBytes = new AtomicLong();

  InFlightBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  boolean tryReserveBytes(long byteCount) {
    return tryReserveBytes(byteCount, 0);
  }

  /** Fails unless {@code headroomBytes} of the limit remain free afterwards. */
  boolean tryReserveBytes(long byteCount, long headroomBytes) {
    long maxBytes = limitBytes - headroomBytes;
    long before =
        reservedBytes.getAndUpdate(used -> used + byteCount <= maxBytes ? used + byteCount : used);
    return before + byteCount <= maxBytes;
  }

  void releaseBytes(long byteCount) {
    reservedBytes.addAndGet(-byteCount);
  }

  long getLimitBytes() {
    return limitBytes;
  }

  long getReservedBytes() {
    return reservedBytes.get();
  }
}
