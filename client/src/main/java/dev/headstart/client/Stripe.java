package dev.headstart.client;

import dev.headstart.core.record.OffsetStripe;

/**
 * One of {@code count} interleaved parts of a shard's output, in blocks of {@code size} offsets.
 * Stripes let several connections share a shard that is too fast for one; {@link ParallelConsumer}
 * reads all of them.
 */
public record Stripe(int index, int count, int size) {
  public static final int BLOCK_SIZE = OffsetStripe.DEFAULT_SIZE;
  public static final int MAX_COUNT = OffsetStripe.MAX_COUNT;
  public static final Stripe WHOLE_SHARD = new Stripe(0, 1);

  public Stripe {
    var unused = new OffsetStripe(index, count, size);
  }

  /** Creates a stripe with blocks of {@link #BLOCK_SIZE} offsets. */
  public Stripe(int index, int count) {
    this(index, count, BLOCK_SIZE);
  }

  OffsetStripe toOffsets() {
    return new OffsetStripe(index, count, size);
  }
}
