package dev.headstart.broker.shard.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.headstart.broker.shard.LossGap;
import dev.headstart.broker.shard.OffsetTimeline;
import dev.headstart.broker.shard.PositionCheck;
import dev.headstart.broker.shard.ShardPosition;
import dev.headstart.broker.shard.TimeLookup;
import dev.headstart.broker.shard.state.LogEntry;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.core.record.BlockFrameDecoder;
import dev.headstart.core.record.BlockFrameEncoder;
import dev.headstart.core.record.StoredRecords;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The positions of consumers after recoveries and restores. */
class RestoredPositionTest {
  private final RestorableShard shard;

  RestoredPositionTest(@TempDir Path directory) {
    shard = new RestorableShard(directory);
  }

  @ParameterizedTest
  @ValueSource(longs = {11, 15, 20, 30})
  void refusesAPositionInsideTheUnscoredMessagesOfASurvivorThatLedUntilAfterIt(long lostOffset)
      throws IOException {
    shard.saveMessages(10);
    shard.appendMessages(10);
    ShardPosition lostPosition = new ShardPosition(lostOffset, shard.getTimeMs() + 300);
    shard.applyEntry(400);
    shard.restoreBackup(shard.copyLog());
    shard.saveMessages(30);

    assertResumesAtIndex(shard.checkPosition(lostPosition), 10);
    assertResumesAtIndex(shard.checkOffset(lostOffset), 10);
  }

  /** The gap does not depend on which broker has led, before or after the loss. */
  @Test
  void resumesBeforeALeadingSurvivorsUnscoredMessagesIfAnotherBrokerIsElected() throws IOException {
    shard.saveMessages(10);
    shard.appendMessages(10);
    ShardPosition lostPosition = new ShardPosition(30, shard.getTimeMs() + 1000);
    shard.restoreBackup(shard.copyLog());
    shard.saveMessages(30);

    assertResumesAtIndex(shard.checkPosition(lostPosition), 10);
  }

  @Test
  void findsWhereANewerBackupDiffersAfterManyRestarts() throws IOException {
    List<LogEntry> older = shard.saveMessages(20);
    List<LogEntry> newer = shard.saveMessages(90);
    shard.restoreBackup(older);
    for (int restartCount = 0; restartCount < 10; restartCount++) {
      shard.replaceLog(shard.saveMessages(10));
    }
    long lostOffset = shard.getEndOffset();
    shard.restoreBackup(newer);

    // The newer backup cannot know where the older one ended.
    assertResumesAtIndex(shard.checkOffset(lostOffset), 0);
  }

  /** The original cluster keeps running while another is restored from its older backup. */
  @Test
  void skipsNothingOfABackupThatIsNewerThanTheRestoreOfAPosition() throws IOException {
    List<LogEntry> older = shard.saveMessages(20);
    List<LogEntry> original = shard.saveMessages(10);
    shard.restoreBackup(older);
    shard.saveMessages(10);
    long foreignOffset = shard.getEndOffset();
    shard.replaceLog(original);
    shard.restoreBackup(shard.saveMessages(10));
    shard.saveMessages(10);

    assertResumesAtIndex(shard.checkOffset(foreignOffset), 0);
  }

  @Test
  void recognizesByItsTimeThePositionOfATrialRestoreOfALogWithAGap() throws IOException {
    assertResumesAtIndex(shard.checkPosition(restoreAfterTrial(/* trialDurationMs= */ 0)), 0);
  }

  @ExpectedToFail(value = "journal/offset-gaps.md", withExceptions = AssertionError.class)
  @Test
  void recognizesThePlainOffsetOfATrialRestoreOfALogWithAGap() throws IOException {
    long offset = restoreAfterTrial(/* trialDurationMs= */ 0).offset();

    assertResumesAtIndex(shard.checkOffset(offset), 0);
  }

  @ExpectedToFail(value = "journal/offset-gaps.md", withExceptions = AssertionError.class)
  @Test
  void recognizesThePositionOfATrialRestoreThatRanLongAfterTheFinalBackup() throws IOException {
    assertResumesAtIndex(shard.checkPosition(restoreAfterTrial(/* trialDurationMs= */ 600_000)), 0);
  }

  @Test
  void resumesAtTheGapAfterAnOrdinarySecondRestore() throws IOException {
    shard.restoreBackup(shard.saveMessages(10));
    List<LogEntry> backup = shard.saveMessages(10);
    shard.saveMessages(3 * (int) OffsetTimeline.OFFSETS_PER_MS);
    ShardPosition position = new ShardPosition(shard.getEndOffset(), shard.getTimeMs());
    shard.stepTime(1_800_000);
    shard.restoreBackup(backup);
    shard.saveMessages(10);

    assertResumesAtIndex(shard.checkPosition(position), 20);
    assertResumesAtIndex(shard.checkOffset(position.offset()), 20);
  }

  /**
   * Restores a backup that has a gap half an hour after it was taken, and returns a position of an
   * earlier trial restore, {@code trialDurationMs} after that began.
   */
  private ShardPosition restoreAfterTrial(long trialDurationMs) throws IOException {
    shard.restoreBackup(shard.saveMessages(10));
    List<LogEntry> older = shard.saveMessages(10);
    List<LogEntry> original = shard.saveMessages(10);
    shard.restoreBackup(older);
    shard.stepTime(trialDurationMs);
    shard.saveMessages(10);
    ShardPosition position = new ShardPosition(shard.getEndOffset(), shard.getTimeMs());
    shard.stepTime(-trialDurationMs);
    shard.replaceLog(original);
    List<LogEntry> backup = shard.saveMessages(10);
    shard.stepTime(1_800_000);
    shard.restoreBackup(backup);
    shard.saveMessages(10);
    return position;
  }

  @Test
  void skipsNothingAfterARestoreWhoseClockWasAhead() throws IOException {
    List<LogEntry> backup = shard.saveMessages(20);
    shard.stepTime(600_000);
    shard.restoreBackup(backup);
    shard.saveMessages(10);
    ShardPosition position = new ShardPosition(shard.getEndOffset(), shard.getTimeMs());
    shard.stepTime(-600_000);
    shard.restoreBackup(backup);
    shard.saveMessages(10);

    assertResumesAtIndex(shard.checkPosition(position), 0);
    assertResumesAtIndex(shard.checkOffset(position.offset()), 0);
  }

  @Test
  void acceptsEveryPositionWithinTheRestoredBackup() throws IOException {
    shard.restoreBackup(shard.saveMessages(10));
    List<LogEntry> backup = shard.saveMessages(20);
    List<RestorableShard.Output> records = shard.readRecords(0);
    long timeMs = shard.getTimeMs();
    shard.saveMessages(10);
    shard.restoreBackup(backup);
    shard.saveMessages(10);

    for (int index = 0; index < records.size(); index++) {
      long offset = records.get(index).offset() + 1;
      assertThat(shard.checkPosition(new ShardPosition(offset, timeMs)).isLost()).isFalse();
      assertThat(shard.readRecords(offset)).hasSize(39 - index);
    }
  }

  @Test
  void anOrdinaryRestartCommitsNoGap() throws IOException {
    shard.saveMessages(10);
    shard.appendMessages(10);
    shard.replaceLog(shard.copyLog());
    shard.saveMessages(10);

    assertThat(shard.getEndOffset()).isEqualTo(30);
  }

  @Test
  void findsByItsTimeALossThatAnEarlierReleaseRecoveredFrom() throws IOException {
    List<LogEntry> backup = shard.saveMessages(10);
    shard.saveMessages(10);
    ShardPosition position = new ShardPosition(20, shard.getTimeMs());
    shard.replaceLog(backup);
    shard.saveMessages(30);

    assertResumesAtIndex(shard.checkPosition(position), 10);
  }

  @Test
  void resumesBelowTheEarliestOffsetIfRecordsAfterTheGapHaveExpired() throws IOException {
    List<LogEntry> backup = shard.saveMessages(10);
    shard.saveMessages(10);
    shard.restoreBackup(backup);
    shard.applyEntry(2 * RestorableShard.RETENTION_MS);
    for (long offset : new long[] {10, 20}) {
      PositionCheck check = shard.checkOffset(offset);
      assertThat(check.isLost()).isEqualTo(offset == 20);
      assertThat(check.resumeOffset()).isEqualTo(check.available().earliest());
    }

    shard.saveMessages(10);
    shard.applyEntry(2 * RestorableShard.RETENTION_MS);

    PositionCheck check = shard.checkOffset(20);
    assertThat(check.isLost()).isTrue();
    assertThat(check.resumeOffset()).isEqualTo(check.available().earliest() - 10);
  }

  @Test
  void failsAReadInsideAGap() throws IOException {
    shard.restoreBackup(shard.saveMessages(10));
    shard.saveMessages(10);

    assertThat(shard.readRun(11).isExpired()).isTrue();
    assertThat(shard.readRun(10).isExpired()).isFalse();
  }

  @Test
  void blocksCarryTheOffsetsOnBothSidesOfAGapInsideAChunk() throws IOException {
    shard.appendMessages(10);
    shard.applyEntry(1, shard.createScores(4));
    shard.restoreBackup(shard.copyLog());
    shard.saveMessages(10);

    List<RestorableShard.Output> decoded = new ArrayList<>();
    for (long offset : new long[] {0, 4}) {
      StoredRecords run = shard.readRun(offset);
      byte[] frame =
          new BlockFrameEncoder().encodeFrame(0, run, run.firstOffset(), run.nextOffset()).bytes();
      RestorableShard.addOutputs(
          ((BlockFrameDecoder.Records)
                  new BlockFrameDecoder().decodeFrame(ByteBuffer.wrap(frame).position(4)))
              .cursor(),
          decoded);
    }

    assertThat(decoded).hasSize(20).isEqualTo(shard.readRecords(0));
    assertThat(decoded.get(4))
        .isEqualTo(new RestorableShard.Output(shard.getEndOffset() - 16, "text 4"));
  }

  @Test
  void commitsOneGapForEachLossAndKeepsItInACheckpoint() throws IOException {
    ShardCommand gap = shard.createGap();
    shard.applyEntry(1000, gap, gap);
    OffsetTimeline timeline = shard.getState().getTimeline();
    shard.restoreCheckpoint();
    shard.applyEntry(1000, gap);

    assertThat(shard.getState().getTimeline()).isEqualTo(timeline);
    assertThat(timeline.gaps()).hasSize(1);
  }

  @Test
  void namesTheSecondsWhoseRowsALossMayHaveChanged() throws IOException {
    shard.saveMessages(10);
    shard.applyEntry(5000);
    shard.appendMessages(10);
    long unscoredSecond = shard.getTimeMs() / 1000;
    shard.applyEntry(5000);
    shard.restoreBackup(shard.copyLog());

    assertThat(shard.getState().getTimeline().gaps())
        .extracting(LossGap::fromMs, LossGap::toMs)
        .containsExactly(tuple(1000 * unscoredSecond, shard.getTimeMs()));
  }

  @Test
  void scoresNoFasterThanTheOffsetsBoundGrows() throws IOException {
    int messageCount = (int) OffsetTimeline.OFFSETS_PER_MS + 1;
    shard.appendMessages(messageCount);
    shard.applyEntry(1, shard.createGap(), shard.createScores(messageCount));
    assertThat(shard.getState().getScoredCount()).isZero();

    shard.applyEntry(1, shard.createScores(messageCount));
    assertThat(shard.getState().getScoredCount()).isEqualTo(messageCount);
  }

  @Test
  void boundsTheTimesOfExpiredRecordsWithoutTheIdleTimeAfterThem() throws IOException {
    PositionResolver resolver = new PositionResolver(shard.getState());
    long startMs = shard.getTimeMs();
    shard.saveMessages(10);
    long scoredMs = shard.getTimeMs();
    assertThat(resolver.findOffset(startMs)).isEqualTo(new TimeLookup(0, 0, true));

    shard.applyEntry(2 * RestorableShard.RETENTION_MS);
    shard.saveMessages(10);

    assertThat(resolver.findOffset(startMs)).isEqualTo(new TimeLookup(10, scoredMs + 1, true));
    shard.restoreCheckpoint();
    assertThat(shard.getState().getExpiredEndMs()).isEqualTo(scoredMs + 1);
  }

  private void assertResumesAtIndex(PositionCheck check, int index) throws IOException {
    List<RestorableShard.Output> records = shard.readRecords(0);
    assertThat(check.isLost()).isTrue();
    assertThat(shard.readRecords(check.resumeOffset()))
        .isNotEmpty()
        .isEqualTo(records.subList(index, records.size()));
  }
}
