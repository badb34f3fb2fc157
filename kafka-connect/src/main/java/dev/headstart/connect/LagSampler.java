package dev.headstart.connect;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.TopicPartition;

/**
 * Reads the newest records of lagging partitions. Each sample is returned once, because the
 * detectors would take its repeated words for a warning. So the demand of a partition whose fetch
 * is late waits for that fetch. Not thread-safe.
 */
final class LagSampler {
  private static final int SAMPLE_SIZE = 50;

  /** The newest values of a partition, which stand for {@code demandCount} messages. */
  record Sample(List<byte[]> values, long demandCount) {}

  private final Consumer<byte[], byte[]> consumer;
  private final Map<TopicPartition, Long> unreportedCounts = new HashMap<>();

  /** The partitions of {@code consumer} must be paused between calls. */
  LagSampler(Consumer<byte[], byte[]> consumer) {
    this.consumer = consumer;
  }

  void addDemand(TopicPartition partition, long endOffset, long count) {
    // A seek would discard the fetch that is in progress.
    if (!unreportedCounts.containsKey(partition)) {
      consumer.seek(partition, Math.max(0, endOffset - SAMPLE_SIZE));
    }
    unreportedCounts.merge(partition, count, Long::sum);
  }

  /** Forgets the demand of all other partitions, which no longer lag. */
  void retainPartitions(Set<TopicPartition> partitions) {
    unreportedCounts.keySet().retainAll(partitions);
  }

  List<Sample> readSamples(Duration timeout) {
    List<Sample> samples = new ArrayList<>();
    consumer.resume(unreportedCounts.keySet());
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (!unreportedCounts.isEmpty()) {
      var records = consumer.poll(Duration.ofMillis(10));
      consumer.pause(records.partitions());
      for (TopicPartition partition : records.partitions()) {
        samples.add(
            new Sample(
                records.records(partition).stream()
                    .limit(SAMPLE_SIZE)
                    .map(record -> Objects.requireNonNullElse(record.value(), new byte[0]))
                    .toList(),
                requireNonNull(unreportedCounts.remove(partition))));
      }
      if (System.nanoTime() - deadlineNs >= 0) {
        break;
      }
    }
    consumer.pause(unreportedCounts.keySet());
    return samples;
  }
}
