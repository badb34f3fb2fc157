package dev.headstart.benchmarks.kafka;

import dev.headstart.core.message.ShardHash;
import dev.headstart.scorer.Scorer;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.KStream;
import org.apache.kafka.streams.kstream.Produced;
import org.apache.kafka.streams.kstream.ValueMapper;

/**
 * A Kafka Streams application. The job is either {@link #KEYED} alone, or the scatter-gather
 * pipeline of the other three, which produces the same output and spreads a hot key over the fleet.
 */
enum JobStage {
  /** Scores each message on the owner of its key. */
  KEYED("messages", "scores"),
  /** Numbers each key's messages and distributes them round-robin. */
  SCATTER("messages", "tasks"),
  /** Scores without state. */
  SCORE("tasks", "results"),
  /** Restores each key's order and computes its running score. */
  GATHER("results", "scores");

  final String sourceTopic;
  final String sinkTopic;

  JobStage(String sourceTopic, String sinkTopic) {
    this.sourceTopic = sourceTopic;
    this.sinkTopic = sinkTopic;
  }

  /** {@code scorer} is not thread-safe, so a stage that scores must have one stream thread. */
  @SuppressWarnings("removal") // The only abstract method of StreamPartitioner is deprecated.
  Topology buildTopology(Scorer scorer) {
    StreamsBuilder builder = new StreamsBuilder();
    KStream<String, JobRecord> input =
        builder.stream(sourceTopic, Consumed.with(Serdes.String(), JobRecord.SERDE));
    ValueMapper<JobRecord, JobRecord> addScore =
        value -> value.withScore(scorer.score(List.of(value.text()))[0]);
    KStream<String, JobRecord> output =
        switch (this) {
          case KEYED -> input.mapValues(addScore).process(new KeyStateProcessor.Supplier(false));
          case SCATTER -> input.process(new KeyStateProcessor.Supplier(false));
          case SCORE -> input.mapValues(addScore);
          case GATHER -> input.process(new KeyStateProcessor.Supplier(true));
        };
    output.to(
        sinkTopic,
        Produced.with(
            Serdes.String(),
            JobRecord.SERDE,
            (topic, key, value, count) -> Optional.of(Set.of(selectPartition(key, value, count)))));
    return builder.build();
  }

  private int selectPartition(String key, JobRecord value, int partitionCount) {
    return this == SCATTER
        ? Math.floorMod(key.hashCode() + value.keySequence(), partitionCount)
        : ShardHash.getShard(value.match(), value.player(), partitionCount);
  }
}
