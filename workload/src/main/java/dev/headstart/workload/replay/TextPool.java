package dev.headstart.workload.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.MessageSpan;
import dev.headstart.workload.trace.TraceReader;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The texts that messages carry. A weighted trace line repeats one text thousands of times, which
 * compresses far better than real traffic; drawing each text from a pool avoids that. Immutable.
 */
final class TextPool {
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
  private final double ownTextRate;

  private TextPool(List<Text> texts, double ownTextRate) {
    this.ownTextRate = ownTextRate;
    this.texts = texts;
    maxTextBytes = texts.stream().mapToInt(text -> text.escapedBytes.length).max().orElse(0);
  }

  /** Reads the first 200,000 texts of {@code trace}; with null, each line keeps its own text. */
  static TextPool loadTexts(@Nullable Path trace, double ownTextRate) {
    List<Text> texts =
        trace == null ? List.of() : TraceReader.readTexts(trace).stream().map(Text::new).toList();
    return new TextPool(texts, ownTextRate);
  }

  /** Returns the text of message {@code index} of {@code span}, whose line has {@code ownText}. */
  Text selectText(MessageSpan span, long index, Text ownText) {
    if (texts.isEmpty() || index < ownTextRate * (span.endMs() - span.line().timeMs()) / 1000) {
      return ownText;
    }
    // Seeded by the message's number, so the text does not depend on how batches were cut.
    return texts.get(new SplittableRandom(span.firstId() + index).nextInt(texts.size()));
  }

  /** Estimates the encoded size of one message of {@code line}, at three bytes per character. */
  int estimateMessageBytes(MessageLine line) {
    return 64
        + 3 * (line.match().length() + line.player().length())
        + Math.max(3 * line.text().length(), maxTextBytes);
  }
}
