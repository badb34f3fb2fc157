package dev.headstart.benchmarks.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.headstart.scorer.Scorer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.streams.TopologyTestDriver;
import org.junit.jupiter.api.Test;

class JobStageTest {
  private static final Scorer NUMBER_SCORER = texts -> new float[] {Float.parseFloat(texts.get(0))};

  @Test
  void keyedStageKeepsASequenceAndARunningScorePerKey() {
    List<JobRecord> input =
        List.of(createMessage("a", 1), createMessage("b", 0.5f), createMessage("a", 0));

    assertThat(runStage(JobStage.KEYED, input))
        .extracting(
            JobRecord::player, JobRecord::score, JobRecord::keySequence, JobRecord::keyScore)
        .containsExactly(
            tuple("a", 1f, 1L, 1.0), tuple("b", 0.5f, 1L, 0.5), tuple("a", 0f, 2L, 0.5));
  }

  @Property(seed = "1", tries = 10)
  void scatterGatherEqualsTheKeyedStageForAnyOrderOfResults(@ForAll long seed) {
    Random random = new Random(seed);
    List<JobRecord> input =
        Stream.generate(() -> createMessage("p" + random.nextInt(3), random.nextFloat()))
            .limit(60)
            .toList();
    List<JobRecord> results =
        new ArrayList<>(runStage(JobStage.SCORE, runStage(JobStage.SCATTER, input)));
    Collections.shuffle(results, random);

    assertThat(groupByKey(runStage(JobStage.GATHER, results)))
        .isNotEmpty()
        .isEqualTo(groupByKey(runStage(JobStage.KEYED, input)));
  }

  private static JobRecord createMessage(String player, float score) {
    return new JobRecord("m1", player, "id", String.valueOf(score), 0, 0, 0);
  }

  private static Map<String, List<JobRecord>> groupByKey(List<JobRecord> records) {
    return records.stream().collect(Collectors.groupingBy(JobRecord::formatKey));
  }

  private static List<JobRecord> runStage(JobStage stage, List<JobRecord> input) {
    try (TopologyTestDriver driver = new TopologyTestDriver(stage.buildTopology(NUMBER_SCORER))) {
      var topic =
          driver.createInputTopic(
              stage.sourceTopic, new StringSerializer(), JobRecord.SERDE.serializer());
      input.forEach(message -> topic.pipeInput(message.formatKey(), message));
      return driver
          .createOutputTopic(
              stage.sinkTopic, new StringDeserializer(), JobRecord.SERDE.deserializer())
          .readValuesToList();
    }
  }
}
