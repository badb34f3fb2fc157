package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.codec.BinaryReader;
import dev.headstart.broker.shard.codec.BinaryWriter;
import java.util.List;

/**
 * The in-memory state of a shard at one log index. Its rows are immutable, so the apply thread only
 * copies references, and another thread encodes them.
 *
 * @param retentionOverrideMs the retention set at run time, or 0
 */
@SuppressWarnings("ArrayRecordComponent")
record Checkpoint(
    long clockMs,
    long retentionOverrideMs,
    List<ProducerTable.Row> registeredBatches,
    List<ProducerTable.Row> appendedBatches,
    List<KeyTable.Row> keys,
    byte[] messageIndex,
    byte[] scoreIndex) {
  private static final int FORMAT_VERSION = 2;

  static Checkpoint decode(byte[] bytes) {
    BinaryReader reader = new BinaryReader(bytes);
    reader.readVersion("a shard checkpoint", FORMAT_VERSION);
    return new Checkpoint(
        reader.readLong(),
        reader.readLong(),
        reader.readList(ProducerTable.Row::readFrom),
        reader.readList(ProducerTable.Row::readFrom),
        reader.readList(KeyTable.Row::readFrom),
        reader.readBytes(),
        reader.readBytes());
  }

  byte[] encode() {
    BinaryWriter writer = new BinaryWriter(4096);
    writer.writeByte(FORMAT_VERSION);
    writer.writeLong(clockMs);
    writer.writeLong(retentionOverrideMs);
    writer.writeList(registeredBatches, ProducerTable.Row::writeTo);
    writer.writeList(appendedBatches, ProducerTable.Row::writeTo);
    writer.writeList(keys, KeyTable.Row::writeTo);
    writer.writeBytes(messageIndex);
    writer.writeBytes(scoreIndex);
    return writer.toByteArray();
  }
}
