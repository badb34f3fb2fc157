package dev.headstart.system.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.client.ClientConfig;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.Message;
import dev.headstart.client.Producer;
import dev.headstart.client.RequestRejectedException;
import dev.headstart.client.ScoredMessage;
import dev.headstart.core.Json;
import dev.headstart.core.message.MatchEventType;
import dev.headstart.report.Report;
import dev.headstart.system.CommandProcess;
import dev.headstart.system.TestCluster;
import dev.headstart.workload.replay.MeasurementLog;
import dev.headstart.workload.replay.ReplayResult;
import dev.headstart.workload.replay.ReplaySettings;
import dev.headstart.workload.replay.Replayer;
import dev.headstart.workload.trace.EventLine;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.TraceReader;
import dev.headstart.workload.trace.TraceSummary;
import dev.headstart.workload.trace.TraceWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The client commands as processes, against one cluster that the tests share. */
@Tag("long")
class ClientCommandsTest {
  private static TestCluster cluster;

  @TempDir Path directory;

  @BeforeAll
  static void startCluster() throws Exception {
    // No refusals on a slow machine, so that the tests can expect exact counts.
    cluster =
        TestCluster.start(
            "clients",
            TestCluster.createPacedConfig().with("admission.refuse_over_capacity", "false"));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void produceNamesTheBadLineAndContinuesWithoutDuplicates() throws Exception {
    String lines =
        IntStream.range(0, 700)
            .mapToObj(index -> "{\"match\":\"file\",\"text\":\"gól " + index + "\"}")
            .collect(Collectors.joining("\r\n\r\n", "\uFEFF", ""));
    Path file =
        Files.writeString(directory.resolve("messages.jsonl"), lines.replace("\"gól 600\"", "5"));
    assertThat(runCommand(2, "produce", file))
        .contains(
            "line 1201: field \"text\"",
            "Saved 500 messages (lines 1 to 1000)",
            "--from-line 1001");
    Files.writeString(file, lines);
    assertThat(runCommand(0, "produce", file, "--from-line", 1001, "--compress"))
        .contains("Saved 200 messages");

    TestCluster.waitUntil("the last message is scored", () -> consumeMatch("file").size() >= 700);
    assertThat(consumeMatch("file"))
        .extracting(ScoredMessage::text)
        .isEqualTo(IntStream.range(0, 700).mapToObj(index -> "gól " + index).toList());
  }

  @Test
  void consumeFiltersByPlayerFromATime() throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("messages.jsonl"),
            """
            {"match":"players","player":"a","text":"first"}
            {"match":"players","player":"b","text":"second","tags":{"team":"away"}}
            """);
    runCommand(0, "produce", file);
    TestCluster.waitUntil("both messages are scored", () -> consumeMatch("players").size() == 2);
    assertThat(runCommand(0, "consume", "--player=b", "--from=2020-01-01T00:00Z", "--follow=false"))
        .contains("second", "\"tags\":{\"team\":\"away\"}")
        .doesNotContain("first");
  }

  @Test
  void reportsStatusAndInputErrors() throws Exception {
    assertThat(runCommand(0, "status"))
        .contains("Controller", "Model       paced", cluster.getUrl(2).toString());
    assertThat(runCommand(2, "consume", "--from", "0:0")).contains("no offset");
    assertThat(runCommand(2, "produce", directory.resolve("missing"))).contains("no such file");
  }

  @Test
  void aSplitReplayMergesIntoOneCleanReportAndIsRecorded() throws Exception {
    Path trace = directory.resolve("trace.jsonl");
    try (TraceWriter writer = TraceWriter.create(trace)) {
      writer.writeLine(new EventLine(0, "split", "p1", MatchEventType.GOAL));
      for (int index = 0; index < 50; index++) {
        writer.writeLine(
            new MessageLine(
                index * 100L,
                "split",
                "p" + index % 10,
                "goal",
                100,
                "en",
                Map.of("team", "home")));
      }
    }
    Path recording = directory.resolve("recording.jsonl.gz");
    List<Path> logs = List.of(directory.resolve("part0"), directory.resolve("part1"));
    try (CommandProcess recorder = startCommand("record", "--output", recording)) {
      recorder.waitForOutput("Recording");
      long startTimeS = Instant.now().getEpochSecond() + 25;
      try (CommandProcess first =
              startCommand(
                  "replay",
                  trace,
                  "--part=0/2",
                  "--start-at",
                  startTimeS,
                  "--measurements",
                  logs.get(0),
                  "--stripes=2");
          CommandProcess second =
              startCommand(
                  "replay",
                  trace,
                  "--part=1/2",
                  "--start-at",
                  startTimeS,
                  "--measurements",
                  logs.get(1),
                  "--compress")) {
        first.waitForOutput("Audit:");
        second.waitForOutput("Audit:");
      }
    }

    ReplayResult result = MeasurementLog.mergeLogs(logs);
    assertThat(result.failures()).isEmpty();
    assertThat(result.report().audit()).isEqualTo(new Report.Audit(5000, 0, 0, 0, 0, 0));
    assertThat(result.audit().recheckedRecords()).isGreaterThanOrEqualTo(5000);
    assertThat(result.report().timeline())
        .hasSize(5)
        .allMatch(row -> row.matches().get("split").offered() == 1000 && row.hot() > 0);
    TraceSummary recorded = TraceSummary.scanFile(recording);
    assertThat(recorded.messageCount()).isBetween(4000.0, 5000.0);
    assertThat(recorded.events()).extracting(EventLine::event).contains("goal");
    try (TraceReader reader = TraceReader.open(recording)) {
      assertThat(
              Stream.generate(reader::readLine)
                  .takeWhile(Objects::nonNull)
                  .filter(MessageLine.class::isInstance)
                  .map(MessageLine.class::cast))
          .filteredOn(line -> line.weight() > 0)
          .allMatch(line -> "en".equals(line.lang()) && line.tags().equals(Map.of("team", "home")));
    }
  }

  @Test
  void partsThatShareAShardAreAuditedAsAWhole() throws Exception {
    Path trace = directory.resolve("shared.jsonl");
    try (TraceWriter writer = TraceWriter.create(trace)) {
      for (int index = 0; index < 30; index++) {
        writer.writeLine(new MessageLine(index * 100L, "shared", "p" + index % 10, "goal", 100));
      }
    }
    int partCount = 5;
    Instant startTime = Instant.now().plusSeconds(10);
    List<Path> logs = new ArrayList<>();
    List<Callable<ReplayResult>> parts = new ArrayList<>();
    for (int index = 0; index < partCount; index++) {
      logs.add(directory.resolve("shared" + index));
      var part = new ReplaySettings.Part(index, partCount, startTime, logs.get(index));
      var settings = new ReplaySettings(trace, 1, 2, null, 0, TestCluster.TIMEOUT, part);
      parts.add(
          () ->
              Replayer.replayTrace(
                  ClientConfig.of(List.of(cluster.getUrl(0))), settings, line -> {}));
    }
    ExecutorService executor = Executors.newFixedThreadPool(partCount);
    try {
      for (Future<ReplayResult> part : executor.invokeAll(parts)) {
        assertThat(part.get().isSuccess()).isTrue();
        assertThat(part.get().audit().acknowledged()).isPositive();
        assertThat(part.get().formatSummary()).contains("merge-replay").doesNotContain("Contract");
      }
    } finally {
      executor.shutdownNow();
    }

    Report report = MeasurementLog.mergeLogs(logs).report();
    assertThat(report.audit()).isEqualTo(new Report.Audit(3000, 0, 0, 0, 0, 0));
    assertThat(report.totals().offered()).isEqualTo(3000);
    assertThat(report.totals().p99Ms()).isPositive();
  }

  private List<ScoredMessage> consumeMatch(String match) throws IOException {
    return runCommand(0, "consume", "--match", match, "--follow=false")
        .lines()
        .filter(line -> line.startsWith("{"))
        .map(line -> Json.decode(line.getBytes(UTF_8), ScoredMessage.class))
        .toList();
  }

  private String runCommand(int expectedStatus, Object... arguments) throws IOException {
    try (CommandProcess command = startCommand(arguments)) {
      int status = command.waitForExit();
      assertThat(status).as(command.readOutput()).isEqualTo(expectedStatus);
      return command.readOutput();
    }
  }

  private CommandProcess startCommand(Object... arguments) throws IOException {
    return CommandProcess.start(
        Files.createTempFile(directory, "command", ".log"),
        Stream.concat(Arrays.stream(arguments), Stream.of("--url", cluster.getUrl(0)))
            .map(String::valueOf)
            .toArray(String[]::new));
  }

  @Test
  void aProducerRejectsOnlyTheInvalidMessages() throws Exception {
    List<Message> invalidMessages =
        List.of(
            Message.of("mixed", null, "goal 😀".substring(0, 6)),
            Message.of("mixed", null, null),
            Message.of("", null, "goal"),
            Message.of("mixed", "p".repeat(257), "goal"),
            Message.of("mixed", null, "x".repeat(70_000)),
            Message.of("mixed", null, "é".repeat(5 << 20)));
    List<String> validTexts = IntStream.range(0, 200).mapToObj(index -> "goal " + index).toList();
    List<CompletableFuture<Void>> acknowledgements = new ArrayList<>();
    List<CompletableFuture<Void>> rejections = new ArrayList<>();
    try (HeadstartClient client = cluster.connectClient();
        Producer producer = client.createProducer()) {
      for (int index = 0; index < validTexts.size(); index++) {
        if (index % 35 == 0) {
          rejections.add(producer.sendMessage(invalidMessages.get(index / 35)));
        }
        acknowledgements.add(
            producer.sendMessage(Message.of("mixed", null, validTexts.get(index))));
      }
      producer.flush();
      assertThat(producer.getRejectedCount()).isEqualTo(invalidMessages.size());
    }

    for (CompletableFuture<Void> rejection : rejections) {
      assertThat(rejection)
          .failsWithin(TestCluster.TIMEOUT)
          .withThrowableThat()
          .withCauseInstanceOf(RequestRejectedException.class);
    }
    acknowledgements.forEach(result -> assertThat(result).succeedsWithin(TestCluster.TIMEOUT));
    TestCluster.waitUntil("the last message is scored", () -> consumeMatch("mixed").size() >= 200);
    assertThat(consumeMatch("mixed")).extracting(ScoredMessage::text).isEqualTo(validTexts);
  }
}
