package dev.headstart.broker.legacy;

import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.message.KeyRules;
import dev.headstart.core.record.ModelNames;

/** Converts the shard commands whose types only releases before 0.5 wrote. */
public final class LegacyCommands {
  private static final int REGISTER_TYPE = 1;
  private static final int APPEND_TYPE = 2;
  private static final int SCORES_TYPE = 3;
  private static final int SET_RETENTION_TYPE = 4;
  private static final int APPEND_PART_TYPE = 6;
  private static final int REGISTER_AND_APPEND_TYPE = 8;

  private LegacyCommands() {}

  /**
   * Consumes the fields of a command of {@code type}, and returns the equivalent command of log
   * format 6, starting with its type. Throws {@link CorruptDataException} for any other type.
   */
  public static BinaryReader convertCommand(int type, BinaryReader reader) {
    BinaryWriter writer = new BinaryWriter(256);
    switch (type) {
      case REGISTER_TYPE -> {
        writer.writeByte(28);
        convertAttempt(reader, writer);
      }
      case APPEND_TYPE -> {
        writer.writeByte(29);
        convertAppend(reader, writer);
      }
      case REGISTER_AND_APPEND_TYPE -> {
        writer.writeByte(30);
        convertAttempt(reader, writer);
        copyChunks(reader, writer);
      }
      case APPEND_PART_TYPE -> {
        writer.writeByte(31);
        writer.writeInt(reader.readInt()); // The first index.
        writer.writeInt(reader.readInt()); // The block's message count.
        convertAppend(reader, writer);
      }
      case SCORES_TYPE -> {
        writer.writeByte(7);
        writer.writeLong(reader.readLong()); // The first offset.
        float[] scores = reader.readFloats();
        writer.writeFloats(scores);
        ModelNames.writeNames(ModelNames.repeatName("", scores.length), writer);
      }
      case SET_RETENTION_TYPE -> {
        writer.writeByte(5);
        convertRetention(reader, writer);
      }
      default -> throw new CorruptDataException("unknown shard command type " + type);
    }
    return new BinaryReader(writer.toByteArray());
  }

  /** Adds the term and the sequence of a setting that was never changed. */
  static void convertRetention(BinaryReader reader, BinaryWriter writer) {
    writer.writeLong(reader.readLong());
    writer.writeLong(0);
    writer.writeLong(0);
  }

  /** Adds an unknown age, the key rules, and an empty summary. */
  private static void convertAttempt(BinaryReader reader, BinaryWriter writer) {
    copyBatchId(reader, writer);
    writer.writeLong(-1);
    writer.writeByte(KeyRules.NORMALIZED.getVersion());
    writer.writeInt(0);
    writer.writeLong(0);
    writer.writeLong(0);
  }

  /** Adds a receipt without a registration time, an eviction or a refusal. */
  private static void convertAppend(BinaryReader reader, BinaryWriter writer) {
    copyBatchId(reader, writer);
    copyChunks(reader, writer);
    writer.writeByte(KeyRules.NORMALIZED.getVersion());
    writer.writeLong(0);
    writer.writeLong(-1);
    writer.writeLong(0);
  }

  private static void copyBatchId(BinaryReader reader, BinaryWriter writer) {
    writer.writeBytes(reader.readBytes()); // The producer.
    writer.writeLong(reader.readLong()); // The sequence.
    writer.writeLong(reader.readLong()); // The body's hash.
  }

  private static void copyChunks(BinaryReader reader, BinaryWriter writer) {
    int chunkCount = reader.readInt();
    writer.writeInt(chunkCount);
    for (int index = 0; index < chunkCount; index++) {
      writer.writeInt(reader.readInt()); // The message count.
      writer.writeBytes(reader.readBytes());
    }
  }
}
