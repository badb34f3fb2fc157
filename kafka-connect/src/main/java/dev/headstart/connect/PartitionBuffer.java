package dev.headstart.connect;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.header.Header;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** One partition's unsaved records, between the task's thread and a forwarder. Thread-safe. */
final class PartitionBuffer {
  /** Twice a batch's limits, so that the next batch is read while one is being saved. */
  private static final int MAX_RECORD_COUNT = 2 * MessageForwarder.MAX_BATCH_COUNT;

  private static final long MAX_BYTES = 2L * MessageForwarder.MAX_BATCH_BYTES;

  /** Approximates the heap of a SinkRecord, with the consumer's record and context behind it. */
  private static final int RECORD_OVERHEAD_BYTES = 600;

  /** A record and its JSON, which is empty for a tombstone. */
  @SuppressWarnings("ArrayRecordComponent")
  record Entry(SinkRecord record, byte[] json) {
    long getOffset() {
      return record.originalKafkaOffset();
    }

    long estimateHeapBytes() {
      long bytes = estimateBytes(record.key()) + RECORD_OVERHEAD_BYTES + json.length;
      for (Header header : record.headers()) {
        bytes += estimateBytes(header.value()) + header.key().length() + RECORD_OVERHEAD_BYTES / 4;
      }
      // A converted value is a copy of the consumer's bytes, and the JSON is another.
      return record.value() instanceof byte[] ? bytes : bytes + 2L * json.length;
    }

    private static long estimateBytes(@Nullable Object value) {
      return value instanceof byte[] bytes
          ? bytes.length
          : value instanceof String text ? 2L * text.length() : 0;
    }
  }

  private final List<Entry> entries = new ArrayList<>();
  private long byteCount;
  private long firstOffset = -1;
  private long lastOffset = -1;
  private OptionalLong savedOffset = OptionalLong.empty();
  private OptionalLong seekOffset = OptionalLong.empty();
  private long heapBytes;
  private long consumedOffset;
  private int awaitedCount;
  private boolean refused;
  private boolean closed;

  /** Connect applies a seek just before the next put; until then its consumed offset is stale. */
  private boolean seeking;

  /**
   * Adds records until the buffer has {@code maxHeapBytes}, and has Connect deliver the rest again.
   */
  synchronized void addRecords(List<SinkRecord> records, long maxHeapBytes) {
    if (seekOffset.isPresent()) {
      return;
    }
    for (SinkRecord record : records) {
      if (record.originalKafkaOffset() <= lastOffset) {
        throw new ConnectException(
            "%s-%d has offset %d, but Headstart has its records up to offset %d; if the topic was recreated, reset the offsets of this topic only, and change %s"
                .formatted(
                    record.originalTopic(),
                    record.originalKafkaPartition(),
                    record.originalKafkaOffset(),
                    lastOffset,
                    HeadstartSinkConnector.PRODUCER_PREFIX));
      }
      if (heapBytes >= maxHeapBytes) {
        requestSeek(record.originalKafkaOffset());
        break;
      }
      lastOffset = record.originalKafkaOffset();
      firstOffset = firstOffset < 0 ? lastOffset : firstOffset;
      Entry entry = new Entry(record, getJson(record));
      entries.add(entry);
      byteCount += entry.json().length + 1;
      heapBytes += entry.estimateHeapBytes();
    }
    notifyAll();
  }

  /**
   * Waits for {@code minCount} entries, and returns the first ones; fewer after {@code timeout}.
   *
   * @throws InterruptedException also once the buffer is closed
   */
  synchronized List<Entry> peekEntries(int minCount, int maxCount, Duration timeout)
      throws InterruptedException {
    awaitedCount = minCount;
    waitUntil(() -> entries.size() >= minCount || isFull(), timeout);
    return List.copyOf(entries.subList(0, Math.min(maxCount, entries.size())));
  }

  /** Sleeps for {@code delayMs}. Throws {@link InterruptedException} once the buffer is closed. */
  synchronized void waitForRetry(long delayMs) throws InterruptedException {
    waitUntil(() -> false, Duration.ofMillis(delayMs));
  }

  /** Ends the forwarder once its request in flight is answered. */
  synchronized void close() {
    closed = true;
    notifyAll();
  }

  synchronized void removeSavedEntries(int count) {
    List<Entry> saved = entries.subList(0, count);
    savedOffset = OptionalLong.of(saved.get(count - 1).getOffset() + 1);
    for (Entry entry : saved) {
      byteCount -= entry.json().length + 1;
      heapBytes -= entry.estimateHeapBytes();
    }
    saved.clear();
  }

  /** Discards all entries, and continues at {@code offset}. Nothing below it may be unsaved. */
  synchronized void skipToOffset(long offset) {
    entries.clear();
    byteCount = 0;
    heapBytes = 0;
    requestSeek(offset);
  }

  private void requestSeek(long offset) {
    lastOffset = offset - 1;
    consumedOffset = offset;
    seeking = true;
    seekOffset = OptionalLong.of(offset);
  }

  /** Waits until Connect has applied the last {@link #skipToOffset}. */
  synchronized void waitForSeek() throws InterruptedException {
    while (seeking) {
      waitUntil(() -> !seeking, Duration.ofMinutes(1));
    }
  }

  /** Returns the offset from which the next records must come, once. Call it in each put. */
  synchronized OptionalLong pollSeekOffset() {
    OptionalLong offset = seekOffset;
    seekOffset = OptionalLong.empty();
    if (seeking && offset.isEmpty()) {
      notifyAll();
    }
    seeking = offset.isPresent();
    return offset;
  }

  /**
   * Returns the offset to commit, given Connect's position. A record below that position which is
   * not in this buffer is saved, or was dropped by a transformation. The result is empty while a
   * rebuild reads records before the first one, so that its failure moves no offset back.
   */
  synchronized OptionalLong recordConsumedOffset(long connectOffset) {
    if (!seeking) {
      consumedOffset = connectOffset;
    }
    long offset =
        Math.min(connectOffset, entries.isEmpty() ? consumedOffset : entries.get(0).getOffset());
    return offset < firstOffset ? OptionalLong.empty() : OptionalLong.of(offset);
  }

  /** Returns whether Connect has delivered or dropped every record below {@code offset}. */
  synchronized boolean hasConsumedUpTo(long offset) {
    return Math.max(consumedOffset, lastOffset + 1) >= offset;
  }

  synchronized boolean isEmpty() {
    return entries.isEmpty();
  }

  synchronized long getHeapBytes() {
    return heapBytes;
  }

  /** Returns whether the forwarder cannot rebuild a saved batch without more records. */
  synchronized boolean needsRecordsForRebuild() {
    return awaitedCount > 1 && entries.size() < awaitedCount;
  }

  synchronized OptionalLong findSavedOffset() {
    return savedOffset;
  }

  synchronized void setRefused(boolean isRefused) {
    refused = isRefused;
  }

  synchronized boolean needsPause() {
    return refused || isFull();
  }

  private void waitUntil(BooleanSupplier condition, Duration timeout) throws InterruptedException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (!closed && !condition.getAsBoolean() && System.nanoTime() < deadlineNs) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNs - System.nanoTime());
    }
    if (closed) {
      throw new InterruptedException("the partition is closed");
    }
  }

  private boolean isFull() {
    return entries.size() >= MAX_RECORD_COUNT || byteCount >= MAX_BYTES;
  }

  private static byte[] getJson(SinkRecord record) {
    Object value = record.value();
    if (value == null) {
      return new byte[0];
    } else if (value instanceof byte[] bytes) {
      return bytes;
    } else if (value instanceof String text) {
      return text.getBytes(UTF_8);
    }
    throw new ConnectException(
        "a record's value must be JSON text, found "
            + value.getClass().getName()
            + "; set value.converter to org.apache.kafka.connect.converters.ByteArrayConverter");
  }
}
