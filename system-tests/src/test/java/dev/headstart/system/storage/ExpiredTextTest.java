package dev.headstart.system.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.client.HeadstartClient;
import dev.headstart.client.Role;
import dev.headstart.system.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("long")
class ExpiredTextTest {
  /** Too short and irregular to be compressed. */
  private static final String TEXT = "ERASE-7Q4Z";

  @ParameterizedTest(name = "with {0} lanes")
  @ValueSource(strings = {"0", "2"})
  void deletesATextFromEveryFileOfAnIdleClusterAfterTheRetentionIsLowered(String laneCount)
      throws Exception {
    try (TestCluster cluster =
            TestCluster.start(
                "expired-text",
                TestCluster.createPacedConfig()
                    .with("replication.snapshot_interval", "1s")
                    .with("cluster.lanes", laneCount));
        HeadstartClient client = cluster.connectClient()) {
      sendPut(
          client,
          Role.PRODUCE,
          "/v1/producers/p/batches/1",
          "{\"match\":\"m1\",\"text\":\"" + TEXT + "\"}");
      assertThat(listFilesWithText(cluster)).anyMatch(file -> file.toString().contains("/log_"));

      sendPut(client, Role.ADMIN, "/v1/settings/retention", "{\"retention\":\"1s\"}");

      TestCluster.waitUntil("no file holds the text", () -> listFilesWithText(cluster).isEmpty());
    }
  }

  private static void sendPut(HeadstartClient client, Role role, String target, String body)
      throws IOException {
    client.requestJson(role, "PUT", target, body.getBytes(UTF_8), TestCluster.TIMEOUT);
  }

  /** Starts again if a file is renamed or deleted meanwhile, so that none is missed. */
  private static List<Path> listFilesWithText(TestCluster cluster) throws IOException {
    List<Path> files = new ArrayList<>();
    for (int brokerId = 0; brokerId < 3; brokerId++) {
      try (Stream<Path> paths = Files.walk(cluster.getBroker(brokerId).getDataDirectory())) {
        for (Path file : paths.filter(path -> !Files.isDirectory(path)).toList()) {
          if (new String(Files.readAllBytes(file), ISO_8859_1).contains(TEXT)) {
            files.add(file);
          }
        }
      } catch (NoSuchFileException e) {
        return listFilesWithText(cluster);
      } catch (UncheckedIOException e) {
        if (!(e.getCause() instanceof NoSuchFileException)) {
          throw e;
        }
        return listFilesWithText(cluster);
      }
    }
    return files;
  }
}
