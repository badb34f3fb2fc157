package dev.headstart.connect;

import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.connect.source.SourceRecord;

/**
 * The records between a source task's readers and its polls. A poll takes them all, so the capacity
 * is the largest transaction, and bounds the rate at a given commit latency. Thread-safe.
 */
final class RecordQueue {
  private static final long MAX_BYTES = 48 << 20;

  /** Approximates the heap of a SourceRecord with its key, offset and headers. */
  private static final int RECORD_OVERHEAD_BYTES = 200;

  private List<SourceRecord> records = new ArrayList<>();
  private long byteCount;

  /** Blocks while the queue is full. Each value must be a byte array. */
  synchronized void addRecords(List<SourceRecord> newRecords) throws InterruptedException {
    while (byteCount >= MAX_BYTES) {
      wait();
    }
    for (SourceRecord record : newRecords) {
      byteCount += ((byte[]) record.value()).length + RECORD_OVERHEAD_BYTES;
    }
    records.addAll(newRecords);
    notifyAll();
  }

  /** Waits up to {@code timeoutMs} for a record, and returns all. */
  @SuppressWarnings("WaitNotInLoop") // Connect polls again after an empty result.
  synchronized List<SourceRecord> takeRecords(long timeoutMs) throws InterruptedException {
    if (records.isEmpty()) {
      wait(timeoutMs);
    }
    List<SourceRecord> taken = records;
    records = new ArrayList<>();
    byteCount = 0;
    notifyAll();
    return taken;
  }
}
