package dev.headstart.broker.ingress;

import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.message.Utf8Slice;

/** The fields of the line that was parsed last. One instance is reused for a whole batch. */
final class MessageFields {
  final Utf8Slice match = new Utf8Slice();
  final Utf8Slice player = new Utf8Slice();
  final Utf8Slice id = new Utf8Slice();
  final Utf8Slice text = new Utf8Slice();
  final Utf8Slice language = new Utf8Slice();
  long timeMs;

  void clear() {
    match.clear();
    player.clear();
    id.clear();
    text.clear();
    language.clear();
    timeMs = MessageBlockWriter.NO_TIME;
  }
}
