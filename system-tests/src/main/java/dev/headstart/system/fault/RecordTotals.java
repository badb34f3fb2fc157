package dev.headstart.system.fault;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The sums of the raw records, against which series and latencies are checked. Thread-safe. */
final class RecordTotals {
  private final Map<Key, Sums> sumsByKey = new HashMap<>();

  /** {@code player} is "" in a sum over all players. */
  record Key(long startMs, String match, String player) {
    static final Comparator<Key> ORDER =
        Comparator.comparingLong(Key::startMs).thenComparing(Key::match).thenComparing(Key::player);
  }

  /** {@code count} includes the records with an error, and {@code scoredCount} does not. */
  record Sums(
      long count, long scoredCount, long positiveCount, long negativeCount, double scoreSum) {
    Sums addSums(Sums other) {
      return new Sums(
          count + other.count,
          scoredCount + other.scoredCount,
          positiveCount + other.positiveCount,
          negativeCount + other.negativeCount,
          scoreSum + other.scoreSum);
    }
  }

  synchronized void addRecord(OutputRecord record) {
    if (record.receivedMs() != OutputRecord.NO_TIME) {
      double score = record.hasError() ? 0 : record.score();
      sumsByKey.merge(
          new Key(record.receivedMs() / 1000 * 1000, record.match(), record.player()),
          new Sums(1, record.hasError() ? 0 : 1, score > 0.1 ? 1 : 0, score < -0.1 ? 1 : 0, score),
          Sums::addSums);
    }
  }

  /** Returns the end of the last second that has a record, or 0. */
  synchronized long getEndMs() {
    return sumsByKey.keySet().stream().mapToLong(key -> key.startMs() + 1000).max().orElse(0);
  }

  synchronized NavigableMap<Key, Sums> sumIntervals(long intervalMs, boolean byPlayer) {
    NavigableMap<Key, Sums> rows = new TreeMap<>(Key.ORDER);
    sumsByKey.forEach(
        (key, sums) ->
            rows.merge(
                new Key(
                    key.startMs() / intervalMs * intervalMs,
                    key.match(),
                    byPlayer ? key.player() : ""),
                sums,
                Sums::addSums));
    return rows;
  }
}
