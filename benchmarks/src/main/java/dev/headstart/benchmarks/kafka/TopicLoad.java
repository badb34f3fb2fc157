package dev.headstart.benchmarks.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.Json;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Writes one match's messages to the topic "messages", keyed by player. A message's {@code id}
 * counts from 1 for each key, and its {@code time_ms} is its scheduled time.
 */
final class TopicLoad implements AutoCloseable {
  private static final int PLAYER_COUNT = 66;

  private final KafkaProducer<byte[], byte[]> producer;
  private final String match;
  private final double hotShare;
  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] countsByPlayer = new long[PLAYER_COUNT];
  private final AtomicLong sentCount = new AtomicLong();
  private volatile List<byte[]> encodedTexts = List.of();
  private volatile String tagsField = "";

  /** {@code hotShare} of the messages have one key. */
  TopicLoad(String bootstrapServers, String match, double hotShare, List<String> texts) {
    this.match = match;
    this.hotShare = hotShare;
    setTexts(texts);
    producer =
        new KafkaProducer<>(
            Map.of(
                "bootstrap.servers",
                bootstrapServers,
                "batch.size",
                262_144,
                "compression.type",
                "lz4",
                "metadata.max.age.ms",
                2000),
            new ByteArraySerializer(),
            new ByteArraySerializer());
  }

  void setTexts(List<String> texts) {
    encodedTexts = texts.stream().map(Json::encode).toList();
  }

  /** Gives every later message {@code tags}. */
  void setTags(Map<String, String> tags) {
    tagsField = ",\"tags\":" + new String(Json.encode(tags), UTF_8);
  }

  long getSentCount() {
    return sentCount.get();
  }

  /** Sends {@code rate} messages a second until {@code isDone}. One thread calls it at a time. */
  void sendMessages(double rate, BooleanSupplier isDone) {
    long startMs = System.currentTimeMillis();
    for (long index = 0; !isDone.getAsBoolean(); index++) {
      long scheduledMs = startMs + (long) (1000 * index / rate);
      while (System.currentTimeMillis() < scheduledMs) {
        LockSupport.parkNanos(1_000_000);
      }
      int player = random.nextDouble() < hotShare ? 0 : random.nextInt(PLAYER_COUNT);
      List<byte[]> texts = encodedTexts;
      byte[] text = texts.get(random.nextInt(texts.size()));
      byte[] fields =
          ("{\"match\":\""
                  + match
                  + "\",\"player\":\""
                  + player
                  + "\",\"id\":"
                  + ++countsByPlayer[player]
                  + ",\"time_ms\":"
                  + scheduledMs
                  + tagsField
                  + ",\"text\":")
              .getBytes(UTF_8);
      byte[] value =
          ByteBuffer.allocate(fields.length + text.length + 1)
              .put(fields)
              .put(text)
              .put((byte) '}')
              .array();
      var unused =
          producer.send(
              new ProducerRecord<>("messages", (match + "/" + player).getBytes(UTF_8), value));
      sentCount.incrementAndGet();
    }
    producer.flush();
  }

  void sendRecord(String topic, String key, String value) {
    var unused =
        producer.send(new ProducerRecord<>(topic, key.getBytes(UTF_8), value.getBytes(UTF_8)));
  }

  @Override
  public void close() {
    producer.close();
  }
}
