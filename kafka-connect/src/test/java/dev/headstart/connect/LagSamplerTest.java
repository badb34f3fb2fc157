package dev.headstart.connect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LagSamplerTest {
  private static final TopicPartition PARTITION = new TopicPartition("messages", 0);

  private final MockConsumer<byte[], byte[]> consumer = new MockConsumer<>("earliest");
  private final LagSampler sampler = new LagSampler(consumer);

  @Test
  void lateFetchRepeatsNoSampleAndLosesNoDemand() {
    consumer.assign(List.of(PARTITION));
    sampler.addDemand(PARTITION, 0, 1000, 100);
    addRecord(950);
    assertThat(sampler.readSamples(Duration.ZERO))
        .extracting(LagSampler.Sample::demandCount)
        .containsExactly(100L);

    sampler.addDemand(PARTITION, 1000, 2000, 200);
    assertThat(sampler.readSamples(Duration.ZERO)).isEmpty();
    sampler.addDemand(PARTITION, 2000, 3000, 300);
    addRecord(1950);

    assertThat(sampler.readSamples(Duration.ZERO))
        .singleElement()
        .satisfies(
            sample -> {
              assertThat(sample.demandCount()).isEqualTo(500);
              assertThat(sample.repeatedCount()).isZero();
              assertThat(sample.values()).containsExactly("1950".getBytes(UTF_8));
            });
  }

  @ParameterizedTest
  @CsvSource({"0, 50", "10, 40", "50, 0", "250, 0"})
  void marksRecordsThatTheDetectorsAlreadyKnow(int arrivalCount, int expectedRepeatedCount) {
    consumer.assign(List.of(PARTITION));
    long endOffset = 1000L + arrivalCount;
    sampler.addDemand(PARTITION, 1000, endOffset, 300);
    LongStream.range(endOffset - 50, endOffset).forEach(this::addRecord);

    assertThat(sampler.readSamples(Duration.ZERO))
        .extracting(sample -> sample.values().size(), sample -> (int) sample.repeatedCount())
        .containsExactly(tuple(50, expectedRepeatedCount));
  }

  private void addRecord(long offset) {
    consumer.addRecord(
        new ConsumerRecord<>(
            PARTITION.topic(), 0, offset, null, Long.toString(offset).getBytes(UTF_8)));
  }
}
