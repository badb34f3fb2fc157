package dev.headstart.broker.shard.state;

import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.history.LatencyPage;
import dev.headstart.core.history.LatencyStage;
import dev.headstart.core.io.CorruptDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latencies of the messages that one match received in one second, rounded up: to 10 ms up to
 * 200 ms, to 100 ms up to 5 s, and to 1 s up to a minute. Not thread-safe.
 *
 * <p>The encoding of releases before 0.5 has no stages. It is still written for their entries, so
 * that replicas which replay those write equal files.
 */
final class LatencyBuckets {
  private static final int[] LIMITS_MS =
      Stream.of(
              IntStream.rangeClosed(0, 20).map(index -> 10 * index),
              IntStream.rangeClosed(3, 50).map(index -> 100 * index),
              IntStream.rangeClosed(6, 61).map(index -> 1000 * index))
          .flatMapToInt(limits -> limits)
          .toArray();

  /** The bucket of the messages without a score. */
  private static final int ERROR_INDEX = LIMITS_MS.length;

  private static final List<LatencyStage> STAGES = List.of(LatencyStage.values());
  private static final int NO_STAGE = STAGES.size();

  /** A key is the bucket's index, the stage and the retry flag, and then the biased second. */
  private static final int SECOND_BITS = 52;

  private static final int INDEX_SHIFT = SECOND_BITS + 4;
  private static final long SECOND_BIAS = 1L << (SECOND_BITS - 1);

  private record Key(int index, int stageIndex, boolean isRetried, long offeredSecond) {
    Key {
      if (index > ERROR_INDEX || stageIndex > NO_STAGE) {
        throw new CorruptDataException(
            "a latency bucket has index " + index + " and stage " + stageIndex);
      }
    }

    static Key unpack(long bits) {
      return new Key(
          (int) (bits >>> INDEX_SHIFT),
          (int) (bits >>> (SECOND_BITS + 1)) & 7,
          ((bits >>> SECOND_BITS) & 1) != 0,
          (bits & (2 * SECOND_BIAS - 1)) - SECOND_BIAS);
    }

    long pack() {
      return (long) index << INDEX_SHIFT
          | (long) getStageCode() << SECOND_BITS
          | ((offeredSecond + SECOND_BIAS) & (2 * SECOND_BIAS - 1));
    }

    int getStageCode() {
      return 2 * stageIndex + (isRetried ? 1 : 0);
    }
  }

  /** Ascending. */
  private long[] packedKeys = new long[4];

  private int[] counts = new int[4];
  private int size;
  private long[] stageSumsMs = new long[STAGES.size()];

  /** Consecutive messages share a timing, so most need no search. */
  private int lastPosition;

  /** Returns the key of the bucket of a scored message, for {@link MessageTiming#bucketKey}. */
  static long computeKey(
      long offeredSecond, boolean isRetried, long latencyMs, long @Nullable [] stageMs) {
    int index = findIndex(latencyMs);
    return stageMs == null
        ? new Key(index, NO_STAGE, false, 0).pack()
        : new Key(index, findLongestStage(stageMs).index, isRetried, offeredSecond).pack();
  }

  static LatencyBuckets readLegacy(BinaryReader reader) {
    LatencyBuckets buckets = new LatencyBuckets();
    for (int keyCount = reader.readInt(); keyCount > 0; keyCount--) {
      buckets.addCount(new Key(reader.readByte(), NO_STAGE, false, 0).pack(), reader.readInt());
    }
    return buckets;
  }

  void writeLegacy(BinaryWriter writer) {
    writer.writeInt(size);
    for (int position = 0; position < size; position++) {
      writer.writeByte(Key.unpack(packedKeys[position]).index);
      writer.writeInt(counts[position]);
    }
  }

  static LatencyBuckets readCompact(long second, BinaryReader reader) {
    LatencyBuckets buckets = new LatencyBuckets();
    for (int keyCount = reader.readVarint(Integer.MAX_VALUE); keyCount > 0; keyCount--) {
      int index = reader.readByte();
      int stageCode = reader.readByte();
      Key key = new Key(index, stageCode / 2, stageCode % 2 != 0, second - reader.readVarint());
      buckets.addCount(key.pack(), reader.readVarint(Integer.MAX_VALUE));
    }
    Arrays.setAll(buckets.stageSumsMs, index -> reader.readVarint());
    return buckets;
  }

  void writeCompact(long second, BinaryWriter writer) {
    writer.writeVarint(size);
    for (int position = 0; position < size; position++) {
      Key key = Key.unpack(packedKeys[position]);
      writer.writeByte(key.index);
      writer.writeByte(key.getStageCode());
      writer.writeVarint(second - key.offeredSecond);
      writer.writeVarint(counts[position]);
    }
    for (long sumMs : stageSumsMs) {
      writer.writeVarint(sumMs);
    }
  }

  LatencyBuckets copy() {
    LatencyBuckets copy = new LatencyBuckets();
    copy.packedKeys = packedKeys.clone();
    copy.counts = counts.clone();
    copy.size = size;
    copy.stageSumsMs = stageSumsMs.clone();
    return copy;
  }

  void addError(MessageTiming timing) {
    long otherBits = timing.bucketKey() & ((1L << INDEX_SHIFT) - 1);
    addCount((long) ERROR_INDEX << INDEX_SHIFT | otherBits, 1);
  }

  void addMessages(MessageTiming timing, int count) {
    addCount(timing.bucketKey(), count);
    long[] stageMs = timing.stageMs();
    for (int index = 0; stageMs != null && index < stageMs.length; index++) {
      stageSumsMs[index] += count * stageMs[index];
    }
  }

  void addBuckets(LatencyBuckets other) {
    for (int position = 0; position < other.size; position++) {
      addCount(other.packedKeys[position], other.counts[position]);
    }
    Arrays.setAll(stageSumsMs, index -> stageSumsMs[index] + other.stageSumsMs[index]);
  }

  LatencyPage.Row toRow(long second, String match) {
    Map<Integer, Integer> countsByLatencyMs = new TreeMap<>();
    List<LatencyPage.Cohort> cohorts = new ArrayList<>();
    for (int position = 0; position < size; position++) {
      Key key = Key.unpack(packedKeys[position]);
      int latencyMs = key.index == ERROR_INDEX ? -1 : LIMITS_MS[key.index];
      if (latencyMs >= 0) {
        countsByLatencyMs.merge(latencyMs, counts[position], Integer::sum);
      }
      if (key.stageIndex != NO_STAGE) {
        cohorts.add(
            new LatencyPage.Cohort(
                key.offeredSecond,
                key.isRetried,
                latencyMs,
                STAGES.get(key.stageIndex),
                counts[position]));
      }
    }
    return new LatencyPage.Row(
        second,
        match,
        Arrays.stream(counts, 0, size).asLongStream().sum(),
        countsByLatencyMs,
        cohorts,
        cohorts.isEmpty() ? List.of() : Arrays.stream(stageSumsMs).boxed().toList());
  }

  private void addCount(long packedKey, int count) {
    if (size == 0 || packedKeys[lastPosition] != packedKey) {
      lastPosition = openBucket(packedKey);
    }
    counts[lastPosition] += count;
  }

  private int openBucket(long packedKey) {
    int result = Arrays.binarySearch(packedKeys, 0, size, packedKey);
    if (result >= 0) {
      return result;
    }
    if (size == counts.length) {
      packedKeys = Arrays.copyOf(packedKeys, 2 * size);
      counts = Arrays.copyOf(counts, 2 * size);
    }
    int position = -result - 1;
    System.arraycopy(packedKeys, position, packedKeys, position + 1, size - position);
    System.arraycopy(counts, position, counts, position + 1, size - position);
    packedKeys[position] = packedKey;
    counts[position] = 0;
    size++;
    return position;
  }

  static LatencyStage findLongestStage(long[] stageMs) {
    int longestIndex = 0;
    for (int stageIndex = 1; stageIndex < stageMs.length; stageIndex++) {
      longestIndex = stageMs[stageIndex] > stageMs[longestIndex] ? stageIndex : longestIndex;
    }
    return STAGES.get(longestIndex);
  }

  static int roundLatency(long latencyMs) {
    return LIMITS_MS[findIndex(latencyMs)];
  }

  private static int findIndex(long latencyMs) {
    int result =
        Arrays.binarySearch(LIMITS_MS, (int) Math.min(latencyMs, LIMITS_MS[ERROR_INDEX - 1]));
    return result < 0 ? -result - 1 : result;
  }
}
