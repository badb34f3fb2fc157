package dev.headstart.broker.shard.state;

import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * When the unscored messages were first offered, if they waited before the log, and when the
 * current entry's scores passed their stages. Not thread-safe.
 */
final class ArrivalTimes {
  /** Consecutive messages with the Unix time {@code timeMs}. */
  record OffsetArrival(long firstOffset, long endOffset, long timeMs) {
    static OffsetArrival readFrom(BinaryReader reader) {
      return new OffsetArrival(reader.readLong(), reader.readLong(), reader.readLong());
    }

    void writeTo(BinaryWriter writer) {
      writer.writeLong(firstOffset);
      writer.writeLong(endOffset);
      writer.writeLong(timeMs);
    }
  }

  /** Bounds a checkpoint. A backlog of more batches is late without their waits. */
  private static final int MAX_RANGE_COUNT = 1 << 16;

  /** A report reads only this far beyond its range, so a longer wait counts as this long. */
  private static final long MAX_WAIT_MS = 14 * 60_000;

  /** The times of some ranges of offsets. */
  private static final class Ranges {
    final CheckpointSection section;
    final NavigableMap<Long, OffsetArrival> byEndOffset = new TreeMap<>();

    Ranges(CheckpointSection section) {
      this.section = section;
    }

    void addRange(OffsetArrival range) {
      if (range.firstOffset < range.endOffset && byEndOffset.size() < MAX_RANGE_COUNT) {
        byEndOffset.put(range.endOffset, range);
      }
    }

    long getTimeMs(long offset) {
      Map.Entry<Long, OffsetArrival> entry = byEndOffset.higherEntry(offset);
      return entry != null && entry.getValue().firstOffset <= offset
          ? entry.getValue().timeMs
          : Long.MAX_VALUE;
    }

    /** Returns the next offset at which {@link #getTimeMs} changes. */
    long findBoundary(long offset) {
      Map.Entry<Long, OffsetArrival> entry = byEndOffset.higherEntry(offset);
      return entry == null
          ? Long.MAX_VALUE
          : entry.getValue().firstOffset <= offset ? entry.getKey() : entry.getValue().firstOffset;
    }
  }

  private final Ranges attempts = new Ranges(CheckpointSection.ARRIVAL_TIMES);
  private final Ranges refusals = new Ranges(CheckpointSection.REFUSAL_TIMES);
  private final NavigableMap<Long, ScoreTimes> scoreTimesByEndOffset = new TreeMap<>();
  private boolean hasStages;

  /** Discards the times of the messages that earlier entries have scored. */
  void beginEntry(LogEntry entry, long scoredCount) {
    attempts.byEndOffset.headMap(scoredCount, true).clear();
    refusals.byEndOffset.headMap(scoredCount, true).clear();
    scoreTimesByEndOffset.clear();
    hasStages = entry.getRules().recordsActivity();
  }

  void addRange(long firstOffset, long endOffset, long timeMs) {
    attempts.addRange(new OffsetArrival(firstOffset, endOffset, timeMs));
  }

  /** Records when the messages got their first 429, unless {@code refusedMs} is 0. */
  void addRefusal(long firstOffset, long endOffset, long refusedMs) {
    if (refusedMs != 0) {
      refusals.addRange(new OffsetArrival(firstOffset, endOffset, refusedMs));
    }
  }

  void addScoreTimes(List<ScoreTimes> times) {
    times.forEach(element -> scoreTimesByEndOffset.put(element.endOffset(), element));
  }

  long getTimeMs(long offset) {
    return attempts.getTimeMs(offset);
  }

  /**
   * Returns the timing of the message at {@code offset}, whose score has the time {@code nowMs}.
   */
  MessageTiming computeTiming(long offset, long receivedMs, long nowMs) {
    if (!hasStages) {
      return new MessageTiming(0, false, nowMs - receivedMs, null);
    }
    long refusedMs = refusals.getTimeMs(offset);
    boolean isRetried = refusedMs != Long.MAX_VALUE;
    long startMs =
        isRetried
            ? receivedMs
            : Math.max(receivedMs - MAX_WAIT_MS, Math.min(receivedMs, getTimeMs(offset)));
    return new MessageTiming(
        (isRetried ? refusedMs : startMs) / 1000,
        isRetried,
        nowMs - startMs,
        findScoreTimes(offset).splitLatency(startMs, receivedMs, nowMs));
  }

  /** Returns the next offset whose timing can differ although its time of receipt does not. */
  long findTimingBoundary(long offset) {
    return Math.min(
        findScoreTimes(offset).endOffset(),
        Math.min(attempts.findBoundary(offset), refusals.findBoundary(offset)));
  }

  private ScoreTimes findScoreTimes(long offset) {
    Map.Entry<Long, ScoreTimes> entry = scoreTimesByEndOffset.higherEntry(offset);
    return entry == null ? ScoreTimes.UNKNOWN : entry.getValue();
  }

  void captureState(Checkpoint.Builder checkpoint) {
    for (Ranges ranges : List.of(attempts, refusals)) {
      checkpoint.addRows(
          ranges.section, List.copyOf(ranges.byEndOffset.values()), OffsetArrival::writeTo);
    }
  }

  void restoreState(Checkpoint checkpoint) {
    for (Ranges ranges : List.of(attempts, refusals)) {
      checkpoint.readSection(
          ranges.section,
          reader -> reader.readList(OffsetArrival::readFrom).forEach(ranges::addRange));
    }
  }
}
