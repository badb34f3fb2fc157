package dev.headstart.broker.shard.state;

import static java.util.Objects.requireNonNull;

import dev.headstart.broker.shard.KeySummary;
import dev.headstart.broker.shard.MessageKey;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.message.Identifiers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The sequence and running score of each key. The apply thread writes; any thread reads. */
public final class KeyTable {
  /** In order of {@code clockMs} and {@code endOffset}, oldest first. */
  private final Map<MessageKey, Row> rows = new LinkedHashMap<>();

  /** By the NFC of the match, because release 0.1 stored other forms. */
  private final Map<String, Set<MessageKey>> keysByMatch = new HashMap<>();

  /**
   * A key after the latest run of scores that included it.
   *
   * @param score NaN until a message of the key has a score
   * @param endOffset the offset after that run
   * @param clockMs the log clock of that run
   */
  record Row(MessageKey key, long sequence, double score, long endOffset, long clockMs) {
    static Row readFrom(BinaryReader reader) {
      return new Row(
          MessageKey.wrap(reader.readBytes()),
          reader.readLong(),
          reader.readDouble(),
          reader.readLong(),
          reader.readLong());
    }

    void writeTo(BinaryWriter writer) {
      writer.writeBytes(key.toByteArray());
      writer.writeLong(sequence);
      writer.writeDouble(score);
      writer.writeLong(endOffset);
      writer.writeLong(clockMs);
    }
  }

  public synchronized boolean hasKey(MessageKey key) {
    return rows.containsKey(key);
  }

  public synchronized int countKeys(String match) {
    return keysByMatch.getOrDefault(match, Set.of()).size();
  }

  public synchronized int getKeyCount() {
    return rows.size();
  }

  public synchronized List<String> listMatches() {
    return List.copyOf(keysByMatch.keySet());
  }

  public synchronized int getMatchCount() {
    return keysByMatch.size();
  }

  public List<KeySummary> summarizeMatch(String match) {
    List<Row> matchRows;
    synchronized (this) {
      matchRows =
          keysByMatch.getOrDefault(match, Set.of()).stream()
              .map(key -> requireNonNull(rows.get(key)))
              .toList();
    }
    return matchRows.stream()
        .map(
            row ->
                KeySummary.of(
                    row.key(), row.sequence(), Double.isNaN(row.score()) ? null : row.score()))
        .toList();
  }

  synchronized @Nullable Row findRow(MessageKey key) {
    return rows.get(key);
  }

  synchronized void putRow(Row row) {
    if (rows.remove(row.key()) == null) {
      keysByMatch
          .computeIfAbsent(Identifiers.normalize(row.key().getMatch()), match -> new HashSet<>())
          .add(row.key());
    }
    rows.put(row.key(), row);
  }

  /** Removes the keys that have been idle since {@code clockMs} and have no readable record. */
  synchronized void expireRows(long clockMs, long earliestOffset) {
    for (Iterator<Row> iterator = rows.values().iterator(); iterator.hasNext(); ) {
      Row row = iterator.next();
      if (row.clockMs() > clockMs || row.endOffset() > earliestOffset) {
        return;
      }
      iterator.remove();
      String match = Identifiers.normalize(row.key().getMatch());
      Set<MessageKey> matchKeys = requireNonNull(keysByMatch.get(match));
      matchKeys.remove(row.key());
      if (matchKeys.isEmpty()) {
        keysByMatch.remove(match);
      }
    }
  }

  synchronized List<Row> copyRows() {
    return new ArrayList<>(rows.values());
  }
}
