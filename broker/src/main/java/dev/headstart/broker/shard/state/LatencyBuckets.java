package dev.headstart.broker.shard.state;

import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.history.LatencyPage;
import dev.headstart.core.io.CorruptDataException;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The latencies of one match's messages in one second, rounded up: to 10 ms up to 200 ms, to 100 ms
 * up to 5 s, and to 1 s up to a minute. Not thread-safe.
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
  static final int ERROR_INDEX = LIMITS_MS.length;

  private final int[] counts = new int[ERROR_INDEX + 1];

  static int findIndex(long latencyMs) {
    int result =
        Arrays.binarySearch(LIMITS_MS, (int) Math.min(latencyMs, LIMITS_MS[ERROR_INDEX - 1]));
    return result < 0 ? -result - 1 : result;
  }

  static LatencyBuckets readFrom(BinaryReader reader) {
    LatencyBuckets buckets = new LatencyBuckets();
    for (int usedCount = reader.readInt(); usedCount > 0; usedCount--) {
      int index = reader.readByte();
      if (index > ERROR_INDEX) {
        throw new CorruptDataException("latency bucket index " + index + " exceeds " + ERROR_INDEX);
      }
      buckets.counts[index] = reader.readInt();
    }
    return buckets;
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(
        streamUsedIndexes().toList(),
        (index, target) -> {
          target.writeByte(index);
          target.writeInt(counts[index]);
        });
  }

  void addMessage(int index) {
    counts[index]++;
  }

  LatencyPage.Row toRow(long second, String match) {
    return new LatencyPage.Row(
        second,
        match,
        Arrays.stream(counts).asLongStream().sum(),
        streamUsedIndexes()
            .filter(index -> index != ERROR_INDEX)
            .collect(Collectors.toMap(index -> LIMITS_MS[index], index -> counts[index])));
  }

  private Stream<Integer> streamUsedIndexes() {
    return IntStream.range(0, counts.length).filter(index -> counts[index] > 0).boxed();
  }
}
