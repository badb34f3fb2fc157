package dev.headstart.broker.output;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.core.io.NumberOutput;
import dev.headstart.core.codec.ByteSearch;
import dev.headstart.core.message.TagCursor;
import dev.headstart.core.message.Utf8Slice;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A growing array of JSON text. Numbers and escape sequences come from Jackson, but strings are
 * copied in runs, whereas its generator inspects each byte (journal/output-encoding.md).
 */
final class JsonBuffer {
  private static final int MAX_LONG_LENGTH = 20;
  private static final byte[][] ESCAPES =
      IntStream.rangeClosed(0, '\\')
          .mapToObj(code -> JsonStringEncoder.getInstance().quoteAsUTF8(Character.toString(code)))
          .toArray(byte[][]::new);

  private final TagCursor tagCursor = new TagCursor();
  private byte[] bytes = new byte[1024];
  private int size;
  private String repeatedText = "";
  private Utf8Slice repeatedSlice = Utf8Slice.of(repeatedText);

  void clear() {
    size = 0;
  }

  int getSize() {
    return size;
  }

  JsonBuffer appendRaw(byte[] text) {
    appendRange(text, 0, text.length);
    return this;
  }

  JsonBuffer appendRaw(char character) {
    ensureSpace(1);
    bytes[size++] = (byte) character;
    return this;
  }

  JsonBuffer appendLong(long value) {
    ensureSpace(MAX_LONG_LENGTH);
    size = NumberOutput.outputLong(value, bytes, size);
    return this;
  }

  /** Appends the shortest decimal that parses back to the same float. */
  void appendFloat(float value) {
    appendRaw(NumberOutput.toString(value, /* useFastWriter= */ true).getBytes(ISO_8859_1));
  }

  /** Appends the shortest decimal that parses back to the same double. */
  void appendDouble(double value) {
    appendRaw(NumberOutput.toString(value, /* useFastWriter= */ true).getBytes(ISO_8859_1));
  }

  /** Appends valid UTF-8 as a quoted string. */
  void appendString(Utf8Slice value) {
    byte[] source = value.getBytes();
    int end = value.getOffset() + value.getLength();
    appendRaw('"');
    for (int start = value.getOffset(); start < end; ) {
      int specialIndex = ByteSearch.findJsonSpecialByte(source, start, end);
      appendRange(source, start, specialIndex - start);
      if (specialIndex < end) {
        appendRaw(ESCAPES[source[specialIndex]]);
      }
      start = specialIndex + 1;
    }
    appendRaw('"');
  }

  /** Appends one or more encoded {@code tags} as an object. */
  void appendTags(Utf8Slice tags) {
    tagCursor.pointAt(tags);
    for (char separator = '{'; tagCursor.next(); separator = ',') {
      appendRaw(separator).appendString(tagCursor.getName());
      appendRaw(':').appendString(tagCursor.getValue());
    }
    appendRaw('}');
  }

  void drainTo(OutputStream output) throws IOException {
    int length = size;
    size = 0;
    if (length > 0) {
      output.write(bytes, 0, length);
    }
  }

  @Override
  public String toString() {
    return new String(bytes, 0, size, UTF_8);
  }

  byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  void appendRange(byte[] source, int offset, int length) {
    ensureSpace(length);
    System.arraycopy(source, offset, bytes, size, length);
    size += length;
  }

  /** Appends a string that is usually the same as in the previous call, and encodes it once. */
  void appendRepeatedString(String text) {
    if (!text.equals(repeatedText)) {
      repeatedText = text;
      repeatedSlice = Utf8Slice.of(text);
    }
    appendString(repeatedSlice);
  }

  private void ensureSpace(int length) {
    if (length > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, Math.max(size + length, 2 * bytes.length));
    }
  }
}
