package dev.headstart.workload.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.headstart.core.InvalidInputException;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.TraceLine;
import dev.headstart.workload.trace.TraceReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The texts that messages carry. A weighted trace line repeats one text thousands of times, which
 * compresses far better than real traffic; drawing each text from a pool avoids that. Immutable.
 */
final class TextPool {
  private static final int MAX_TEXT_COUNT = 200_000;

  /** A string, and its UTF-8 encoding as the contents of a JSON string. */
  static final class Text {
    final String value;
    final byte[] escapedBytes;

    Text(String value) {
      // The round trip replaces an unpaired surrogate, as in a tweet cut in mid-emoji, with "?".
      this.value = new String(value.getBytes(UTF_8), UTF_8);
      escapedBytes = JsonStringEncoder.getInstance().quoteAsUTF8(this.value);
    }
  }

  private final List<Text> texts;
  private final int maxTextBytes;

  private TextPool(List<Text> texts) {
    this.texts = texts;
    maxTextBytes = texts.stream().mapToInt(text -> text.escapedBytes.length).max().orElse(0);
  }

  /** Reads the first 200,000 texts of {@code trace}; with null, each line keeps its own text. */
  static TextPool loadTexts(@Nullable Path trace) {
    List<Text> texts = new ArrayList<>();
    if (trace != null) {
      try (TraceReader reader = TraceReader.open(trace)) {
        for (TraceLine line = reader.readLine();
            line != null && texts.size() < MAX_TEXT_COUNT;
            line = reader.readLine()) {
          if (line instanceof MessageLine message) {
            texts.add(new Text(message.text()));
          }
        }
      }
      if (texts.isEmpty()) {
        throw new InvalidInputException(trace + " has no message lines to take texts from");
      }
    }
    return new TextPool(texts);
  }

  List<Text> listCandidates(MessageLine line) {
    return texts.isEmpty() ? List.of(new Text(line.text())) : texts;
  }

  /** Estimates the encoded size of one message of {@code line}, at three bytes per character. */
  int estimateMessageBytes(MessageLine line) {
    return 64
        + 3 * (line.match().length() + line.player().length())
        + (texts.isEmpty() ? 3 * line.text().length() : maxTextBytes);
  }
}
