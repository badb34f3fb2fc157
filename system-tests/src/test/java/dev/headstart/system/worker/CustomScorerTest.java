package dev.headstart.system.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.client.HeadstartClient;
import dev.headstart.client.Message;
import dev.headstart.client.Producer;
import dev.headstart.client.ScoreConsumer;
import dev.headstart.client.ScoredMessage;
import dev.headstart.client.Subscription;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.system.TestCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Builds examples/custom-scorer into a jar, and scores messages with it on real workers. */
@Tag("long")
class CustomScorerTest {
  private static final String EXAMPLE_DIRECTORY = "../examples/custom-scorer/";

  @TempDir Path directory;

  @Test
  void scoresWithConfiguredJarAndOptions() throws Exception {
    HeadstartConfig config =
        TestCluster.createPacedConfig()
            .with("worker.scorer", "excitement")
            .with("worker.scorer_jar", buildJar())
            .with("worker.scorer_options.max_marks", "2");
    List<ScoredMessage> output = new ArrayList<>();
    try (TestCluster cluster = TestCluster.start("custom-scorer", config);
        HeadstartClient client = cluster.connectClient();
        Producer producer = client.createProducer();
        ScoreConsumer consumer = client.openConsumer(Subscription.startFrom("earliest"))) {
      for (String text : List.of("goal", "goal!", "goal!!!")) {
        producer.sendMessage(Message.of("m1", "p9", text)).join();
      }
      TestCluster.waitUntil(
          "three messages are scored",
          () -> {
            output.addAll(consumer.pollMessages());
            return output.size() >= 3;
          });
    }
    assertThat(output).extracting(ScoredMessage::score).containsExactly(0f, 0.5f, 1f);
  }

  private String buildJar() {
    String classDirectory = directory.resolve("classes").toString();
    String jar = directory.resolve("excitement.jar").toString();
    runTool(
        "javac",
        "-proc:none",
        "-cp",
        System.getProperty("java.class.path"),
        "-d",
        classDirectory,
        EXAMPLE_DIRECTORY + "src/com/example/ExcitementScorerProvider.java");
    runTool(
        "jar", "cf", jar, "-C", classDirectory, ".", "-C", EXAMPLE_DIRECTORY + "resources", ".");
    return jar;
  }

  private static void runTool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .as("the exit code of " + name)
        .isZero();
  }
}
