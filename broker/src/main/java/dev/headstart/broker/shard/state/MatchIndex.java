package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.OffsetGap;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.message.Identifiers;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The ranges of offsets that hold each match's scored records, so that a filtered stream skips the
 * hours of other matches. A range may include other records. Thread-safe.
 */
final class MatchIndex {
  static final int MIN_GAP_OFFSETS = 1 << 14;
  static final int MAX_RANGES_PER_MATCH = 8;

  private record Range(long firstOffset, long endOffset) {}

  private final NavigableMap<String, List<Range>> rangesByMatch = new TreeMap<>();

  /** Earlier records have expired, or were scored before the index existed. */
  private long indexedFromOffset;

  /** Loads the result of {@link #encode}, or starts at {@code scoredCount} if that is empty. */
  synchronized void restore(byte[] encoded, long scoredCount) {
    if (encoded.length == 0) {
      indexedFromOffset = scoredCount;
      return;
    }
    BinaryReader reader = new BinaryReader(encoded);
    indexedFromOffset = reader.readLong();
    for (int matchCount = reader.readInt(); matchCount > 0; matchCount--) {
      rangesByMatch.put(
          reader.readString(),
          reader.readList(range -> new Range(range.readLong(), range.readLong())));
    }
  }

  synchronized byte[] encode() {
    BinaryWriter writer = new BinaryWriter(1024);
    writer.writeLong(indexedFromOffset);
    writer.writeInt(rangesByMatch.size());
    rangesByMatch.forEach(
        (match, ranges) -> {
          writer.writeString(match);
          writer.writeList(
              ranges,
              (range, target) -> {
                target.writeLong(range.firstOffset());
                target.writeLong(range.endOffset());
              });
        });
    return writer.toByteArray();
  }

  /** Records that a run of scores includes {@code match}. Call it before the run is readable. */
  synchronized void addRun(String match, long firstOffset, long endOffset) {
    List<Range> ranges =
        rangesByMatch.computeIfAbsent(Identifiers.normalize(match), unused -> new ArrayList<>(2));
    ranges.add(new Range(firstOffset, endOffset));
    int closestIndex = ranges.size() - 1;
    for (int index = 1; index < ranges.size(); index++) {
      if (measureGap(ranges, index) < measureGap(ranges, closestIndex)) {
        closestIndex = index;
      }
    }
    if (closestIndex > 0
        && (ranges.size() > MAX_RANGES_PER_MATCH
            || measureGap(ranges, closestIndex) < MIN_GAP_OFFSETS)) {
      Range later = ranges.remove(closestIndex);
      ranges.set(
          closestIndex - 1,
          new Range(ranges.get(closestIndex - 1).firstOffset(), later.endOffset()));
    }
  }

  synchronized void expireRanges(long earliestOffset) {
    if (earliestOffset > indexedFromOffset) {
      indexedFromOffset = earliestOffset;
      for (List<Range> ranges : rangesByMatch.values()) {
        ranges.removeIf(range -> range.endOffset() <= earliestOffset);
      }
      rangesByMatch.values().removeIf(List::isEmpty);
    }
  }

  /** Beyond {@code maxCount} matches, forgets the older half. Readers then scan their records. */
  synchronized void limitMatches(int maxCount) {
    if (rangesByMatch.size() > maxCount) {
      long[] endOffsets =
          rangesByMatch.values().stream()
              .mapToLong(ranges -> ranges.get(ranges.size() - 1).endOffset())
              .sorted()
              .toArray();
      expireRanges(endOffsets[endOffsets.length / 2]);
    }
  }

  synchronized long getIndexedFromOffset() {
    return indexedFromOffset;
  }

  synchronized List<String> listMatches(String after, int limit) {
    return rangesByMatch.tailMap(after, false).keySet().stream().limit(limit).toList();
  }

  /** Returns ascending gaps. {@code scoredCount} must have been read before this call. */
  synchronized List<OffsetGap> findGaps(String match, long scoredCount) {
    List<OffsetGap> gaps = new ArrayList<>();
    long offset = indexedFromOffset;
    for (Range range : rangesByMatch.getOrDefault(Identifiers.normalize(match), List.of())) {
      gaps.add(new OffsetGap(offset, Math.min(scoredCount, range.firstOffset())));
      offset = range.endOffset();
    }
    gaps.add(new OffsetGap(offset, scoredCount));
    gaps.removeIf(gap -> gap.firstOffset() >= gap.endOffset());
    return gaps;
  }

  private static long measureGap(List<Range> ranges, int index) {
    return ranges.get(index).firstOffset() - ranges.get(index - 1).endOffset();
  }
}
