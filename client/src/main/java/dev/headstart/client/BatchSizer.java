package dev.headstart.client;

import java.util.concurrent.TimeUnit;

/**
 * The size limit of a {@link Producer}'s next batch. One batch is in flight, so this limit divided
 * by the acknowledgement time bounds the rate (journal/producer-batching.md). Thread-safe.
 */
final class BatchSizer {
  static final int INITIAL_LINE_LIMIT = 500;

  private static final int MAX_SCALE = 64;
  private static final int INITIAL_BYTE_LIMIT = 512 << 10;
  private static final int BYTES_PER_SCALE = 96 << 10;

  /** A batch of twice the size then stays well below the default attempt timeout. */
  private static final long FAST_SAVE_NS = TimeUnit.MILLISECONDS.toNanos(150);

  private int scale = 1;
  private int maxScale = MAX_SCALE;

  synchronized int getLineLimit() {
    return scale * INITIAL_LINE_LIMIT;
  }

  synchronized int getByteLimit() {
    return Math.max(INITIAL_BYTE_LIMIT, scale * BYTES_PER_SCALE);
  }

  /** Returns whether {@link #halveLimits} can make {@code batch} smaller. */
  synchronized boolean canShrink(PendingBatch batch) {
    return scale > 1
        && (batch.getLineCount() > INITIAL_LINE_LIMIT || batch.getByteCount() > INITIAL_BYTE_LIMIT);
  }

  synchronized void recordSave(PendingBatch batch, long durationNs) {
    if (durationNs > 2 * FAST_SAVE_NS) {
      halveLimits();
    } else if (durationNs < FAST_SAVE_NS
        && (batch.getLineCount() >= getLineLimit() || batch.getByteCount() >= getByteLimit())) {
      scale = Math.min(maxScale, 2 * scale);
    }
  }

  synchronized void halveLimits() {
    scale = Math.max(1, scale / 2);
  }

  synchronized void resetLimits() {
    scale = 1;
  }

  /** Prevents growth beyond the current limits. */
  synchronized void capLimits() {
    maxScale = scale;
  }
}
