package dev.headstart.client;

import dev.headstart.core.codec.Utf8Sequences;
import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.message.MessageCursor;
import dev.headstart.core.message.MessageFields;
import dev.headstart.core.message.TagWriter;
import dev.headstart.core.message.Tags;
import dev.headstart.core.message.Utf8Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The messages of one {@link BatchSender#sendBatch(MessageBatch, BatchSender.RefusalPolicy)}. It
 * copies them into one buffer, which {@link #clear} keeps, so a message costs no object. The broker
 * validates them, and its errors count them as lines. Not thread-safe.
 */
public final class MessageBatch {
  /** The {@code timeMs} of a message without one. */
  public static final long NO_TIME = MessageBlockWriter.NO_TIME;

  private static final int MAX_UTF8_BYTES_PER_CHAR = 3;

  final MessageBlockWriter messages = new MessageBlockWriter();
  private final MessageFields fields = new MessageFields();
  private final TagWriter tagWriter = new TagWriter();
  private final Utf8Slice tagName = new Utf8Slice();
  private final Utf8Slice tagValue = new Utf8Slice();
  private byte[] encoded = {};
  private int encodedLength;

  /** Adds a message without tags. */
  public void addMessage(
      CharSequence match,
      @Nullable CharSequence player,
      CharSequence text,
      @Nullable CharSequence id,
      long timeMs,
      @Nullable CharSequence lang) {
    addMessage(match, player, text, id, timeMs, lang, Map.of());
  }

  /** Adds a message with the fields of a {@link Message}. */
  public void addMessage(
      CharSequence match,
      @Nullable CharSequence player,
      CharSequence text,
      @Nullable CharSequence id,
      long timeMs,
      @Nullable CharSequence lang,
      Map<String, String> tags) {
    encodedLength = 0;
    encodeTags(tags);
    encodeField(match, fields.match);
    encodeField(player, fields.player);
    encodeField(text, fields.text);
    encodeField(id, fields.id);
    encodeField(lang, fields.language);
    fields.timeMs = timeMs;
    addMessage(fields);
  }

  /** Adds a message whose fields are in UTF-8 already. They may be changed after the call. */
  public void addMessage(MessageFields message) {
    if (!message.match.isPresent()) {
      throw new IllegalArgumentException("a message's match must not be absent");
    }
    messages.append(message);
  }

  public int getMessageCount() {
    return messages.getCount();
  }

  /** Returns the uncompressed size, which must stay below {@code limits.max_body_size}. */
  public int getByteCount() {
    return messages.getSize();
  }

  /** Decodes the messages, as for logging those that a rejection names. */
  public List<Message> listMessages() {
    List<Message> decoded = new ArrayList<>();
    MessageCursor cursor = new MessageCursor(messages.getBuffer(), 0, messages.getSize());
    while (cursor.next()) {
      decoded.add(
          new Message(
              cursor.getMatch().toString(),
              cursor.getPlayer().decodeOptional(),
              cursor.getText().toString(),
              cursor.getId().decodeOptional(),
              cursor.getTimeMs() == NO_TIME ? null : cursor.getTimeMs(),
              cursor.getLanguage().decodeOptional(),
              Tags.decodeMap(cursor.getTags())));
    }
    return decoded;
  }

  public void clear() {
    messages.reset();
  }

  private void encodeTags(Map<String, String> tags) {
    tagWriter.reset();
    if (!tags.isEmpty()) {
      for (Map.Entry<String, String> tag : tags.entrySet()) {
        encodeField(tag.getKey(), tagName);
        encodeField(tag.getValue(), tagValue);
        if (tagValue.isPresent()) {
          tagWriter.addTag(tagName, tagValue);
        }
      }
    }
    tagWriter.exportTags(fields.tags);
  }

  /** An unpaired surrogate becomes invalid UTF-8, so the broker rejects it and no text changes. */
  private void encodeField(@Nullable CharSequence text, Utf8Slice target) {
    if (text == null) {
      target.clear();
      return;
    }
    int maxBytes = Math.multiplyExact(MAX_UTF8_BYTES_PER_CHAR, text.length());
    if (maxBytes > encoded.length - encodedLength) {
      // Earlier fields of this message keep pointing into the old array.
      encoded = new byte[2 * encodedLength + maxBytes];
      encodedLength = 0;
    }
    int end = encodedLength;
    for (int index = 0; index < text.length(); ) {
      int codePoint = Character.codePointAt(text, index);
      end = Utf8Sequences.writeCodePoint(codePoint, encoded, end);
      index += Character.charCount(codePoint);
    }
    target.set(encoded, encodedLength, end - encodedLength);
    encodedLength = end;
  }
}
