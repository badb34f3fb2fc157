package dev.headstart.system.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.client.HeadstartClient;
import dev.headstart.client.Message;
import dev.headstart.client.Producer;
import dev.headstart.client.RequestRejectedException;
import dev.headstart.client.ScoreSource;
import dev.headstart.client.ScoredMessage;
import dev.headstart.client.Subscription;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.system.CommandProcess;
import dev.headstart.system.ExternalPrograms;
import dev.headstart.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads time ranges with {@code to_ms} and {@code headstart export}. */
@Tag("long")
class ExportTest {
  /** Prints the count and the sum of the ids, by DuckDB and by pandas. */
  private static final String READER =
      """
      import sys, duckdb, pandas
      rows = duckdb.sql(f"select * from '{sys.argv[1]}'").df()
      for frame in rows, pandas.read_json(sys.argv[1], lines=True):
          print(len(frame), frame["id"].astype(int).sum(), int(frame["lang"].notna().sum()) if "lang" in frame else 0)
      """;

  private static final HeadstartConfig CONFIG =
      TestCluster.createPacedConfig()
          .with("worker.scorer_options", "{wait_ms: 0}")
          .with("autoscaler.worker_rate", "50k/s")
          .with("admission.ceiling", "100k/s");

  @TempDir Path directory;
  private Path outputDirectory;
  private ExternalPrograms programs;

  @BeforeEach
  void createPrograms() throws IOException {
    programs = new ExternalPrograms(directory);
    outputDirectory = Files.createDirectory(directory.resolve("output"));
  }

  @AfterEach
  void closePrograms() {
    programs.close();
  }

  private static void sendMessages(HeadstartClient client, int firstId, int endId)
      throws IOException {
    try (Producer producer = client.createProducer()) {
      for (int id = firstId; id < endId; id++) {
        var unused =
            producer.sendMessage(
                new Message("m" + id % 2, "p" + id % 7, "göl \"⚽\"\n", String.valueOf(id), null)
                    .withTags(Map.of("team", "home")));
      }
    }
  }

  private static List<ScoredMessage> readRecords(ScoreSource source) throws IOException {
    try (source) {
      List<ScoredMessage> records = new ArrayList<>();
      while (!source.isFinished()) {
        records.addAll(source.pollMessages());
      }
      return records;
    }
  }

  private ExternalPrograms.Result runExport(TestCluster cluster, String... arguments)
      throws IOException {
    List<String> all = new ArrayList<>(List.of("export", "--url=" + cluster.getUrl(0)));
    all.addAll(List.of(arguments));
    return programs.runCommand(Map.of(), ExternalPrograms.createHeadstartCommand(List.of(), all));
  }

  private void assertFileHas(Path file, Stream<ScoredMessage> expected) throws IOException {
    List<ScoredMessage> records = expected.toList();
    String line =
        "%d %d %d\n"
            .formatted(
                records.size(),
                records.stream().mapToLong(record -> Long.parseLong(record.id())).sum(),
                records.stream().filter(record -> record.lang() != null).count());
    assertThat(
            programs
                .runCommand(Map.of(), List.of("python3", "-c", READER, file.toString()))
                .requireOutput())
        .isEqualTo(line + line);
  }

  private List<Path> listOutputFiles() throws IOException {
    try (Stream<Path> files = Files.list(outputDirectory)) {
      return files.toList();
    }
  }

  @Test
  void exportsExactlyTheRangeInAFormThatDuckDbAndPandasRead() throws Exception {
    try (TestCluster cluster = TestCluster.start("export", CONFIG);
        HeadstartClient client = cluster.connectClient()) {
      sendMessages(client, 0, 30_000);
      long middleMs = System.currentTimeMillis();
      Thread.sleep(50);
      sendMessages(client, 30_000, 120_000);
      // These fields and this tag come after the records from which DuckDB takes its columns.
      for (int player = 0; player < 20; player++) {
        client.postMessages(
            List.of(new Message("m1", "p" + player, "golo", "7", 1L, "pt", Map.of("region", "uk"))),
            "late-" + player);
      }
      long endMs = System.currentTimeMillis() + 50;
      List<ScoredMessage> all =
          readRecords(client.openConsumer(Subscription.startFrom("earliest").withToMs(endMs)));
      assertThat(all).hasSize(120_020);
      Path file = outputDirectory.resolve("range.jsonl.gz");

      ExternalPrograms.Result result = runExport(cluster, "--from=earliest", file.toString());
      assertThat(result.requireOutput()).startsWith("Wrote 120,020 records");
      assertThat(result.errors()).contains("100%");
      assertFileHas(file, all.stream());

      long toMs =
          all.stream()
              .filter(record -> record.id().equals("100000"))
              .findAny()
              .orElseThrow()
              .receivedMs();
      runExport(
              cluster,
              "--from=" + Instant.ofEpochMilli(middleMs),
              "--to=" + toMs,
              "--match=m1",
              file.toString())
          .requireOutput();
      assertFileHas(
          file,
          all.stream()
              .filter(
                  record ->
                      record.match().equals("m1")
                          && record.receivedMs() >= middleMs
                          && record.receivedMs() < toMs));
      assertThat(listOutputFiles()).containsExactly(file);
    }
  }

  @Test
  void endsEveryKindOfStreamAtAFutureTimeThroughAKill() throws Exception {
    ExecutorService executor = Executors.newCachedThreadPool();
    try (TestCluster cluster = TestCluster.start("to-ms", CONFIG);
        HeadstartClient client = cluster.connectClient()) {
      long toMs = System.currentTimeMillis() + 6000;
      Subscription range = Subscription.startFrom("earliest").withToMs(toMs);
      Future<List<ScoredMessage>> whole =
          executor.submit(() -> readRecords(client.openConsumer(range)));
      Future<List<ScoredMessage>> striped =
          executor.submit(() -> readRecords(client.openParallelConsumer(range, 2)));
      Future<List<ScoredMessage>> filtered =
          executor.submit(() -> readRecords(client.openConsumer(range.withMatch("m1"))));
      Callable<String> python =
          () ->
              programs
                  .runCommand(
                      Map.of(),
                      List.of(
                          "python3",
                          "-B",
                          Path.of("../examples/python/consumer.py").toAbsolutePath().toString(),
                          "--url=" + cluster.getUrl(0),
                          "--to-ms=" + toMs))
                  .requireOutput();
      Future<String> printed = executor.submit(python);
      for (int id = 0; System.currentTimeMillis() < toMs + 500; id += 100) {
        sendMessages(client, id, id + 100);
        if (id == 500) {
          cluster.getBroker(1).kill();
        }
      }

      List<ScoredMessage> all =
          readRecords(client.openConsumer(range.withToMs(System.currentTimeMillis() + 100)));
      List<ScoredMessage> expected =
          all.stream().filter(record -> record.receivedMs() < toMs).toList();
      assertThat(expected).isNotEmpty();
      assertThat(Set.copyOf(whole.get()))
          .hasSameSizeAs(whole.get())
          .isEqualTo(Set.copyOf(expected));
      assertThat(Set.copyOf(striped.get()))
          .hasSameSizeAs(striped.get())
          .isEqualTo(Set.copyOf(expected));
      assertThat(Set.copyOf(filtered.get()))
          .hasSameSizeAs(filtered.get())
          .isEqualTo(
              Set.copyOf(expected.stream().filter(record -> record.match().equals("m1")).toList()));
      assertThat(printed.get().lines()).hasSameSizeAs(expected);
    } finally {
      executor.shutdownNow();
    }
  }

  @Test
  void leavesTheTargetUnchangedAfterAnExpiredRangeAndAfterASignal() throws Exception {
    HeadstartConfig config =
        CONFIG.with("storage.retention", "1s").with("storage.segment_size", "1KiB");
    try (TestCluster cluster = TestCluster.start("export-expired", config);
        HeadstartClient client = cluster.connectClient()) {
      String from = "--from=" + (System.currentTimeMillis() - 1000);
      sendMessages(client, 0, 100);
      Subscription retained =
          Subscription.startFrom("earliest").withToMs(System.currentTimeMillis() + 100);
      TestCluster.waitUntil(
          "the records have expired",
          () -> {
            try {
              return readRecords(client.openConsumer(retained)).isEmpty();
            } catch (RequestRejectedException e) {
              // Records can expire between the request for the earliest offsets and their read.
              assertThat(e.getStatus()).isEqualTo(410);
              return false;
            }
          });
      Path file = Files.writeString(outputDirectory.resolve("range.jsonl.gz"), "earlier");

      ExternalPrograms.Result result = runExport(cluster, from, file.toString());
      assertThat(result.exitCode()).isEqualTo(2);
      assertThat(result.errors()).contains("Retention has removed", "--allow-missing");

      ExternalPrograms.Result emptyMatch = runExport(cluster, from, "--match=", file.toString());
      assertThat(emptyMatch.exitCode()).isEqualTo(2);
      assertThat(emptyMatch.errors()).contains("--match must not be empty");

      try (CommandProcess waiting =
          CommandProcess.start(
              directory.resolve("waiting.log"),
              "export",
              "--url=" + cluster.getUrl(0),
              "--from=earliest",
              "--to=2099-01-01T00:00Z",
              file.toString())) {
        waiting.waitForOutput("in the future");
        assertThat(listOutputFiles()).hasSize(2);
      }
      assertThat(listOutputFiles()).containsExactly(file);
      assertThat(file).hasContent("earlier");

      assertThat(runExport(cluster, from, "--allow-missing", file.toString()).requireOutput())
          .startsWith("Wrote 0 records");
    }
  }
}
