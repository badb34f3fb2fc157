package dev.headstart.broker.output;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import dev.headstart.broker.shard.ScoredCursor;
import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.message.MessageCursor;
import dev.headstart.core.message.Utf8Slice;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** Encodes scored records in a {@link StreamFormat}. Not thread-safe. */
public final class ScoreWriter implements Closeable {
  private static final int CHUNK_BYTES = 64 << 10;
  private static final JsonFactory FACTORY =
      new JsonFactoryBuilder()
          .rootValueSeparator("")
          .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
          .build();

  private final boolean serverSentEvents;
  private final JsonGenerator json;

  public ScoreWriter(OutputStream output, StreamFormat format) throws IOException {
    serverSentEvents = format.serverSentEvents();
    json =
        FACTORY.createGenerator(
            new BufferedOutputStream(
                format.gzip() ? new FastGzipStream(output) : output, CHUNK_BYTES));
  }

  /** Gives an event stream its position, so that a reconnect before any record skips nothing. */
  void writePreamble(OffsetList nextOffsets) throws IOException {
    if (serverSentEvents) {
      json.writeRaw("retry: 250\nid: " + nextOffsets + "\n\n");
    }
  }

  /** Writes the cursor's current record; {@code nextOffsets} is where to resume after it. */
  public void writeRecord(int shard, ScoredCursor record, OffsetList nextOffsets)
      throws IOException {
    if (serverSentEvents) {
      json.writeRaw("id: " + nextOffsets + "\ndata: ");
    }
    MessageCursor message = record.getMessage();
    json.writeStartObject();
    json.writeNumberField("shard", shard);
    json.writeNumberField("offset", record.getOffset());
    writeStringField("match", message.getMatch());
    writeStringField("player", message.getPlayer());
    writeStringField("id", message.getId());
    if (message.getTimeMs() != MessageBlockWriter.NO_TIME) {
      json.writeNumberField("time_ms", message.getTimeMs());
    }
    writeStringField("text", message.getText());
    if (record.getError() == null) {
      json.writeNumberField("score", record.getScore());
    } else {
      json.writeStringField("error", record.getError());
    }
    json.writeNumberField("key_sequence", record.getKeySequence());
    if (record.hasKeyScore()) {
      json.writeNumberField("key_score", record.getKeyScore());
    }
    json.writeEndObject();
    json.writeRaw(serverSentEvents ? "\n\n" : "\n");
  }

  void writeKeepAlive() throws IOException {
    json.writeRaw('\n');
  }

  void flush() throws IOException {
    json.flush();
  }

  /** Writes what is buffered and the gzip trailer, and frees the compressor's native memory. */
  @Override
  public void close() throws IOException {
    json.close();
  }

  private void writeStringField(String name, Utf8Slice value) throws IOException {
    if (value.isPresent()) {
      json.writeFieldName(name);
      json.writeUTF8String(value.getBytes(), value.getOffset(), value.getLength());
    }
  }

  /** Gzip at the fastest level, in which every flush reaches the consumer. */
  private static final class FastGzipStream extends GZIPOutputStream {
    FastGzipStream(OutputStream output) throws IOException {
      super(output, CHUNK_BYTES, /* syncFlush= */ true);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
