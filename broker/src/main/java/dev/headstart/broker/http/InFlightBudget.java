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
    long before =
        reservedBytes.getAndUpdate(
            used -> used + byteCount <= limitBytes ? used + byteCount : used);
    return before + byteCount <= limitBytes;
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
