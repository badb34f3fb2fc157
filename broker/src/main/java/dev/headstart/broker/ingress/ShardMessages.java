package dev.headstart.broker.ingress;

import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.core.message.MessageBlockWriter;
import java.util.List;

/** The messages of one batch that belong to one shard, in order. There is at least one. */
sealed interface ShardMessages {
  int shard();

  int messageCount();

  /** Returns the uncompressed size. */
  int getByteCount();

  /** Returns the uncompressed messages. Do not modify them. */
  List<byte[]> blocks();

  ShardBlock compressBlock();

  /** Returns the uncompressed messages as one block. Do not modify it. */
  MessageBlockWriter messages();

  /** Messages that the broker has encoded. */
  record Uncompressed(int shard, MessageBlockWriter messages) implements ShardMessages {
    @Override
    public int messageCount() {
      return messages.getCount();
    }

    @Override
    public int getByteCount() {
      return messages.getSize();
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
    public MessageBlockWriter messages() {
      MessageBlockWriter messages = new MessageBlockWriter(blocks.get(0).length + 64);
      for (int index = 0; index < blocks.size(); index++) {
        byte[] block = blocks.get(index);
        messages.appendEncoded(block, 0, block.length, index == 0 ? messageCount : 0);
      }
      return messages;
    }

    @Override
    public int getByteCount() {
      return blocks.stream().mapToInt(block -> block.length).sum();
    }

    @Override
    public ShardBlock compressBlock() {
      return ShardBlock.wrapFrames(shard, blocks, frames);
    }
  }
}
