package dev.headstart.connect;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.headstart.client.RequestRejectedException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * JSON Lines with one line for each Kafka record. An invalid record's line is blank, so the body
 * depends only on the records, and lists of different lengths never have the same body.
 */
final class BatchBody {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  interface Sender {
    void sendBody(byte[] body) throws RequestRejectedException, InterruptedException;
  }

  private final List<byte[]> values;
  private final NavigableMap<Integer, String> errorsByIndex = new TreeMap<>();
  private boolean checkedLocally;

  BatchBody(List<byte[]> values) {
    this.values = values;
    for (int index = 0; index < values.size(); index++) {
      if (isBlank(values.get(index))) {
        excludeLine(index, "the record has no value");
      }
    }
  }

  void excludeLine(int index, String error) {
    errorsByIndex.putIfAbsent(index, error);
  }

  NavigableMap<Integer, String> getErrorsByIndex() {
    return errorsByIndex;
  }

  /** Sends the body again without each line that gets a 400. */
  void sendValidLines(Sender sender) throws RequestRejectedException, InterruptedException {
    while (true) {
      try {
        sender.sendBody(encodeLines());
        return;
      } catch (RequestRejectedException e) {
        if (!excludeRejectedLines(e)) {
          throw e;
        }
        excludeMalformedLines();
      }
    }
  }

  /** Sends the body only if every line is valid, and returns whether it was saved. */
  boolean sendAllLines(Sender sender) throws RequestRejectedException, InterruptedException {
    try {
      if (errorsByIndex.isEmpty()) {
        sender.sendBody(encodeLines());
      }
    } catch (RequestRejectedException e) {
      if (!excludeRejectedLines(e)) {
        throw e;
      }
    }
    return errorsByIndex.isEmpty();
  }

  /**
   * Returns false unless {@code rejection} names lines which this body includes, as a 400 does, and
   * the 403 for another tenant's match.
   */
  private boolean excludeRejectedLines(RequestRejectedException rejection) {
    Set<Integer> lines = rejection.getLineNumbers();
    if ((rejection.getStatus() != 400 && rejection.getStatus() != 403)
        || lines.isEmpty()
        || !lines.stream()
            .allMatch(line -> line >= 1 && line <= values.size() && isIncluded(line - 1))) {
      return false;
    }
    lines.forEach(
        line ->
            excludeLine(
                line - 1, rejection.selectLine(line).getDetail().replaceFirst("^line \\d+: ", "")));
    return true;
  }

  /** A broker before 0.5 names one line. This finds the commonest others without a request each. */
  private void excludeMalformedLines() {
    for (int index = 0; !checkedLocally && index < values.size(); index++) {
      try (JsonParser parser = createParser(values.get(index))) {
        JsonNode message = MAPPER.readTree(parser);
        if (message == null || !message.hasNonNull("match") || !message.hasNonNull("text")) {
          excludeLine(index, "expected a JSON object with the fields \"match\" and \"text\"");
        }
      } catch (IOException e) {
        excludeLine(index, "invalid JSON: " + e.getMessage());
      }
    }
    checkedLocally = true;
  }

  /** Accepts the field names that a broker accepts. A shared factory would retain them. */
  static JsonParser createParser(byte[] json) throws IOException {
    return JsonFactory.builder()
        .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
        .build()
        .createParser(json);
  }

  /** A line end becomes a tab, which JSON allows and forbids at the same positions. */
  private byte[] encodeLines() {
    int length = values.size();
    for (int index = 0; index < values.size(); index++) {
      length += isIncluded(index) ? values.get(index).length : 0;
    }
    byte[] body = new byte[length];
    int position = 0;
    for (int index = 0; index < values.size(); index++) {
      if (isIncluded(index)) {
        for (byte character : values.get(index)) {
          body[position++] = character == '\n' || character == '\r' ? (byte) '\t' : character;
        }
      }
      body[position++] = '\n';
    }
    return body;
  }

  private boolean isIncluded(int index) {
    return errorsByIndex.isEmpty() || !errorsByIndex.containsKey(index);
  }

  private static boolean isBlank(byte[] value) {
    int markLength = Math.min(value.length, BYTE_ORDER_MARK.length);
    boolean hasMark =
        Arrays.equals(value, 0, markLength, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length);
    for (int index = hasMark ? markLength : 0; index < value.length; index++) {
      if (!Character.isWhitespace(value[index])) {
        return false;
      }
    }
    return true;
  }
}
