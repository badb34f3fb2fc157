package dev.headstart.broker.output;

import dev.headstart.core.record.BlockFrameEncoder;
import dev.headstart.core.record.ScoredRecords;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.message.MessageCursor;
import dev.headstart.core.message.Utf8Slice;
import dev.headstart.core.record.ScoredCursor;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;

/** Encodes scored records in a {@link StreamFormat}. Not thread-safe. */
public final class ScoreWriter implements Closeable {
  private static final int CHUNK_BYTES = 60 << 10;
  private static final byte[] EVENT_RETRY = "retry: 250\n".getBytes(UTF_8);
  private static final byte[] EVENT_ID = "id: ".getBytes(UTF_8);
  private static final byte[] EVENT_DATA = "\ndata: ".getBytes(UTF_8);
  private static final byte[] EVENT_END = "\n\n".getBytes(UTF_8);
  private static final byte[] POSITION_START = "{\"position\":\"".getBytes(UTF_8);
  private static final byte[] POSITION_END = "\"}\n".getBytes(UTF_8);
  private static final byte[] RECORD_START = "{\"shard\":".getBytes(UTF_8);
  private static final byte[] OFFSET = encodeFieldName("offset");
  private static final byte[] MATCH = encodeFieldName("match");
  private static final byte[] PLAYER = encodeFieldName("player");
  private static final byte[] ID = encodeFieldName("id");
  private static final byte[] TIME_MS = encodeFieldName("time_ms");
  private static final byte[] TEXT = encodeFieldName("text");
  private static final byte[] SCORE = encodeFieldName("score");
  private static final byte[] ERROR = encodeFieldName("error");
  private static final byte[] KEY_SEQUENCE = encodeFieldName("key_sequence");
  private static final byte[] KEY_SCORE = encodeFieldName("key_score");

  private final boolean serverSentEvents;
  private final byte[] keepAlive;
  private final BlockFrameEncoder frames = new BlockFrameEncoder();
  private final OutputStream output;
  private final JsonBuffer json = new JsonBuffer();

  public ScoreWriter(OutputStream output, StreamFormat format) throws IOException {
    this.serverSentEvents = format.isEventStream();
    this.keepAlive =
        format.framing() == StreamFormat.Framing.BLOCKS
            ? BlockFrameEncoder.encodeKeepAlive()
            : new byte[] {'\n'};
    this.output = format.coding().wrapStream(output);
  }

  /** Gives an event stream its position, so that a reconnect before any record skips nothing. */
  void writePreamble(OffsetList nextOffsets) {
    if (serverSentEvents) {
      json.appendRaw(EVENT_RETRY);
      writePosition(nextOffsets);
    }
  }

  /** Writes where to resume: an event without data, or a line that is not a record. */
  void writePosition(OffsetList nextOffsets) {
    nextOffsets.appendTo(json.appendRaw(serverSentEvents ? EVENT_ID : POSITION_START));
    json.appendRaw(serverSentEvents ? EVENT_END : POSITION_END);
  }

  /** Writes the cursor's current record; {@code nextOffsets} is where to resume after it. */
  public void writeRecord(int shard, ScoredCursor record, OffsetList nextOffsets)
      throws IOException {
    if (serverSentEvents) {
      nextOffsets.appendTo(json.appendRaw(EVENT_ID));
      json.appendRaw(EVENT_DATA);
    }
    json.appendRaw(RECORD_START).appendLong(shard).appendRaw(OFFSET).appendLong(record.getOffset());
    appendMessage(record.getMessage());
    appendScores(record);
    json.appendRaw('}').appendRaw('\n');
    if (serverSentEvents) {
      json.appendRaw('\n');
    }
    if (json.getSize() >= CHUNK_BYTES) {
      json.drainTo(output);
    }
  }

  /** Writes one frame of stored blocks, and returns the offset after it. */
  long writeBlocks(int shard, ScoredRecords records, long firstOffset, long limitOffset)
      throws IOException {
    BlockFrameEncoder.EncodedFrame frame = frames.encodeFrame(shard, records, firstOffset, limitOffset);
    output.write(frame.bytes());
    return frame.nextOffset();
  }

  void writeKeepAlive() {
    json.appendRaw(keepAlive);
  }

  void flush() throws IOException {
    json.drainTo(output);
    output.flush();
  }

  /** Writes what is buffered and the gzip trailer, and frees the compressor's native memory. */
  @Override
  public void close() throws IOException {
    try (output) {
      json.drainTo(output);
    }
  }

  private void appendMessage(MessageCursor message) {
    appendStringField(MATCH, message.getMatch());
    appendStringField(PLAYER, message.getPlayer());
    appendStringField(ID, message.getId());
    if (message.getTimeMs() != MessageBlockWriter.NO_TIME) {
      json.appendRaw(TIME_MS).appendLong(message.getTimeMs());
    }
    appendStringField(TEXT, message.getText());
  }

  private void appendScores(ScoredCursor record) {
    String error = record.getError();
    if (error == null) {
      json.appendRaw(SCORE).appendFloat(record.getScore());
    } else {
      appendStringField(ERROR, Utf8Slice.of(error));
    }
    json.appendRaw(KEY_SEQUENCE).appendLong(record.getKeySequence());
    if (record.hasKeyScore()) {
      json.appendRaw(KEY_SCORE).appendDouble(record.getKeyScore());
    }
  }

  private void appendStringField(byte[] name, Utf8Slice value) {
    if (value.isPresent()) {
      json.appendRaw(name).appendString(value);
    }
  }

  private static byte[] encodeFieldName(String name) {
    return (",\"" + name + "\":").getBytes(UTF_8);
  }
}
