package dev.headstart.workload.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.client.MessageBatch;
import dev.headstart.core.message.MessageFields;
import dev.headstart.core.message.Tags;
import dev.headstart.core.message.Utf8Slice;
import dev.headstart.workload.audit.BatchRecord;
import dev.headstart.workload.trace.MessageSpan;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Fills the client's batch, and enters its messages in the audit. Not thread-safe. */
final class BatchEncoder {
  private static final int MAX_INDEX_DIGITS = 10;
  private static final byte[][] INDEX_DIGITS =
      IntStream.range(0, BatchQueue.MAX_BATCH_MESSAGES)
          .mapToObj(index -> Integer.toString(index).getBytes(UTF_8))
          .toArray(byte[][]::new);

  private final TextPool texts;
  private final MessageFields fields = new MessageFields();

  BatchEncoder(TextPool texts) {
    this.texts = texts;
  }

  /** Replaces the content of {@code messages}. */
  void encodeBatch(BatchQueue.Batch batch, BatchRecord sent, MessageBatch messages) {
    messages.clear();
    fields.match.set(Utf8Slice.of(batch.match));
    for (MessageRun run : batch.runs) {
      MessageSpan span = run.span();
      byte[] idPrefix = sent.getIdPrefix(span.firstId() + run.fromIndex()).getBytes(UTF_8);
      byte[] id = Arrays.copyOf(idPrefix, idPrefix.length + MAX_INDEX_DIGITS);
      Utf8Slice encodedPlayer = Utf8Slice.of(span.line().player());
      Utf8Slice encodedOwnText = Utf8Slice.of(span.line().text());
      Utf8Slice ownLanguage = Utf8Slice.of(span.line().lang());
      fields.tags.set(Tags.encodeMap(span.line().tags()));
      // The round trip replaces an unpaired surrogate, as in a tweet cut in mid-emoji, with "?".
      String player = encodedPlayer.toString();
      String ownText = encodedOwnText.toString();
      fields.player.set(encodedPlayer);
      if (player.isEmpty()) {
        fields.player.clear();
      }
      for (long index = run.fromIndex(); index < run.toIndex(); index++) {
        fields.text.set(encodedOwnText);
        String text = texts.selectText(span, index, ownText, fields.text);
        if (ownLanguage.isPresent() && text.equals(ownText)) {
          fields.language.set(ownLanguage);
        } else {
          fields.language.clear(); // A text from the pool may be in any language.
        }
        byte[] digits = INDEX_DIGITS[sent.addMessage(player, text, span.getScheduledTimeUs(index))];
        System.arraycopy(digits, 0, id, idPrefix.length, digits.length);
        fields.id.set(id, 0, idPrefix.length + digits.length);
        messages.addMessage(fields);
      }
    }
  }
}
