package dev.headstart.broker.shard.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.BatchSummary;
import dev.headstart.broker.shard.Receipt;
import dev.headstart.broker.shard.Registration;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.message.KeyRules;
import java.util.List;

/** The binary encodings of {@link BatchId} and {@link Registration}. */
public final class BatchCodec {
  /** An outcome's code is its index here. */
  private static final List<Registration.Outcome> OUTCOMES =
      List.of(
          Registration.Outcome.NEW,
          Registration.Outcome.RETRY,
          Registration.Outcome.CONFLICT,
          Registration.Outcome.PRODUCER_LIMIT,
          Registration.Outcome.INCOMPLETE,
          Registration.Outcome.PART_SKIPPED,
          Registration.Outcome.EVICTED,
          Registration.Outcome.BELOW_FLOOR);

  static final int RECEIPT_BYTES = Byte.BYTES + 3 * Long.BYTES;

  private BatchCodec() {}

  static void writeBatch(BatchId batch, BinaryWriter writer) {
    writer.writeString(batch.producer());
    writer.writeLong(batch.sequence());
    writer.writeLong(batch.bodyHash());
  }

  static BatchId readBatch(BinaryReader reader) {
    return new BatchId(reader.readString(), reader.readLong(), reader.readLong());
  }

  static int getEncodedBytes(BatchId batch) {
    return Integer.BYTES + batch.producer().getBytes(UTF_8).length + 2 * Long.BYTES;
  }

  static void writeAttempt(BatchAttempt attempt, BinaryWriter writer) {
    writeBatch(attempt.id(), writer);
    writer.writeLong(attempt.ageMs());
    writer.writeByte(attempt.keyRules().getVersion());
    attempt.summary().writeTo(writer);
  }

  static BatchAttempt readAttempt(BinaryReader reader) {
    return new BatchAttempt(
        readBatch(reader),
        reader.readLong(),
        KeyRules.fromVersion(reader.readByte()),
        BatchSummary.readFrom(reader));
  }

  static int getEncodedBytes(BatchAttempt attempt) {
    return getEncodedBytes(attempt.id()) + Long.BYTES + Byte.BYTES + BatchSummary.ENCODED_BYTES;
  }

  static void writeReceipt(Receipt receipt, BinaryWriter writer) {
    writer.writeByte(receipt.keyRules().getVersion());
    writer.writeLong(receipt.timeMs());
    writer.writeLong(receipt.evictedThroughMs());
    writer.writeLong(receipt.refusedMs());
  }

  static Receipt readReceipt(BinaryReader reader) {
    return new Receipt(
        KeyRules.fromVersion(reader.readByte()),
        reader.readLong(),
        reader.readLong(),
        reader.readLong());
  }

  public static void writeRegistration(Registration registration, BinaryWriter writer) {
    writer.writeByte(OUTCOMES.indexOf(registration.outcome()));
    writer.writeLong(registration.latestSequence());
    writer.writeInt(registration.savedCount());
    writeReceipt(registration.receipt(), writer);
  }

  public static Registration readRegistration(BinaryReader reader) {
    int code = reader.readByte();
    if (code >= OUTCOMES.size()) {
      throw new CorruptDataException("unknown registration outcome " + code);
    }
    return new Registration(
        OUTCOMES.get(code), reader.readLong(), reader.readInt(), readReceipt(reader));
  }
}
