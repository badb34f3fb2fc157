package dev.headstart.workload.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.headstart.core.message.Utf8Slice;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.MessageSpan;
import dev.headstart.workload.trace.TraceReader;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The texts that messages carry. A weighted trace line repeats one text thousands of times, which
 * compresses far better than real traffic; drawing each text from a pool avoids that. Immutable.
 */
final class TextPool {
  private final String[] texts;

  /** All texts in one array, because a random text then costs one cache miss fewer. */
  private final byte[] encodedTexts;

  /** Text {@code i} is from {@code offsets[i]} to {@code offsets[i + 1]}. */
  private final int[] offsets;

  private final int maxTextBytes;
  private final double ownTextRate;

  private TextPool(List<String> sourceTexts, double ownTextRate) {
    this.ownTextRate = ownTextRate;
    texts = new String[sourceTexts.size()];
    offsets = new int[texts.length + 1];
    ByteArrayOutputStream encoded = new ByteArrayOutputStream();
    int maxJsonBytes = 0;
    for (int index = 0; index < texts.length; index++) {
      // The round trip replaces an unpaired surrogate, as in a tweet cut in mid-emoji, with "?".
      byte[] bytes = sourceTexts.get(index).getBytes(UTF_8);
      texts[index] = new String(bytes, UTF_8);
      encoded.writeBytes(bytes);
      offsets[index + 1] = encoded.size();
      maxJsonBytes =
          Math.max(maxJsonBytes, JsonStringEncoder.getInstance().quoteAsUTF8(texts[index]).length);
    }
    encodedTexts = encoded.toByteArray();
    maxTextBytes = maxJsonBytes;
  }

  /** Reads the first 200,000 texts of {@code trace}; with null, each line keeps its own text. */
  static TextPool loadTexts(@Nullable Path trace, double ownTextRate) {
    return new TextPool(trace == null ? List.of() : TraceReader.readTexts(trace), ownTextRate);
  }

  /**
   * Returns the text of message {@code index} of {@code span}. Unless that is {@code ownText}, the
   * text of the span's line, it points {@code encoded} at the text's UTF-8.
   */
  String selectText(MessageSpan span, long index, String ownText, Utf8Slice encoded) {
    int selected = selectIndex(span, index);
    if (selected < 0) {
      return ownText;
    }
    encoded.set(encodedTexts, offsets[selected], offsets[selected + 1] - offsets[selected]);
    return texts[selected];
  }

  String getText(MessageSpan span, long index, String ownText) {
    int selected = selectIndex(span, index);
    return selected < 0 ? ownText : texts[selected];
  }

  /** Returns -1 for a message that keeps its line's text. */
  private int selectIndex(MessageSpan span, long index) {
    if (texts.length == 0 || index < ownTextRate * (span.endMs() - span.line().timeMs()) / 1000) {
      return -1;
    }
    // Seeded by the message's number, so the text does not depend on how batches were cut.
    return new SplittableRandom(span.firstId() + index).nextInt(texts.length);
  }

  /** Estimates the encoded size of one message of {@code line}, at three bytes per character. */
  int estimateMessageBytes(MessageLine line) {
    int labelLength = line.lang() == null ? 0 : line.lang().length() + 4;
    for (Map.Entry<String, String> tag : line.tags().entrySet()) {
      labelLength += tag.getKey().length() + tag.getValue().length() + 6;
    }
    return 64
        + 3 * (line.match().length() + line.player().length() + labelLength)
        + Math.max(3 * line.text().length(), maxTextBytes);
  }
}
