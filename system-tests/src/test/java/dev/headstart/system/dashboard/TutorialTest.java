package dev.headstart.system.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.headstart.cli.local.LoopbackPorts;
import dev.headstart.core.Json;
import dev.headstart.core.message.LatestSums;
import dev.headstart.core.message.SeriesRow;
import dev.headstart.system.ExternalPrograms;
import dev.headstart.system.TestCluster;
import dev.headstart.system.series.ExampleCache;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the commands of docs/tutorial.md, with free ports, a stub of Mastodon's hashtag timeline,
 * and this JVM's class path in place of the launcher's build.
 */
@Tag("long")
class TutorialTest {
  private static final Pattern COMMAND = Pattern.compile("```sh\n(.*?)\n```", Pattern.DOTALL);
  private static final Pattern PAGE_URL = Pattern.compile("Open <(.*?)>");
  private static final int READABLE_COUNT = 3;

  @TempDir Path directory;

  @Test
  void leadsFromAFeedToAGraphicOfBothTeams() throws Exception {
    ExternalPrograms.requireInstalled("python3", "curl");
    int brokerPort = LoopbackPorts.findFirstPort(3);
    int pagePort = LoopbackPorts.findFirstPort(1);
    int cachePort = LoopbackPorts.findFirstPort(1);
    prepareRepository(ExampleCache.readConfiguration(cachePort, brokerPort));
    HttpServer feed =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    feed.createContext("/api/v1/timelines/tag/", TutorialTest::answerTimeline);
    feed.start();
    String tutorial =
        ExampleCache.replacePorts(
                Files.readString(Path.of("..", "docs", "tutorial.md")),
                Map.of(
                    7400,
                    brokerPort,
                    7401,
                    brokerPort + 1,
                    7402,
                    brokerPort + 2,
                    8000,
                    pagePort,
                    8080,
                    cachePort))
            .replace("https://mastodon.social", "http://127.0.0.1:" + feed.getAddress().getPort());
    assertThat(tutorial).as("only loopback URLs").doesNotContainPattern("://(?!127\\.0\\.0\\.1:)");
    Iterator<List<String>> commands =
        COMMAND
            .matcher(tutorial)
            .results()
            .map(block -> List.of("sh", "-c", block.group(1)))
            .iterator();
    try (Browser browser = Browser.start();
        ExternalPrograms programs = new ExternalPrograms(directory)) {
      programs.startProcess("cluster", Map.of(), commands.next());
      waitForLog("cluster", "Ready");
      programs.startProcess("feed", Map.of(), commands.next());
      List<String> sendCommand = commands.next();
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThat(programs.runCommand(Map.of(), sendCommand).requireOutput().strip())
            .isEqualTo("{\"accepted\":2}");
      }
      waitForLog("feed", "Saved 1 posts of the away team.");

      List<SeriesRow> rows =
          programs
              .runCommand(Map.of(), commands.next())
              .requireOutput()
              .lines()
              .filter(line -> !line.isEmpty())
              .map(line -> Json.decode(line.getBytes(UTF_8), SeriesRow.class))
              .toList();
      assertThat(
              rows.stream().collect(Collectors.toMap(SeriesRow::tag, SeriesRow::count, Long::sum)))
          .isEqualTo(Map.of("home", (long) READABLE_COUNT, "away", (long) READABLE_COUNT));

      programs.startProcess("page", Map.of(), commands.next());
      TestCluster.waitUntil("the page is served", () -> ExampleCache.isListening(pagePort));
      browser.driver().get(PAGE_URL.matcher(tutorial).results().findFirst().orElseThrow().group(1));
      TestCluster.waitUntil(
          "the graphic shows both teams",
          () -> browser.readText("#shares").equals("100% positive: home\n0% positive: away"));

      programs.startProcess("nginx", Map.of(), commands.next());
      TestCluster.waitUntil("nginx listens", () -> ExampleCache.isListening(cachePort));
      LatestSums latest =
          Json.decode(
              programs.runCommand(Map.of(), commands.next()).requireOutput().getBytes(UTF_8),
              LatestSums.class);
      assertThat(latest.tags().get("team").get("home").meanScore()).isGreaterThan(0.3);
      assertThat(latest.tags().get("team").get("away").meanScore()).isLessThan(-0.3);
      assertThat(latest.tags().get("lang").get("ja").unreadableCount()).isEqualTo(2);
      assertThat(commands).isExhausted();
    } finally {
      feed.stop(0);
    }
  }

  private void prepareRepository(String cacheConfiguration) throws IOException {
    Path examples = Files.createDirectories(directory.resolve("examples"));
    for (String name : List.of("python", "on-air")) {
      Files.createSymbolicLink(
          examples.resolve(name), Path.of("..", "examples", name).toRealPath());
    }
    Files.writeString(
        Files.createDirectory(examples.resolve("nginx")).resolve("nginx.conf"), cacheConfiguration);
    Path launcher = Files.createDirectory(directory.resolve("bin")).resolve("headstart");
    Files.writeString(
        launcher,
        ExternalPrograms.createHeadstartCommand(List.of("-XX:ActiveProcessorCount=2"), List.of())
            .stream()
            .collect(Collectors.joining("' '", "#!/bin/sh\nexec '", "' \"$@\"\n")));
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
  }

  private void waitForLog(String name, String expectedText) throws Exception {
    TestCluster.waitUntil(
        name + " prints '" + expectedText + "'",
        () -> Files.readString(directory.resolve(name + ".log")).contains(expectedText));
  }

  /** The first answer has two posts, the newest first. The next has one in Japanese. */
  private static void answerTimeline(HttpExchange exchange) throws IOException {
    String query = exchange.getRequestURI().getQuery();
    String content =
        exchange.getRequestURI().getPath().endsWith("/Arsenal")
            ? "<p>Brilliant &amp; beautiful, I love it!</p>"
            : "<p>Awful, a <b>terrible</b> disgrace.</p>";
    List<Map<String, String>> posts =
        !query.contains("min_id=")
            ? Stream.of("2", "1")
                .map(id -> Map.of("id", id, "content", content, "language", "en"))
                .toList()
            : query.contains("min_id=2")
                ? List.of(Map.of("id", "3", "content", "<p>最高の試合だった</p>", "language", "ja"))
                : List.of();
    try (exchange) {
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(Json.encode(posts));
    }
  }
}
