package dev.headstart.broker.ingress;

import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.core.message.MessageBlockWriter;
import java.util.List;

/** The messages of one batch that belong to one shard, in order. There is at least one. */
sealed interface ShardMessages {
  int shard();

  int messageCount();

  /** Returns the uncompressed messages. Do not modify them. */
  List<byte[]> blocks();

  ShardBlock compressBlock();

  /** Messages that the broker has encoded. */
  record Uncompressed(int shard, MessageBlockWriter messages) implements ShardMessages {
    @Override
    public int messageCount() {
      return messages.getCount();
    }

    @Override
    public List<byte[]> blocks() {
      return List.of(messages.toByteArray());
    }

    @Override
    public ShardBlock compressBlock() {
      return ShardBlock.encode(shard, messages);
    }
  }

  /** Messages that the client has compressed, with one of {@code frames} for each block. */
  record Compressed(int shard, int messageCount, List<byte[]> blocks, List<byte[]> frames)
      implements ShardMessages {
    @Override
    public ShardBlock compressBlock() {
      return ShardBlock.wrapFrames(shard, blocks, frames);
    }
  }
}
