package dev.headstart.core.record;

/**
 * The offsets with {@code offset / size % count == index}. Stripes let several connections share a
 * shard whose output is more than one can carry.
 */
public record OffsetStripe(int index, int count, int size) {
  public static final int DEFAULT_SIZE = 1024;
  public static final int MAX_SIZE = 1 << 20;
  public static final int MAX_COUNT = 64;
  public static final OffsetStripe WHOLE_SHARD = new OffsetStripe(0, 1, DEFAULT_SIZE);

  public OffsetStripe {
    if (index < 0 || index >= count || count > MAX_COUNT) {
      throw new IllegalArgumentException(
          "a stripe needs INDEX/COUNT with 0 <= INDEX < COUNT <= %d, found %d/%d"
              .formatted(MAX_COUNT, index, count));
    }
    if (size < 1 || size > MAX_SIZE) {
      throw new IllegalArgumentException(
          "stripe_size must be between 1 and " + MAX_SIZE + ", found " + size);
    }
  }

  /** Returns the first offset of this stripe that is at least {@code offset}. */
  public long findNextOffset(long offset) {
    long block = offset / size;
    int skippedBlockCount = Math.floorMod(index - block, count);
    return skippedBlockCount == 0 ? offset : (block + skippedBlockCount) * size;
  }

  /** Returns the first offset after {@link #findNextOffset} that is in another stripe. */
  public long findBlockEnd(long offset) {
    return count == 1 ? Long.MAX_VALUE : (findNextOffset(offset) / size + 1) * size;
  }
}
