package dev.headstart.workload.audit;

import org.jspecify.annotations.Nullable;

/**
 * The fields of a message id in a replay whose parts share a shard. They let the part that reads
 * the shard audit a message that another part has sent.
 *
 * @param batch ascends within a part
 * @param settledBatchCount each of the part's batches below this had its outcome before this one
 *     was sent
 * @param baseNumber a message's number in the trace, less its index in the batch
 */
record SharedId(int part, int producer, int batch, int settledBatchCount, long baseNumber) {
  private static final int RADIX = Character.MAX_RADIX;
  private static final long RUN_ID_COUNT = RADIX * RADIX * RADIX * RADIX;

  static String formatRunPrefix(long startTimeMs) {
    return Long.toString(Math.floorMod(startTimeMs / 1000, RUN_ID_COUNT), RADIX) + "_";
  }

  /** Returns null unless {@code id} has the fields between {@code start} and {@code end}. */
  static @Nullable SharedId parseFields(String id, int start, int end) {
    long[] fields = new long[5];
    try {
      for (int index = 0; index < fields.length; index++) {
        int separator = index == fields.length - 1 ? end : id.indexOf('.', start);
        fields[index] = Long.parseLong(id, start, separator, RADIX);
        start = separator + 1;
      }
    } catch (NumberFormatException | IndexOutOfBoundsException e) {
      return null;
    }
    return new SharedId(
        (int) fields[0],
        (int) fields[1],
        (int) fields[2],
        (int) (fields[2] - fields[3]),
        fields[4]);
  }

  String formatPrefix(String runPrefix) {
    return runPrefix
        + Integer.toString(part, RADIX)
        + '.'
        + Integer.toString(producer, RADIX)
        + '.'
        + Integer.toString(batch, RADIX)
        + '.'
        + Integer.toString(batch - settledBatchCount, RADIX)
        + '.'
        + Long.toString(baseNumber, RADIX)
        + ':';
  }
}
