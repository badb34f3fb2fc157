package dev.headstart.system.series;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.headstart.client.ClientConfig;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.ScoreConsumer;
import dev.headstart.client.ScoredMessage;
import dev.headstart.client.SeriesConsumer;
import dev.headstart.client.SeriesSubscription;
import dev.headstart.client.Subscription;
import dev.headstart.core.Json;
import dev.headstart.core.message.SeriesRow;
import dev.headstart.system.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Compares the series with the records, on a cluster whose brokers are killed in turn. */
@Tag("long")
class SeriesTest {
  private static final SeriesSubscription BY_PLAYER =
      SeriesSubscription.of("m1").withByPlayer(true);

  @Test
  void followersAndLaterReadsGetTheTotalsOfTheRecords() throws Exception {
    try (TestCluster cluster = TestCluster.start("series", TestCluster.createPacedConfig());
        HeadstartClient client = cluster.connectClient();
        BackgroundProducer producer = new BackgroundProducer(client);
        SeriesConsumer follower = client.openSeries(BY_PLAYER)) {
      long startMs = System.currentTimeMillis();
      List<SeriesRow> followedRows = new ArrayList<>();
      for (int brokerId = 0; brokerId < 3; brokerId++) {
        followUntil(follower, System.currentTimeMillis(), followedRows);
        cluster.getBroker(brokerId).kill();
        followUntil(follower, System.currentTimeMillis(), followedRows);
        cluster.startStoppedNodes();
      }
      int sentCount = producer.finishSending();
      List<ScoredMessage> records =
          TestCluster.waitForValue(
              "all messages are scored",
              () ->
                  Optional.of(readRecords(client, Subscription.startFrom("earliest")))
                      .filter(all -> all.size() == sentCount));
      assertThat(records)
          .allSatisfy(
              record -> {
                assertThat(record.receivedMs())
                    .isBetween(startMs - 1000, System.currentTimeMillis());
                assertThat(record.model()).startsWith("paced:");
              });
      assertThat(records)
          .filteredOn(record -> Objects.equals(record.lang(), "en"))
          .hasSize((sentCount + 1) / 2);

      List<SeriesRow> expectedRows = aggregateRecords(records, BY_PLAYER);
      followUntil(follower, expectedRows.get(expectedRows.size() - 1).startMs(), followedRows);
      while (followedRows.size() < expectedRows.size()) {
        follower.pollRow().ifPresent(followedRows::add);
      }
      assertThat(followedRows).isEqualTo(expectedRows);
      for (URI url : cluster.getNodes().getUrls()) {
        try (HeadstartClient reader =
            HeadstartClient.connect(
                ClientConfig.of(List.of(url)).withBrokers(List.of(url), false))) {
          assertSeries(reader, SeriesSubscription.of("m0"), records);
          assertSeries(
              reader,
              SeriesSubscription.of("m1").withPlayer("p2").withInterval(Duration.ofSeconds(2)),
              records);
        }
      }
      assertFilters(client, records);
      assertThat(new String(client.getJson("/v1/matches"), UTF_8).strip())
          .isEqualTo("{\"matches\":[{\"match\":\"m0\"},{\"match\":\"m1\"}]}");
      assertThat(readPlayersOneByOne(client)).containsExactly("", "p1", "p2", "p3", "p4", "p5");
    }
  }

  private static void followUntil(SeriesConsumer follower, long startMs, List<SeriesRow> rows)
      throws IOException {
    long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
    while (rows.isEmpty() || rows.get(rows.size() - 1).startMs() < startMs) {
      assertThat(deadlineNs - System.nanoTime())
          .as("time left for the row at %d", startMs)
          .isPositive();
      follower.pollRow().ifPresent(rows::add);
    }
  }

  private static void assertFilters(HeadstartClient client, List<ScoredMessage> records)
      throws IOException {
    long fromMs =
        records.stream().map(ScoredMessage::receivedMs).sorted().toList().get(records.size() / 2);
    for (String from : List.of(Long.toString(fromMs), Instant.ofEpochMilli(fromMs).toString())) {
      assertThat(readRecords(client, Subscription.startFrom(from).withMatch("m1").withPlayer("p3")))
          .isNotEmpty()
          .isEqualTo(
              records.stream()
                  .filter(
                      record ->
                          record.match().equals("m1")
                              && Objects.equals(record.player(), "p3")
                              && record.receivedMs() >= fromMs)
                  .toList());
    }
  }

  private static List<String> readPlayersOneByOne(HeadstartClient client) throws IOException {
    List<String> players = new ArrayList<>();
    for (String after = ""; after != null; ) {
      JsonNode page =
          Json.MAPPER.readTree(
              client.getJson("/v1/matches/m1?limit=1&after=" + URLEncoder.encode(after, UTF_8)));
      page.get("players").forEach(player -> players.add(player.path("player").asText()));
      after = page.path("next").textValue();
    }
    return players;
  }

  private static void assertSeries(
      HeadstartClient client, SeriesSubscription subscription, List<ScoredMessage> records)
      throws IOException {
    List<SeriesRow> expectedRows = aggregateRecords(records, subscription);
    List<SeriesRow> rows = new ArrayList<>();
    try (SeriesConsumer consumer =
        client.openSeries(
            subscription.withRange(0, expectedRows.get(expectedRows.size() - 1).startMs() + 1))) {
      while (!consumer.isFinished()) {
        consumer.pollRow().ifPresent(rows::add);
      }
    }
    assertThat(rows).isEqualTo(expectedRows);
  }

  /** The few distinct scores are floats of one magnitude, so their sum is exact in any order. */
  private static List<SeriesRow> aggregateRecords(
      List<ScoredMessage> records, SeriesSubscription subscription) {
    long intervalMs = subscription.interval().toMillis();
    Map<Long, Map<String, List<Float>>> scores = new TreeMap<>();
    for (ScoredMessage record : records) {
      if (record.match().equals(subscription.match())
          && (subscription.player() == null || subscription.player().equals(record.player()))) {
        scores
            .computeIfAbsent(
                record.receivedMs() / intervalMs * intervalMs, startMs -> new TreeMap<>())
            .computeIfAbsent(
                subscription.byPlayer() ? Objects.toString(record.player(), "") : "",
                player -> new ArrayList<>())
            .add(record.score());
      }
    }
    List<SeriesRow> rows = new ArrayList<>();
    scores.forEach(
        (startMs, byPlayer) ->
            byPlayer.forEach(
                (player, values) ->
                    rows.add(sumScores(startMs, player.isEmpty() ? null : player, null, values))));
    return rows;
  }

  static SeriesRow sumScores(long startMs, String player, String tag, List<Float> scores) {
    return new SeriesRow(
        startMs,
        player,
        tag,
        scores.size(),
        scores.stream().mapToDouble(score -> score).sum() / scores.size(),
        scores.stream().filter(score -> score > 0.1).count(),
        scores.stream().filter(score -> score < -0.1).count(),
        0,
        0);
  }

  private static List<ScoredMessage> readRecords(HeadstartClient client, Subscription subscription)
      throws IOException {
    List<ScoredMessage> records = new ArrayList<>();
    try (ScoreConsumer consumer = client.openConsumer(subscription.withFollow(false))) {
      while (!consumer.isFinished()) {
        records.addAll(consumer.pollMessages());
      }
    }
    return records;
  }
}
