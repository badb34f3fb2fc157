package dev.headstart.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.headstart.core.codec.ByteSearch;
import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.message.MessageCursor;
import dev.headstart.core.message.TagCursor;
import dev.headstart.core.message.Utf8Slice;
import java.io.ByteArrayOutputStream;

/** Writes a block of messages as JSON Lines, for a broker or proxy that takes no binary body. */
final class JsonLineWriter {
  private JsonLineWriter() {}

  static byte[] encodeLines(MessageBlockWriter messages) {
    ByteArrayOutputStream lines = new ByteArrayOutputStream(2 * messages.getSize());
    MessageCursor cursor = new MessageCursor(messages.getBuffer(), 0, messages.getSize());
    while (cursor.next()) {
      writeField("{\"match\":\"", cursor.getMatch(), lines);
      writeField(",\"player\":\"", cursor.getPlayer(), lines);
      writeField(",\"text\":\"", cursor.getText(), lines);
      writeField(",\"id\":\"", cursor.getId(), lines);
      writeField(",\"lang\":\"", cursor.getLanguage(), lines);
      if (cursor.getTags().isPresent()) {
        writeTags(cursor.getTags(), lines);
      }
      if (cursor.getTimeMs() != MessageBlockWriter.NO_TIME) {
        writeAscii(",\"time_ms\":" + cursor.getTimeMs(), lines);
      }
      writeAscii("}\n", lines);
    }
    return lines.toByteArray();
  }

  private static void writeTags(Utf8Slice tags, ByteArrayOutputStream lines) {
    TagCursor cursor = new TagCursor().pointAt(tags);
    for (String prefix = ",\"tags\":{\""; cursor.next(); prefix = ",\"") {
      writeField(prefix, cursor.getName(), lines);
      writeField(":\"", cursor.getValue(), lines);
    }
    lines.write('}');
  }

  private static void writeField(String prefix, Utf8Slice value, ByteArrayOutputStream lines) {
    if (!value.isPresent()) {
      return;
    }
    writeAscii(prefix, lines);
    byte[] bytes = value.getBytes();
    int end = value.getOffset() + value.getLength();
    for (int start = value.getOffset(); start < end; ) {
      int special = ByteSearch.findJsonSpecialByte(bytes, start, end);
      lines.write(bytes, start, special - start);
      if (special < end) {
        writeAscii("\\u00", lines);
        lines.write(Character.forDigit(bytes[special] >> 4, 16));
        lines.write(Character.forDigit(bytes[special] & 0xF, 16));
      }
      start = special + 1;
    }
    lines.write('"');
  }

  private static void writeAscii(String text, ByteArrayOutputStream lines) {
    lines.writeBytes(text.getBytes(US_ASCII));
  }
}
