package dev.headstart.system.fault;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** The sums of the raw records, against which series and latencies are checked. Thread-safe. */
final class RecordTotals {
  /** The grouping that sums all of a match's records. The others are values of the parameter by. */
  static final String BY_MATCH = "";

  static final String BY_PLAYER = "player";

  private final Map<String, Map<Key, Sums>> sumsByGrouping = new HashMap<>();

  /** {@code value} is a player or a tag's value, or "" in a sum over the whole match. */
  record Key(long startMs, String match, String value) {
    static final Comparator<Key> ORDER =
        Comparator.comparingLong(Key::startMs).thenComparing(Key::match).thenComparing(Key::value);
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
      Sums sums =
          new Sums(1, record.hasError() ? 0 : 1, score > 0.1 ? 1 : 0, score < -0.1 ? 1 : 0, score);
      BiConsumer<String, String> addSums =
          (grouping, value) ->
              getSums(grouping)
                  .merge(
                      new Key(record.receivedMs() / 1000 * 1000, record.match(), value),
                      sums,
                      Sums::addSums);
      addSums.accept(BY_MATCH, "");
      addSums.accept(BY_PLAYER, record.player());
      record.tags().forEach(tag -> addSums.accept("tag:" + tag.getKey(), tag.getValue()));
      if (!record.language().isEmpty()) {
        addSums.accept("tag:lang", record.language());
      }
    }
  }

  /** Returns the end of the last second that has a record, or 0. */
  synchronized long getEndMs() {
    return getSums(BY_MATCH).keySet().stream()
        .mapToLong(key -> key.startMs() + 1000)
        .max()
        .orElse(0);
  }

  synchronized NavigableMap<Key, Sums> sumIntervals(long intervalMs, String grouping) {
    NavigableMap<Key, Sums> rows = new TreeMap<>(Key.ORDER);
    getSums(grouping)
        .forEach(
            (key, sums) ->
                rows.merge(
                    new Key(key.startMs() / intervalMs * intervalMs, key.match(), key.value()),
                    sums,
                    Sums::addSums));
    return rows;
  }

  private Map<Key, Sums> getSums(String grouping) {
    return sumsByGrouping.computeIfAbsent(grouping, unused -> new HashMap<>());
  }
}
