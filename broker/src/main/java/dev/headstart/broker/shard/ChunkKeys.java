package dev.headstart.broker.shard;

import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.message.ZstdBlocks;
import dev.headstart.core.record.SegmentRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The key of each message of a chunk, stored beside the compressed messages so that a replica
 * applies scores without decompressing them. A chunk goes without if that would take much space.
 */
public final class ChunkKeys {
  private static final int MAX_KEYS = 256;

  /** The keys may add this fraction of the compressed size. */
  private static final int MAX_OVERHEAD_DIVISOR = 8;

  private final List<MessageKey> distinctKeys;

  /** One for each message; empty if there is only one key. */
  private final byte[] keyIndexes;

  private ChunkKeys(List<MessageKey> distinctKeys, byte[] keyIndexes) {
    this.distinctKeys = distinctKeys;
    this.keyIndexes = keyIndexes;
  }

  /** Returns the keys in a message record, if it has them. */
  public static Optional<ChunkKeys> findKeys(SegmentRecord record) {
    return record
        .findPayloadMetadata()
        .map(BinaryReader::new)
        .map(
            reader ->
                new ChunkKeys(
                    reader.readList(key -> MessageKey.wrap(key.readBytes())), reader.readBytes()));
  }

  public MessageKey getKey(int messageIndex) {
    return distinctKeys.get(
        keyIndexes.length == 0 ? 0 : Byte.toUnsignedInt(keyIndexes[messageIndex]));
  }

  /** Collects the keys of one chunk. Not thread-safe. */
  static final class Builder {
    private final Map<MessageKey, Integer> indexByKey = new HashMap<>();
    private final List<MessageKey> distinctKeys = new ArrayList<>();
    private byte[] keyIndexes = new byte[256];
    private int messageCount;

    /** {@code key} may be a view. */
    void addMessage(MessageKey key) {
      Integer index = indexByKey.get(key);
      if (index == null) {
        index = distinctKeys.size();
        distinctKeys.add(key.copy());
        indexByKey.put(distinctKeys.get(index), index);
      }
      if (messageCount == keyIndexes.length) {
        keyIndexes = Arrays.copyOf(keyIndexes, 2 * messageCount);
      }
      keyIndexes[messageCount++] = index.byteValue();
    }

    Set<MessageKey> getDistinctKeys() {
      return indexByKey.keySet();
    }

    ShardBlock.Chunk createChunk(byte[] compressedMessages) {
      if (distinctKeys.size() > MAX_KEYS) {
        return new ShardBlock.Chunk(messageCount, compressedMessages);
      }
      BinaryWriter writer = new BinaryWriter(keyIndexes.length);
      writer.writeList(distinctKeys, (key, target) -> target.writeBytes(key.toByteArray()));
      writer.writeBytes(Arrays.copyOf(keyIndexes, distinctKeys.size() == 1 ? 0 : messageCount));
      byte[] encoded = writer.toByteArray();
      return new ShardBlock.Chunk(
          messageCount,
          encoded.length > compressedMessages.length / MAX_OVERHEAD_DIVISOR
              ? compressedMessages
              : ZstdBlocks.appendMetadata(compressedMessages, encoded));
    }
  }
}
