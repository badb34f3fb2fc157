package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.Receipt;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.io.CorruptDataException;
import org.jspecify.annotations.Nullable;

/**
 * One batch of a {@link ShardCommand.CombinedAppend}.
 *
 * @param attempt the registration, on the producer's home shard; null on another shard
 * @param receipt the home shard's receipt, if {@code attempt} is null
 * @param messageCount how many of the command's messages are this batch's; 0 only to register
 * @param arrivalLagMs how long after the command's first member this batch reached a broker
 */
public record CombinedMember(
    BatchId batch,
    @Nullable BatchAttempt attempt,
    Receipt receipt,
    int messageCount,
    int arrivalLagMs) {

  static CombinedMember readFrom(BinaryReader reader) {
    int messageCount = reader.readInt();
    int arrivalLagMs = reader.readInt();
    if (messageCount < 0 || arrivalLagMs < 0) {
      throw new CorruptDataException(
          "a combined batch has %d messages and a lag of %d ms"
              .formatted(messageCount, arrivalLagMs));
    }
    if (reader.readByte() == 0) {
      return new CombinedMember(
          BatchCodec.readBatch(reader),
          null,
          BatchCodec.readReceipt(reader),
          messageCount,
          arrivalLagMs);
    }
    BatchAttempt attempt = BatchCodec.readAttempt(reader);
    return new CombinedMember(attempt.id(), attempt, Receipt.NONE, messageCount, arrivalLagMs);
  }

  void writeTo(BinaryWriter writer) {
    writer.writeInt(messageCount);
    writer.writeInt(arrivalLagMs);
    writer.writeByte(attempt == null ? 0 : 1);
    if (attempt == null) {
      BatchCodec.writeBatch(batch, writer);
      BatchCodec.writeReceipt(receipt, writer);
    } else {
      BatchCodec.writeAttempt(attempt, writer);
    }
  }

  int getEncodedBytes() {
    return 2 * Integer.BYTES
        + Byte.BYTES
        + (attempt == null
            ? BatchCodec.getEncodedBytes(batch) + BatchCodec.RECEIPT_BYTES
            : BatchCodec.getEncodedBytes(attempt));
  }
}
