package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.ByteStringTable;
import dev.headstart.broker.shard.ChunkKeys;
import dev.headstart.broker.shard.ChunkLabels;
import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.core.record.SegmentRecord;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the keys of a shard's messages in offset order. It holds one chunk, so its memory does not
 * depend on the backlog, and decompresses only a chunk of a release before 0.5. Used by the apply
 * thread only.
 */
final class MessageScanner {
  private final SegmentLog messages;
  private final FileRepairer repairer;
  private final KeyDictionary dictionary;
  private long offset;
  private long chunkFirstOffset;
  private long chunkEndOffset;
  private long chunkClockMs;
  private long chunkTimeMs;
  private ChunkKeys chunkKeys = new ChunkKeys.Builder().build();

  private ChunkLabels chunkLabels = ChunkLabels.NONE;

  /** By the index of a key in the chunk. Null until they are needed. */
  private int @Nullable [] keyIds;

  MessageScanner(
      SegmentLog messages, FileRepairer repairer, KeyDictionary dictionary, long firstOffset) {
    this.messages = messages;
    this.repairer = repairer;
    this.dictionary = dictionary;
    this.offset = firstOffset;
  }

  /** Returns how many messages the next one's chunk has from that one on. */
  int countChunkRest() throws IOException {
    loadChunkIfExhausted();
    return (int) (chunkEndOffset - offset);
  }

  /**
   * Returns the key ids of the next {@code count} messages, which must be in one chunk. The caller
   * must retain them.
   */
  int[] readKeyIds(int count) throws IOException {
    loadChunkIfExhausted();
    int[] ids = keyIds == null ? chunkKeys.findIds(dictionary.getKeys()) : keyIds;
    keyIds = ids;
    int[] messageIds = new int[count];
    int firstIndex = (int) (offset - chunkFirstOffset);
    for (int index = 0; index < count; index++) {
      int key = chunkKeys.getKeyIndex(firstIndex + index);
      if (ids[key] == ByteStringTable.NO_ID) {
        ids[key] =
            dictionary.resolveKey(
                chunkKeys.getKeyBytes(), chunkKeys.getKeyStart(key), chunkKeys.getKeyEnd(key));
      }
      messageIds[index] = ids[key];
    }
    offset += count;
    return messageIds;
  }

  /** Returns the labels of the chunk of the latest {@link #readKeyIds}. */
  ChunkLabels getChunkLabels() {
    return chunkLabels;
  }

  /** Returns the index in that chunk of the message at {@code messageOffset}. */
  int getChunkIndex(long messageOffset) {
    return (int) (messageOffset - chunkFirstOffset);
  }

  /** Must be called after keys may have expired, because their ids are then reused. */
  void forgetKeyIds() {
    keyIds = null;
  }

  /** Returns the log clock at which the next message was admitted. That message must exist. */
  long peekClockMs() throws IOException {
    loadChunkIfExhausted();
    return chunkClockMs;
  }

  /** Returns the {@code received_ms} of the next message, which must exist. */
  long peekTimeMs() throws IOException {
    loadChunkIfExhausted();
    return chunkTimeMs;
  }

  private void loadChunkIfExhausted() throws IOException {
    if (offset >= chunkEndOffset) {
      loadChunk();
    }
  }

  private void loadChunk() throws IOException {
    SegmentRecord record = repairer.readRecord(messages, offset);
    chunkKeys = ChunkKeys.findKeys(record).orElseGet(() -> scanKeys(record.decompressPayload()));
    chunkLabels =
        chunkKeys
            .findLabels()
            .orElseGet(() -> ChunkLabels.scanMessages(record.decompressPayload()));
    keyIds = null;
    chunkFirstOffset = record.getFirstOffset();
    chunkEndOffset = record.getEndOffset();
    chunkClockMs = record.getClockMs();
    chunkTimeMs = record.getTimeMs();
  }

  private static ChunkKeys scanKeys(byte[] block) {
    return ChunkKeys.scanMessages(block, 0, block.length);
  }
}
