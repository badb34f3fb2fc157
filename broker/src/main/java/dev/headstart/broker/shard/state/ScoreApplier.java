package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.core.legacy.LegacyScoreRun;
import dev.headstart.core.record.ScoreCodes;
import dev.headstart.core.record.ScoreRun;
import dev.headstart.core.record.SegmentRecord;
import java.io.IOException;
import java.util.Arrays;

/**
 * Turns committed scores into score records, per-key state and series. Used by the apply thread
 * only.
 */
final class ScoreApplier {
  private final MessageScanner scanner;
  private final ArrivalTimes arrivalTimes;
  private final SegmentLog scoreLog;
  private final RunBuilder builder;
  private final SeriesLog series;
  private final ParkedList parked;
  private final EntryCohorts entryCohorts;

  ScoreApplier(
      MessageScanner scanner,
      ArrivalTimes arrivalTimes,
      SegmentLog scoreLog,
      KeyTable keys,
      MatchIndex matchIndex,
      SeriesLog series,
      ParkedList parked) {
    this.parked = parked;
    this.series = series;
    this.scanner = scanner;
    this.arrivalTimes = arrivalTimes;
    this.scoreLog = scoreLog;
    builder = new RunBuilder(keys, matchIndex);
    entryCohorts = new EntryCohorts(keys.getDictionary());
  }

  /**
   * Applies the scores that extend the scored prefix. It ignores those before its end, and a
   * command that would leave a gap: the leader proposes that one again.
   *
   * @param isCurrentFormat false for an entry of a release before 0.5, whose series had no error
   *     count, and whose runs had few keys
   */
  void applyScores(
      ShardCommand.Scores command,
      long clockMs,
      long timeMs,
      SegmentLog.RollPolicy policy,
      boolean isCurrentFormat)
      throws IOException {
    if (command.firstOffset() > scoreLog.getEndOffset()) {
      return;
    }
    scanner.forgetKeyIds();
    int maxKeyCount = isCurrentFormat ? Integer.MAX_VALUE : LegacyScoreRun.MAX_KEY_COUNT;
    for (long offset = scoreLog.getEndOffset(); offset < command.getEndOffset(); ) {
      int[] keyIds = addToSeries(command, offset, clockMs, timeMs, isCurrentFormat);
      offset += keyIds.length;
      for (int index = 0; index < keyIds.length; ) {
        index = builder.addMessages(keyIds, index, maxKeyCount);
        if (builder.isFull(maxKeyCount) || offset == command.getEndOffset()) {
          appendRun(command, clockMs, timeMs, policy, isCurrentFormat);
        }
      }
    }
  }

  EntryCohorts getEntryCohorts() {
    return entryCohorts;
  }

  /**
   * Takes the messages from {@code offset} on that share a chunk and a timing, and returns their
   * key ids.
   */
  private int[] addToSeries(
      ShardCommand.Scores command, long offset, long clockMs, long timeMs, boolean isCurrentFormat)
      throws IOException {
    long receivedMs = scanner.peekTimeMs();
    series.openSecond(receivedMs, clockMs);
    long endOffset = Math.min(command.getEndOffset(), arrivalTimes.findTimingBoundary(offset));
    int[] keyIds = scanner.readKeyIds((int) Math.min(scanner.countChunkRest(), endOffset - offset));
    if (receivedMs != SegmentRecord.NO_TIME) {
      MessageTiming timing = arrivalTimes.computeTiming(offset, receivedMs, timeMs);
      OpenSecond totals = series.getOpenTotals();
      int start = (int) (offset - command.firstOffset());
      OpenLabels labels = series.prepareLabels(command.models()[start]);
      totals.addMessages(keyIds, command.scores(), start, timing, isCurrentFormat);
      labels.addMessages(
          keyIds,
          scanner.getChunkLabels(),
          scanner.getChunkIndex(offset),
          command.scores(),
          command.models(),
          start);
      entryCohorts.addCohort(timing, totals.getScoredMatches());
    }
    return keyIds;
  }

  private void appendRun(
      ShardCommand.Scores command,
      long clockMs,
      long timeMs,
      SegmentLog.RollPolicy policy,
      boolean isCurrentFormat) {
    int start = (int) (scoreLog.getEndOffset() - command.firstOffset());
    int count = builder.getMessageCount();
    ScoreRun run =
        builder.createRun(
            Arrays.copyOfRange(command.scores(), start, start + count),
            timeMs == SegmentRecord.NO_TIME
                ? null
                : Arrays.copyOfRange(command.models(), start, start + count));
    byte[] payload = isCurrentFormat ? run.encode() : run.encodeLegacy();
    foldScores(run, count);
    // The table changes first, so that a summary is never behind output that a consumer has read.
    builder.finishRun(run, scoreLog.getEndOffset(), clockMs);
    scoreLog.append(count, clockMs, timeMs, payload, policy);
  }

  private void foldScores(ScoreRun run, int count) {
    for (int index = 0; index < count; index++) {
      run.foldScore(index);
      if (ScoreCodes.isRetrying(run.getScore(index))) {
        parked.addIndex(scoreLog.getEndOffset() + index);
      }
    }
  }
}
