package dev.headstart.broker.shard.replica;

import dev.headstart.broker.shard.LossGap;
import dev.headstart.broker.shard.OffsetRange;
import dev.headstart.broker.shard.OffsetTimeline;
import dev.headstart.broker.shard.PositionCheck;
import dev.headstart.broker.shard.ShardPosition;
import dev.headstart.broker.shard.TimeLookup;
import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.broker.shard.state.ShardState;
import dev.headstart.core.record.SegmentRecord;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Finds where a consumer's position or time is in one replica's records. Thread-safe. */
final class PositionResolver {
  private final ShardState state;

  PositionResolver(ShardState state) {
    this.state = state;
  }

  /** Returns nothing if only {@link #checkByTime} can tell. */
  Optional<PositionCheck> checkWithoutDiskRead(ShardPosition position) {
    OffsetTimeline timeline = state.getTimeline();
    long index = timeline.toIndex(position.offset());
    Optional<LossGap> gap = timeline.findEnclosingGap(position.offset());
    if (gap.isPresent()) {
      return Optional.of(
          createCheck(/* isLost= */ true, gap.get().isForeign(position) ? 0 : index));
    }
    if (!timeline.gaps().isEmpty() && index > state.getAdmittedCount()) {
      // It may follow the gap of another restore, whose clock was ahead, so its time says nothing.
      return Optional.of(createCheck(/* isLost= */ true, 0));
    }
    boolean isValid =
        position.timeMs() == ShardPosition.UNKNOWN_TIME
            || index <= state.getOffsets().earliest()
            || (index <= state.getAdmittedCount()
                && state.getMessageLog().readTail(index - 1, index, 1).stream()
                    .anyMatch(previous -> previous.getTimeMs() <= position.timeMs()));
    return isValid ? Optional.of(createCheck(/* isLost= */ false, index)) : Optional.empty();
  }

  /** Includes unscored messages, because a loss can remove a score and keep its message. */
  PositionCheck checkByTime(ShardPosition position) throws IOException {
    long index = state.getTimeline().toIndex(position.offset());
    long endIndex = Math.min(index, state.getAdmittedCount());
    long firstIndex = Math.min(state.getOffsets().earliest(), endIndex);
    long resumeIndex =
        searchOffset(
            state.getMessageLog(), new OffsetRange(firstIndex, endIndex), position.timeMs() + 1);
    boolean isLost = resumeIndex < index;
    // Without a retained record in common, the expired ones may have differed too.
    return createCheck(isLost, isLost && resumeIndex == firstIndex ? 0 : resumeIndex);
  }

  TimeLookup findOffset(long timeMs) throws IOException {
    SegmentLog log = state.getMessageLog();
    // This is read first, so that the search covers every entry with an earlier time.
    boolean hasPassed = state.getTimeMs() >= timeMs;
    long index =
        searchOffset(
            log, new OffsetRange(state.getOffsets().earliest(), state.getAdmittedCount()), timeMs);
    // These are read last, because the search skips what expires meanwhile.
    OffsetRange range = state.getOffsets();
    long expiredEndMs = state.getExpiredEndMs();
    if (timeMs < expiredEndMs && range.earliest() < range.end()) {
      for (SegmentRecord earliest : log.read(range.earliest(), range.earliest() + 1, 1)) {
        expiredEndMs = Math.min(expiredEndMs, earliest.getTimeMs() + 1);
      }
    }
    return new TimeLookup(
        state.getTimeline().toOffset(Math.max(Math.min(index, range.end()), range.earliest())),
        expiredEndMs,
        hasPassed && index <= range.end());
  }

  private PositionCheck createCheck(boolean isLost, long resumeIndex) {
    OffsetRange indexes = state.getOffsets();
    OffsetTimeline timeline = state.getTimeline();
    return new PositionCheck(
        timeline.toOffsets(indexes),
        state.getTimeMs(), // It is read after the range, so that it covers every record of that.
        isLost,
        timeline.toOffset(resumeIndex),
        timeline.gaps().stream().filter(gap -> gap.index() >= indexes.earliest()).toList());
  }

  /**
   * Returns the first offset of {@code range} whose record has at least {@code timeMs}, or its end.
   * The steps grow from the end, so a recent time reads no file.
   */
  static long searchOffset(SegmentLog log, OffsetRange range, long timeMs) throws IOException {
    long lowOffset = range.earliest();
    long highOffset = range.end();
    while (lowOffset < highOffset) {
      long offset =
          Math.max((lowOffset + highOffset) >>> 1, highOffset - 1 - 4 * (range.end() - highOffset));
      List<SegmentRecord> records = log.read(offset, offset + 1, 1);
      if (records.isEmpty()) {
        lowOffset = offset + 1; // Retention has just removed it.
      } else if (records.get(0).getTimeMs() < timeMs) {
        lowOffset = Math.min(highOffset, records.get(0).getEndOffset());
      } else {
        highOffset = Math.max(lowOffset, records.get(0).getFirstOffset());
      }
    }
    return lowOffset;
  }
}
