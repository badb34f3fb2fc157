package dev.headstart.broker.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.message.MessageCursor;
import dev.headstart.core.message.Utf8Slice;
import dev.headstart.core.record.ScoredCursor;
import dev.headstart.core.record.SegmentRecord;

/** The JSON line of a scored record. */
final class RecordJson {
  private static final byte[] RECORD_START = "{\"shard\":".getBytes(UTF_8);
  private static final byte[] OFFSET = encodeFieldName("offset");
  private static final byte[] MATCH = encodeFieldName("match");
  private static final byte[] PLAYER = encodeFieldName("player");
  private static final byte[] ID = encodeFieldName("id");
  private static final byte[] TIME_MS = encodeFieldName("time_ms");
  private static final byte[] RECEIVED_MS = encodeFieldName("received_ms");
  private static final byte[] LANG = encodeFieldName("lang");
  private static final byte[] TAGS = encodeFieldName("tags");
  private static final byte[] MODEL = encodeFieldName("model");
  private static final byte[] TEXT = encodeFieldName("text");
  private static final byte[] SCORE = encodeFieldName("score");
  private static final byte[] ERROR = encodeFieldName("error");
  private static final byte[] RETRYING = ",\"retrying\":true".getBytes(UTF_8);
  private static final byte[] UNREADABLE = ",\"unreadable\":true".getBytes(UTF_8);
  private static final byte[] LOST = ",\"lost\":true".getBytes(UTF_8);
  private static final byte[] KEY_SEQUENCE = encodeFieldName("key_sequence");
  private static final byte[] KEY_SCORE = encodeFieldName("key_score");

  private RecordJson() {}

  /** Appends the cursor's current record and a line feed. */
  static void appendLine(JsonBuffer json, int shard, ScoredCursor record) {
    json.appendRaw(RECORD_START).appendLong(shard).appendRaw(OFFSET).appendLong(record.getOffset());
    if (record.getReceivedMs() != SegmentRecord.NO_TIME) {
      json.appendRaw(RECEIVED_MS).appendLong(record.getReceivedMs());
    }
    appendMessage(json, record.getMessage());
    if (record.isLost()) {
      json.appendRaw(LOST);
    }
    appendScores(json, record);
    json.appendRaw('}').appendRaw('\n');
  }

  private static void appendMessage(JsonBuffer json, MessageCursor message) {
    appendStringField(json, MATCH, message.getMatch());
    appendStringField(json, PLAYER, message.getPlayer());
    appendStringField(json, ID, message.getId());
    if (message.getTimeMs() != MessageBlockWriter.NO_TIME) {
      json.appendRaw(TIME_MS).appendLong(message.getTimeMs());
    }
    appendStringField(json, LANG, message.getLanguage());
    if (message.getTags().isPresent()) {
      json.appendRaw(TAGS).appendTags(message.getTags());
    }
    appendStringField(json, TEXT, message.getText());
  }

  private static void appendScores(JsonBuffer json, ScoredCursor record) {
    String error = record.getError();
    if (error == null) {
      json.appendRaw(SCORE).appendFloat(record.getScore());
      if (record.isUnreadable()) {
        json.appendRaw(UNREADABLE);
      }
    } else {
      appendStringField(json, ERROR, Utf8Slice.of(error));
      if (record.isRetrying()) {
        json.appendRaw(RETRYING);
      }
    }
    if (!record.getModel().isEmpty()) {
      json.appendRaw(MODEL).appendRepeatedString(record.getModel());
    }
    json.appendRaw(KEY_SEQUENCE).appendLong(record.getKeySequence());
    if (record.hasKeyScore()) {
      json.appendRaw(KEY_SCORE).appendDouble(record.getKeyScore());
    }
  }

  private static void appendStringField(JsonBuffer json, byte[] name, Utf8Slice value) {
    if (value.isPresent()) {
      json.appendRaw(name).appendString(value);
    }
  }

  private static byte[] encodeFieldName(String name) {
    return (",\"" + name + "\":").getBytes(UTF_8);
  }
}
