package dev.headstart.core.message;

import dev.headstart.core.codec.BinaryWriter;
import java.util.Arrays;

/**
 * Writes the binary body of a batch, which docs/binary-batches.md defines.
 *
 * <p>A body is a sequence of chunks: a message count, a length, and one Zstandard frame of messages
 * in the encoding of {@link MessageBlockWriter}. A broker stores a frame as it is if its messages
 * belong to one shard. A chunk with the count 0 is an annotation: uncompressed bytes that only
 * enter the batch's hash.
 */
public final class ChunkBodies {
  public static final String MEDIA_TYPE = "application/vnd.headstart.chunks.v1";

  /** The header of an acknowledgement that offers the format, as in {@link #formatOffer}. */
  public static final String OFFER_HEADER = "Headstart-Chunks";

  public static final int CHUNK_HEADER_BYTES = 2 * Integer.BYTES;

  /** A chunk ends with the message that reaches this size before compression. */
  public static final int TARGET_CHUNK_BYTES = 128 << 10;

  /** No broker accepts a longer key, and normalizing one could take quadratic time. */
  private static final int MAX_NORMALIZED_KEY_BYTES = 8 << 10;

  private ChunkBodies() {}

  public static String formatOffer(int shardCount, long maxLineBytes) {
    return "shards=" + shardCount + ", max_line_size=" + maxLineBytes;
  }

  /** Groups {@code messages} by shard, which keeps the order of each key's messages. */
  public static byte[] encodeBody(MessageBlockWriter messages, int shardCount, byte[] annotation) {
    BinaryWriter body = new BinaryWriter(messages.getSize() / 2 + annotation.length + 64);
    int capacity = Math.min(TARGET_CHUNK_BYTES + 1024, messages.getSize() / shardCount + 64);
    MessageBlockWriter[] chunksByShard = new MessageBlockWriter[shardCount];
    Arrays.setAll(chunksByShard, shard -> new MessageBlockWriter(capacity));
    byte[] bytes = messages.getBuffer();
    MessageCursor cursor = new MessageCursor(bytes, 0, messages.getSize());
    int shard = 0;
    int keyStart = 0;
    int keyEnd = 0;
    while (cursor.next()) {
      if (shardCount > 1
          && !Arrays.equals(
              bytes, keyStart, keyEnd, bytes, cursor.getKeyStart(), cursor.getKeyEnd())) {
        keyStart = cursor.getKeyStart();
        keyEnd = cursor.getKeyEnd();
        shard = keyEnd - keyStart > MAX_NORMALIZED_KEY_BYTES ? 0 : findShard(cursor, shardCount);
      }
      MessageBlockWriter chunk = chunksByShard[shard];
      chunk.appendEncoded(bytes, cursor.getMessageStart(), cursor.getMessageEnd(), 1);
      if (chunk.getSize() >= TARGET_CHUNK_BYTES) {
        flushChunk(chunk, body);
      }
    }
    for (MessageBlockWriter chunk : chunksByShard) {
      flushChunk(chunk, body);
    }
    if (annotation.length > 0) {
      body.writeInt(0);
      body.writeBytes(annotation);
    }
    return body.toByteArray();
  }

  /** Two spellings of one key must stay in one group, or their messages would be reordered. */
  private static int findShard(MessageCursor cursor, int shardCount) {
    return ShardHash.getShard(
        Identifiers.toNormalized(cursor.getMatch()),
        Identifiers.toNormalized(cursor.getPlayer()),
        shardCount);
  }

  private static void flushChunk(MessageBlockWriter chunk, BinaryWriter body) {
    if (chunk.getCount() > 0) {
      body.writeInt(chunk.getCount());
      body.writeBytes(ZstdBlocks.compress(chunk.getBuffer(), 0, chunk.getSize()));
      chunk.reset();
    }
  }
}
