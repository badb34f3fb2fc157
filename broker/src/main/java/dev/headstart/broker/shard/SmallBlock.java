package dev.headstart.broker.shard;

import dev.headstart.core.message.MessageBlockWriter;

/**
 * Like a {@link ShardBlock}, but not compressed yet, so that it can share a chunk and a command
 * with the blocks of other batches. {@code messages} may be empty, and must not be modified.
 */
public record SmallBlock(int shard, MessageBlockWriter messages, long arrivalNs, long attemptNs) {
  /** The largest batch that is worth combining, in a block's encoding. */
  public static final int MAX_BATCH_BYTES = 16 << 10;

  public ShardBlock compressBlock() {
    ShardBlock block = ShardBlock.encode(shard, messages);
    return new ShardBlock(shard, block.chunks(), block.keys(), arrivalNs, attemptNs);
  }
}
