package dev.headstart.client;

import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.codec.ByteSearch;
import dev.headstart.core.message.ChunkBodies;
import dev.headstart.core.message.JsonLineScanner;
import dev.headstart.core.message.JsonLineScanner.LineKind;
import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.message.MessageFields;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Converts JSON Lines to a binary body. A producer has one batch in flight, so this time adds to
 * each round trip, and the slices of a large batch are converted in parallel.
 *
 * <p>The annotation lists the blank lines, by which {@link LineSequencer} and the Kafka sink tell
 * batches with equal messages apart. A later release rebuilds a batch to complete it, so the
 * messages and the annotation of lines that are converted today must never change.
 */
final class LineConverter {
  private static final int SLICE_BYTES = 512 << 10;

  /** {@code lineNumber} counts within the slice, from 1. */
  private record BlankLine(int lineNumber, int start, int end) {}

  /** {@code chunks} is null if the scanner has declined a line. */
  @SuppressWarnings("ArrayRecordComponent") // Slices are never compared.
  private record ConvertedSlice(
      byte @Nullable [] chunks, int lineCount, List<BlankLine> blankLines) {}

  private LineConverter() {}

  /** Returns null if the first {@code length} bytes have no message, or an unusual line. */
  static byte @Nullable [] convertLines(byte[] lines, int length, FormatNegotiator.Offer offer) {
    List<Integer> bounds = new ArrayList<>(List.of(0));
    for (int end = 0; end < length; bounds.add(end)) {
      int minEnd = end + Math.min(SLICE_BYTES, length - end);
      end = Math.min(length, ByteSearch.findNewline(lines, minEnd, length) + 1);
    }
    List<ConvertedSlice> slices =
        IntStream.range(1, bounds.size())
            .parallel()
            .mapToObj(index -> convertSlice(lines, bounds.get(index - 1), bounds.get(index), offer))
            .toList();
    List<byte[]> parts = new ArrayList<>();
    BinaryWriter annotation = new BinaryWriter(0);
    int earlierLineCount = 0;
    for (ConvertedSlice slice : slices) {
      if (slice.chunks() == null) {
        return null;
      }
      parts.add(slice.chunks());
      for (BlankLine blank : slice.blankLines()) {
        annotation.writeInt(earlierLineCount + blank.lineNumber());
        annotation.writeBytes(Arrays.copyOfRange(lines, blank.start(), blank.end()));
      }
      earlierLineCount += slice.lineCount();
    }
    if (parts.stream().allMatch(part -> part.length == 0)) {
      return null;
    }
    parts.add(ChunkBodies.encodeBody(new MessageBlockWriter(0), 1, annotation.toByteArray()));
    ByteBuffer body = ByteBuffer.allocate(parts.stream().mapToInt(part -> part.length).sum());
    parts.forEach(body::put);
    return body.array();
  }

  private static ConvertedSlice convertSlice(
      byte[] lines, int start, int end, FormatNegotiator.Offer offer) {
    JsonLineScanner scanner = new JsonLineScanner(lines, start, end, offer.maxLineBytes());
    MessageFields fields = new MessageFields();
    MessageBlockWriter messages = new MessageBlockWriter(end - start + 64);
    List<BlankLine> blankLines = new ArrayList<>();
    for (LineKind kind = scanner.scanLine(fields);
        kind != LineKind.END;
        kind = scanner.scanLine(fields)) {
      if (kind == LineKind.DECLINED) {
        return new ConvertedSlice(null, 0, List.of());
      } else if (kind == LineKind.MESSAGE) {
        messages.append(fields);
      } else {
        blankLines.add(
            new BlankLine(scanner.getLineNumber(), scanner.getLineStart(), scanner.getLineEnd()));
      }
    }
    byte[] chunks = ChunkBodies.encodeBody(messages, offer.shardCount(), new byte[0]);
    return new ConvertedSlice(chunks, scanner.getLineNumber(), blankLines);
  }
}
