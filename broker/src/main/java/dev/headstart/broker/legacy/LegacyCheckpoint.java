package dev.headstart.broker.legacy;

import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.record.SegmentRecord;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Converts the positional shard checkpoints of format versions 2 to 5 to format version 6. */
public final class LegacyCheckpoint {
  public static final int MIN_FORMAT_VERSION = 2;
  public static final int MAX_FORMAT_VERSION = 5;

  // The ids of the sections in format version 6.
  private static final int CLOCKS = 1;
  private static final int RECORD_CLOCK = 2;
  private static final int KEY_CLOCK = 3;
  private static final int RETENTION_OVERRIDE = 4;
  private static final int SCORE_MARKS = 5;
  private static final int LOG_INDEXES = 6;
  private static final int REGISTERED_BATCHES = 10;
  private static final int APPENDED_BATCHES = 11;
  private static final int INCOMPLETE_BLOCKS = 12;
  private static final int PRODUCER_EXPIRY = 13;
  private static final int KEYS = 20;
  private static final int MATCH_INDEX = 21;
  private static final int SERIES = 22;
  private static final int ARRIVAL_TIMES = 30;

  /** Follows the producer id: the sequence, the body's hash and the producer clock. */
  private static final int PRODUCER_BYTES = 3 * Long.BYTES;

  /** Follows the key: the sequence, the score, the end offset and the log clock. */
  private static final int KEY_STATE_BYTES = 4 * Long.BYTES;

  private final BinaryWriter sections = new BinaryWriter(4096);
  private int sectionCount;

  private LegacyCheckpoint() {}

  /** Reads the fields that follow the format version. */
  public static byte[] convertCheckpoint(int version, BinaryReader reader) {
    LegacyCheckpoint checkpoint = new LegacyCheckpoint();
    checkpoint.convertFields(version, reader);
    BinaryWriter writer = new BinaryWriter(2 + checkpoint.sections.getLengthBytes());
    writer.writeByte(MAX_FORMAT_VERSION + 1);
    writer.writeByte(checkpoint.sectionCount);
    writer.writeRange(checkpoint.sections.toByteArray(), 0, checkpoint.sections.getLengthBytes());
    return writer.toByteArray();
  }

  private void convertFields(int version, BinaryReader reader) {
    long clockMs = reader.readLong();
    long producerClockMs = version == 2 ? clockMs : reader.readLong();
    if (version == 2) {
      addSection(RETENTION_OVERRIDE, writer -> LegacyCommands.convertRetention(reader, writer));
    } else {
      addContent(RETENTION_OVERRIDE, reader.readRange(3 * Long.BYTES));
    }
    addNamedRows(REGISTERED_BATCHES, reader, PRODUCER_BYTES);
    addNamedRows(APPENDED_BATCHES, reader, PRODUCER_BYTES);
    if (version >= 3) {
      addNamedRows(INCOMPLETE_BLOCKS, reader, PRODUCER_BYTES + Integer.BYTES);
    }
    addNamedRows(KEYS, reader, KEY_STATE_BYTES);
    if (version >= 3) {
      addContent(MATCH_INDEX, reader.readBytes());
    }
    List<byte[]> logIndexes =
        version == 2
            ? List.of(reader.readBytes(), reader.readBytes())
            : reader.readList(BinaryReader::readBytes);
    addSection(
        LOG_INDEXES,
        writer -> writer.writeList(logIndexes, (index, target) -> target.writeBytes(index)));
    long timeMs = version < 4 ? SegmentRecord.NO_TIME : reader.readLong();
    addSection(
        CLOCKS,
        writer -> LongStream.of(clockMs, producerClockMs, timeMs).forEach(writer::writeLong));
    if (version >= 4) {
      addContent(SERIES, reader.readBytes());
    }
    if (version >= 5) {
      convertExpiry(new BinaryReader(reader.readBytes()));
      addSection(ARRIVAL_TIMES, writer -> copyRows(reader, 3 * Long.BYTES, writer));
    }
  }

  private void convertExpiry(BinaryReader reader) {
    addSection(RECORD_CLOCK, writer -> copyRows(reader, 2 * Long.BYTES, writer));
    addSection(KEY_CLOCK, writer -> copyRows(reader, 2 * Long.BYTES, writer));
    addSection(
        SCORE_MARKS,
        writer -> {
          writer.writeLong(reader.readLong());
          copyRows(reader, 2 * Long.BYTES, writer);
        });
    addContent(PRODUCER_EXPIRY, reader.readRange(Long.BYTES));
    // The remaining bytes are a downtime and restart marks, which nothing uses.
  }

  /** Copies a list whose rows are a length-prefixed name and {@code valueBytes} further bytes. */
  private void addNamedRows(int id, BinaryReader reader, int valueBytes) {
    addSection(
        id,
        writer -> {
          int rowCount = reader.readInt();
          writer.writeInt(rowCount);
          for (int index = 0; index < rowCount; index++) {
            writer.writeBytes(reader.readBytes());
            writer.writeRange(reader.readRange(valueBytes), 0, valueBytes);
          }
        });
  }

  private static void copyRows(BinaryReader reader, int rowBytes, BinaryWriter writer) {
    writer.writeList(
        reader.readList(input -> input.readRange(rowBytes)),
        (row, target) -> target.writeRange(row, 0, rowBytes));
  }

  private void addSection(int id, Consumer<BinaryWriter> encoder) {
    BinaryWriter writer = new BinaryWriter(256);
    encoder.accept(writer);
    addContent(id, writer.toByteArray());
  }

  private void addContent(int id, byte[] content) {
    sections.writeByte(id);
    sections.writeBytes(content);
    sectionCount++;
  }
}
