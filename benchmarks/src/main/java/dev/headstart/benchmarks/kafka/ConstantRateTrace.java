package dev.headstart.benchmarks.kafka;

import dev.headstart.core.message.ShardHash;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.TraceWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Traces with one line per message over three matches. The keys are selected so that every Kafka
 * partition owns equally many, which removes hash skew from the comparison.
 */
final class ConstantRateTrace {
  static final int KEYS_PER_PARTITION = 100;

  /** No message is due in the first second, in which a replayer fills its look-ahead buffer. */
  static final int START_S = 1;

  private record Key(String match, String player) {}

  private final List<Key> keys = new ArrayList<>();
  private final long seed;

  ConstantRateTrace(int partitionCount, long seed) {
    this.seed = seed;
    int[] keyCounts = new int[partitionCount];
    for (int index = 0; keys.size() < partitionCount * KEYS_PER_PARTITION; index++) {
      Key key = new Key("m" + (index % 3 + 1), "p" + index / 3);
      if (keyCounts[ShardHash.getShard(key.match(), key.player(), partitionCount)]++
          < KEYS_PER_PARTITION) {
        keys.add(key);
      }
    }
  }

  /**
   * A message has the hot key with probability {@code hotShare}, and else a uniformly random key.
   */
  void writeTrace(Path file, int ratePerSecond, int durationS, double hotShare) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    try (TraceWriter writer = TraceWriter.create(file)) {
      for (long index = 0; index < (long) ratePerSecond * durationS; index++) {
        Key key = keys.get(random.nextDouble() < hotShare ? 0 : random.nextInt(keys.size()));
        writer.writeLine(
            new MessageLine(
                START_S * 1000L + index * 1000 / ratePerSecond, key.match(), key.player(), "", 1));
      }
    }
  }
}
