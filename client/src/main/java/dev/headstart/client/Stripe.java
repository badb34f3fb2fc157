package dev.headstart.client;

/**
 * One of {@code count} interleaved parts of a shard's output, in blocks of 1,024 offsets. Stripes
 * let several connections share a shard that is too fast for one.
 */
public record Stripe(int index, int count) {
  public static final int BLOCK_SIZE = 1024;
  public static final int MAX_COUNT = 16;
  public static final Stripe WHOLE_SHARD = new Stripe(0, 1);

  public Stripe {
    if (index < 0 || index >= count || count > MAX_COUNT) {
      throw new IllegalArgumentException(
          "a stripe needs 0 <= index < count <= " + MAX_COUNT + ", found " + index + "/" + count);
    }
  }

  /** Returns the first offset of this stripe that is at least {@code offset}. */
  long findNextOffset(long offset) {
    long block = offset / BLOCK_SIZE;
    int skippedBlockCount = Math.floorMod(index - block, count);
    return skippedBlockCount == 0 ? offset : (block + skippedBlockCount) * BLOCK_SIZE;
  }
}
