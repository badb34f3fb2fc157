package dev.headstart.connect;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Decides how the detectors learn of each offset of one partition, so that they count it once:
 * through its batch, or through {@link LagReporter} if that batch is late. Thread-safe.
 */
final class DemandLedger {
  /** A partition lags if a record has not been offered after this many polls of its end offset. */
  private static final int LAG_POLL_COUNT = 3;

  /** The demand includes the rate that would drain the lag in this time. */
  private static final long DRAIN_TIME_MS = 30_000;

  /** Arrivals during a longer gap between two polls are lag, not a burst. */
  private static final long MAX_POLL_GAP_MS = 1000;

  private final Deque<Long> recentEndOffsets = new ArrayDeque<>();
  private long offeredEndOffset = -1;
  private long countedEndOffset;
  private long lastPollMs;
  private boolean isBufferEmpty;
  private boolean hasBatchSincePoll;

  /** Records an attempt to save a range of offsets, and returns whether it is already counted. */
  synchronized boolean recordBatch(long startOffset, long endOffset) {
    isBufferEmpty = false;
    hasBatchSincePoll = true;
    boolean counted = startOffset < countedEndOffset;
    offeredEndOffset = Math.max(offeredEndOffset, endOffset);
    countedEndOffset = Math.max(countedEndOffset, endOffset);
    return counted;
  }

  /** Records that every delivered record is saved. */
  synchronized void recordEmptyBuffer() {
    isBufferEmpty = true;
  }

  /** Returns the offset below which the detectors know every record. */
  synchronized long getCountedEndOffset() {
    return countedEndOffset;
  }

  /** Returns the number of messages to report for the time since the previous poll, or 0. */
  synchronized long recordEndOffset(long endOffset, long nowMs) {
    long elapsedMs = nowMs - lastPollMs;
    lastPollMs = nowMs;
    // Later records that Connect does not deliver are filtered, or the connector is paused.
    boolean isIdle = isBufferEmpty && !hasBatchSincePoll;
    hasBatchSincePoll = false;
    if (elapsedMs > MAX_POLL_GAP_MS) {
      recentEndOffsets.clear();
    }
    recentEndOffsets.addLast(endOffset);
    if (recentEndOffsets.size() <= LAG_POLL_COUNT) {
      return 0;
    }
    long earlierEndOffset = recentEndOffsets.removeFirst();
    if (isIdle || offeredEndOffset < 0 || offeredEndOffset >= earlierEndOffset) {
      return 0;
    }
    long arrivalCount = Math.max(0, endOffset - Math.max(countedEndOffset, earlierEndOffset));
    countedEndOffset = Math.max(countedEndOffset, endOffset);
    return arrivalCount + (endOffset - offeredEndOffset) * elapsedMs / DRAIN_TIME_MS;
  }
}
