package dev.headstart.system.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.headstart.cli.local.NodeProcess;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.Message;
import dev.headstart.client.Producer;
import dev.headstart.client.ScoreConsumer;
import dev.headstart.client.ScoredMessage;
import dev.headstart.client.Subscription;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.scorer.Digests;
import dev.headstart.system.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Follows "Replacing a model" in docs/scorers.md on two agents, while messages flow. */
@Tag("long")
class ModelReplacementTest {
  private static final Path FILES =
      Path.of("../scorer/src/test/resources/dev/headstart/scorer/onnx").toAbsolutePath();
  private static final Path MODEL_FILE = FILES.resolve("emote-counter.onnx");
  private static final String OLD_MODEL = "paced:1";
  private static final String NEW_MODEL = "onnx:" + Digests.computeVersion(MODEL_FILE);

  private final List<ScoredMessage> output = new ArrayList<>();
  private final List<NodeProcess> agents = new ArrayList<>();
  private int sentCount;

  @Test
  void labelsEveryRecordWithTheModelThatScoredIt() throws Exception {
    HeadstartConfig config =
        TestCluster.createPacedConfig()
            .with("agent.slots", "2")
            .with("autoscaler.min_workers", "2")
            .with("autoscaler.max_workers", "2")
            .with("admission.ceiling", "500/s");
    try (TestCluster cluster = TestCluster.start("model-replacement", config);
        HeadstartClient client = cluster.connectClient();
        Producer producer = client.createProducer();
        ScoreConsumer consumer = client.openConsumer(Subscription.startFrom("earliest"))) {
      Load load = new Load(cluster, producer, consumer);
      load.sendUntil(Map.of(OLD_MODEL, 2)::equals);
      NodeProcess second = startAgent(cluster, "second", OLD_MODEL);
      restartAgent(cluster, cluster.getNodes().getAgent());
      load.sendUntil(Map.of(OLD_MODEL, 1, NEW_MODEL, 1)::equals);
      restartAgent(cluster, second);
      load.sendUntil(Map.of(NEW_MODEL, 2)::equals);
      load.sendMessage();
      TestCluster.waitUntil(
          "every message is scored",
          () -> {
            output.addAll(consumer.pollMessages());
            return output.size() >= sentCount;
          });
    } finally {
      NodeProcess.stopAll(agents, Duration.ofSeconds(5));
    }
    assertThat(output)
        .extracting(ScoredMessage::text)
        .isEqualTo(IntStream.range(0, sentCount).mapToObj("PogChamp %d"::formatted).toList());
    assertThat(output).extracting(ScoredMessage::model).startsWith(OLD_MODEL).endsWith(NEW_MODEL);
    for (ScoredMessage message : output) {
      assertThat(message.score())
          .isCloseTo(NEW_MODEL.equals(message.model()) ? 0.5f : 0, within(1e-4f));
    }
  }

  private void restartAgent(TestCluster cluster, NodeProcess agent) throws Exception {
    NodeProcess.stopAll(List.of(agent), Duration.ofSeconds(30));
    startAgent(cluster, agent.getName(), NEW_MODEL);
  }

  private NodeProcess startAgent(TestCluster cluster, String name, String model) throws Exception {
    Path directory = cluster.getNodes().getConfig().node().dataDirectory();
    List<String> arguments = new ArrayList<>();
    arguments.add("agent");
    arguments.add("--config=" + directory.resolve("generated.yaml"));
    arguments.add("--set=agent.slots=1");
    if (model.equals(NEW_MODEL)) {
      arguments.add("--set=worker.scorer=onnx");
      arguments.add("--set=worker.scorer_options.model=" + MODEL_FILE);
      arguments.add("--set=worker.scorer_options.tokenizer=" + FILES.resolve("wordpiece.json"));
      arguments.add("--set=worker.scorer_options.labels=negative,neutral,positive");
    }
    NodeProcess agent = new NodeProcess(name, directory, arguments);
    agents.add(agent);
    agent.start();
    return agent;
  }

  private final class Load {
    private final TestCluster cluster;
    private final Producer producer;
    private final ScoreConsumer consumer;

    Load(TestCluster cluster, Producer producer, ScoreConsumer consumer) {
      this.cluster = cluster;
      this.producer = producer;
      this.consumer = consumer;
    }

    void sendMessage() throws Exception {
      producer.sendMessage(Message.of("m1", "p9", "PogChamp " + sentCount++)).join();
    }

    void sendUntil(Predicate<Map<String, Integer>> condition) throws Exception {
      TestCluster.waitUntil(
          "status shows the expected models",
          () -> {
            sendMessage();
            output.addAll(consumer.pollMessages());
            ClusterStatus status = cluster.waitForStatus("a broker answers", unused -> true);
            return !output.isEmpty() && condition.test(status.load().models());
          });
    }
  }
}
