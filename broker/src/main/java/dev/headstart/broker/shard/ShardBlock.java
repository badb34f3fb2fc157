package dev.headstart.broker.shard;

import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.message.MessageCursor;
import dev.headstart.core.message.ZstdBlocks;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The messages of one batch that belong to one shard. They are compressed here once, and keep that
 * form on the network, in the Raft log and in segment files.
 *
 * @param chunks the messages in order; a reader decompresses only the chunks that it needs
 * @param keys the distinct keys of the messages
 * @param arrivalNs the {@link System#nanoTime} at which the batch first reached this broker
 * @param attemptNs the same for its current attempt
 */
public record ShardBlock(
    int shard, List<Chunk> chunks, Set<MessageKey> keys, long arrivalNs, long attemptNs) {
  private static final int CHUNK_BYTES = 128 << 10;

  /** Whole messages, compressed with {@link ZstdBlocks}, and usually their {@link ChunkKeys}. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Chunk(int messageCount, byte[] compressedMessages) {}

  public ShardBlock(int shard, List<Chunk> chunks, Set<MessageKey> keys) {
    this(shard, chunks, keys, System.nanoTime(), System.nanoTime());
  }

  public ShardBlock withArrival(long firstAttemptNs) {
    return new ShardBlock(shard, chunks, keys, firstAttemptNs, attemptNs);
  }

  /** Compresses a non-empty block on the calling thread. {@code messages} may then be reused. */
  public static ShardBlock encode(int shard, MessageBlockWriter messages) {
    if (messages.getCount() == 0) {
      throw new IllegalArgumentException("the block for shard " + shard + " has no messages");
    }
    byte[] buffer = messages.getBuffer();
    List<Chunk> chunks = new ArrayList<>();
    Set<MessageKey> keys = new HashSet<>();
    MessageKey probe = new MessageKey();
    MessageCursor cursor = new MessageCursor(buffer, 0, messages.getSize());
    int chunkStart = 0;
    ChunkKeys.Builder chunkKeys = new ChunkKeys.Builder();
    while (cursor.next()) {
      chunkKeys.addMessage(probe.pointAt(buffer, cursor));
      int end = cursor.getMessageEnd();
      if (end - chunkStart >= CHUNK_BYTES || end == messages.getSize()) {
        chunks.add(
            chunkKeys.createChunk(ZstdBlocks.compress(buffer, chunkStart, end - chunkStart)));
        keys.addAll(chunkKeys.getDistinctKeys());
        chunkStart = end;
        chunkKeys = new ChunkKeys.Builder();
      }
    }
    return new ShardBlock(shard, chunks, keys);
  }

  /** Returns the messages from {@code firstIndex} up to, but excluding, {@code endIndex}. */
  public List<Chunk> sliceChunks(int firstIndex, int endIndex) {
    List<Chunk> slices = new ArrayList<>();
    int chunkIndex = 0;
    for (Chunk chunk : chunks) {
      int first = Math.max(0, firstIndex - chunkIndex);
      int end = Math.min(chunk.messageCount(), endIndex - chunkIndex);
      if (first < end) {
        slices.add(end - first == chunk.messageCount() ? chunk : sliceChunk(chunk, first, end));
      }
      chunkIndex += chunk.messageCount();
    }
    return slices;
  }

  private static Chunk sliceChunk(Chunk chunk, int firstIndex, int endIndex) {
    byte[] messages = ZstdBlocks.decompress(chunk.compressedMessages());
    MessageCursor cursor = new MessageCursor(messages);
    int start = 0;
    for (int index = 0; index < endIndex && cursor.next(); index++) {
      if (index == firstIndex) {
        start = cursor.getMessageStart();
      }
    }
    return new Chunk(
        endIndex - firstIndex,
        ZstdBlocks.compress(messages, start, cursor.getMessageEnd() - start));
  }

  public int getMessageCount() {
    return countMessages(chunks);
  }

  public static int countMessages(List<Chunk> chunks) {
    return chunks.stream().mapToInt(Chunk::messageCount).sum();
  }
}
