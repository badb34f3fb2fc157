package dev.headstart.workload.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.workload.audit.SentBatch;
import dev.headstart.workload.trace.MessageSpan;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Writes a batch as JSON Lines into one reused buffer, and enters it in the audit. Not thread-safe.
 */
final class BatchEncoder {
  private static final byte[] MATCH_FIELD = "{\"match\":\"".getBytes(UTF_8);
  private static final byte[] PLAYER_FIELD = "\",\"player\":\"".getBytes(UTF_8);
  private static final byte[] TEXT_FIELD = "\",\"text\":\"".getBytes(UTF_8);
  private static final byte[] LINE_END = "\"}\n".getBytes(UTF_8);
  private static final byte[][] INDEX_DIGITS =
      IntStream.range(0, BatchQueue.MAX_BATCH_MESSAGES)
          .mapToObj(index -> Integer.toString(index).getBytes(UTF_8))
          .toArray(byte[][]::new);

  private final TextPool texts;
  private byte[] buffer = new byte[1 << 14];
  private int length;

  BatchEncoder(TextPool texts) {
    this.texts = texts;
  }

  /** Returns the length of the body, which is in {@link #getBuffer} until the next call. */
  int encodeBatch(BatchQueue.Batch batch, SentBatch sent) {
    length = 0;
    byte[] match = new TextPool.Text(batch.match).escapedBytes;
    byte[] idField = ("\",\"id\":\"" + sent.getIdPrefix()).getBytes(UTF_8);
    for (MessageRun run : batch.runs) {
      MessageSpan span = run.span();
      TextPool.Text player = new TextPool.Text(span.line().player());
      TextPool.Text ownText = new TextPool.Text(span.line().text());
      for (long index = run.fromIndex(); index < run.toIndex(); index++) {
        TextPool.Text text = texts.selectText(span, index, ownText);
        appendBytes(MATCH_FIELD);
        appendBytes(match);
        if (!player.value.isEmpty()) {
          appendBytes(PLAYER_FIELD);
          appendBytes(player.escapedBytes);
        }
        appendBytes(idField);
        appendBytes(
            INDEX_DIGITS[
                sent.addMessage(player.value, text.value, span.getScheduledTimeUs(index))]);
        appendBytes(TEXT_FIELD);
        appendBytes(text.escapedBytes);
        appendBytes(LINE_END);
      }
    }
    return length;
  }

  byte[] getBuffer() {
    return buffer;
  }

  private void appendBytes(byte[] bytes) {
    if (length + bytes.length > buffer.length) {
      buffer = Arrays.copyOf(buffer, (length + bytes.length) * 3 / 2);
    }
    System.arraycopy(bytes, 0, buffer, length, bytes.length);
    length += bytes.length;
  }
}
