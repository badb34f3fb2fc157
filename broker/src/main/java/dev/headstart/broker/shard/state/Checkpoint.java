package dev.headstart.broker.shard.state;

import dev.headstart.broker.legacy.LegacyCheckpoint;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.io.CorruptDataException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The in-memory state of a shard at one log index, as one {@link CheckpointSection} for each part.
 * A part whose section is absent has its initial state.
 */
final class Checkpoint {
  private static final int FORMAT_VERSION = 6;

  private final Map<CheckpointSection, byte[]> contentBySection;

  private Checkpoint(Map<CheckpointSection, byte[]> contentBySection) {
    this.contentBySection = contentBySection;
  }

  static Checkpoint decode(byte[] bytes) {
    BinaryReader reader = new BinaryReader(bytes);
    int version =
        reader.readVersion(
            "a shard checkpoint", LegacyCheckpoint.MIN_FORMAT_VERSION, FORMAT_VERSION);
    if (version <= LegacyCheckpoint.MAX_FORMAT_VERSION) {
      return decode(LegacyCheckpoint.convertCheckpoint(version, reader));
    }
    Map<CheckpointSection, byte[]> contentBySection = new EnumMap<>(CheckpointSection.class);
    for (int count = reader.readByte(); count > 0; count--) {
      CheckpointSection section = CheckpointSection.fromId(reader.readByte());
      if (contentBySection.put(section, reader.readBytes()) != null) {
        throw new CorruptDataException("a shard checkpoint repeats the section " + section);
      }
    }
    return new Checkpoint(contentBySection);
  }

  /** Calls {@code decoder} with the content of {@code section}, unless that is absent. */
  void readSection(CheckpointSection section, Consumer<BinaryReader> decoder) {
    byte[] content = contentBySection.get(section);
    if (content != null) {
      decoder.accept(new BinaryReader(content));
    }
  }

  /** Returns the content of {@code section}, which is empty if the section is absent. */
  byte[] getContent(CheckpointSection section) {
    return contentBySection.getOrDefault(section, new byte[0]);
  }

  /** Collects sections on the apply thread. Any thread may then call {@link #encode}. */
  static final class Builder {
    private final Map<CheckpointSection, Consumer<BinaryWriter>> encodersBySection =
        new EnumMap<>(CheckpointSection.class);

    /** Calls {@code encoder} at once, so it suits small mutable state. */
    void addSection(CheckpointSection section, Consumer<BinaryWriter> encoder) {
      addContent(section, encodeContent(encoder));
    }

    void addContent(CheckpointSection section, byte[] content) {
      addDeferredContent(section, () -> content);
    }

    /** Calls {@code content}, which must read only copies, in {@link #encode}. */
    void addDeferredContent(CheckpointSection section, Supplier<byte[]> content) {
      encodersBySection.put(section, writer -> writer.writeBytes(content.get()));
    }

    /** Encodes {@code rows}, which must be immutable, only in {@link #encode}. */
    <T> void addRows(CheckpointSection section, List<T> rows, BiConsumer<T, BinaryWriter> encoder) {
      addDeferredSection(section, content -> content.writeList(rows, encoder));
    }

    /** Calls {@code encoder}, which must read only copies, in {@link #encode}. */
    void addDeferredSection(CheckpointSection section, Consumer<BinaryWriter> encoder) {
      addDeferredContent(section, () -> encodeContent(encoder));
    }

    /** Removes the sections of later versions, whose parts still have their initial state. */
    void restrictToVersion(int clusterVersion) {
      encodersBySection.keySet().removeIf(section -> !section.existsIn(clusterVersion));
    }

    byte[] encode() {
      BinaryWriter writer = new BinaryWriter(4096);
      writer.writeByte(FORMAT_VERSION);
      writer.writeByte(encodersBySection.size());
      encodersBySection.forEach(
          (section, encoder) -> {
            writer.writeByte(section.getId());
            encoder.accept(writer);
          });
      return writer.toByteArray();
    }

    private static byte[] encodeContent(Consumer<BinaryWriter> encoder) {
      BinaryWriter writer = new BinaryWriter(256);
      encoder.accept(writer);
      return writer.toByteArray();
    }
  }
}
