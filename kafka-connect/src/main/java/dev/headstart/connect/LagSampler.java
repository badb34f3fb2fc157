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
 * Reads the newest records of lagging partitions. The detectors would take repeated texts for a
 * warning. So each sample is returned once, even if the next fetch is late, and says which of its
 * records the detectors already know. Not thread-safe.
 */
final class LagSampler {
  private static final int SAMPLE_SIZE = 50;

  /**
   * The newest values of a partition, which stand for {@code demandCount} messages.
   *
   * @param repeatedCount the number of leading values that an earlier sample or batch has covered
   */
  record Sample(List<byte[]> values, long repeatedCount, long demandCount) {}

  private record Demand(long countedEndOffset, long count) {}

  private final Consumer<byte[], byte[]> consumer;
  private final Map<TopicPartition, Demand> unreportedDemands = new HashMap<>();

  /** The partitions of {@code consumer} must be paused between calls. */
  LagSampler(Consumer<byte[], byte[]> consumer) {
    this.consumer = consumer;
  }

  /** The detectors already know the records below {@code countedEndOffset}. */
  void addDemand(TopicPartition partition, long countedEndOffset, long endOffset, long count) {
    // A seek would discard the fetch that is in progress.
    if (!unreportedDemands.containsKey(partition)) {
      consumer.seek(partition, Math.max(0, endOffset - SAMPLE_SIZE));
    }
    unreportedDemands.merge(
        partition,
        new Demand(countedEndOffset, count),
        (earlier, later) ->
            new Demand(earlier.countedEndOffset(), earlier.count() + later.count()));
  }

  /** Forgets the demand of all other partitions, which no longer lag. */
  void retainPartitions(Set<TopicPartition> partitions) {
    unreportedDemands.keySet().retainAll(partitions);
  }

  List<Sample> readSamples(Duration timeout) {
    List<Sample> samples = new ArrayList<>();
    consumer.resume(unreportedDemands.keySet());
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (!unreportedDemands.isEmpty()) {
      var records = consumer.poll(Duration.ofMillis(10));
      consumer.pause(records.partitions());
      for (TopicPartition partition : records.partitions()) {
        Demand demand = requireNonNull(unreportedDemands.remove(partition));
        var sampled = records.records(partition).stream().limit(SAMPLE_SIZE).toList();
        samples.add(
            new Sample(
                sampled.stream()
                    .map(record -> Objects.requireNonNullElse(record.value(), new byte[0]))
                    .toList(),
                sampled.stream()
                    .filter(record -> record.offset() < demand.countedEndOffset())
                    .count(),
                demand.count()));
      }
      if (System.nanoTime() - deadlineNs >= 0) {
        break;
      }
    }
    consumer.pause(unreportedDemands.keySet());
    return samples;
  }
}
