package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.OffsetGap;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.message.Identifiers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The ranges of offsets that hold each match's scored records, so that a filtered stream skips the
 * hours of other matches. A range may include other records. Thread-safe.
 */
final class MatchIndex {
  static final int MIN_GAP_OFFSETS = 1 << 14;
  static final int MAX_RANGES_PER_MATCH = 8;

  /** The ascending ranges of one match, as pairs of a first offset and an end offset. */
  private static final class Ranges {
    long[] bounds = {};

    long getEndOffset() {
      return bounds[bounds.length - 1];
    }

    /** Merges the closest two ranges if they are close, or if there are too many. */
    void addRange(long firstOffset, long endOffset) {
      if (bounds.length > 0 && firstOffset - getEndOffset() < MIN_GAP_OFFSETS) {
        bounds[bounds.length - 1] = endOffset;
        return;
      }
      if (bounds.length < 2 * MAX_RANGES_PER_MATCH) {
        bounds = Arrays.copyOf(bounds, bounds.length + 2);
      } else {
        int closest = 2;
        for (int index = 4; index < bounds.length; index += 2) {
          closest = measureGap(index) < measureGap(closest) ? index : closest;
        }
        if (firstOffset - getEndOffset() <= measureGap(closest)) {
          bounds[bounds.length - 1] = endOffset;
          return;
        }
        System.arraycopy(bounds, closest + 1, bounds, closest - 1, bounds.length - closest - 1);
      }
      bounds[bounds.length - 2] = firstOffset;
      bounds[bounds.length - 1] = endOffset;
    }

    /** Returns whether no range is left. */
    boolean removeThrough(long offset) {
      int firstKept = 0;
      while (firstKept < bounds.length && bounds[firstKept + 1] <= offset) {
        firstKept += 2;
      }
      bounds = firstKept == 0 ? bounds : Arrays.copyOfRange(bounds, firstKept, bounds.length);
      return bounds.length == 0;
    }

    private long measureGap(int index) {
      return bounds[index] - bounds[index - 1];
    }
  }

  /** Both maps have the same content, by the NFC of the match. */
  private final NavigableMap<String, Ranges> rangesByMatch = new TreeMap<>();

  private final Map<String, Ranges> hashedRanges = new HashMap<>();

  /** Earlier records have expired, or were scored before the index existed. */
  private long indexedFromOffset;

  /**
   * Loads the result of {@link #captureRanges}, or starts at {@code scoredCount} if that is empty.
   */
  synchronized void restore(byte[] encoded, long scoredCount) {
    if (encoded.length == 0) {
      indexedFromOffset = scoredCount;
      return;
    }
    BinaryReader reader = new BinaryReader(encoded);
    indexedFromOffset = reader.readLong();
    for (int matchCount = reader.readInt(); matchCount > 0; matchCount--) {
      Ranges ranges = openRanges(reader.readString());
      for (int rangeCount = reader.readInt(); rangeCount > 0; rangeCount--) {
        ranges.addRange(reader.readLong(), reader.readLong());
      }
    }
  }

  /** Copies the ranges. The supplier encodes them, on any thread. */
  synchronized Supplier<byte[]> captureRanges() {
    long capturedOffset = indexedFromOffset;
    List<Map.Entry<String, long[]>> captured = new ArrayList<>(rangesByMatch.size());
    rangesByMatch.forEach((match, ranges) -> captured.add(Map.entry(match, ranges.bounds.clone())));
    return () -> {
      BinaryWriter writer = new BinaryWriter(1024);
      writer.writeLong(capturedOffset);
      writer.writeList(
          captured,
          (match, target) -> {
            target.writeString(match.getKey());
            target.writeInt(match.getValue().length / 2);
            Arrays.stream(match.getValue()).forEach(target::writeLong);
          });
      return writer.toByteArray();
    };
  }

  /** Records that a run of scores includes {@code match}. Call it before the run is readable. */
  synchronized void addRun(String match, long firstOffset, long endOffset) {
    Ranges ranges = hashedRanges.get(match);
    (ranges == null ? openRanges(Identifiers.normalize(match)) : ranges)
        .addRange(firstOffset, endOffset);
  }

  synchronized void expireRanges(long earliestOffset) {
    if (earliestOffset > indexedFromOffset) {
      indexedFromOffset = earliestOffset;
      if (hashedRanges.values().removeIf(ranges -> ranges.removeThrough(earliestOffset))) {
        rangesByMatch.values().removeIf(ranges -> ranges.bounds.length == 0);
      }
    }
  }

  /** Beyond {@code maxCount} matches, forgets the older half. Readers then scan their records. */
  synchronized void limitMatches(int maxCount) {
    if (rangesByMatch.size() > maxCount) {
      long[] endOffsets =
          rangesByMatch.values().stream().mapToLong(Ranges::getEndOffset).sorted().toArray();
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
    long[] bounds = hashedRanges.getOrDefault(Identifiers.normalize(match), new Ranges()).bounds;
    for (int index = 0; index < bounds.length; index += 2) {
      gaps.add(new OffsetGap(offset, Math.min(scoredCount, bounds[index])));
      offset = bounds[index + 1];
    }
    gaps.add(new OffsetGap(offset, scoredCount));
    gaps.removeIf(gap -> gap.firstOffset() >= gap.endOffset());
    return gaps;
  }

  private Ranges openRanges(String normalizedMatch) {
    Ranges ranges = hashedRanges.computeIfAbsent(normalizedMatch, unused -> new Ranges());
    rangesByMatch.put(normalizedMatch, ranges);
    return ranges;
  }
}
