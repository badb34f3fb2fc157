package dev.headstart.client;

import dev.headstart.core.message.ChunkBodies;
import dev.headstart.core.message.MessageBlockWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.jspecify.annotations.Nullable;

/** The messages of one batch, which can be sent as JSON Lines, and usually as binary chunks. */
sealed interface BatchPayload {
  ContentType JSON_LINES = ContentType.create("application/x-ndjson");
  ContentType CHUNKS = ContentType.create(ChunkBodies.MEDIA_TYPE);

  HttpEntity encodeJson(boolean isCompressed) throws IOException;

  /** Returns null if only a broker can judge the content, which must then go as JSON. */
  @Nullable HttpEntity encodeChunks(FormatNegotiator.Offer offer);

  /** The first {@code length} bytes of {@code lines}. */
  @SuppressWarnings("ArrayRecordComponent") // Batches are never compared.
  record Lines(byte[] lines, int length, boolean isConvertible) implements BatchPayload {
    Lines(byte[] lines, int length) {
      this(lines, length, true);
    }

    @Override
    public HttpEntity encodeJson(boolean isCompressed) throws IOException {
      if (!isCompressed) {
        return new ByteArrayEntity(lines, 0, length, JSON_LINES);
      }
      ByteArrayOutputStream compressed = new ByteArrayOutputStream(length / 2);
      try (OutputStream gzip =
          new GZIPOutputStream(compressed, 1 << 14) {
            {
              def.setLevel(Deflater.BEST_SPEED);
            }
          }) {
        gzip.write(lines, 0, length);
      }
      return new ByteArrayEntity(compressed.toByteArray(), JSON_LINES, "gzip");
    }

    @Override
    public @Nullable HttpEntity encodeChunks(FormatNegotiator.Offer offer) {
      byte[] body = isConvertible ? LineConverter.convertLines(lines, length, offer) : null;
      return body == null ? null : new ByteArrayEntity(body, CHUNKS);
    }
  }

  /** The messages of a {@link MessageBatch}. */
  record Block(MessageBlockWriter messages) implements BatchPayload {
    @Override
    public HttpEntity encodeJson(boolean isCompressed) throws IOException {
      byte[] lines = JsonLineWriter.encodeLines(messages);
      return new Lines(lines, lines.length).encodeJson(isCompressed);
    }

    @Override
    public @Nullable HttpEntity encodeChunks(FormatNegotiator.Offer offer) {
      return messages.getCount() == 0
          ? null
          : new ByteArrayEntity(
              ChunkBodies.encodeBody(messages, offer.shardCount(), new byte[0]), CHUNKS);
    }
  }
}
