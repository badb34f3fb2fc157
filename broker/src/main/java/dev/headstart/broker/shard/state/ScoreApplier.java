package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.segment.SegmentLog;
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
    if (command.firstOffset() <= scoreLog.getEndOffset()) {
      scanner.forgetKeyIds();
      while (scoreLog.getEndOffset() < command.getEndOffset()) {
        appendRun(
            command,
            (int) (scoreLog.getEndOffset() - command.firstOffset()),
            clockMs,
            timeMs,
            policy,
            isCurrentFormat);
      }
    }
  }

  EntryCohorts getEntryCohorts() {
    return entryCohorts;
  }

  private void appendRun(
      ShardCommand.Scores command,
      int start,
      long clockMs,
      long timeMs,
      SegmentLog.RollPolicy policy,
      boolean isCurrentFormat)
      throws IOException {
    addMessages(command, start, clockMs, timeMs, isCurrentFormat);
    int count = builder.getMessageCount();
    ScoreRun run =
        builder.createRun(
            Arrays.copyOfRange(command.scores(), start, start + count),
            timeMs == SegmentRecord.NO_TIME
                ? null
                : Arrays.copyOfRange(command.models(), start, start + count));
    byte[] payload = isCurrentFormat ? run.encode() : run.encodeReleased();
    foldScores(run, count);
    // The table changes first, so that a summary is never behind output that a consumer has read.
    builder.finishRun(run, scoreLog.getEndOffset(), clockMs);
    scoreLog.append(count, clockMs, timeMs, payload, policy);
  }

  /** Adds the messages of one run to the builder, and to the series. */
  private void addMessages(
      ShardCommand.Scores command, int start, long clockMs, long timeMs, boolean isCurrentFormat)
      throws IOException {
    float[] scores = command.scores();
    int end = Math.min(scores.length, start + ScoreRun.MAX_MESSAGES);
    int maxKeyCount = isCurrentFormat ? Integer.MAX_VALUE : ScoreRun.MAX_RELEASED_KEYS;
    OpenSecond openSecond = series.getOpenTotals();
    long receivedMs = SegmentRecord.NO_TIME;
    MessageTiming timing = null;
    long timingEndOffset = 0;
    for (int index = start; index < end && builder.getKeyCount() < maxKeyCount; index++) {
      if (scanner.peekTimeMs() != receivedMs) {
        receivedMs = scanner.peekTimeMs();
        timing = null;
        series.openSecond(receivedMs, clockMs);
      }
      int keyId = scanner.readKeyId();
      builder.addMessage(keyId);
      if (receivedMs != SegmentRecord.NO_TIME) {
        long offset = command.firstOffset() + index;
        if (timing == null || offset >= timingEndOffset) {
          timing = arrivalTimes.computeTiming(offset, receivedMs, timeMs);
          timingEndOffset = arrivalTimes.findTimingBoundary(offset);
          entryCohorts.openCohort(timing);
        }
        openSecond.addMessage(keyId, scores[index], timing, isCurrentFormat);
        if (!Float.isNaN(scores[index])) {
          entryCohorts.addMessage(keyId);
        }
      }
    }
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
