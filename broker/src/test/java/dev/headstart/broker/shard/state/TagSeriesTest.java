package dev.headstart.broker.shard.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.MatchTag;
import dev.headstart.broker.shard.SeriesPage;
import dev.headstart.broker.shard.SeriesQuery;
import dev.headstart.broker.shard.SeriesTotals;
import dev.headstart.broker.shard.SeriesWindow;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.ShardFixtures;
import dev.headstart.broker.shard.TagValuePage;
import dev.headstart.broker.shard.TagValues;
import dev.headstart.broker.shard.WindowQuery;
import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.core.Json;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.SeriesConfig;
import dev.headstart.core.config.StorageConfig;
import dev.headstart.core.io.FileTrees;
import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.message.Tags;
import dev.headstart.core.message.Utf8Slice;
import dev.headstart.core.record.ScoreCodes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.Tag;
import net.jqwik.api.lifecycle.AfterTry;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.slf4j.LoggerFactory;

/** Compares the series by tag of one or several shards with the messages' own scores. */
@Tag("long")
class TagSeriesTest {
  private static final long DAY_MS = 86_400_000;
  private static final long START_MS = 1_800_000_000_000L;
  private static final List<String> TAGS = List.of("team", "fan", "lang", "model");

  private record Sent(String match, Map<String, String> labels, long second, float score) {}

  /** Two replicas, of which one crashes, and the messages that they have not scored. */
  private record Shard(
      TestReplica steady, TestReplica crashing, Path directory, Deque<Sent> backlog) {
    SeriesLog getSeries() {
      return crashing.getState().getSeries();
    }
  }

  private final List<Shard> shards = new ArrayList<>();
  private final List<Sent> scored = new ArrayList<>();
  private List<String> configuredTags;
  private long clockMs;
  private Path directory;

  private void createShards(int shardCount, List<String> tags) throws IOException {
    directory = Files.createTempDirectory("tags");
    shards.clear();
    scored.clear();
    clockMs = 0;
    configuredTags = tags;
    for (int shard = 0; shard < shardCount; shard++) {
      Path shardDirectory = directory.resolve("shard" + shard);
      shards.add(
          new Shard(
              new TestReplica(Files.createDirectories(shardDirectory.resolve("steady")), 1 << 20),
              new TestReplica(Files.createDirectories(shardDirectory.resolve("crashing")), 2048),
              shardDirectory,
              new ArrayDeque<>()));
    }
  }

  @AfterTry
  void deleteDirectory() throws IOException {
    FileTrees.deleteRecursively(directory);
  }

  @Property(seed = "1", tries = 30, shrinking = ShrinkingMode.OFF)
  void rowsAreExactFinalAndEqualOnAllReplicas(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    createShards(random.nextBoolean() ? 1 : 3, List.of("team", "fan"));
    Map<String, List<String>> earlierRowsByTag = new HashMap<>();
    for (int step = 0; step < 90; step++) {
      clockMs += random.nextInt(500);
      Shard shard = shards.get(random.nextInt(shards.size()));
      appendMessages(
          shard, Stream.generate(() -> createMessage(random)).limit(random.nextInt(80)).toList());
      scoreMessages(shard, random.nextInt(120));
      switch (random.nextInt(10)) {
        case 0, 1 -> shard.crashing().takeSnapshot();
        case 2, 3 -> shard.crashing().simulatePowerLoss(random);
        case 4 -> agreeOnValues(shard);
        default -> shard.crashing().writePending();
      }
      if (step % 10 == 9) {
        for (String tag : TAGS) {
          List<String> rows = assertRows(tag);
          List<String> earlierRows = earlierRowsByTag.getOrDefault(tag, List.of());
          assertThat(rows.subList(0, earlierRows.size())).isEqualTo(earlierRows);
          earlierRowsByTag.put(tag, rows);
        }
      }
    }
    finishSecond();

    assertThat(readRows("fan", null).stream().map(SeriesPage.Row::name).distinct())
        .hasSize(65)
        .contains(TagValues.OTHER);
    for (String tag : TAGS) {
      assertRows(tag);
      assertWindow(tag, random);
    }
    for (Shard shard : shards) {
      assertThat(shard.crashing().takeSnapshot().files())
          .isEqualTo(shard.steady().takeSnapshot().files());
      for (Path file : ShardFixtures.listFiles(shard.directory().resolve("steady"))) {
        assertThat(shard.directory().resolve("crashing").resolve(file.getFileName()))
            .hasSameBinaryContentAs(file);
      }
    }
  }

  @Example
  void keepsTheRowOfAnEarlyValueThatAnotherShardSeesAfter64Others() throws IOException {
    createShards(2, List.of("fan"));
    sendValues(0, List.of("early"));
    finishSecond();
    sendValues(1, IntStream.range(0, 100).mapToObj(index -> "v" + index).toList());
    sendValues(1, List.of("early"));
    finishSecond();
    agreeOnValues(shards.get(1));
    sendValues(1, List.of("early", "v62", "v63", "v99", "new"));
    finishSecond();

    assertThat(readRows("fan", "early")).hasSize(3);
    assertThat(readRows("fan", "v62")).hasSize(2);
    assertThat(readRows("fan", "v63")).isEmpty();
    assertThat(readRows("fan", TagValues.OTHER))
        .map(row -> row.totals().getCount())
        .containsExactly(37L, 3L);
    assertThat(shards.get(1).getSeries().readPage(createQuery("fan", null, getSecond() - 1)).rows())
        .as("the stored rows after the agreement")
        .map(SeriesPage.Row::name)
        .containsExactly("early", "v62", TagValues.OTHER);
  }

  @Example
  void marksTheSecondsInWhichAShardDidNotCountATag() throws IOException {
    createShards(2, List.of());
    sendValues(0, List.of("a"));
    configuredTags = List.of("fan");
    sendValues(0, List.of("a"));
    sendValues(1, List.of("a"));
    finishSecond();
    sendValues(0, List.of("a"));
    configuredTags = List.of();
    sendValues(0, List.of("a"));
    finishSecond();

    assertThat(readRows("fan", null))
        .map(
            row ->
                (row.second() - START_MS / 1000)
                    + (row.isUncounted() ? " uncounted" : " " + row.totals().getCount()))
        .containsExactly("0 uncounted", "0 1", "1 2");
    assertThat(readWindow(getSecond() - 2, getSecond()).tags()).containsOnlyKeys("model");
    assertThat(readWindow(getSecond() - 1, getSecond()).tags()).containsOnlyKeys("fan", "model");
  }

  @Example
  void boundsTheRowsOfASecondWithoutAnAgreement() throws IOException {
    createShards(2, List.of("fan"));
    sendValues(0, IntStream.range(0, 40_000).mapToObj(index -> "%0256d".formatted(index)).toList());
    finishSecond();

    assertThat(shards.get(0).getSeries().readPage(createQuery("fan", null, 0)).rows())
        .hasSizeLessThan(100 + OpenLabels.MAX_UNDECIDED_BYTES / 320);
    assertRows("fan");
  }

  @Test
  @ExpectedToFail(
      value = "A shard cannot keep every value that another shard may have listed",
      withExceptions = AssertionError.class)
  void countsANamedValueAfterAFloodOfNewValuesOnAnotherShard() throws IOException {
    try {
      sendNamedValueAfterFlood();

      assertRows("fan");
    } finally {
      deleteDirectory();
    }
  }

  @Example
  void warnsOnceOfAFloodOfNewValues() throws IOException {
    Logger logger = (Logger) LoggerFactory.getLogger(OpenLabels.class);
    ListAppender<ILoggingEvent> appender = new ListAppender<>();
    appender.start();
    logger.addAppender(appender);
    try {
      sendNamedValueAfterFlood();
    } finally {
      logger.detachAppender(appender);
    }

    assertThat(appender.list)
        .as("one warning from each of the two replicas")
        .hasSize(2)
        .allMatch(event -> event.getFormattedMessage().contains("tag fan of match m0"));
  }

  private void sendNamedValueAfterFlood() throws IOException {
    createShards(2, List.of("fan"));
    sendValues(1, List.of("named"));
    finishSecond();
    sendValues(0, IntStream.range(0, 40_000).mapToObj(index -> "%0256d".formatted(index)).toList());
    sendValues(0, List.of("named"));
    finishSecond();
  }

  @Example
  void boundsTheRowsOfASecondAndKeepsThoseOfAnOrdinaryMatch() throws IOException {
    createShards(1, List.of("fan"));
    Shard shard = shards.get(0);
    List<Sent> messages =
        IntStream.range(0, 4000 * 64)
            .mapToObj(
                index ->
                    new Sent(
                        "big" + index / 64,
                        Map.of("fan", "%0256d".formatted(index), "model", "m:1"),
                        getSecond(),
                        0))
            .toList();
    appendMessages(shard, messages);
    scoreMessages(shard, Integer.MAX_VALUE);
    shard.crashing().takeSnapshot();
    shard.crashing().restart();
    sendValues(0, List.of("home", "away"));
    finishSecond();

    assertThat(
            shard.crashing().getState().getLogs().stream()
                .mapToLong(SegmentLog::getLengthBytes)
                .max()
                .orElseThrow())
        .isLessThan(OpenLabels.MAX_ROW_BYTES + 4000 * 2048);
    assertThat(assertRows("fan")).hasSize(2);
    assertThat(
            shard.getSeries().readPage(new SeriesQuery("big0", null, false, "fan", null, 0)).rows())
        .hasSize(64);
    assertThat(
            shard
                .getSeries()
                .readPage(new SeriesQuery("big3999", null, false, "fan", null, 0))
                .rows())
        .singleElement()
        .matches(SeriesPage.Row::isUncounted);
  }

  @Example
  void dropsTheValuesOfTheOldestMatchesBeyondTheMemoryLimitAndOfExpiredOnes() throws IOException {
    createShards(1, List.of("fan"));
    TagValueTable table = shards.get(0).getSeries().getTagValues();
    for (int round = 0; round < 4; round++) {
      String prefix = round + "m".repeat(240);
      appendMessages(
          shards.get(0),
          IntStream.range(0, 12_000)
              .mapToObj(
                  index ->
                      new Sent(prefix + index, Map.of("fan", "a", "model", "m:1"), getSecond(), 0))
              .toList());
      finishSecond();
    }

    assertThat(table.getHeldBytes())
        .isBetween(TagValueTable.MAX_BYTES - 1024, TagValueTable.MAX_BYTES);
    assertThat(table.findValues("0" + "m".repeat(240) + "0")).isEmpty();
    assertThat(table.findValues("3" + "m".repeat(240) + "0")).containsOnlyKeys("fan");

    clockMs += 2 * DAY_MS;
    finishSecond();
    finishSecond();
    assertThat(table.getHeldBytes()).isZero();
  }

  @Example
  void countsBothSpellingsOfAValueTogether() throws IOException {
    createShards(1, List.of("fan"));
    sendValues(0, List.of("\u00e9", "e\u0301"));
    finishSecond();

    assertThat(readRows("fan", null))
        .map(row -> row.name() + row.totals().getCount())
        .containsExactly("é2");
  }

  private long getSecond() {
    return (START_MS + clockMs) / 1000;
  }

  /** The scores are multiples of 1/8, so their sums are exact in any order. */
  private Sent createMessage(Random random) {
    Map<String, String> labels = new LinkedHashMap<>();
    if (random.nextInt(4) > 0) {
      labels.put("unlisted", "u" + random.nextInt());
      labels.put("team", List.of("home", "away", "", TagValues.OTHER).get(random.nextInt(4)));
      labels.put("fan", "f" + random.nextInt(1 + (int) clockMs / 40));
    }
    if (random.nextBoolean()) {
      labels.put("lang", random.nextBoolean() ? "en" : "ja");
    }
    labels.put("model", List.of("", "m:1", "m:2").get(random.nextInt(3)));
    float score =
        List.of(Float.NaN, ScoreCodes.UNREADABLE, 0f, 0.125f, -0.5f, 1f).get(random.nextInt(6));
    return new Sent("m" + random.nextInt(2), labels, getSecond(), score);
  }

  private void sendValues(int shard, List<String> values) throws IOException {
    appendMessages(
        shards.get(shard),
        values.stream()
            .map(value -> new Sent("m0", Map.of("fan", value, "model", "m:1"), getSecond(), 0.5f))
            .toList());
    scoreMessages(shards.get(shard), Integer.MAX_VALUE);
  }

  private void appendMessages(Shard shard, List<Sent> messages) throws IOException {
    MessageBlockWriter block = new MessageBlockWriter();
    for (Sent message : messages) {
      Map<String, String> tags = new LinkedHashMap<>(message.labels());
      tags.keySet().removeIf(SeriesConfig::isBuiltInTag);
      block.writeTags(Tags.encodeMap(tags));
      block.writeLanguage(Utf8Slice.of(message.labels().get("lang")));
      block.append(message.match(), "p" + block.getCount() % 3, null, "text", 0);
    }
    if (!messages.isEmpty()) {
      BatchId batch = new BatchId("p", shard.steady().getState().getAdmittedCount(), 0);
      applyCommand(shard, new ShardCommand.Append(batch, ShardBlock.encode(0, block).chunks()));
      shard.backlog().addAll(messages);
    }
  }

  private void scoreMessages(Shard shard, int maxCount) throws IOException {
    float[] scores = new float[Math.min(maxCount, shard.backlog().size())];
    String[] models = new String[scores.length];
    for (int index = 0; index < scores.length; index++) {
      Sent message = shard.backlog().remove();
      scores[index] = message.score();
      models[index] = message.labels().get("model");
      scored.add(message);
    }
    applyCommand(
        shard, new ShardCommand.Scores(shard.steady().getState().getScoredCount(), scores, models));
  }

  private void finishSecond() throws IOException {
    clockMs = (clockMs / 1000 + 1) * 1000;
    for (Shard shard : shards) {
      scoreMessages(shard, Integer.MAX_VALUE);
    }
  }

  private void agreeOnValues(Shard shard) throws IOException {
    List<MatchTag> tags = shard.getSeries().getTagValues().listUnagreedTags(10);
    applyCommand(shard, ShardCommand.AgreeTagValues.ofFinalValues(tags, readTagValues(tags)));
  }

  private TagValuePage readTagValues(List<MatchTag> tags) {
    return TagValuePage.merge(
        shards.stream()
            .map(
                shard ->
                    transfer(
                        shard.getSeries().readTagValues(tags)::writeTo, TagValuePage::readFrom))
            .toList());
  }

  private void applyCommand(Shard shard, ShardCommand command) throws IOException {
    StorageConfig storage =
        HeadstartConfig.DEFAULTS.with("storage.series_retention", "1d").storage();
    LogEntry.Settings settings =
        LogEntry.Settings.from(storage, new SeriesSettings(configuredTags, shards.size() == 1));
    LogEntry entry = new LogEntry(clockMs, clockMs, START_MS + clockMs, settings, List.of(command));
    shard.steady().apply(entry);
    shard.crashing().apply(entry);
  }

  private static <T> T transfer(Consumer<BinaryWriter> encoder, Function<BinaryReader, T> decoder) {
    BinaryWriter writer = new BinaryWriter(64);
    encoder.accept(writer);
    return decoder.apply(new BinaryReader(writer.toByteArray()));
  }

  private static SeriesQuery createQuery(String tag, String value, long fromSecond) {
    return new SeriesQuery("m0", null, false, tag, value, fromSecond);
  }

  private List<SeriesPage.Row> readRows(String tag, String value) throws IOException {
    List<SeriesPage.Row> rows = new ArrayList<>();
    for (long second = 0; second < readTagValues(List.of()).openSecond(); ) {
      List<SeriesPage> pages = new ArrayList<>();
      for (Shard shard : shards) {
        pages.add(
            transfer(
                shard.getSeries().readPage(createQuery(tag, value, second))::writeTo,
                SeriesPage::readFrom));
      }
      SeriesPage page = SeriesPage.merge(pages).foldTagValues(value);
      rows.addAll(page.rows());
      second = page.nextSecond();
    }
    return rows;
  }

  private SeriesWindow readWindow(long fromSecond, long endSecond) throws IOException {
    List<SeriesWindow> windows = new ArrayList<>();
    for (Shard shard : shards) {
      windows.add(
          transfer(
              shard.getSeries().readWindow(new WindowQuery("m0", fromSecond, endSecond))::writeTo,
              SeriesWindow::readFrom));
    }
    return SeriesWindow.merge(windows);
  }

  /** Every value that has a row in any second must have all of its messages in its own rows. */
  private List<String> assertRows(String tag) throws IOException {
    List<SeriesPage.Row> rows = readRows(tag, null);
    Set<String> namedValues = rows.stream().map(SeriesPage.Row::name).collect(Collectors.toSet());
    namedValues.remove(TagValues.OTHER);
    long openSecond = readTagValues(List.of()).openSecond();
    Map<String, SeriesTotals> expected = new HashMap<>();
    Set<String> sentValues = new HashSet<>();
    for (Sent message : scored) {
      String value = message.labels().get(tag);
      if (message.match().equals("m0")
          && message.second() < openSecond
          && value != null
          && !(tag.equals("model") && value.isEmpty())) {
        sentValues.add(value);
        int[] counts = new int[SeriesTotals.KIND_COUNT];
        counts[SeriesTotals.classifyScore(message.score())] = 1;
        SeriesWindow.addTotals(
            expected,
            message.second() + " " + (namedValues.contains(value) ? value : TagValues.OTHER),
            SeriesTotals.fromCounts(
                counts, 0, Float.isNaN(message.score()) ? 0 : ScoreCodes.toScore(message.score())));
      }
    }
    sentValues.remove(TagValues.OTHER);
    List<String> descriptions =
        rows.stream()
            .map(row -> describeRow(row.second() + " " + row.name(), row.totals()))
            .toList();

    assertThat(namedValues).hasSize(Math.min(TagValues.MAX_COUNT, sentValues.size()));
    assertThat(descriptions).containsExactlyInAnyOrderElementsOf(describeRows(expected));
    return descriptions;
  }

  private void assertWindow(String tag, Random random) throws IOException {
    long endSecond = getSecond() - random.nextInt(5);
    long fromSecond = endSecond - 1 - random.nextInt(20);
    Map<String, SeriesTotals> expected = new HashMap<>();
    readRows(tag, null).stream()
        .filter(row -> row.second() >= fromSecond && row.second() < endSecond)
        .forEach(row -> SeriesWindow.addTotals(expected, row.name(), row.totals()));

    SeriesWindow.TagSums sums = readWindow(fromSecond, endSecond).tags().get(tag);

    assertThat(describeRows(sums == null ? Map.of() : sums.totalsByValue()))
        .containsExactlyInAnyOrderElementsOf(describeRows(expected));
  }

  private static List<String> describeRows(Map<String, SeriesTotals> totalsByName) {
    return totalsByName.entrySet().stream()
        .map(row -> describeRow(row.getKey(), row.getValue()))
        .toList();
  }

  private static String describeRow(String name, SeriesTotals totals) {
    return name + " " + new String(Json.encode(totals), UTF_8);
  }
}
