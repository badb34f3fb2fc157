package dev.headstart.broker.shard.state;

import static java.util.Objects.requireNonNull;

import dev.headstart.broker.shard.ByteStringTable;
import dev.headstart.broker.shard.KeySummary;
import dev.headstart.broker.shard.MessageKey;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.record.ScoreRun;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The sequence and running score of each key, in arrays that are indexed by the key's id. The apply
 * thread writes; any thread may call the public methods. The dictionary's monitor guards both.
 */
public final class KeyTable {
  private static final int NO_ID = ByteStringTable.NO_ID;

  // The fields of a row in `values`. A key without a row has the sequence 0.
  private static final int SEQUENCE = 0;
  private static final int SCORE_BITS = 1;
  private static final int END_OFFSET = 2;
  private static final int CLOCK_MS = 3;
  private static final int FIELD_COUNT = 4;

  private final KeyDictionary dictionary = new KeyDictionary();
  private long[] values = new long[0];

  /** The rows in order of {@code clockMs} and {@code endOffset}. */
  private final IdLists ageOrder = new IdLists();

  private final IdLists.Head rows = new IdLists.Head();
  private final IdLists matchOrder = new IdLists();

  /** By the NFC of the match. */
  private final Map<String, IdLists.Head> rowsByMatch = new HashMap<>();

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

  public boolean hasKey(MessageKey key) {
    synchronized (dictionary) {
      int id = dictionary.findId(key);
      return id != NO_ID && hasRow(id);
    }
  }

  public int countKeys(String match) {
    synchronized (dictionary) {
      IdLists.Head matchRows = rowsByMatch.get(match);
      return matchRows == null ? 0 : matchRows.getSize();
    }
  }

  public int getKeyCount() {
    synchronized (dictionary) {
      return rows.getSize();
    }
  }

  public List<String> listMatches() {
    synchronized (dictionary) {
      return List.copyOf(rowsByMatch.keySet());
    }
  }

  public int getMatchCount() {
    synchronized (dictionary) {
      return rowsByMatch.size();
    }
  }

  public List<KeySummary> summarizeMatch(String match) {
    List<Row> matchRows = new ArrayList<>();
    synchronized (dictionary) {
      IdLists.Head head = rowsByMatch.getOrDefault(match, new IdLists.Head());
      for (int id = head.getFirstId(); id != NO_ID; id = matchOrder.getNextId(id)) {
        matchRows.add(createRow(id, dictionary.getKeys(), values));
      }
    }
    return matchRows.stream()
        .map(
            row ->
                KeySummary.of(
                    row.key(), row.sequence(), Double.isNaN(row.score()) ? null : row.score()))
        .toList();
  }

  KeyDictionary getDictionary() {
    return dictionary;
  }

  long getSequence(int id) {
    return hasRow(id) ? values[FIELD_COUNT * id + SEQUENCE] : 0;
  }

  double getScore(int id) {
    return hasRow(id) ? Double.longBitsToDouble(values[FIELD_COUNT * id + SCORE_BITS]) : Double.NaN;
  }

  /**
   * Stores the state that {@code run} has for each of the first {@code count} ids, which the caller
   * has retained for this table.
   */
  void putRows(int[] ids, int count, ScoreRun run, long endOffset, long clockMs) {
    synchronized (dictionary) {
      for (int index = 0; index < count; index++) {
        putRow(ids[index], run.getKeySequence(index), run.getKeyScore(index), endOffset, clockMs);
      }
    }
  }

  /** Removes the keys that have been idle since {@code clockMs} and have no readable record. */
  void expireRows(long clockMs, long earliestOffset) {
    for (int id = rows.getFirstId();
        id != NO_ID
            && values[FIELD_COUNT * id + CLOCK_MS] <= clockMs
            && values[FIELD_COUNT * id + END_OFFSET] <= earliestOffset;
        id = rows.getFirstId()) {
      removeRow(id);
    }
  }

  /** Copies only the arrays. {@code capturedKeys} are those of the dictionary. */
  void captureState(Checkpoint.Builder checkpoint, ByteStringTable capturedKeys) {
    long[] capturedValues = values.clone();
    IdLists capturedOrder = ageOrder.copy();
    int firstId = rows.getFirstId();
    int rowCount = rows.getSize();
    checkpoint.addDeferredSection(
        CheckpointSection.KEYS,
        writer -> {
          writer.writeInt(rowCount);
          for (int id = firstId; id != NO_ID; id = capturedOrder.getNextId(id)) {
            createRow(id, capturedKeys, capturedValues).writeTo(writer);
          }
        });
  }

  /** No other thread may have this table yet. */
  void restoreState(Checkpoint checkpoint) {
    checkpoint.readSection(
        CheckpointSection.KEYS,
        reader -> {
          for (int count = reader.readInt(); count > 0; count--) {
            Row row = Row.readFrom(reader);
            int id = dictionary.resolveKey(row.key());
            dictionary.retainKey(id, KeyDictionary.Holder.KEY_TABLE);
            putRow(id, row.sequence(), row.score(), row.endOffset(), row.clockMs());
          }
        });
  }

  private boolean hasRow(int id) {
    return FIELD_COUNT * id < values.length && values[FIELD_COUNT * id + SEQUENCE] != 0;
  }

  private void putRow(int id, long sequence, double score, long endOffset, long clockMs) {
    if (hasRow(id)) {
      ageOrder.removeId(rows, id);
    } else {
      if (FIELD_COUNT * id >= values.length) {
        values = Arrays.copyOf(values, FIELD_COUNT * (id + id / 4 + 16));
      }
      matchOrder.appendId(
          rowsByMatch.computeIfAbsent(getMatch(id), match -> new IdLists.Head()), id);
    }
    ageOrder.appendId(rows, id);
    values[FIELD_COUNT * id + SEQUENCE] = sequence;
    values[FIELD_COUNT * id + SCORE_BITS] = Double.doubleToRawLongBits(score);
    values[FIELD_COUNT * id + END_OFFSET] = endOffset;
    values[FIELD_COUNT * id + CLOCK_MS] = clockMs;
  }

  private void removeRow(int id) {
    synchronized (dictionary) {
      IdLists.Head matchRows = requireNonNull(rowsByMatch.get(getMatch(id)));
      matchOrder.removeId(matchRows, id);
      if (matchRows.getSize() == 0) {
        rowsByMatch.remove(getMatch(id));
      }
      ageOrder.removeId(rows, id);
      values[FIELD_COUNT * id + SEQUENCE] = 0;
      dictionary.releaseKey(id, KeyDictionary.Holder.KEY_TABLE);
    }
  }

  private String getMatch(int id) {
    return dictionary.getMatch(dictionary.getMatchId(id)).normalizedName();
  }

  private static Row createRow(int id, ByteStringTable keys, long[] values) {
    return new Row(
        MessageKey.wrap(keys.copyString(id)),
        values[FIELD_COUNT * id + SEQUENCE],
        Double.longBitsToDouble(values[FIELD_COUNT * id + SCORE_BITS]),
        values[FIELD_COUNT * id + END_OFFSET],
        values[FIELD_COUNT * id + CLOCK_MS]);
  }
}
