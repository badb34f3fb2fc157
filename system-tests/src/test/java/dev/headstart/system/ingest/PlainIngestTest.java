package dev.headstart.system.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.client.HeadstartClient;
import dev.headstart.client.Message;
import dev.headstart.client.PostResult;
import dev.headstart.client.ScoreConsumer;
import dev.headstart.client.ScoredMessage;
import dev.headstart.client.Subscription;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.system.ExternalPrograms;
import dev.headstart.system.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends to {@code POST /v1/messages} of real clusters. */
@Tag("long")
class PlainIngestTest {
  private static final int BATCH_SIZE = 6;
  private static final int SENDER_COUNT = 8;

  @TempDir Path directory;

  /** Runs the shipped configuration, on a file that it reads faster than the ceiling allows. */
  @Test
  void storesEveryValidLineFromSyslogNgOnceAndInOrder() throws Exception {
    List<String> expectedIds = IntStream.range(0, 5000).mapToObj(String::valueOf).toList();
    Path input = directory.resolve("messages.jsonl");
    Files.write(
        input,
        expectedIds.stream()
            .map(
                id ->
                    (id.endsWith("500") ? "[WARN] not JSON\n" : "")
                        + "{\"match\":\"m1\",\"id\":\"%s\",\"text\":\"göl ⚽ \\\"%s\\\"\",\"raw\":\"%s\"}"
                            // The first 500 lines together exceed limits.max_body_size.
                            .formatted(id, id, "x".repeat(Integer.parseInt(id) < 500 ? 60_000 : 0)))
            .toList());
    HeadstartConfig config =
        TestCluster.createPacedConfig()
            .with("admission.ceiling", "1000/s")
            .with("storage.max_producers_per_shard", "1");
    try (TestCluster cluster = TestCluster.start("syslog-ng", config);
        HeadstartClient client = cluster.connectClient();
        ExternalPrograms programs = new ExternalPrograms(directory)) {
      startSyslogNg(
          programs,
          Files.readString(Path.of("../examples/syslog-ng/headstart.conf"))
              .replace("/var/log/fans/messages.jsonl", input.toString())
              .replace("http://127.0.0.1:7400", cluster.getUrl(0).toString()));

      TestCluster.waitUntil("the last line is scored", () -> readIds(client).contains("4999"));

      assertThat(readIds(client)).isEqualTo(expectedIds);
      assertThat(cluster.sumMetric("headstart_ingress_skipped_messages_total")).isEqualTo(5);
    }
  }

  /** An unpacked package keeps its libraries beside its programs. */
  private void startSyslogNg(ExternalPrograms programs, String configuration) throws IOException {
    ExternalPrograms.requireInstalled("syslog-ng");
    Path program =
        Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
            .map(entry -> Path.of(entry, "syslog-ng"))
            .filter(Files::isExecutable)
            .findFirst()
            .orElseThrow();
    String libraryPath = listLibraryDirectories(program.getParent().getParent().getParent());
    programs.startProcess(
        "syslog-ng",
        Map.of("LD_LIBRARY_PATH", libraryPath),
        List.of(
            program.toString(),
            "--foreground",
            "--stderr",
            "--no-caps",
            "--module-path=" + libraryPath,
            "--cfgfile=" + Files.writeString(directory.resolve("syslog-ng.conf"), configuration),
            "--persist-file=" + directory.resolve("persist"),
            "--pidfile=" + directory.resolve("pid"),
            "--control=" + directory.resolve("control")));
  }

  private static String listLibraryDirectories(Path root) throws IOException {
    List<String> directories = new ArrayList<>();
    for (Path parent : List.of(root.resolve("lib"), root.resolve("usr/lib"))) {
      if (Files.isDirectory(parent)) {
        try (Stream<Path> paths = Files.walk(parent, 2)) {
          paths
              .filter(
                  path ->
                      parent
                          .relativize(path)
                          .toString()
                          .matches("syslog-ng(/[0-9.]+)?|\\w+-linux-gnu"))
              .map(Path::toString)
              .forEach(directories::add);
        }
      }
    }
    return String.join(File.pathSeparator, directories);
  }

  @Test
  void savesEachKeyOnceThroughKillsAndARestoreWithLanes() throws Exception {
    HeadstartConfig config = TestCluster.createPacedConfig().with("cluster.lanes", "3");
    String backup = directory.resolve("backup").toString();
    AtomicInteger attemptCount = new AtomicInteger();
    try (ExternalPrograms programs = new ExternalPrograms(directory)) {
      try (TestCluster cluster = TestCluster.start("plain-source", config);
          HeadstartClient client = cluster.connectClient()) {
        AtomicBoolean isSending = new AtomicBoolean(true);
        ExecutorService executor = Executors.newCachedThreadPool();
        List<Future<?>> senders = new ArrayList<>();
        for (int index = 0; index < SENDER_COUNT; index++) {
          senders.add(
              executor.submit(
                  () -> {
                    while (isSending.get()) {
                      // Two senders get each key at about the same time.
                      postRequest(client, attemptCount.getAndIncrement() / 2);
                      Thread.sleep(20);
                    }
                    return null;
                  }));
        }
        executor.shutdown();
        for (int brokerId = 0; brokerId < 3; brokerId++) {
          int previousCount = attemptCount.get();
          cluster.getBroker(brokerId).kill();
          TestCluster.waitUntil(
              "more requests are saved", () -> attemptCount.get() > previousCount + 100);
          cluster.startStoppedNodes();
          if (brokerId == 1) {
            runCommand(programs, cluster, "backup", backup);
          }
        }
        isSending.set(false);
        for (Future<?> sender : senders) {
          sender.get();
        }
        assertSavedOnce(client, (attemptCount.get() + 1) / 2);
      }

      try (TestCluster cluster =
              TestCluster.start("plain-target", TestCluster.createPacedConfig());
          HeadstartClient client = cluster.connectClient()) {
        runCommand(programs, cluster, "restore", backup);
        int keyCount = (attemptCount.get() + 1) / 2;
        ExecutorService executor = Executors.newFixedThreadPool(SENDER_COUNT);
        List<Future<PostResult>> repeats =
            IntStream.range(0, keyCount)
                .mapToObj(key -> executor.submit(() -> postRequest(client, key)))
                .toList();
        executor.shutdown();
        for (Future<PostResult> repeat : repeats) {
          assertThat(repeat.get().acceptedCount()).isEqualTo(BATCH_SIZE);
        }
        assertSavedOnce(client, keyCount);
        assertThatThrownBy(
                () -> client.postJson("[]".getBytes(UTF_8), "key-0", PostResult.InvalidPolicy.FAIL))
            .hasMessageContaining("another body");
      }
    }
  }

  private static void runCommand(
      ExternalPrograms programs, TestCluster cluster, String name, String argument)
      throws IOException {
    programs
        .runCommand(
            Map.of(),
            ExternalPrograms.createHeadstartCommand(
                List.of(), List.of(name, argument, "--url=" + cluster.getUrl(0))))
        .requireOutput();
  }

  private static PostResult postRequest(HeadstartClient client, int key) throws IOException {
    return client.postMessages(
        IntStream.range(key * BATCH_SIZE, (key + 1) * BATCH_SIZE)
            .mapToObj(id -> new Message("m1", "p" + id % 11, "goal", String.valueOf(id), null))
            .toList(),
        "key-" + key);
  }

  private static void assertSavedOnce(HeadstartClient client, int keyCount) throws IOException {
    assertThat(readIds(client).stream().map(Integer::valueOf).sorted().toList())
        .isEqualTo(IntStream.range(0, keyCount * BATCH_SIZE).boxed().toList());
  }

  /** Returns the ids of all messages that were saved before this call. */
  private static List<String> readIds(HeadstartClient client) throws IOException {
    List<String> ids = new ArrayList<>();
    try (ScoreConsumer consumer =
        client.openConsumer(
            Subscription.startFrom("earliest").withToMs(System.currentTimeMillis() + 1000))) {
      while (!consumer.isFinished()) {
        consumer.pollMessages().stream().map(ScoredMessage::id).forEach(ids::add);
      }
    }
    return ids;
  }
}
