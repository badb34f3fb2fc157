package dev.headstart.system.series;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.broker.shard.TagValues;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.Message;
import dev.headstart.client.Producer;
import dev.headstart.client.ScoreConsumer;
import dev.headstart.client.ScoredMessage;
import dev.headstart.client.SeriesConsumer;
import dev.headstart.client.SeriesSubscription;
import dev.headstart.client.Subscription;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.message.LatestSums;
import dev.headstart.core.message.SeriesRow;
import dev.headstart.system.CommandProcess;
import dev.headstart.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the series by tag with the records, on three shards with lanes, and after a restore. */
@Tag("long")
class TaggedClusterTest {
  private static final List<String> TEXTS = List.of("what a great goal", "terrible miss", "corner");
  private static final int FAN_COUNT = 300;

  private final Random random = new Random(1);
  private final Map<String, Map<String, String>> sentTagsById = new HashMap<>();

  @TempDir Path directory;

  @Test
  void rowsEqualTheRecordsThroughFailoversAndInARestoredClusterWithOtherTags() throws Exception {
    HeadstartConfig config =
        TestCluster.createPacedConfig()
            .with("cluster.lanes", "3")
            .with("admission.refuse_over_capacity", "false");
    Map<String, List<SeriesRow>> rowsByTag = new HashMap<>();
    try (TestCluster cluster =
            TestCluster.start("tags", config.with("series.tags", "[team, fan]"));
        HeadstartClient client = cluster.connectClient()) {
      sendMessages(client);
      List<SeriesRow> firstRows = readRows(client, SeriesSubscription.of("m1").withByTag("fan"));
      for (int brokerId = 0; brokerId < 3; brokerId++) {
        cluster.getBroker(brokerId).kill();
        sendMessages(client);
        cluster.startStoppedNodes();
      }
      List<ScoredMessage> records = readRecords(client);
      for (String tag : List.of("team", "fan", "lang", "model")) {
        rowsByTag.put(tag, assertRows(client, tag, records));
      }

      assertThat(rowsByTag.get("fan")).startsWith(firstRows.toArray(SeriesRow[]::new));
      assertThat(rowsByTag.get("fan").stream().map(SeriesRow::tag).distinct()).hasSize(65);
      for (String value : List.of(TagValues.OTHER, firstRows.get(1).tag())) {
        assertThat(readRows(client, SeriesSubscription.of("m1").withTag("fan", value)))
            .isEqualTo(
                rowsByTag.get("fan").stream().filter(row -> row.tag().equals(value)).toList());
      }
      assertLatestSums(client.fetchLatest("m1", Duration.ofMinutes(5)), rowsByTag);
      assertThatThrownBy(() -> readRows(client, SeriesSubscription.of("m1").withByTag("region")))
          .hasMessageContaining("series.tags");
      runCommand(cluster, "backup");
    }

    try (TestCluster cluster =
        TestCluster.start("restored-tags", config.with("series.tags", "[fan, region]"))) {
      runCommand(cluster, "restore");
      try (HeadstartClient client = cluster.connectClient()) {
        int earlierCount = sentTagsById.size();
        sendMessages(client);
        List<ScoredMessage> records = readRecords(client);

        assertThat(assertRows(client, "fan", records).stream().map(SeriesRow::tag).distinct())
            .hasSize(65);
        assertThat(readRows(client, SeriesSubscription.of("m1").withByTag("team")))
            .isEqualTo(rowsByTag.get("team"));
        assertRows(
            client,
            "region",
            records.stream()
                .filter(record -> Integer.parseInt(record.id()) >= earlierCount)
                .toList());
      }
    }
  }

  /** Sends one batch that is large enough for a lane, and small ones that brokers combine. */
  private void sendMessages(HeadstartClient client) throws IOException {
    try (Producer producer = client.createProducer()) {
      for (int index = 0; index < 1520; index++) {
        Map<String, String> tags =
            index % 10 == 0
                ? Map.of()
                : Map.of(
                    "team",
                    random.nextBoolean() ? "home" : "away",
                    "fan",
                    "f" + random.nextInt(FAN_COUNT),
                    "region",
                    "r" + random.nextInt(3));
        String id = Integer.toString(sentTagsById.size());
        sentTagsById.put(id, tags);
        CompletableFuture<?> saved =
            producer.sendMessage(
                new Message(
                    "m1",
                    "p" + random.nextInt(20),
                    TEXTS.get(random.nextInt(TEXTS.size())),
                    id,
                    null,
                    index % 2 == 0 ? "en" : null,
                    tags));
        if (index < 20) {
          saved.join();
        }
      }
    }
  }

  private List<ScoredMessage> readRecords(HeadstartClient client) throws IOException {
    List<ScoredMessage> records = new ArrayList<>();
    try (ScoreConsumer consumer = client.openConsumer(Subscription.startFrom("earliest"))) {
      long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
      while (records.size() < sentTagsById.size() && System.nanoTime() < deadlineNs) {
        records.addAll(consumer.pollMessages());
      }
    }
    assertThat(records.stream().collect(Collectors.toMap(ScoredMessage::id, ScoredMessage::tags)))
        .isEqualTo(sentTagsById);
    return records;
  }

  private static List<SeriesRow> readRows(HeadstartClient client, SeriesSubscription subscription)
      throws IOException {
    List<SeriesRow> rows = new ArrayList<>();
    try (SeriesConsumer consumer = client.openSeries(subscription.withFollow(false))) {
      while (!consumer.isFinished()) {
        consumer.pollRow().ifPresent(rows::add);
      }
    }
    return rows;
  }

  /** The few distinct scores are floats of one magnitude, so their sum is exact in any order. */
  private static List<SeriesRow> assertRows(
      HeadstartClient client, String tag, List<ScoredMessage> records) throws IOException {
    List<SeriesRow> rows = readRows(client, SeriesSubscription.of("m1").withByTag(tag));
    Set<String> namedValues = rows.stream().map(SeriesRow::tag).collect(Collectors.toSet());
    Map<Long, Map<String, List<Float>>> scoresByStartMs = new TreeMap<>();
    for (ScoredMessage record : records) {
      String value =
          tag.equals("lang")
              ? record.lang()
              : tag.equals("model") ? record.model() : record.tags().get(tag);
      if (value != null) {
        scoresByStartMs
            .computeIfAbsent(record.receivedMs() / 1000 * 1000, unused -> new TreeMap<>())
            .computeIfAbsent(
                !tag.equals("fan") || namedValues.contains(value) ? value : TagValues.OTHER,
                unused -> new ArrayList<>())
            .add(record.score());
      }
    }
    List<SeriesRow> expected = new ArrayList<>();
    scoresByStartMs.forEach(
        (startMs, scoresByValue) ->
            scoresByValue.forEach(
                (value, scores) ->
                    expected.add(SeriesTest.sumScores(startMs, null, value, scores))));
    assertThat(rows).isNotEmpty().isEqualTo(expected);
    return rows;
  }

  private static void assertLatestSums(LatestSums latest, Map<String, List<SeriesRow>> rowsByTag) {
    rowsByTag.forEach(
        (tag, rows) -> {
          Map<String, Long> counts = new HashMap<>();
          latest.tags().get(tag).forEach((value, part) -> counts.put(value, part.count()));
          assertThat(counts)
              .isEqualTo(
                  rows.stream()
                      .filter(
                          row ->
                              row.startMs() >= latest.startMs() && row.startMs() < latest.endMs())
                      .collect(Collectors.toMap(SeriesRow::tag, SeriesRow::count, Long::sum)));
        });
    assertThat(latest.players().values().stream().mapToLong(LatestSums.Part::count).sum())
        .isEqualTo(latest.count())
        .isPositive();
  }

  private void runCommand(TestCluster cluster, String command) throws IOException {
    try (CommandProcess process =
        CommandProcess.start(
            directory.resolve(command + ".log"),
            command,
            directory.resolve("backup").toString(),
            "--url=" + cluster.getUrl(0))) {
      assertThat(process.waitForExit()).as(process.readOutput()).isZero();
    }
  }
}
