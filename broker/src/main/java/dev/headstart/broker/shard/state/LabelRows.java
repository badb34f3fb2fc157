package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.SeriesTotals;
import dev.headstart.core.codec.BinaryWriter;
import java.util.Arrays;

/**
 * The totals of each pair of a match and a label in one second, with no object per row. Used by the
 * apply thread only.
 */
final class LabelRows {
  static final int NO_ROW = -1;

  private static final int KIND_COUNT = SeriesTotals.KIND_COUNT;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Linear probing. A slot holds the row + 1, or 0. */
  private int[] slots = new int[64];

  private long[] keys = {};
  private int[] nextRows = {};
  private int[] counts = {};
  private double[] scoreSums = {};
  private int rowCount;

  /** Returns {@link #NO_ROW} if the pair has none. */
  int findRow(int matchId, int labelId) {
    return slots[findSlot(createKey(matchId, labelId))] - 1;
  }

  /** Adds the row of a new pair, which follows the match's {@code previousRow}, if there is one. */
  int addRow(int matchId, int labelId, int previousRow) {
    if (rowCount == keys.length) {
      growArrays();
    }
    int row = rowCount++;
    keys[row] = createKey(matchId, labelId);
    slots[findSlot(keys[row])] = row + 1;
    nextRows[row] = NO_ROW;
    if (previousRow != NO_ROW) {
      nextRows[previousRow] = row;
    }
    return row;
  }

  /** {@code kind} is that of {@link SeriesTotals#classifyScore}. */
  void addScore(int row, int kind, double score) {
    counts[KIND_COUNT * row + kind]++;
    scoreSums[row] += score;
  }

  void setTotals(int row, SeriesTotals totals) {
    totals.copyCounts(counts, KIND_COUNT * row);
    scoreSums[row] = totals.getScoreSum();
  }

  int getLabelId(int row) {
    return (int) keys[row];
  }

  /** Returns the match's next row, or {@link #NO_ROW}. */
  int getNextRow(int row) {
    return nextRows[row];
  }

  void writeTotals(int row, BinaryWriter writer) {
    SeriesSection.writeCompactTotals(counts, KIND_COUNT * row, scoreSums[row], writer);
  }

  private static long createKey(int matchId, int labelId) {
    return (long) matchId << Integer.SIZE | labelId;
  }

  private int findSlot(long key) {
    int mask = slots.length - 1;
    int slot = (int) ((key * HASH_MULTIPLIER) >>> Long.numberOfLeadingZeros(mask));
    while (slots[slot] != 0 && keys[slots[slot] - 1] != key) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void growArrays() {
    int capacity = Math.max(16, 2 * rowCount);
    keys = Arrays.copyOf(keys, capacity);
    nextRows = Arrays.copyOf(nextRows, capacity);
    counts = Arrays.copyOf(counts, KIND_COUNT * capacity);
    scoreSums = Arrays.copyOf(scoreSums, capacity);
    slots = new int[4 * capacity];
    for (int row = 0; row < rowCount; row++) {
      slots[findSlot(keys[row])] = row + 1;
    }
  }
}
