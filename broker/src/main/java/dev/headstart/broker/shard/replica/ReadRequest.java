package dev.headstart.broker.shard.replica;

import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;

/** The arguments of {@link dev.headstart.broker.shard.ShardService#read}. */
public record ReadRequest(long offset, int maxBytes, long maxWaitMs) {
  public static ReadRequest readFrom(BinaryReader reader) {
    return new ReadRequest(reader.readLong(), reader.readInt(), reader.readLong());
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeLong(offset);
    writer.writeInt(maxBytes);
    writer.writeLong(maxWaitMs);
  }
}
