package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.RetentionOverride;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.record.SegmentRecord;
import java.util.List;

/**
 * The in-memory state of a shard at one log index. Its rows are immutable, so the apply thread only
 * copies references, and another thread encodes them.
 *
 * @param logIndexes in the order of {@link ShardState#getLogs}; version 2 has only the first two,
 *     and version 3 four
 * @param matchIndex empty in version 2
 * @param series empty before version 4
 * @param expiry empty before version 5
 * @param arrivals empty before version 5
 */
@SuppressWarnings("ArrayRecordComponent")
record Checkpoint(
    long clockMs,
    long producerClockMs,
    RetentionOverride retention,
    List<ProducerTable.Row> registeredBatches,
    List<ProducerTable.Row> appendedBatches,
    List<BlockAppender.Row> incompleteBlocks,
    List<KeyTable.Row> keys,
    byte[] matchIndex,
    List<byte[]> logIndexes,
    long timeMs,
    byte[] series,
    byte[] expiry,
    List<ArrivalTimes.OffsetArrival> arrivals) {
  private static final int MIN_FORMAT_VERSION = 2;
  private static final int FORMAT_VERSION = 5;

  static Checkpoint decode(byte[] bytes) {
    BinaryReader reader = new BinaryReader(bytes);
    int version = reader.readVersion("a shard checkpoint", MIN_FORMAT_VERSION, FORMAT_VERSION);
    long clockMs = reader.readLong();
    return new Checkpoint(
        clockMs,
        version == 2 ? clockMs : reader.readLong(),
        version == 2
            ? RetentionOverride.readUnversioned(reader)
            : RetentionOverride.readFrom(reader),
        reader.readList(ProducerTable.Row::readFrom),
        reader.readList(ProducerTable.Row::readFrom),
        version == 2 ? List.of() : reader.readList(BlockAppender.Row::readFrom),
        reader.readList(KeyTable.Row::readFrom),
        version == 2 ? new byte[0] : reader.readBytes(),
        version == 2
            ? List.of(reader.readBytes(), reader.readBytes())
            : reader.readList(BinaryReader::readBytes),
        version < 4 ? SegmentRecord.NO_TIME : reader.readLong(),
        version < 4 ? new byte[0] : reader.readBytes(),
        version < 5 ? new byte[0] : reader.readBytes(),
        version < 5 ? List.of() : reader.readList(ArrivalTimes.OffsetArrival::readFrom));
  }

  byte[] encode() {
    BinaryWriter writer = new BinaryWriter(4096);
    writer.writeByte(FORMAT_VERSION);
    writer.writeLong(clockMs);
    writer.writeLong(producerClockMs);
    retention.writeTo(writer);
    writer.writeList(registeredBatches, ProducerTable.Row::writeTo);
    writer.writeList(appendedBatches, ProducerTable.Row::writeTo);
    writer.writeList(incompleteBlocks, BlockAppender.Row::writeTo);
    writer.writeList(keys, KeyTable.Row::writeTo);
    writer.writeBytes(matchIndex);
    writer.writeList(logIndexes, (index, output) -> output.writeBytes(index));
    writer.writeLong(timeMs);
    writer.writeBytes(series);
    writer.writeBytes(expiry);
    writer.writeList(arrivals, ArrivalTimes.OffsetArrival::writeTo);
    return writer.toByteArray();
  }
}
