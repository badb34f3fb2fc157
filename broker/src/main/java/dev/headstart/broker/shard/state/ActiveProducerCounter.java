package dev.headstart.broker.shard.state;

import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Counts the producers that cannot be evicted yet, without reading their rows. It groups them into
 * intervals of the producer clock, and so drops a producer up to one interval early. The apply
 * thread writes; {@link #getCount} is thread-safe.
 */
final class ActiveProducerCounter {
  private static final int INTERVALS_PER_RETENTION = 32;

  private final NavigableMap<Long, Integer> countsByStartMs = new TreeMap<>();

  /** Includes the idle rows until the next {@link #updateCount}. */
  private volatile int count;

  int getCount() {
    return count;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the apply thread writes.
  void addRow(long clockMs, long retentionMs) {
    Long startMs = countsByStartMs.floorKey(clockMs);
    boolean isCurrent =
        startMs != null && clockMs - startMs <= retentionMs / INTERVALS_PER_RETENTION;
    countsByStartMs.merge(isCurrent ? startMs : clockMs, 1, Integer::sum);
    count++;
  }

  /** Removes an added row that a later batch has replaced, unless it is already idle. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the apply thread writes.
  void removeRow(long clockMs) {
    Map.Entry<Long, Integer> interval = countsByStartMs.floorEntry(clockMs);
    if (interval != null && interval.getValue() > 0) {
      countsByStartMs.put(interval.getKey(), interval.getValue() - 1);
      count--;
    }
  }

  /** Drops the rows up to {@code idleClockMs}, and publishes the count of the others. */
  void updateCount(long idleClockMs) {
    countsByStartMs.headMap(idleClockMs, true).clear();
    int sum = 0;
    for (int intervalCount : countsByStartMs.values()) {
      sum += intervalCount;
    }
    count = sum;
  }

  /** Writes no section if there is no counter. */
  static void captureCounters(
      Map<String, ActiveProducerCounter> countersByTenant,
      CheckpointSection section,
      Checkpoint.Builder checkpoint) {
    if (!countersByTenant.isEmpty()) {
      checkpoint.addSection(
          section,
          writer -> {
            writer.writeInt(countersByTenant.size());
            countersByTenant.forEach(
                (tenant, counter) -> {
                  writer.writeString(tenant);
                  counter.writeTo(writer);
                });
          });
    }
  }

  static void restoreCounters(
      Map<String, ActiveProducerCounter> countersByTenant,
      CheckpointSection section,
      Checkpoint checkpoint) {
    checkpoint.readSection(
        section,
        reader -> {
          for (int remaining = reader.readInt(); remaining > 0; remaining--) {
            countersByTenant
                .computeIfAbsent(reader.readString(), unused -> new ActiveProducerCounter())
                .restoreFrom(reader);
          }
        });
  }

  void writeTo(BinaryWriter writer) {
    writer.writeInt(countsByStartMs.size());
    countsByStartMs.forEach(
        (startMs, intervalCount) -> {
          writer.writeLong(startMs);
          writer.writeInt(intervalCount);
        });
  }

  void restoreFrom(BinaryReader reader) {
    for (int remaining = reader.readInt(); remaining > 0; remaining--) {
      countsByStartMs.put(reader.readLong(), reader.readInt());
    }
    updateCount(Long.MIN_VALUE);
  }
}
