package dev.headstart.connect;

import dev.headstart.client.RequestRejectedException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shows the detectors the newest records and the arrival rate of each lagging partition, which they
 * would otherwise see only after the backlog. It reads them with a consumer of its own.
 */
final class LagReporter {
  private static final Logger LOG = LoggerFactory.getLogger(LagReporter.class);
  private static final Duration INTERVAL = Duration.ofMillis(100);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  /** The limit of {@code POST /v1/demand}. */
  private static final long MAX_DEMAND_COUNT = 1_000_000;

  private final ClusterConnection connection;
  private final Map<String, Object> consumerSettings =
      new HashMap<>(
          Map.of(
              "isolation.level",
              "read_committed",
              "auto.offset.reset",
              "earliest",
              "allow.auto.create.topics",
              false,
              "fetch.max.wait.ms",
              10,
              "max.partition.fetch.bytes",
              64 << 10));
  private final Map<TopicPartition, DemandLedger> ledgers = new ConcurrentHashMap<>();

  LagReporter(ClusterConnection connection, Map<String, Object> consumerOverrides) {
    this.connection = connection;
    consumerSettings.putAll(consumerOverrides);
  }

  DemandLedger addPartition(TopicPartition partition) {
    return ledgers.computeIfAbsent(partition, unused -> new DemandLedger());
  }

  void removePartition(TopicPartition partition) {
    ledgers.remove(partition);
  }

  void reportLag() throws InterruptedException {
    Consumer<byte[], byte[]> consumer =
        new KafkaConsumer<>(
            consumerSettings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    LagSampler sampler = new LagSampler(consumer);
    try {
      while (true) {
        long startNs = System.nanoTime();
        try {
          reportPartitions(consumer, sampler, Map.copyOf(ledgers));
        } catch (RetriableException | RequestRejectedException e) {
          LOG.warn("Cannot report the lag of {}: {}", ledgers.keySet(), e.getMessage());
        }
        TimeUnit.NANOSECONDS.sleep(Math.max(1, startNs + INTERVAL.toNanos() - System.nanoTime()));
      }
    } finally {
      // An interrupted thread cannot close a consumer.
      var unused = Thread.interrupted();
      consumer.close();
    }
  }

  private void reportPartitions(
      Consumer<byte[], byte[]> consumer,
      LagSampler sampler,
      Map<TopicPartition, DemandLedger> assigned)
      throws RequestRejectedException, InterruptedException {
    if (!consumer.assignment().equals(assigned.keySet())) {
      consumer.assign(assigned.keySet());
      consumer.pause(assigned.keySet());
    }
    Map<TopicPartition, Long> endOffsets = consumer.endOffsets(assigned.keySet(), REQUEST_TIMEOUT);
    long nowMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    Set<TopicPartition> lagging = new HashSet<>();
    endOffsets.forEach(
        (partition, endOffset) -> {
          DemandLedger ledger = Objects.requireNonNull(assigned.get(partition));
          long countedEndOffset = ledger.getCountedEndOffset();
          long count = ledger.recordEndOffset(endOffset, nowMs);
          if (count > 0) {
            lagging.add(partition);
            sampler.addDemand(partition, countedEndOffset, endOffset, count);
          }
        });
    sampler.retainPartitions(lagging);
    for (LagSampler.Sample sample : sampler.readSamples(INTERVAL)) {
      String target =
          "/v1/demand?count="
              + Math.min(sample.demandCount(), MAX_DEMAND_COUNT)
              + (sample.repeatedCount() == 0 ? "" : "&repeated=" + sample.repeatedCount());
      new BatchBody(sample.values())
          .sendValidLines(body -> connection.sendRequest("POST", target, body));
    }
  }
}
