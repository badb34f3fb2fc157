package dev.headstart.core.message;

/** The fields of the message that was parsed last. One instance is reused for a whole batch. */
public final class MessageFields {
  public final Utf8Slice match = new Utf8Slice();
  public final Utf8Slice player = new Utf8Slice();
  public final Utf8Slice id = new Utf8Slice();
  public final Utf8Slice text = new Utf8Slice();
  public final Utf8Slice language = new Utf8Slice();

  /** In the encoding of {@link TagWriter}. */
  public final Utf8Slice tags = new Utf8Slice();

  public long timeMs = MessageBlockWriter.NO_TIME;

  public void clear() {
    match.clear();
    player.clear();
    id.clear();
    text.clear();
    language.clear();
    tags.clear();
    timeMs = MessageBlockWriter.NO_TIME;
  }

  /** Points the fields at the current message of {@code cursor}. */
  public void pointAt(MessageCursor cursor) {
    match.set(cursor.getMatch());
    player.set(cursor.getPlayer());
    id.set(cursor.getId());
    text.set(cursor.getText());
    language.set(cursor.getLanguage());
    tags.set(cursor.getTags());
    timeMs = cursor.getTimeMs();
  }
}
