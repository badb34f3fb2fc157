package dev.headstart.connect;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;

/** One partition's unsaved records, between the task's thread and a forwarder. Thread-safe. */
final class PartitionBuffer {
  /** Twice a batch's limits, so that the next batch is read while one is being saved. */
  private static final int MAX_RECORD_COUNT = 2 * MessageForwarder.MAX_BATCH_COUNT;

  private static final long MAX_BYTES = 2L * MessageForwarder.MAX_BATCH_BYTES;

  /** A record and its JSON, which is empty for a tombstone. */
  @SuppressWarnings("ArrayRecordComponent")
  record Entry(SinkRecord record, byte[] json) {
    long getOffset() {
      return record.originalKafkaOffset();
    }
  }

  private final List<Entry> entries = new ArrayList<>();
  private long byteCount;
  private long lastOffset = -1;
  private OptionalLong savedOffset = OptionalLong.empty();
  private OptionalLong seekOffset = OptionalLong.empty();
  private boolean refused;

  synchronized void addRecords(List<SinkRecord> records) {
    if (seekOffset.isPresent()) {
      return;
    }
    for (SinkRecord record : records) {
      if (record.originalKafkaOffset() <= lastOffset) {
        throw new ConnectException(
            "%s-%d has offset %d, but Headstart has its records up to offset %d; if the topic was recreated, reset the connector's offsets and change %s"
                .formatted(
                    record.originalTopic(),
                    record.originalKafkaPartition(),
                    record.originalKafkaOffset(),
                    lastOffset,
                    HeadstartSinkConnector.PRODUCER_PREFIX));
      }
      lastOffset = record.originalKafkaOffset();
      Entry entry = new Entry(record, getJson(record));
      entries.add(entry);
      byteCount += entry.json().length + 1;
    }
    notifyAll();
  }

  /**
   * Waits for {@code minCount} entries, and returns the first ones; fewer after {@code timeout}.
   */
  synchronized List<Entry> peekEntries(int minCount, int maxCount, Duration timeout)
      throws InterruptedException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (entries.size() < minCount && !isFull() && System.nanoTime() < deadlineNs) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNs - System.nanoTime());
    }
    return List.copyOf(entries.subList(0, Math.min(maxCount, entries.size())));
  }

  synchronized void removeSavedEntries(int count) {
    List<Entry> saved = entries.subList(0, count);
    savedOffset = OptionalLong.of(saved.get(count - 1).getOffset() + 1);
    saved.forEach(entry -> byteCount -= entry.json().length + 1);
    saved.clear();
  }

  /** Discards everything below {@code offset}, which another task has saved. */
  synchronized void skipToOffset(long offset) {
    entries.clear();
    byteCount = 0;
    lastOffset = offset - 1;
    seekOffset = OptionalLong.of(offset);
  }

  /** Returns the offset from which the next records must come, once. */
  synchronized OptionalLong pollSeekOffset() {
    OptionalLong offset = seekOffset;
    seekOffset = OptionalLong.empty();
    return offset;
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
