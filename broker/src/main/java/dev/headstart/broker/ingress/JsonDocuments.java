package dev.headstart.broker.ingress;

import dev.headstart.broker.http.ApiException;
import dev.headstart.core.codec.ByteSearch;
import java.util.Arrays;

/**
 * Converts a JSON array, or objects that span lines, to JSON Lines with one line for each message.
 * It follows only strings and brackets, and leaves all other syntax to the parsers of lines, so an
 * invalid message does not affect the others. Not thread-safe.
 */
final class JsonDocuments {
  private static final byte[] NO_OUTPUT = {};

  /** Stands for a line feed inside a string, where it is just as invalid. */
  private static final byte CONTROL_CHARACTER = 0x0B;

  private final byte[] body;
  private int position;
  private byte[] output = NO_OUTPUT;
  private int outputLength;
  private boolean hasBrokenString;

  /** Whether an object starts where no value may, as it does after a truncated line. */
  private boolean hasMisplacedObject;

  private JsonDocuments(byte[] body) {
    this.body = body;
    position = LineValidator.measureByteOrderMark(body, 0);
  }

  /**
   * Returns {@code body} itself unless it has one of the other forms.
   *
   * @param isDeclaredAsLines whether the Content-Type names JSON Lines, so that a malformed array
   *     is only an invalid line
   * @throws ApiException with status 400 for an array that is truncated or lacks an element
   */
  static byte[] convertToLines(byte[] body, boolean isDeclaredAsLines) {
    JsonDocuments document = new JsonDocuments(body);
    int first = document.skipWhitespace();
    if (first == '[') {
      return document.convertArray(isDeclaredAsLines);
    }
    return first == '{' && !document.isOnOneLine() ? document.convertObjects() : body;
  }

  /** Tests the value at the position, and also returns true if that is malformed. */
  private boolean isOnOneLine() {
    int start = position;
    int lineEnd = ByteSearch.findNewline(body, start, body.length);
    boolean isOnOneLine = lineEnd >= body.length - 1 || !copyValue() || position <= lineEnd;
    position = start;
    return isOnOneLine;
  }

  private byte[] convertObjects() {
    output = new byte[body.length + 1];
    for (int next = skipWhitespace(); next >= 0; ) {
      if (next != '{' || !copyValue() || hasBrokenString || hasMisplacedObject) {
        return body;
      }
      next = skipWhitespace();
      writeByte('\n');
    }
    return Arrays.copyOf(output, outputLength);
  }

  private byte[] convertArray(boolean isDeclaredAsLines) {
    output = new byte[body.length];
    position++;
    int next = skipWhitespace();
    boolean startsWithObject = next == '{';
    int elementCount = 0;
    for (boolean hasElement = next != ']'; hasElement; elementCount++) {
      boolean isComplete = next >= 0 && next != ',' && next != ']' && copyValue();
      next = skipWhitespace();
      if (!isComplete || (next != ',' && next != ']')) {
        if (isDeclaredAsLines || (!startsWithObject && next >= 0)) {
          return body;
        }
        throw new ApiException(
            400,
            "the JSON array is truncated or malformed at element %d (byte %d)"
                .formatted(elementCount + 1, position));
      }
      writeByte('\n');
      hasElement = next == ',';
      if (hasElement) {
        position++;
        next = skipWhitespace();
      }
    }
    position++;
    return skipWhitespace() < 0 ? Arrays.copyOf(output, outputLength) : body;
  }

  /** Returns the unsigned byte at the new position, or -1 at the end. */
  private int skipWhitespace() {
    while (position < body.length && isWhitespace(body[position])) {
      position++;
    }
    return position < body.length ? body[position] & 0xFF : -1;
  }

  private static boolean isWhitespace(byte next) {
    return next == ' ' || next == '\n' || next == '\r' || next == '\t';
  }

  /**
   * Copies the value at the position, with one space for each run of whitespace. Returns false if
   * the body ends first.
   */
  private boolean copyValue() {
    int depth = 0;
    boolean allowsValue = true;
    while (position < body.length) {
      byte next = body[position];
      if (depth == 0 && (next == ',' || next == ']')) {
        return true;
      } else if (isWhitespace(next)) {
        skipWhitespace();
        writeByte(' ');
      } else if (next == '"') {
        copyString();
        allowsValue = false;
      } else {
        hasMisplacedObject |= next == '{' && !allowsValue;
        allowsValue = next == ':' || next == ',' || next == '[';
        position++;
        writeByte(next);
        if (next == '{' || next == '[') {
          depth++;
        } else if ((next == '}' || next == ']') && --depth <= 0) {
          return true;
        }
      }
    }
    return false;
  }

  private void copyString() {
    int start = position++;
    int outputStart = outputLength;
    boolean hasLineFeed = false;
    for (boolean isClosed = false; !isClosed && position < body.length; ) {
      position = ByteSearch.findJsonSpecialByte(body, position, body.length);
      byte special = position < body.length ? body[position++] : 0;
      isClosed = special == '"';
      hasLineFeed |= special == '\n';
      if (special == '\\' && position < body.length && body[position] != '\n') {
        position++;
      }
    }
    hasBrokenString |= hasLineFeed;
    if (output.length > 0) {
      System.arraycopy(body, start, output, outputStart, position - start);
      outputLength += position - start;
      for (int index = outputStart; hasLineFeed && index < outputLength; index++) {
        output[index] = output[index] == '\n' ? CONTROL_CHARACTER : output[index];
      }
    }
  }

  private void writeByte(int value) {
    if (output.length > 0) {
      output[outputLength++] = (byte) value;
    }
  }
}
