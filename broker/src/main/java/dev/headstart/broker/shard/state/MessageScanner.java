package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.ChunkKeys;
import dev.headstart.broker.shard.MessageKey;
import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.core.message.MessageCursor;
import dev.headstart.core.record.MessageChunks;
import dev.headstart.core.record.SegmentRecord;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the keys of a shard's messages in offset order. It holds one chunk, so its memory does not
 * depend on the backlog, and decompresses only a chunk without {@link ChunkKeys}. Used by the apply
 * thread only.
 */
final class MessageScanner {
  private final SegmentLog messages;
  private final FileRepairer repairer;
  private final MessageKey probe = new MessageKey();
  private long offset;
  private long chunkFirstOffset;
  private @Nullable ChunkKeys chunkKeys;
  private long chunkEndOffset;
  private long chunkClockMs;
  private long chunkTimeMs;
  private byte[] chunk = {};
  private MessageCursor cursor = new MessageCursor(chunk);

  MessageScanner(SegmentLog messages, FileRepairer repairer, long firstOffset) {
    this.messages = messages;
    this.repairer = repairer;
    this.offset = firstOffset;
  }

  /** Returns a view of the next message's key, which is valid until the next call. */
  MessageKey readKey() throws IOException {
    loadChunkIfExhausted();
    offset++;
    if (chunkKeys != null) {
      return chunkKeys.getKey((int) (offset - 1 - chunkFirstOffset));
    }
    cursor.next();
    return probe.pointAt(chunk, cursor);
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
      SegmentRecord record = repairer.readRecord(messages, offset);
      chunkFirstOffset = record.getFirstOffset();
      chunkKeys = ChunkKeys.findKeys(record).orElse(null);
      if (chunkKeys == null) {
        chunk = record.decompressPayload();
        cursor = MessageChunks.openCursor(chunk, offset - chunkFirstOffset);
      }
      chunkEndOffset = record.getEndOffset();
      chunkClockMs = record.getClockMs();
      chunkTimeMs = record.getTimeMs();
    }
  }
}
