package dev.headstart.broker.shard;

import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.record.OffsetStripe;

/**
 * The arguments of {@link ShardService#read}.
 *
 * @param stripe the offsets that the reader needs. The result may omit others at its start or end,
 *     but it never skips a {@link LossGap} together with records.
 */
public record ReadRequest(long offset, int maxBytes, long maxWaitMs, OffsetStripe stripe) {
  public ReadRequest(long offset, int maxBytes, long maxWaitMs) {
    this(offset, maxBytes, maxWaitMs, OffsetStripe.WHOLE_SHARD);
  }

  public static ReadRequest readFrom(BinaryReader reader) {
    return new ReadRequest(
        reader.readLong(),
        reader.readInt(),
        reader.readLong(),
        new OffsetStripe(reader.readInt(), reader.readInt(), reader.readInt()));
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeLong(offset);
    writer.writeInt(maxBytes);
    writer.writeLong(maxWaitMs);
    writer.writeInt(stripe.index());
    writer.writeInt(stripe.count());
    writer.writeInt(stripe.size());
  }

  public ReadRequest withMaxWaitMs(long waitMs) {
    return new ReadRequest(offset, maxBytes, waitMs, stripe);
  }
}
