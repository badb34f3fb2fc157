package dev.headstart.broker.shard;

import dev.headstart.core.message.Lz4Blocks;
import dev.headstart.core.message.MessageBlockWriter;
import java.util.Set;

/**
 * The messages of one batch that belong to one shard. They are compressed here once, and keep that
 * form on the network, in the Raft log and in segment files.
 */
public final class ShardBlock {
  private final int shard;
  private final int messageCount;
  private final byte[] compressedMessages;
  private final Set<MessageKey> keys;

  private ShardBlock(int shard, int messageCount, byte[] compressedMessages, Set<MessageKey> keys) {
    this.shard = shard;
    this.messageCount = messageCount;
    this.compressedMessages = compressedMessages;
    this.keys = keys;
  }

  /** Compresses a non-empty block on the calling thread. {@code messages} may then be reused. */
  public static ShardBlock encode(int shard, MessageBlockWriter messages) {
    if (messages.getCount() == 0) {
      throw new IllegalArgumentException("the block for shard " + shard + " has no messages");
    }
    byte[] buffer = messages.getBuffer();
    return new ShardBlock(
        shard,
        messages.getCount(),
        Lz4Blocks.compress(buffer, 0, messages.getSize()),
        MessageKey.collectKeys(buffer, messages.getSize()));
  }

  public int getShard() {
    return shard;
  }

  public int getMessageCount() {
    return messageCount;
  }

  public byte[] getCompressedMessages() {
    return compressedMessages;
  }

  /** Returns the distinct keys of the messages. */
  public Set<MessageKey> getKeys() {
    return keys;
  }
}
