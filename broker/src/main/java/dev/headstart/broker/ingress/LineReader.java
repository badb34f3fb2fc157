package dev.headstart.broker.ingress;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.broker.http.ApiException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;

/**
 * Decodes a body as strict UTF-8, and never returns parts of two lines from one read. A parser
 * reads only when it has to, so {@link #getLineNumber} is the line of its current token.
 */
final class LineReader extends Reader {
  private static final int BYTE_ORDER_MARK = 0xEFBBBF;
  private static final int BYTE_ORDER_MARK_LENGTH = 3;
  private static final int GZIP_MAGIC = 0x1F8B;

  private final CharsetDecoder decoder = UTF_8.newDecoder();
  private final ByteBuf body;
  private final ByteBuffer line;
  private final long maxLineBytes;
  private int lineNumber;

  LineReader(byte[] body, long maxLineBytes) {
    this.body = Unpooled.wrappedBuffer(body);
    this.line = ByteBuffer.wrap(body, 0, 0);
    this.maxLineBytes = maxLineBytes;
  }

  int getLineNumber() {
    return lineNumber;
  }

  @Override
  public int read(char[] destination, int offset, int length) {
    while (!line.hasRemaining()) {
      if (line.limit() == line.capacity()) {
        return -1;
      }
      advanceLine();
    }
    CharBuffer characters = CharBuffer.wrap(destination, offset, length);
    if (decoder.decode(line, characters, true).isError()) {
      boolean gzipped = body.capacity() > 2 && body.getUnsignedShort(0) == GZIP_MAGIC;
      throw new ApiException(
          400,
          "line "
              + lineNumber
              + ": invalid UTF-8; "
              + (gzipped
                  ? "a gzip body needs the header \"Content-Encoding: gzip\""
                  : "encode the body as UTF-8"));
    }
    return characters.position() - offset;
  }

  @Override
  public void close() {}

  private void advanceLine() {
    lineNumber++;
    int start = line.limit();
    int newlineIndex = body.indexOf(start, body.capacity(), (byte) '\n');
    int lineBytes = (newlineIndex < 0 ? body.capacity() : newlineIndex) - start;
    if (lineBytes > maxLineBytes) {
      throw new ApiException(
          413,
          "line "
              + lineNumber
              + ": "
              + lineBytes
              + " bytes exceed limits.max_line_size of "
              + maxLineBytes
              + " bytes");
    }
    line.limit(newlineIndex < 0 ? body.capacity() : newlineIndex + 1);
    // Concatenated files have a byte order mark in front of later lines too.
    if (lineBytes >= BYTE_ORDER_MARK_LENGTH && body.getUnsignedMedium(start) == BYTE_ORDER_MARK) {
      line.position(start + BYTE_ORDER_MARK_LENGTH);
    }
  }
}
