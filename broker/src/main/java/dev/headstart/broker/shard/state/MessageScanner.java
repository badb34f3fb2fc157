package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.ChunkKeys;
import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.core.record.SegmentRecord;
import java.io.IOException;
import java.util.Arrays;

/**
 * Reads the keys of a shard's messages in offset order. It holds one chunk, so its memory does not
 * depend on the backlog, and decompresses only a chunk without {@link ChunkKeys}. Used by the apply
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

  /** By the index of a key in the chunk, its id + 1, or 0 until a message has it. */
  private int[] idCodes = {};

  MessageScanner(
      SegmentLog messages, FileRepairer repairer, KeyDictionary dictionary, long firstOffset) {
    this.messages = messages;
    this.repairer = repairer;
    this.dictionary = dictionary;
    this.offset = firstOffset;
  }

  /** Returns the id of the next message's key, which the caller must retain if it is new. */
  int readKeyId() throws IOException {
    loadChunkIfExhausted();
    int index = chunkKeys.getKeyIndex((int) (offset++ - chunkFirstOffset));
    if (idCodes[index] == 0) {
      idCodes[index] =
          1
              + dictionary.resolveKey(
                  chunkKeys.getKeyBytes(),
                  chunkKeys.getKeyStart(index),
                  chunkKeys.getKeyEnd(index));
    }
    return idCodes[index] - 1;
  }

  /** Must be called after keys may have expired, because their ids are then reused. */
  void forgetKeyIds() {
    Arrays.fill(idCodes, 0);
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
    idCodes = new int[chunkKeys.getKeyCount()];
    chunkFirstOffset = record.getFirstOffset();
    chunkEndOffset = record.getEndOffset();
    chunkClockMs = record.getClockMs();
    chunkTimeMs = record.getTimeMs();
  }

  private static ChunkKeys scanKeys(byte[] block) {
    return ChunkKeys.scanMessages(block, 0, block.length);
  }
}
