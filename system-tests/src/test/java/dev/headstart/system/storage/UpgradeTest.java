package dev.headstart.system.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.cli.local.NodeProcess;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.io.FileTrees;
import dev.headstart.system.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the data directories of each release, whose brokers were killed with two batches in their
 * snapshots and a third only in their logs. The archive also holds that batch and the release's
 * output.
 */
@Execution(ExecutionMode.CONCURRENT)
@Tag("long")
class UpgradeTest {
  private final HttpClient client = HttpClient.newHttpClient();

  @ParameterizedTest
  @ValueSource(strings = {"0.1", "0.2", "0.3", "0.4"})
  void keepsTheOutputProducersKeysAndSettingsOfRelease(String release) throws Exception {
    Path directory = TestCluster.createDirectory("upgrade");
    extractArchive("release-" + release + ".zip", directory);
    List<String> expectedLines =
        Files.readAllLines(directory.resolve("scores.jsonl")).stream()
            .filter(line -> !line.isEmpty())
            .toList();
    Map<Path, byte[]> releasedSegments = readSegmentFiles(directory);
    // These releases made three shards by default, which the cluster must keep.
    HeadstartConfig config = TestCluster.createPacedConfig().with("cluster.shards", "");
    try (TestCluster cluster = TestCluster.start(directory, config, 3)) {
      for (URI url : cluster.getNodes().getUrls()) {
        assertThat(readScores(url)).hasSize(90).containsExactlyInAnyOrderElementsOf(expectedLines);
      }
      URI url = cluster.getUrl(0);
      if (release.equals("0.4")) {
        String position = Files.readString(directory.resolve("position-after-batch-2.txt")).strip();
        assertThat(sendRequest(url, "GET", "/v1/scores?follow=false&from=" + position, "").lines())
            .as("the records after a position with restart marks")
            .filteredOn(line -> !line.isEmpty())
            .hasSize(30)
            .allMatch(line -> line.contains("\"id\":\"3-") && expectedLines.contains(line));
      }
      assertThat(sendRequest(url, "GET", "/v1/settings", ""))
          .contains("\"retention_ms\":172800000");
      assertThat(sendRequest(url, "GET", "/v1/status", "")).contains("\"event\":\"goal\"");

      String body = Files.readString(directory.resolve("batch-3.jsonl"));
      sendRequest(url, "PUT", "/v1/producers/gateway/batches/3", body);
      sendRequest(
          url,
          "PUT",
          "/v1/producers/gateway/batches/4",
          "{\"match\":\"m0\",\"player\":\"p0\",\"text\":\"upgraded\"}");
      String record =
          TestCluster.waitForValue(
              "the new message is scored",
              () -> readScores(url).stream().filter(line -> line.contains("upgraded")).findFirst());
      assertThat(record)
          .as("the key had nine messages, and the retry added none")
          .contains("\"key_sequence\":10,", "\"received_ms\":", "\"model\":");
      assertThat(sendRequest(url, "GET", "/v1/matches/m0/series?follow=false", "").strip())
          .as("only messages from release 0.3 on have a time")
          .satisfies(
              rows ->
                  assertThat(sumCounts(rows)).isEqualTo(release.compareTo("0.3") >= 0 ? 46 : 1));
      for (var segment : releasedSegments.entrySet()) {
        byte[] expected = segment.getValue();
        TestCluster.waitForValue(
            "the replayed log has restored the release's bytes in " + segment.getKey(),
            () ->
                Optional.of(Files.readAllBytes(segment.getKey()))
                    .filter(bytes -> bytes.length >= expected.length)
                    .filter(
                        bytes -> Arrays.equals(Arrays.copyOf(bytes, expected.length), expected)));
      }
      for (URI brokerUrl : cluster.getNodes().getUrls()) {
        sendRequest(
            brokerUrl,
            "POST",
            "/v1/messages",
            "{\"match\":\"m9\",\"text\":\"keyed\"}",
            Map.of("Idempotency-Key", "after-upgrade"));
      }
      sendRequest(url, "POST", "/v1/messages", "{\"match\":\"m9\",\"text\":\"marker\"}");
      TestCluster.waitUntil(
          "the key's last message is scored",
          () -> readScores(url).stream().anyMatch(line -> line.contains("marker")));
      assertThat(readScores(url))
          .as("idempotency keys need no finalization")
          .filteredOn(line -> line.contains("keyed"))
          .hasSize(1);

      if (release.equals("0.4")) {
        NodeProcess.stopAll(List.of(cluster.getBroker(2)), Duration.ofSeconds(30));
        FileTrees.deleteRecursively(cluster.getBroker(2).getDataDirectory());
        cluster.startStoppedNodes();
        assertThat(readScores(cluster.getUrl(2)))
            .as("the output of a broker that has learned the shard count from its peers")
            .hasSize(93)
            .containsAll(expectedLines);
      }
    }
  }

  private static int sumCounts(String rows) {
    return Pattern.compile("\"count\":(\\d+)")
        .matcher(rows)
        .results()
        .mapToInt(count -> Integer.parseInt(count.group(1)))
        .sum();
  }

  private static Map<Path, byte[]> readSegmentFiles(Path directory) throws IOException {
    Map<Path, byte[]> contentByPath = new HashMap<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        if (path.toString().matches(".*\\.(messages|scores)")) {
          contentByPath.put(path, Files.readAllBytes(path));
        }
      }
    }
    assertThat(contentByPath).isNotEmpty();
    return contentByPath;
  }

  private List<String> readScores(URI url) throws Exception {
    return sendRequest(url, "GET", "/v1/scores?follow=false", "")
        .lines()
        .filter(line -> !line.isEmpty())
        .toList();
  }

  private String sendRequest(URI url, String method, String path, String body) throws Exception {
    return sendRequest(url, method, path, body, Map.of());
  }

  private String sendRequest(
      URI url, String method, String path, String body, Map<String, String> headers)
      throws Exception {
    HttpRequest.Builder builder =
        HttpRequest.newBuilder(url.resolve(path))
            .version(HttpClient.Version.HTTP_1_1)
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    headers.forEach(builder::header);
    HttpRequest request = builder.build();
    HttpResponse<String> response =
        TestCluster.waitForValue(
            method + " " + path + " gets a final answer",
            () ->
                Optional.of(client.send(request, HttpResponse.BodyHandlers.ofString()))
                    .filter(answer -> answer.statusCode() != 429 && answer.statusCode() != 503));
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return response.body();
  }

  private static void extractArchive(String resourceName, Path directory) throws IOException {
    try (ZipInputStream archive =
        new ZipInputStream(UpgradeTest.class.getResourceAsStream(resourceName))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        if (entry.isDirectory()) {
          Files.createDirectories(directory.resolve(entry.getName()));
        } else {
          Files.copy(archive, directory.resolve(entry.getName()));
        }
      }
    }
  }
}
