package dev.headstart.broker.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.EndEvent;
import dev.headstart.core.record.BlockFrameEncoder;
import dev.headstart.core.record.MissingRange;
import dev.headstart.core.record.ScoredCursor;
import dev.headstart.core.record.ScoredRecords;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/** Encodes scored records in a {@link StreamFormat}. Not thread-safe. */
public final class ScoreWriter implements Closeable {
  private static final int CHUNK_BYTES = 60 << 10;
  private static final int MIN_UNBUFFERED_LINES = 64;
  private static final byte[] EVENT_RETRY = ApiResponse.EVENT_RETRY.getBytes(UTF_8);
  private static final byte[] EVENT_ID = "id: ".getBytes(UTF_8);
  private static final byte[] EVENT_DATA = "\ndata: ".getBytes(UTF_8);
  private static final byte[] EVENT_END = "\n\n".getBytes(UTF_8);
  private static final byte[] POSITION_START = "{\"position\":\"".getBytes(UTF_8);
  private static final byte[] RESUME_FROM = "\",\"resume_from\":\"".getBytes(UTF_8);
  private static final byte[] POSITION_END = "\"}\n".getBytes(UTF_8);

  private final boolean serverSentEvents;
  private final boolean writesBlocks;
  private final byte[] keepAlive;
  private final BlockFrameEncoder frames = new BlockFrameEncoder();
  private final OutputStream output;
  private final JsonBuffer json = new JsonBuffer();

  public ScoreWriter(OutputStream output, StreamFormat format) throws IOException {
    this(output, format, /* sharesLines= */ false);
  }

  ScoreWriter(OutputStream output, StreamFormat format, boolean sharesLines) throws IOException {
    this.serverSentEvents = format.isEventStream();
    this.writesBlocks = format.framing() == StreamFormat.Framing.BLOCKS;
    this.keepAlive = writesBlocks ? BlockFrameEncoder.encodeKeepAlive() : new byte[] {'\n'};
    this.output = format.coding().wrapStream(output, sharesLines);
  }

  /** Gives an event stream its position, so that a reconnect before any record skips nothing. */
  void writePreamble(OffsetList nextOffsets, List<MissingRange> missingRanges) {
    if (serverSentEvents) {
      json.appendRaw(EVENT_RETRY);
      writePosition(nextOffsets);
      missingRanges.forEach(range -> json.appendRaw(range.formatEvent().getBytes(UTF_8)));
    }
  }

  /** Writes where to resume: a frame, an event without data, or a line that is not a record. */
  void writePosition(OffsetList nextOffsets) {
    if (writesBlocks) {
      for (int shard : nextOffsets.getShards()) {
        json.appendRaw(
            BlockFrameEncoder.encodePosition(
                shard, nextOffsets.getOffset(shard), nextOffsets.getTimeMs(shard)));
      }
      return;
    }
    if (!serverSentEvents) {
      nextOffsets.appendTo(json.appendRaw(POSITION_START), /* includesTimes= */ false);
    }
    nextOffsets.appendTo(
        json.appendRaw(serverSentEvents ? EVENT_ID : RESUME_FROM), /* includesTimes= */ true);
    json.appendRaw(serverSentEvents ? EVENT_END : POSITION_END);
  }

  void writeEnd(OffsetList nextOffsets) {
    if (serverSentEvents) {
      String position = nextOffsets.formatEntries(/* includesTimes= */ true);
      json.appendRaw(EndEvent.formatEvent(position).getBytes(UTF_8));
    }
  }

  /** Writes the cursor's current record; {@code nextOffsets} is where to resume after it. */
  public void writeRecord(int shard, ScoredCursor record, OffsetList nextOffsets)
      throws IOException {
    startRecord(nextOffsets);
    RecordJson.appendLine(json, shard, record);
    endRecord();
  }

  /** Writes from the shard's next offset up to {@code limitOffset} at most, and advances it. */
  void writeLines(int shard, EncodedLines lines, long limitOffset, OffsetList nextOffsets)
      throws IOException {
    long endOffset = Math.min(limitOffset, lines.getEndOffset());
    if (!serverSentEvents && endOffset - nextOffsets.getOffset(shard) >= MIN_UNBUFFERED_LINES) {
      json.drainTo(output);
      lines.writeRange(nextOffsets.getOffset(shard), endOffset, output);
      nextOffsets.setOffset(shard, endOffset);
    }
    for (long offset = nextOffsets.getOffset(shard); offset < endOffset; ) {
      long nextOffset = serverSentEvents ? offset + 1 : endOffset;
      nextOffsets.setOffset(shard, nextOffset);
      startRecord(nextOffsets);
      lines.appendRange(offset, nextOffset, json);
      endRecord();
      offset = nextOffset;
    }
  }

  /** Writes one frame of stored blocks, and returns the offset after it. */
  long writeBlocks(int shard, ScoredRecords records, long firstOffset, long limitOffset)
      throws IOException {
    BlockFrameEncoder.EncodedFrame frame =
        frames.encodeFrame(shard, records, firstOffset, limitOffset);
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

  private void startRecord(OffsetList nextOffsets) {
    if (serverSentEvents) {
      nextOffsets.appendTo(json.appendRaw(EVENT_ID), /* includesTimes= */ true);
      json.appendRaw(EVENT_DATA);
    }
  }

  private void endRecord() throws IOException {
    if (serverSentEvents) {
      json.appendRaw('\n');
    }
    if (json.getSize() >= CHUNK_BYTES) {
      json.drainTo(output);
    }
  }
}
