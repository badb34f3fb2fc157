package dev.headstart.broker.shard.scoring;

import dev.headstart.core.config.ClusterConfig;

/** Divides a shard's offsets into blocks, which belong to one stripe per replica in turn. */
final class Stripes {
  static final int COUNT = ClusterConfig.REPLICA_COUNT;
  static final int BLOCK_SIZE = 4096;

  /** In place of a stripe's first offset: the stripe is not assigned to this replica. */
  static final long UNASSIGNED = -1;

  private Stripes() {}

  static int getStripe(long offset) {
    return (int) (offset / BLOCK_SIZE % COUNT);
  }

  static long getBlockEnd(long offset) {
    return (offset / BLOCK_SIZE + 1) * BLOCK_SIZE;
  }

  /** Returns the lowest offset of {@code stripe} that is at least {@code offset}. */
  static long findNextOffset(int stripe, long offset) {
    int blockDistance = Math.floorMod(stripe - getStripe(offset), COUNT);
    return blockDistance == 0 ? offset : (offset / BLOCK_SIZE + blockDistance) * BLOCK_SIZE;
  }
}
