package dev.headstart.connect;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.headstart.client.RequestRejectedException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * JSON Lines with one line for each Kafka record. An invalid record's line is blank, so the body
 * depends only on the records, and lists of different lengths never have the same body.
 */
final class BatchBody {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  interface Sender {
    void sendBody(byte[] body) throws RequestRejectedException, InterruptedException;
  }

  private final List<byte[]> values;
  private final Map<Integer, String> errorsByIndex = new TreeMap<>();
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

  Map<Integer, String> getErrorsByIndex() {
    return errorsByIndex;
  }

  /** Sends the body again without each line that gets a 400. */
  void sendValidLines(Sender sender) throws RequestRejectedException, InterruptedException {
    while (true) {
      try {
        sender.sendBody(encodeLines());
        return;
      } catch (RequestRejectedException e) {
        int previousCount = errorsByIndex.size();
        if (e.getStatus() == 400) {
          e.getLineNumbers()
              .forEach(
                  line -> excludeLine(line - 1, e.getDetail().replaceFirst("^line \\d+: ", "")));
        }
        if (errorsByIndex.size() == previousCount) {
          throw e;
        }
        excludeMalformedLines();
      }
    }
  }

  /** A 400 names one line. This finds the commonest others without a request for each. */
  private void excludeMalformedLines() {
    for (int index = 0; !checkedLocally && index < values.size(); index++) {
      try {
        JsonNode message = MAPPER.readTree(values.get(index));
        if (!message.hasNonNull("match") || !message.hasNonNull("text")) {
          excludeLine(index, "expected a JSON object with the fields \"match\" and \"text\"");
        }
      } catch (IOException e) {
        excludeLine(index, "invalid JSON: " + e.getMessage());
      }
    }
    checkedLocally = true;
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
    for (byte character : value) {
      if (!Character.isWhitespace(character)) {
        return false;
      }
    }
    return true;
  }
}
