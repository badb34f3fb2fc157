package dev.headstart.client;

import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.message.MessageCursor;
import dev.headstart.core.message.Utf8Slice;
import dev.headstart.core.record.BlockFrameDecoder;
import dev.headstart.core.record.ScoredCursor;
import dev.headstart.core.record.SegmentRecord;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes a stream of stored blocks; see {@link dev.headstart.core.record.BlockFrameEncoder}. */
final class BlockStreamDecoder implements StreamDecoder {
  private static final int MAX_FRAME_BYTES = 16 << 20;

  /** Bounds the decompressed messages of one result, because a frame can expand a thousandfold. */
  private static final int MAX_RESULT_BYTES = 256 << 10;

  /** Consecutive messages often have the same name, and then share its string. */
  private static final class NameDecoder {
    private final Utf8Slice previousBytes = Utf8Slice.of("");
    private String previousName = "";

    String decodeName(Utf8Slice name) {
      if (!name.hasSameBytes(previousBytes)) {
        previousBytes.set(name);
        previousName = name.toString();
      }
      return previousName;
    }
  }

  private final NameDecoder matches = new NameDecoder();
  private final NameDecoder players = new NameDecoder();
  private final TagDecoder tags = new TagDecoder();
  private final ByteSource source;
  private final BlockFrameDecoder frames = new BlockFrameDecoder();
  private byte[] buffer = new byte[1024];
  private BlockFrameDecoder.@Nullable Records frame;
  private final ScorePosition position = new ScorePosition();

  BlockStreamDecoder(ByteSource source) {
    this.source = source;
  }

  @Override
  public @Nullable List<ScoredMessage> readMessages() throws IOException {
    try {
      return frame != null || readFrame() ? decodeMessages() : null;
    } catch (CorruptDataException | IllegalStateException e) {
      throw new IOException("the scores stream is corrupt: " + e.getMessage(), e);
    }
  }

  @Override
  public ScorePosition getPosition() {
    return position;
  }

  /** Returns false at the end of the stream. */
  private boolean readFrame() throws IOException {
    int readCount = source.readBytes(buffer, 0, Integer.BYTES);
    if (readCount < 0) {
      return false;
    }
    fillBuffer(readCount, Integer.BYTES);
    int length = ByteBuffer.wrap(buffer).getInt();
    if (length < 0 || length > MAX_FRAME_BYTES) {
      throw new CorruptDataException("a frame declares length " + length);
    }
    if (length > buffer.length) {
      buffer = new byte[length];
    }
    fillBuffer(0, length);
    BlockFrameDecoder.Frame decoded =
        length == 0 ? null : frames.decodeFrame(ByteBuffer.wrap(buffer, 0, length));
    if (decoded instanceof BlockFrameDecoder.Position named) {
      position.setEntry(named.shard(), named.nextOffset(), named.timeMs());
    } else if (decoded instanceof BlockFrameDecoder.Records records) {
      frame = records;
    }
    return true;
  }

  private void fillBuffer(int startIndex, int endIndex) throws IOException {
    for (int index = startIndex; index < endIndex; ) {
      int readCount = source.readBytes(buffer, index, endIndex - index);
      if (readCount < 0) {
        throw new EOFException("the scores stream ended inside a frame");
      }
      index += readCount;
    }
  }

  private List<ScoredMessage> decodeMessages() {
    List<ScoredMessage> messages = new ArrayList<>();
    for (int resultBytes = 0; frame != null && resultBytes < MAX_RESULT_BYTES; ) {
      ScoredCursor record = frame.cursor();
      if (record.next()) {
        messages.add(createMessage(frame.shard(), record));
        resultBytes += record.getMessage().getMessageEnd() - record.getMessage().getMessageStart();
      } else {
        frame = null;
      }
    }
    return messages;
  }

  private ScoredMessage createMessage(int shard, ScoredCursor record) {
    MessageCursor message = record.getMessage();
    return new ScoredMessage(
        shard,
        record.getOffset(),
        matches.decodeName(message.getMatch()),
        message.getPlayer().isPresent() ? players.decodeName(message.getPlayer()) : null,
        message.getId().decodeOptional(),
        message.getTimeMs() == MessageBlockWriter.NO_TIME ? null : message.getTimeMs(),
        message.getText().toString(),
        record.getError() == null ? record.getScore() : null,
        record.getError(),
        record.getKeySequence(),
        record.hasKeyScore() ? record.getKeyScore() : null,
        record.getReceivedMs() == SegmentRecord.NO_TIME ? null : record.getReceivedMs(),
        record.getModel().isEmpty() ? null : record.getModel(),
        message.getLanguage().decodeOptional(),
        tags.decodeTags(message.getTags()),
        record.isRetrying(),
        record.isUnreadable(),
        record.isLost());
  }
}
