package dev.headstart.broker.ingress;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.codec.ByteSearch;
import dev.headstart.core.codec.Utf8Sequences;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks what Jackson does not: the length of each line, and strict UTF-8. */
final class LineValidator {
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);
  private static final byte[] GZIP_MAGIC = {0x1F, (byte) 0x8B};

  /** The starts of gzip, Zstandard, and UTF-16 in both byte orders. None is valid UTF-8. */
  private static final List<byte[]> OTHER_ENCODING_PREFIXES =
      List.of(
          GZIP_MAGIC, ChunkFrame.MAGIC, "\uFEFF".getBytes(UTF_16LE), "\uFEFF".getBytes(UTF_16BE));

  /**
   * The lines before the first invalid one.
   *
   * @param bytes the body, or a copy with spaces for the byte order marks that start lines
   * @param error the 400 or 413 of the line that starts at {@code length}, if there is one
   */
  @SuppressWarnings("ArrayRecordComponent")
  record ValidPrefix(byte[] bytes, int length, @Nullable InvalidLineException error) {}

  private LineValidator() {}

  static ValidPrefix validateLines(byte[] body, int firstLineNumber, long maxLineBytes) {
    ByteBuffer line = ByteBuffer.wrap(body);
    byte[] cleaned = body;
    for (int start = 0, lineNumber = firstLineNumber;
        start < body.length;
        start = line.limit() + 1, lineNumber++) {
      int asciiEnd = ByteSearch.findNewlineOrNonAscii(body, start, body.length);
      line.limit(ByteSearch.findNewline(body, asciiEnd, body.length)).position(start);
      boolean hasByteOrderMark = asciiEnd == start && hasPrefix(body, start, BYTE_ORDER_MARK);
      int contentBytes =
          line.remaining()
              - (hasByteOrderMark ? BYTE_ORDER_MARK.length : 0)
              - (line.hasRemaining() && body[line.limit() - 1] == '\r' ? 1 : 0);
      if (contentBytes > maxLineBytes) {
        String problem =
            contentBytes + " bytes exceed limits.max_line_size of " + maxLineBytes + " bytes";
        return new ValidPrefix(cleaned, start, new InvalidLineException(413, lineNumber, problem));
      }
      if (!Utf8Sequences.isValid(body, asciiEnd, line.limit())) {
        return new ValidPrefix(cleaned, start, createEncodingError(body, lineNumber));
      }
      if (hasByteOrderMark) {
        cleaned = cleaned == body ? body.clone() : cleaned;
        Arrays.fill(cleaned, start, start + BYTE_ORDER_MARK.length, (byte) ' ');
      }
    }
    return new ValidPrefix(cleaned, body.length, null);
  }

  /** Returns whether all of {@code body} is compressed or in UTF-16, and so has no valid line. */
  static boolean hasOtherEncoding(byte[] body) {
    for (byte[] prefix : OTHER_ENCODING_PREFIXES) {
      if (hasPrefix(body, 0, prefix)) {
        return true;
      }
    }
    return false;
  }

  static int measureByteOrderMark(byte[] body, int start) {
    return hasPrefix(body, start, BYTE_ORDER_MARK) ? BYTE_ORDER_MARK.length : 0;
  }

  private static InvalidLineException createEncodingError(byte[] body, int lineNumber) {
    String advice =
        hasPrefix(body, 0, GZIP_MAGIC)
            ? "a gzip body needs the header \"Content-Encoding: gzip\""
            : hasPrefix(body, 0, ChunkFrame.MAGIC)
                ? "a Zstandard body needs the header \"Content-Encoding: zstd\""
                : "encode the body as UTF-8";
    return new InvalidLineException(400, lineNumber, "invalid UTF-8; " + advice);
  }

  private static boolean hasPrefix(byte[] body, int start, byte[] prefix) {
    int end = Math.min(body.length, start + prefix.length);
    return Arrays.equals(body, start, end, prefix, 0, prefix.length);
  }
}
