package dev.headstart.broker.shard.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.SeriesPage;
import dev.headstart.broker.shard.SeriesQuery;
import dev.headstart.broker.shard.ShardFixtures;
import dev.headstart.broker.shard.TagValues;
import dev.headstart.core.history.LatencyPage;
import dev.headstart.core.history.LatencyQuery;
import dev.headstart.core.io.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.lifecycle.AfterTry;
import net.jqwik.api.lifecycle.BeforeTry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SeriesLogTest {
  private static final long DAY_MS = 86_400_000;
  private static final LogEntry.Settings SETTINGS =
      new LogEntry.Settings(1000, 0, 4096, 100, 100, 30 * DAY_MS);

  private record Key(long second, String player) {}

  private final List<ShardFixtures.Message> messages = new ArrayList<>();
  private final List<Long> receivedTimesMs = new ArrayList<>();
  private final List<Float> scores = new ArrayList<>();
  private long clockMs;
  private long timeMs = 1_800_000_000_000L;
  private Path directory;
  private TestReplica replica;

  @BeforeTry
  void createReplica() throws IOException {
    directory = Files.createTempDirectory("series");
    replica = new TestReplica(directory, 2048);
    List.of(messages, receivedTimesMs, scores).forEach(List::clear);
  }

  @AfterTry
  void deleteDirectory() throws IOException {
    FileTrees.deleteRecursively(directory);
  }

  @Property(seed = "20270108", tries = 40, shrinking = ShrinkingMode.OFF)
  void finalRowsEqualTheScoresThroughBacklogsSnapshotsAndPowerLoss(@ForAll long seed)
      throws IOException {
    Random random = new Random(seed);
    timeMs = random.nextBoolean() ? 1_800_000_000_000L : 5_000_000_000_000L;
    for (int step = 0; step < 100; step++) {
      applyEntry(
          random.nextInt(40) == 0 ? DAY_MS / 2 : random.nextInt(700),
          random.nextInt(30),
          random.nextInt(4) == 0 ? 0 : random.nextInt(60),
          random);
      switch (random.nextInt(8)) {
        case 0 -> replica.takeSnapshot();
        case 1 -> replica.simulatePowerLoss(random);
        default -> replica.writePending();
      }
      long openSecond =
          (scores.size() < messages.size() ? receivedTimesMs.get(scores.size()) : timeMs) / 1000;
      assertThat(replica.getState().getSeries().getOpenSecond()).isEqualTo(openSecond);
      if (step % 10 == 0) {
        assertRows(new SeriesQuery("m1", null, true, 0), openSecond);
        assertRows(new SeriesQuery("m0", null, false, openSecond - random.nextInt(20)), openSecond);
        assertRows(new SeriesQuery("m0", "p1", false, 0), openSecond);
      }
    }
  }

  @Example
  void limitsTheRowsOfAPageOfLatencies() throws IOException {
    Random random = new Random(1);
    for (int second = 0; second < 2000; second++) {
      applyEntry(1000, 20, 20, random);
    }
    SeriesLog series = replica.getState().getSeries();

    LatencyPage page = series.readLatencies(LatencyQuery.ofAllMatches(0));

    assertThat(page.rows()).hasSizeBetween(2048, 2049);
    assertThat(
            series
                .readLatencies(LatencyQuery.ofAllMatches(page.nextSecond()))
                .rows()
                .get(0)
                .second())
        .isEqualTo(page.rows().get(page.rows().size() - 1).second() + 1);
  }

  @Example
  void combinesTheLatenciesOfAllMatchesButOneByPrefix() throws IOException {
    Random random = new Random(1);
    for (int second = 0; second < 20; second++) {
      applyEntry(1000, 50, 50, random);
    }
    SeriesLog series = replica.getState().getSeries();
    List<LatencyPage.Row> rows = series.readLatencies(LatencyQuery.ofAllMatches(0)).rows();

    assertThat(series.readLatencies(new LatencyQuery(0, "m0", List.of("m", "m1", "x"))).rows())
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("match")
        .containsExactlyElementsOf(rows)
        .extracting(LatencyPage.Row::match)
        .containsOnly("m0", "m1(other matches)");
    List<LatencyPage.Row> combined =
        series.readLatencies(new LatencyQuery(0, "absent", List.of())).rows();
    assertThat(combined).hasSize(19).allMatch(row -> row.count() == 50);
    assertThat(sumStages(combined)).isEqualTo(sumStages(rows));
  }

  private static long sumStages(List<LatencyPage.Row> rows) {
    return rows.stream().flatMap(row -> row.stageSumsMs().stream()).mapToLong(sum -> sum).sum();
  }

  @Example
  void outlivesItsMessagesUntilTheSeriesRetention() throws IOException {
    applyEntry(0, 20, 20, new Random(1));
    SeriesQuery query = new SeriesQuery("m0", null, false, 0);
    SeriesLog series = replica.getState().getSeries();
    applyEntry(1000, 0, 0, new Random(1));
    applyEntry(29 * DAY_MS, 0, 0, new Random(1));
    assertThat(replica.getState().getOffsets().earliest()).isEqualTo(20);
    assertThat(series.readPage(query).rows()).hasSize(1);
    assertThat(series.listMatches("", 10).names()).containsExactly("m0", "m1");
    assertThat(series.readLatencies(LatencyQuery.ofAllMatches(0)).firstSecond()).isZero();

    applyEntry(DAY_MS, 0, 0, new Random(1));
    assertThat(series.readLatencies(LatencyQuery.ofAllMatches(0)).firstSecond())
        .isEqualTo(receivedTimesMs.get(0) / 1000 + 1);
    assertThat(series.readPage(query))
        .isEqualTo(
            new SeriesPage(
                receivedTimesMs.get(0) / 1000 + 1, timeMs / 1000, List.of(), TagValues.NONE));
    assertThat(series.listMatches("", 10).names()).isEmpty();
  }

  @Test
  void listsEveryMatchWithinTheSeriesRetention(@TempDir Path replicaDirectory) throws IOException {
    replica = new TestReplica(replicaDirectory, 2048);
    int batchSize = 1000;
    int matchCount = 101 * batchSize;
    for (int offset = 0; offset < matchCount; offset += batchSize) {
      List<ShardFixtures.Message> batch =
          IntStream.range(offset, offset + batchSize)
              .mapToObj(index -> new ShardFixtures.Message("m" + index, "p", ""))
              .toList();
      List<ShardCommand> commands =
          List.of(
              new ShardCommand.Append(
                  new BatchId("p", offset, 0), ShardFixtures.encodeBlock(0, batch).chunks()),
              new ShardCommand.Scores(offset, new float[batchSize]));
      clockMs += 1000;
      timeMs += 1000;
      replica.apply(new LogEntry(clockMs, clockMs, timeMs, SETTINGS, commands));
    }
    applyEntry(1000, 0, 0, new Random(1));
    applyEntry(1000, 0, 0, new Random(1));

    assertThat(replica.getState().getSeries().listMatches("", matchCount).names().size())
        .isEqualTo(matchCount);
  }

  private void applyEntry(long elapsedMs, int messageCount, int maxScoreCount, Random random)
      throws IOException {
    clockMs += elapsedMs;
    timeMs += elapsedMs;
    List<ShardCommand> commands = new ArrayList<>();
    if (messageCount > 0) {
      List<ShardFixtures.Message> batch = ShardFixtures.createMessages(random, messageCount, 4);
      commands.add(
          new ShardCommand.Append(
              new BatchId("p", messages.size(), 0), ShardFixtures.encodeBlock(0, batch).chunks()));
      messages.addAll(batch);
      receivedTimesMs.addAll(Collections.nCopies(messageCount, timeMs));
    }
    float[] values = new float[Math.min(maxScoreCount, messages.size() - scores.size())];
    commands.add(new ShardCommand.Scores(scores.size(), values));
    for (int index = 0; index < values.length; index++) {
      values[index] = random.nextInt(5) == 0 ? Float.NaN : random.nextInt(-10, 11) / 10f;
      scores.add(values[index]);
    }
    replica.apply(new LogEntry(clockMs, clockMs, timeMs, SETTINGS, commands));
  }

  private void assertRows(SeriesQuery query, long openSecond) throws IOException {
    Map<Key, List<Float>> expected = new HashMap<>();
    for (int offset = 0; offset < scores.size(); offset++) {
      ShardFixtures.Message message = messages.get(offset);
      long second = receivedTimesMs.get(offset) / 1000;
      if (message.match().equals(query.match())
          && (query.player() == null || query.player().equals(message.player()))
          && second >= query.fromSecond()
          && second < openSecond) {
        String player = query.byPlayer() || query.player() != null ? message.player() : null;
        expected
            .computeIfAbsent(new Key(second, player), key -> new ArrayList<>())
            .add(scores.get(offset));
      }
    }
    for (long second = query.fromSecond(); second < openSecond; ) {
      SeriesPage page = replica.getState().getSeries().readPage(query.withFromSecond(second));
      for (SeriesPage.Row row : page.rows()) {
        List<Float> rowScores = expected.remove(new Key(row.second(), row.name()));
        assertThat(rowScores)
            .filteredOn(score -> score.isNaN())
            .hasSize((int) row.totals().getErrorCount());
        rowScores.removeIf(score -> score.isNaN());
        assertThat(rowScores).hasSize((int) row.totals().getCount());
        assertThat(rowScores)
            .filteredOn(score -> score > 0.15)
            .hasSize((int) row.totals().getPositiveCount());
        assertThat(rowScores)
            .filteredOn(score -> score < -0.15)
            .hasSize((int) row.totals().getNegativeCount());
        assertThat(row.totals().getMeanScore())
            .isCloseTo(
                rowScores.stream().mapToDouble(score -> score).average().orElse(Double.NaN),
                within(1e-12));
      }
      assertThat(page.nextSecond()).isBetween(second + 1, openSecond);
      second = page.nextSecond();
    }
    assertThat(expected).as("missing rows").isEmpty();
  }
}
