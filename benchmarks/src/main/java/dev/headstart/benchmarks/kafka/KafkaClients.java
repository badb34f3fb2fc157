package dev.headstart.benchmarks.kafka;

import dev.headstart.client.ScoredMessage;
import dev.headstart.core.message.ShardHash;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * An idempotent producer of the job's input and a read_committed consumer of its output. A
 * partition is presented as a shard. Its offsets are record counts, because transaction markers
 * leave gaps in Kafka's. One thread may send while another polls.
 */
final class KafkaClients implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  private final KafkaProducer<String, JobRecord> producer;
  private final KafkaConsumer<String, JobRecord> consumer;
  private final int partitionCount;
  private final Map<Integer, Long> nextOffsets = new HashMap<>();

  KafkaClients(String bootstrapServers, int partitionCount) {
    this.partitionCount = partitionCount;
    producer =
        new KafkaProducer<>(
            Map.of(
                "bootstrap.servers",
                bootstrapServers,
                "acks",
                "all",
                "enable.idempotence",
                "true",
                "linger.ms",
                "5",
                "batch.size",
                "131072",
                "compression.type",
                "lz4"),
            new StringSerializer(),
            JobRecord.SERDE.serializer());
    consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers",
                bootstrapServers,
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "earliest",
                "fetch.max.wait.ms",
                "10"),
            new StringDeserializer(),
            JobRecord.SERDE.deserializer());
    consumer.assign(
        IntStream.range(0, partitionCount)
            .mapToObj(index -> new TopicPartition(JobStage.KEYED.sinkTopic, index))
            .toList());
    consumer.assignment().forEach(partition -> nextOffsets.put(partition.partition(), 0L));
  }

  Map<Integer, Long> getNextOffsets() {
    return Map.copyOf(nextOffsets);
  }

  void sendMessage(JobRecord message, Callback callback) {
    int partition = ShardHash.getShard(message.match(), message.player(), partitionCount);
    var unused =
        producer.send(
            new ProducerRecord<>(
                JobStage.KEYED.sourceTopic, partition, message.formatKey(), message),
            callback);
  }

  /** Waits until the callback of every sent message has run. */
  void flushMessages() {
    producer.flush();
  }

  List<ScoredMessage> pollOutput() {
    List<ScoredMessage> messages = new ArrayList<>();
    for (var output : consumer.poll(POLL_TIMEOUT)) {
      long offset = nextOffsets.merge(output.partition(), 1L, Long::sum) - 1;
      messages.add(output.value().toScoredMessage(output.partition(), offset));
    }
    return messages;
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
    consumer.close();
  }
}
