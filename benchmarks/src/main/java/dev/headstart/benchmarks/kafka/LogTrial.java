package dev.headstart.benchmarks.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.benchmarks.cluster.PlateauTrace;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Sends the load of a {@link PlateauTrace} through one new Kafka topic in an open loop, and reads
 * it back with one consumer per partition. A record's timestamp is its scheduled time.
 */
final class LogTrial {
  static final int PARTITION_COUNT = 3;

  /** Few producers give Kafka large batches, and these keep up with millions of records. */
  private static final int PRODUCER_COUNT = 6;

  private static final long START_DELAY_MS = 1000;
  private static final long DRAIN_TIMEOUT_MS = 60_000;
  private static final int HEADER_BYTES = 1 + 2 * Integer.BYTES;

  /** {@code violationCount} counts records that were refused, lost, reordered or changed. */
  record Result(Histogram latenciesMs, long violationCount) {}

  private final String bootstrapServers;
  private final String topic;
  private final List<byte[]> texts;
  private final double rate;
  private final long lingerMs;
  private final long startMs = System.currentTimeMillis() + START_DELAY_MS;
  private final CountDownLatch sending = new CountDownLatch(PRODUCER_COUNT);
  private final List<LongAdder> sentCounts =
      List.of(new LongAdder(), new LongAdder(), new LongAdder());
  private final LongAdder violationCount = new LongAdder();

  LogTrial(String bootstrapServers, String topic, List<byte[]> texts, double rate, long lingerMs) {
    this.bootstrapServers = bootstrapServers;
    this.topic = topic;
    this.texts = texts;
    this.rate = rate;
    this.lingerMs = lingerMs;
  }

  Result runTrial() throws InterruptedException, ExecutionException {
    ExecutorService executor = Executors.newCachedThreadPool();
    try {
      List<Future<?>> producers = new ArrayList<>();
      for (int index = 0; index < PRODUCER_COUNT; index++) {
        int producerId = index;
        producers.add(executor.submit(() -> sendRecords(producerId)));
      }
      List<Future<Histogram>> consumers = new ArrayList<>();
      for (int index = 0; index < PARTITION_COUNT; index++) {
        int partition = index;
        consumers.add(executor.submit(() -> readRecords(partition)));
      }
      for (Future<?> producer : producers) {
        producer.get();
      }
      Histogram latenciesMs = new Histogram(3);
      for (Future<Histogram> consumer : consumers) {
        latenciesMs.add(consumer.get());
      }
      return new Result(latenciesMs, violationCount.sum());
    } finally {
      executor.shutdownNow();
    }
  }

  private void sendRecords(int producerId) {
    Map<String, Object> properties =
        Map.of(
            "bootstrap.servers",
            bootstrapServers,
            "acks",
            "all",
            "enable.idempotence",
            "true",
            "compression.type",
            "zstd",
            "compression.zstd.level",
            1,
            "batch.size",
            512 << 10,
            "buffer.memory",
            128 << 20,
            "linger.ms",
            lingerMs);
    SplittableRandom random = new SplittableRandom(producerId);
    int[] sequences = new int[PARTITION_COUNT];
    Callback callback = (metadata, failure) -> violationCount.add(failure == null ? 0 : 1);
    try (var producer =
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer())) {
      double dueCount = 0;
      for (int timeMs = 0; timeMs < PlateauTrace.DURATION_MS; timeMs++) {
        while (System.currentTimeMillis() < startMs + timeMs) {
          LockSupport.parkNanos(500_000);
        }
        dueCount += PlateauTrace.getRate(rate, timeMs) / 1000 / PRODUCER_COUNT;
        for (; dueCount >= 1; dueCount--) {
          int partition = random.nextDouble() < PlateauTrace.HOT_SHARE ? 0 : random.nextInt(1, 3);
          int textIndex = random.nextInt(texts.size());
          byte[] text = texts.get(textIndex);
          ByteBuffer value = ByteBuffer.allocate(HEADER_BYTES + text.length).put((byte) producerId);
          value.putInt(sequences[partition]++).putInt(textIndex).put(text);
          byte[] key = ("m" + partition + "/p1").getBytes(UTF_8);
          var unused =
              producer.send(
                  new ProducerRecord<>(topic, partition, startMs + timeMs, key, value.array()),
                  callback);
        }
      }
    } finally {
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        sentCounts.get(partition).add(sequences[partition]);
      }
      sending.countDown();
    }
  }

  private Histogram readRecords(int partition) {
    Map<String, Object> properties =
        Map.of(
            "bootstrap.servers",
            bootstrapServers,
            "auto.offset.reset",
            "earliest",
            "max.poll.records",
            10_000,
            "max.partition.fetch.bytes",
            16 << 20);
    Histogram latenciesMs = new Histogram(3);
    int[] sequences = new int[PRODUCER_COUNT];
    try (var consumer =
        new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.assign(List.of(new TopicPartition(topic, partition)));
      long progressMs = startMs;
      while (sending.getCount() > 0
          || (latenciesMs.getTotalCount() < sentCounts.get(partition).sum()
              && System.currentTimeMillis() - progressMs < DRAIN_TIMEOUT_MS)) {
        var records = consumer.poll(Duration.ofMillis(100));
        long nowMs = System.currentTimeMillis();
        for (ConsumerRecord<byte[], byte[]> record : records) {
          progressMs = nowMs;
          latenciesMs.recordValue(Math.max(0, nowMs - record.timestamp()));
          ByteBuffer value = ByteBuffer.wrap(record.value());
          int expectedSequence = sequences[value.get()]++;
          if (value.getInt() != expectedSequence
              || !ByteBuffer.wrap(texts.get(value.getInt())).equals(value)) {
            violationCount.increment();
          }
        }
      }
    }
    violationCount.add(Math.abs(sentCounts.get(partition).sum() - latenciesMs.getTotalCount()));
    return latenciesMs;
  }
}
