package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.RetentionOverride;
import dev.headstart.broker.shard.segment.SegmentLog;
import java.io.IOException;

/**
 * A shard's retentions, and the expiry of its messages, scores, series and history. The apply
 * thread writes; {@link #getOverride} and the getters of offsets are thread-safe.
 */
final class ShardRetention {
  /** A segment spans this fraction of the retention at most, which bounds how late it expires. */
  static final int SEGMENTS_PER_RETENTION = 8;

  private final ShardLogs logs;
  private final SeriesLog series;
  private final ShardClocks clocks;
  private final ExpiryMarks scoreMarks = new ExpiryMarks();
  private final ExpiryMarks historyMarks = new ExpiryMarks();
  private volatile RetentionOverride override = RetentionOverride.NONE;

  ShardRetention(ShardLogs logs, SeriesLog series, ShardClocks clocks) {
    this.logs = logs;
    this.series = series;
    this.clocks = clocks;
  }

  static SegmentLog.RollPolicy createRollPolicy(LogEntry.Settings settings, long retentionMs) {
    return new SegmentLog.RollPolicy(settings.segmentBytes(), retentionMs / SEGMENTS_PER_RETENTION);
  }

  RetentionOverride getOverride() {
    return override;
  }

  /** Ignores {@code newOverride} if the current one has a higher version. */
  void updateOverride(RetentionOverride newOverride) {
    if (!override.version().isAfter(newOverride.version())) {
      override = newOverride;
    }
  }

  long getRecordRetentionMs(LogEntry.Settings settings) {
    return override.resolveRetentionMs(settings.retentionMs());
  }

  long getStateRetentionMs(LogEntry.Settings settings) {
    return Math.max(getRecordRetentionMs(settings), settings.minStateRetentionMs());
  }

  long getSeriesRetentionMs(LogEntry.Settings settings) {
    return Math.max(getRecordRetentionMs(settings), settings.seriesRetentionMs());
  }

  long getEarliestOffset() {
    return Math.max(logs.scores().getFirstOffset(), scoreMarks.getExpiredEndOffset());
  }

  long getEarliestHistoryOffset() {
    return Math.max(logs.history().getFirstOffset(), historyMarks.getExpiredEndOffset());
  }

  /** Drops the expired scores, and the messages that they belong to. */
  void expireRecords(LogEntry entry) throws IOException {
    long cutoffMs = clocks.computeRecordCutoffMs(getRecordRetentionMs(entry.settings()));
    logs.scores().dropThroughClock(cutoffMs);
    if (entry.getRules().marksScoreExpiry()) {
      scoreMarks.addMark(clocks.getClockMs(), logs.scores().getEndOffset());
      scoreMarks.expireThrough(cutoffMs);
    }
    logs.messages().dropBeforeOffset(logs.scores().getFirstOffset());
  }

  void expireSeriesAndHistory(LogEntry entry) throws IOException {
    long cutoffMs = clocks.computeRecordCutoffMs(getSeriesRetentionMs(entry.settings()));
    if (entry.getRules().marksSeriesExpiry()) {
      series.getExpiryMarks().addMark(clocks.getClockMs(), logs.series().getEndOffset());
      historyMarks.addMark(clocks.getClockMs(), logs.history().getEndOffset());
    }
    series.getExpiryMarks().expireThrough(cutoffMs);
    series.expireSeconds(cutoffMs);
    historyMarks.expireThrough(cutoffMs);
    logs.history().dropThroughClock(cutoffMs);
    logs.ingress().dropThroughClock(cutoffMs);
  }

  void captureState(Checkpoint.Builder checkpoint) {
    checkpoint.addSection(CheckpointSection.RETENTION_OVERRIDE, override::writeTo);
    checkpoint.addSection(CheckpointSection.SCORE_MARKS, scoreMarks::writeTo);
    checkpoint.addSection(CheckpointSection.SERIES_MARKS, series.getExpiryMarks()::writeTo);
    checkpoint.addSection(CheckpointSection.HISTORY_MARKS, historyMarks::writeTo);
  }

  void restoreState(Checkpoint checkpoint) {
    checkpoint.readSection(
        CheckpointSection.RETENTION_OVERRIDE,
        reader -> override = RetentionOverride.readFrom(reader));
    checkpoint.readSection(CheckpointSection.SCORE_MARKS, scoreMarks::restoreFrom);
    checkpoint.readSection(CheckpointSection.SERIES_MARKS, series.getExpiryMarks()::restoreFrom);
    checkpoint.readSection(CheckpointSection.HISTORY_MARKS, historyMarks::restoreFrom);
  }
}
