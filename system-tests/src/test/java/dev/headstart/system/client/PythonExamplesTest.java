package dev.headstart.system.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.client.ScoredMessage;
import dev.headstart.core.Json;
import dev.headstart.system.CommandProcess;
import dev.headstart.system.TestCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class PythonExamplesTest {
  @TempDir Path directory;

  @Test
  void everyMessageArrivesOnceAndInOrderAfterTheOnlyGivenBrokerIsKilled() throws Exception {
    try (TestCluster cluster = TestCluster.start("python", TestCluster.createPacedConfig());
        CommandProcess consumer = startScript("consumer.py", cluster.getUrl(0));
        CommandProcess producer = startScript("producer.py", cluster.getUrl(0))) {
      try (OutputStream input = producer.process().getOutputStream()) {
        writeMessages(input, 0, 1000);
        consumer.waitForOutput("\"id\": \"0\"");
        writeMessages(input, 1000, 2000);
        cluster.getBroker(0).kill();
        writeMessages(input, 2000, 3000);
      }
      assertThat(producer.waitForExit()).isZero();
      assertThat(producer.readOutput()).isEqualTo("Saved 3000 messages.\n");
      consumer.waitForOutput("\"id\": \"2999\"");
      assertThat(
              consumer
                  .readOutput()
                  .lines()
                  .map(line -> Json.decode(line.getBytes(UTF_8), ScoredMessage.class).id())
                  .toList())
          .isEqualTo(IntStream.range(0, 3000).mapToObj(String::valueOf).toList());
    }
  }

  private static void writeMessages(OutputStream input, int firstId, int endId) throws IOException {
    for (int id = firstId; id < endId; id++) {
      input.write(("{\"match\":\"m\",\"text\":\"goal\",\"id\":" + id + "}\n").getBytes(UTF_8));
    }
    input.flush();
  }

  /** The flag -S hides installed packages, so the script can use only the standard library. */
  private CommandProcess startScript(String name, URI url) throws IOException {
    Path outputFile = directory.resolve(name + ".log");
    return new CommandProcess(
        new ProcessBuilder(
                "python3", "-B", "-S", "../examples/python/" + name, "--url", url.toString())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start(),
        outputFile);
  }
}
