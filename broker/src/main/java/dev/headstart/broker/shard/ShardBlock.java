package dev.headstart.broker.shard;

import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.message.MessageCursor;
import dev.headstart.core.message.ZstdBlocks;
import java.util.ArrayList;
import java.util.List;

/**
 * The messages of one batch that belong to one shard. They are compressed here once, and keep that
 * form on the network, in the Raft log and in segment files.
 *
 * @param chunks the messages in order; a reader decompresses only the chunks that it needs
 * @param keys the keys of each chunk
 * @param arrivalNs the {@link System#nanoTime} at which the batch first reached this broker
 * @param attemptNs the same for its current attempt
 */
public record ShardBlock(
    int shard, List<Chunk> chunks, List<ChunkKeys> keys, long arrivalNs, long attemptNs) {
  private static final int CHUNK_BYTES = 128 << 10;

  /** Its tables have grown to the size of a chunk, so they are worth keeping. */
  private static final ThreadLocal<ChunkKeys.Builder> KEY_BUILDERS =
      ThreadLocal.withInitial(ChunkKeys.Builder::new);

  /** Whole messages, compressed with {@link ZstdBlocks}, and their {@link ChunkKeys}. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Chunk(int messageCount, byte[] compressedMessages) {}

  public ShardBlock(int shard, List<Chunk> chunks, List<ChunkKeys> keys) {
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
    List<ChunkKeys> keys = new ArrayList<>();
    MessageCursor cursor = new MessageCursor(buffer, 0, messages.getSize());
    for (int start = 0; start < messages.getSize(); start = cursor.getMessageEnd()) {
      ChunkKeys.Builder builder = collectKeys(buffer, cursor, start + CHUNK_BYTES);
      chunks.add(
          createChunk(ZstdBlocks.compress(buffer, start, cursor.getMessageEnd() - start), builder));
      keys.add(builder.build());
    }
    return new ShardBlock(shard, chunks, keys);
  }

  /**
   * Makes a chunk of each of {@code frames}, which must be the one Zstandard frame of the valid,
   * non-empty element of {@code messageBlocks} with the same index.
   */
  public static ShardBlock wrapFrames(int shard, List<byte[]> messageBlocks, List<byte[]> frames) {
    List<Chunk> chunks = new ArrayList<>();
    List<ChunkKeys> keys = new ArrayList<>();
    for (int index = 0; index < frames.size(); index++) {
      byte[] block = messageBlocks.get(index);
      ChunkKeys.Builder builder = collectKeys(block, new MessageCursor(block), block.length);
      chunks.add(createChunk(frames.get(index), builder));
      keys.add(builder.build());
    }
    return new ShardBlock(shard, chunks, keys);
  }

  /** Returns a block without chunks, which serves only to check the limits on keys. */
  public static ShardBlock listKeysOnly(int shard, MessageBlockWriter messages) {
    return new ShardBlock(
        shard,
        List.of(),
        List.of(ChunkKeys.scanMessages(messages.getBuffer(), 0, messages.getSize())));
  }

  /** Advances {@code cursor} until a message ends at or after the array index {@code limit}. */
  private static ChunkKeys.Builder collectKeys(byte[] block, MessageCursor cursor, int limit) {
    ChunkKeys.Builder builder = KEY_BUILDERS.get();
    builder.reset();
    while (cursor.getMessageEnd() < limit && cursor.next()) {
      builder.addMessage(block, cursor);
    }
    return builder;
  }

  private static Chunk createChunk(byte[] frame, ChunkKeys.Builder keys) {
    return new Chunk(keys.getMessageCount(), ZstdBlocks.appendMetadata(frame, keys.encode()));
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
    int end = cursor.getMessageEnd();
    return createChunk(
        ZstdBlocks.compress(messages, start, end - start),
        collectKeys(messages, new MessageCursor(messages, start, end - start), end));
  }

  public int getMessageCount() {
    return countMessages(chunks);
  }

  public static int countMessages(List<Chunk> chunks) {
    return chunks.stream().mapToInt(Chunk::messageCount).sum();
  }
}
