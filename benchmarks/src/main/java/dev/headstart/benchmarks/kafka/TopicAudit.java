package dev.headstart.benchmarks.kafka;

import dev.headstart.core.Json;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the committed records of the topic "scores", and checks that each key has every message of
 * a {@link TopicLoad} once and in order, both in Kafka and in Headstart. Thread-safe.
 */
final class TopicAudit implements AutoCloseable {
  private record Score(String match, String player, long id, long timeMs, long keySequence) {}

  private final String bootstrapServers;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final LongAdder receivedCount = new LongAdder();
  private final Recorder latenciesMs = new Recorder(2);
  private final AtomicReference<@Nullable String> violation = new AtomicReference<>();
  private volatile boolean closed;

  TopicAudit(String bootstrapServers, int partitionCount) {
    this.bootstrapServers = bootstrapServers;
    for (int index = 0; index < partitionCount; index++) {
      Map<String, Long> lastIdsByKey = new HashMap<>();
      followPartition(
          new TopicPartition("scores", index),
          json -> checkScore(Json.decode(json, Score.class), lastIdsByKey));
    }
  }

  /** Passes each committed value to {@code listener}, on a new thread. */
  void followPartition(TopicPartition partition, Consumer<byte[]> listener) {
    threads.execute(
        () -> {
          try (KafkaConsumer<byte[], byte[]> consumer =
              new KafkaConsumer<>(
                  Map.of(
                      "bootstrap.servers",
                      bootstrapServers,
                      "isolation.level",
                      "read_committed",
                      "auto.offset.reset",
                      "earliest",
                      "max.poll.records",
                      10_000),
                  new ByteArrayDeserializer(),
                  new ByteArrayDeserializer())) {
            consumer.assign(List.of(partition));
            while (!closed) {
              consumer
                  .poll(Duration.ofMillis(100))
                  .forEach(record -> listener.accept(record.value()));
            }
          } catch (RuntimeException e) {
            violation.compareAndSet(null, e.toString());
          }
        });
  }

  /** Throws after the first violation. */
  long getReceivedCount() {
    if (violation.get() != null) {
      throw new IllegalStateException(violation.get());
    }
    return receivedCount.sum();
  }

  /** Returns the latencies since the previous call. */
  Histogram pollLatenciesMs() {
    return latenciesMs.getIntervalHistogram();
  }

  @Override
  public void close() {
    closed = true;
    threads.shutdown();
  }

  private void checkScore(Score score, Map<String, Long> lastIdsByKey) {
    long expectedId = lastIdsByKey.merge(score.match() + "/" + score.player(), 1L, Long::sum);
    if (score.id() != expectedId || score.keySequence() != expectedId) {
      throw new IllegalStateException(
          "expected id and key_sequence " + expectedId + ", found " + score);
    }
    latenciesMs.recordValue(Math.max(0, System.currentTimeMillis() - score.timeMs()));
    receivedCount.increment();
  }
}
