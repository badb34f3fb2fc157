package dev.headstart.broker.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.CorrectionPage;
import dev.headstart.broker.shard.CorrectionQuery;
import dev.headstart.broker.shard.OffsetTimeline;
import dev.headstart.broker.shard.SeriesPage;
import dev.headstart.broker.shard.SeriesQuery;
import dev.headstart.broker.shard.SeriesTotals;
import dev.headstart.broker.shard.ShardFixtures;
import dev.headstart.core.Json;
import dev.headstart.core.message.Correction;
import dev.headstart.core.record.ScoreCodes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CorrectionLogTest {
  private static final long RETENTION_MS = 3_600_000;
  private static final long START_MS = 1_800_000_000_000L;
  private static final LogEntry.Settings SETTINGS =
      new LogEntry.Settings(RETENTION_MS, RETENTION_MS, 4 << 10, 100, 100, RETENTION_MS);

  @TempDir Path directory;
  private TestReplica replica;
  private long clockMs;

  @BeforeEach
  void openReplica() throws IOException {
    replica = new TestReplica(Files.createTempDirectory(directory, "replica"), 1 << 20);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void correctsEachParkedRecordOnceThroughRepeatsSnapshotsAndPowerLosses(long seed)
      throws IOException {
    Random random = new Random(seed);
    TreeSet<Long> expectedParked = new TreeSet<>();
    List<Long> expectedOffsets = new ArrayList<>();
    List<Correction> received = new ArrayList<>();
    long position = 0;

    for (int step = 0; step < 300; step++) {
      long firstIndex = replica.getState().getScoredCount();
      float[] scores = new float[1 + random.nextInt(80)];
      for (int index = 0; index < scores.length; index++) {
        int kind = random.nextInt(10);
        scores[index] = kind < 2 ? ScoreCodes.RETRYING : kind == 2 ? ScoreCodes.REJECTED : 0.5f;
        if (kind < 2) {
          expectedParked.add(firstIndex + index);
        }
      }
      scoreMessages(scores);
      List<ShardCommand.RetryResults.Result> results = new ArrayList<>();
      for (long index : random.longs(40, 0, firstIndex + scores.length).toArray()) {
        boolean isRejected = random.nextInt(5) == 0;
        results.add(
            isRejected
                ? new ShardCommand.RetryResults.Result(index, new byte[0])
                : createResult(index));
        if (expectedParked.remove(index) && !isRejected) {
          expectedOffsets.add(index);
        }
      }
      for (int repeat = random.nextInt(2); repeat >= 0; repeat--) {
        applyEntry(random.nextInt(2), new ShardCommand.RetryResults(results));
      }
      switch (random.nextInt(20)) {
        case 0 -> replica.takeSnapshot();
        case 1 -> replica.simulatePowerLoss(random);
        case 2, 3 -> position = readToEnd(position, received);
        default -> replica.writePending();
      }
    }
    readToEnd(position, received);
    replica.takeSnapshot();
    replica.restart();
    List<Correction> reread = new ArrayList<>();
    readToEnd(0, reread);

    assertThat(received)
        .extracting(Correction::offset)
        .hasSizeGreaterThan(500)
        .isEqualTo(expectedOffsets);
    assertThat(received)
        .allMatch(correction -> ("text " + correction.offset()).equals(correction.text()));
    assertThat(reread).isEqualTo(received);
    assertThat(replica.getState().getParkedList().listIndexes(0, Long.MAX_VALUE, Integer.MAX_VALUE))
        .isEqualTo(List.copyOf(expectedParked))
        .hasSize(replica.getState().getParkedList().getSize());
  }

  @Test
  void selectsAMatchAndAdvancesPastTheOthers() throws IOException {
    scoreMessages(ScoreCodes.RETRYING, ScoreCodes.RETRYING);
    correctRecords(0, 1);

    CorrectionPage page = replica.getState().readCorrections(new CorrectionQuery(0, "m0", null));

    assertThat(page.corrections()).extracting(Correction::offset).containsExactly(0L);
    assertThat(page.nextPosition()).isEqualTo(page.endPosition());
  }

  @Test
  void expiresATextWithItsRecordAndACorrectionARetentionAfterItsCommit() throws IOException {
    scoreMessages(ScoreCodes.RETRYING, ScoreCodes.RETRYING);
    applyEntry(RETENTION_MS / 2);
    correctRecords(0);

    applyEntry(RETENTION_MS / 2 + 1000);
    correctRecords(1);
    assertThat(readPage(0).corrections()).singleElement().extracting(Correction::text).isNull();
    assertThat(replica.getState().getParkedList().getExpiredCount()).isOne();
    long endPosition = readPage(0).endPosition();

    applyEntry(RETENTION_MS / 2);
    assertThat(readPage(0))
        .isEqualTo(
            new CorrectionPage(
                endPosition, endPosition, false, endPosition, endPosition, List.of()));
  }

  @Test
  void detectsAPositionThatOnlyALostLogHadAndSkipsNoLaterCorrection() throws IOException {
    scoreMessages(ScoreCodes.RETRYING, ScoreCodes.RETRYING, ScoreCodes.RETRYING);
    correctRecords(0);
    long commonPosition = readPage(0).endPosition();
    correctRecords(1);
    long lostPosition = readPage(0).endPosition();

    openReplica();
    clockMs = 0;
    scoreMessages(ScoreCodes.RETRYING, ScoreCodes.RETRYING, ScoreCodes.RETRYING);
    correctRecords(0);
    applyEntry(60_000, new ShardCommand.CommitGap(7));
    correctRecords(2);
    replica.takeSnapshot();
    replica.restart();

    assertThat(readPage(commonPosition).isLost()).isFalse();
    assertThat(readPage(lostPosition).isLost()).isTrue();
    assertThat(readPage(lostPosition).corrections())
        .extracting(Correction::offset)
        .containsExactly(2L);
    assertThat(readPage(readPage(lostPosition).startPosition()).isLost()).isFalse();
  }

  /** The original cluster keeps correcting records while another is restored from its backup. */
  @Test
  void detectsThePositionsOfATrialRestoreBetweenTheIdsOfANewerBackup() throws IOException {
    scoreMessages(ScoreCodes.RETRYING, ScoreCodes.RETRYING, ScoreCodes.RETRYING);
    applyEntry(60_000, new ShardCommand.CommitGap(7));
    long gapPosition = readPage(0).endPosition();
    correctRecords(2);
    long correctedPosition = readPage(0).endPosition();

    openReplica();
    clockMs = 0;
    scoreMessages(ScoreCodes.RETRYING, ScoreCodes.RETRYING, ScoreCodes.RETRYING);
    correctRecords(0);
    applyEntry(120_000);
    correctRecords(1);
    applyEntry(60_000, new ShardCommand.CommitGap(8));

    assertThat(readPage(gapPosition).isLost()).isTrue();
    assertThat(readPage(correctedPosition).isLost()).isTrue();
  }

  @Test
  void convertsEachTimeToAValidPosition() throws IOException {
    scoreMessages(ScoreCodes.RETRYING, ScoreCodes.RETRYING, ScoreCodes.RETRYING);
    correctRecords(0);
    correctRecords(1);
    applyEntry(10, new ShardCommand.CommitGap(7));
    correctRecords(2);
    List<Correction> all = readPage(0).corrections();

    for (long timeMs = START_MS; timeMs < START_MS + clockMs + 10; timeMs++) {
      long fromMs = timeMs;
      CorrectionPage page = readPage(readPage(OffsetTimeline.computeBound(fromMs)).startPosition());
      assertThat(page.isLost()).isFalse();
      assertThat(page.corrections())
          .isEqualTo(all.stream().filter(found -> found.correctedMs() >= fromMs).toList());
    }
  }

  @Test
  void countsErrorsInTheSeriesAndChangesNoRowByACorrection() throws IOException {
    scoreMessages(ScoreCodes.RETRYING, ScoreCodes.REJECTED, 0.5f);
    replica.takeSnapshot();
    replica.restart();
    correctRecords(0);
    applyEntry(2000);

    assertThat(replica.getState().getSeries().readPage(new SeriesQuery("m", null, false, 0)).rows())
        .singleElement()
        .matches(row -> row.totals().getErrorCount() == 2 && row.totals().getCount() == 1);
  }

  @Test
  void countsUnreadableTextsSeparatelyAcrossASnapshot() throws IOException {
    scoreMessages(ScoreCodes.UNREADABLE, 0, ScoreCodes.REJECTED, ScoreCodes.UNREADABLE, 0.5f);
    replica.takeSnapshot();
    replica.restart();
    applyEntry(2000);

    assertThat(replica.getState().getSeries().readPage(new SeriesQuery("m", null, false, 0)).rows())
        .singleElement()
        .extracting(SeriesPage.Row::totals)
        .returns(2L, SeriesTotals::getUnreadableCount)
        .returns(1L, SeriesTotals::getErrorCount)
        .returns(2L, SeriesTotals::getCount)
        .returns(0.25, SeriesTotals::getMeanScore);
  }

  private long readToEnd(long position, List<Correction> received) throws IOException {
    CorrectionPage page = readPage(position);
    assertThat(page.isLost()).isFalse();
    received.addAll(page.corrections());
    return page.nextPosition() == page.endPosition()
        ? page.nextPosition()
        : readToEnd(page.nextPosition(), received);
  }

  private CorrectionPage readPage(long position) throws IOException {
    return replica.getState().readCorrections(new CorrectionQuery(position, null, null));
  }

  private void scoreMessages(float... scores) throws IOException {
    long firstIndex = replica.getState().getScoredCount();
    List<ShardFixtures.Message> messages =
        IntStream.range(0, scores.length)
            .mapToObj(index -> new ShardFixtures.Message("m", "p", "text " + (firstIndex + index)))
            .toList();
    applyEntry(
        10,
        new ShardCommand.Append(
            new BatchId("p", firstIndex + 1, 0), ShardFixtures.encodeBlock(0, messages).chunks()),
        new ShardCommand.Scores(firstIndex, scores));
  }

  private void correctRecords(long... indexes) throws IOException {
    applyEntry(
        10,
        new ShardCommand.RetryResults(
            LongStream.of(indexes).mapToObj(CorrectionLogTest::createResult).toList()));
  }

  private static ShardCommand.RetryResults.Result createResult(long index) {
    Correction correction =
        new Correction(
            0,
            index,
            0,
            0,
            null,
            "m" + index % 2,
            "p",
            null,
            null,
            null,
            Map.of(),
            null,
            0.25f,
            "test:1",
            index + 1,
            false);
    return new ShardCommand.RetryResults.Result(index, Json.encode(correction));
  }

  private void applyEntry(long stepMs, ShardCommand... commands) throws IOException {
    clockMs += stepMs;
    replica.apply(new LogEntry(clockMs, clockMs, START_MS + clockMs, SETTINGS, List.of(commands)));
  }
}
