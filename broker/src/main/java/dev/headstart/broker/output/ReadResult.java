package dev.headstart.broker.output;

import dev.headstart.core.record.ScoredCursor;
import dev.headstart.core.record.ScoredRecords;
import java.lang.ref.WeakReference;

/**
 * One read of a shard, which may take several turns to write. Between turns its cursor is held
 * weakly: a brief pause costs nothing, and a stalled consumer retains no decompressed chunk.
 */
final class ReadResult {
  final int shard;
  final ScoredRecords records;
  final int requestedBytes;

  /**
   * Whether the stream is behind and had to wait for this read, so that reading limits its rate.
   */
  final boolean limitsStream;

  private WeakReference<ScoredCursor> pausedCursor = new WeakReference<>(null);

  ReadResult(int shard, ScoredRecords records, int requestedBytes, boolean limitsStream) {
    this.shard = shard;
    this.records = records;
    this.requestedBytes = requestedBytes;
    this.limitsStream = limitsStream;
  }

  /** Returns whether the records are too old for other streams to be reading them too. */
  boolean isHistory() {
    return isHistory(records);
  }

  static boolean isHistory(ScoredRecords records) {
    return records.ageMs() > CatchUpTracker.CATCH_UP_AGE_MS;
  }

  /** Returns a cursor before {@code nextOffset}. */
  ScoredCursor resumeCursor(long nextOffset) {
    ScoredCursor cursor = pausedCursor.get();
    if (cursor == null || cursor.getOffset() + 1 != nextOffset) {
      cursor = records.openCursor(nextOffset);
      pausedCursor = new WeakReference<>(cursor);
    }
    return cursor;
  }
}
