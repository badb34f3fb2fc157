package dev.headstart.broker.shard;

import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.record.ScoreCodes;

/** The sums behind one row of a series. Not thread-safe. */
public final class SeriesTotals {
  /** A float, so that the score that a record prints as 0.1 is not above it. */
  private static final float NEUTRAL_LIMIT = 0.1f;

  // The kinds of score. Series records store these numbers.
  private static final int NEUTRAL = 0;
  private static final int POSITIVE = 1;
  private static final int NEGATIVE = 2;
  public static final int ERROR = 3;
  private static final int UNREADABLE = 4;
  public static final int KIND_COUNT = 5;

  private long count;
  private long positiveCount;
  private long negativeCount;
  private double scoreSum;
  private long errorCount;
  private long unreadableCount;

  public static SeriesTotals readFrom(
      BinaryReader reader, boolean hasErrors, boolean hasUnreadable) {
    SeriesTotals totals = new SeriesTotals();
    totals.count = reader.readInt();
    totals.positiveCount = reader.readInt();
    totals.negativeCount = reader.readInt();
    totals.scoreSum = reader.readDouble();
    totals.errorCount = hasErrors ? reader.readInt() : 0;
    totals.unreadableCount = hasUnreadable ? reader.readInt() : 0;
    return totals;
  }

  /**
   * Writes the totals of one second, whose counts fit in 32 bits. The counts of errors and of
   * unreadable texts are omitted if they are 0.
   */
  public void writeTo(BinaryWriter writer) {
    writer.writeInt(Math.toIntExact(count));
    writer.writeInt(Math.toIntExact(positiveCount));
    writer.writeInt(Math.toIntExact(negativeCount));
    writer.writeDouble(scoreSum);
    if (errorCount > 0) {
      writer.writeInt(Math.toIntExact(errorCount));
    }
    if (unreadableCount > 0) {
      writer.writeInt(Math.toIntExact(unreadableCount));
    }
  }

  /**
   * Returns the kind of {@code score}, which is an index into the counts of {@link #fromCounts}.
   */
  public static int classifyScore(float score) {
    if (Float.isNaN(score)) {
      return ERROR;
    }
    // A branch on the sign of a score would be unpredictable.
    int isPositive = Float.floatToRawIntBits(NEUTRAL_LIMIT - score) >>> (Integer.SIZE - 1);
    int isNegative = Float.floatToRawIntBits(NEUTRAL_LIMIT + score) >>> (Integer.SIZE - 1);
    return ScoreCodes.isUnreadable(score)
        ? UNREADABLE
        : isPositive * POSITIVE + isNegative * NEGATIVE;
  }

  /** From {@code start} on, {@code counts} has the count of each kind of score. */
  public static SeriesTotals fromCounts(int[] counts, int start, double scoreSum) {
    SeriesTotals totals = new SeriesTotals();
    totals.positiveCount = counts[start + POSITIVE];
    totals.negativeCount = counts[start + NEGATIVE];
    totals.count = counts[start + NEUTRAL] + totals.positiveCount + totals.negativeCount;
    totals.errorCount = counts[start + ERROR];
    totals.unreadableCount = counts[start + UNREADABLE];
    totals.scoreSum = scoreSum;
    return totals;
  }

  /** Reverses {@link #fromCounts}. */
  public void copyCounts(int[] counts, int start) {
    counts[start + NEUTRAL] = Math.toIntExact(count - positiveCount - negativeCount);
    counts[start + POSITIVE] = Math.toIntExact(positiveCount);
    counts[start + NEGATIVE] = Math.toIntExact(negativeCount);
    counts[start + ERROR] = Math.toIntExact(errorCount);
    counts[start + UNREADABLE] = Math.toIntExact(unreadableCount);
  }

  public double getScoreSum() {
    return scoreSum;
  }

  public void addTotals(SeriesTotals other) {
    errorCount += other.errorCount;
    unreadableCount += other.unreadableCount;
    count += other.count;
    positiveCount += other.positiveCount;
    negativeCount += other.negativeCount;
    scoreSum += other.scoreSum;
  }

  /** Removes {@code part}, which these totals must include. */
  public void subtractTotals(SeriesTotals part) {
    errorCount -= part.errorCount;
    unreadableCount -= part.unreadableCount;
    count -= part.count;
    positiveCount -= part.positiveCount;
    negativeCount -= part.negativeCount;
    scoreSum =
        count == 0
            ? 0
            : Math.max((double) -count, Math.min((double) count, scoreSum - part.scoreSum));
  }

  public long getCount() {
    return count;
  }

  public long getPositiveCount() {
    return positiveCount;
  }

  public long getNegativeCount() {
    return negativeCount;
  }

  public long getErrorCount() {
    return errorCount;
  }

  public long getUnreadableCount() {
    return unreadableCount;
  }

  public boolean isEmpty() {
    return count + errorCount + unreadableCount == 0;
  }

  /** Returns NaN if {@link #getCount} is 0. */
  public double getMeanScore() {
    return scoreSum / count;
  }
}
