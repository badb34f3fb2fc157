package dev.headstart.core.record;

import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * The result of a read: the message records and score records that cover a range of offsets.
 *
 * @param earliestOffset the shard's earliest offset, or the end of the gap that encloses {@code
 *     firstOffset}; the read has expired if it is above {@code firstOffset}
 */
public record StoredRecords(
    long earliestOffset,
    long firstOffset,
    long nextOffset,
    long offsetShift,
    long ageMs,
    List<SegmentRecord> messages,
    List<SegmentRecord> scores)
    implements ScoredRecords {

  public static StoredRecords createEmpty(long earliestOffset, long offset) {
    return new StoredRecords(earliestOffset, offset, offset, 0, 0, List.of(), List.of());
  }

  public static StoredRecords readFrom(BinaryReader reader) {
    Function<BinaryReader, SegmentRecord> decoder =
        element -> SegmentRecord.decode(element.readBytes());
    return new StoredRecords(
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readList(decoder),
        reader.readList(decoder));
  }

  public void writeTo(BinaryWriter writer) {
    BiConsumer<SegmentRecord, BinaryWriter> encoder =
        (record, target) -> target.writeBytes(record.getBytes());
    writer.writeLong(earliestOffset);
    writer.writeLong(firstOffset);
    writer.writeLong(nextOffset);
    writer.writeLong(offsetShift);
    writer.writeLong(ageMs);
    writer.writeList(messages, encoder);
    writer.writeList(scores, encoder);
  }

  /** True if a message record still has a {@link ChunkReference} in place of its messages. */
  public boolean hasReference() {
    return messages.stream().anyMatch(record -> ChunkReference.findReference(record).isPresent());
  }

  /** {@code resolved} replaces a non-empty prefix of the message records, and the rest is cut. */
  public StoredRecords withMessages(List<SegmentRecord> resolved) {
    long endOffset =
        Math.min(nextOffset, resolved.get(resolved.size() - 1).getEndOffset() + offsetShift);
    return new StoredRecords(
        earliestOffset,
        firstOffset,
        endOffset,
        offsetShift,
        ageMs,
        resolved,
        scores.subList(0, findIndex(scores, endOffset - 1) + 1));
  }

  public boolean isExpired() {
    return firstOffset < earliestOffset;
  }

  @Override
  public long getFirstOffset() {
    return firstOffset;
  }

  @Override
  public long getNextOffset() {
    return nextOffset;
  }

  @Override
  public long getLastReceivedMs() {
    return isEmpty()
        ? SegmentRecord.NO_TIME
        : messages.get(findIndex(messages, nextOffset - 1)).getTimeMs();
  }

  @Override
  public long getStoredBytes() {
    return messages.stream().mapToLong(SegmentRecord::getResolvedBytes).sum();
  }

  @Override
  public ScoredCursor openCursor(long offset) {
    if (offset < firstOffset || offset > nextOffset) {
      throw new IllegalArgumentException(
          "offset " + offset + " is outside the read from " + firstOffset + " to " + nextOffset);
    }
    return new StoredRecordCursor(
        offset,
        nextOffset,
        offsetShift,
        messages.subList(findIndex(messages, offset), messages.size()),
        scores.subList(findIndex(scores, offset), scores.size()));
  }

  @Override
  public RecordChecksums findChecksums(long offset) {
    SegmentRecord message = messages.get(findIndex(messages, offset));
    SegmentRecord score = scores.get(findIndex(scores, offset));
    return new RecordChecksums(
        Math.min(message.getEndOffset(), score.getEndOffset()) + offsetShift,
        message.getChecksum(),
        score.getChecksum());
  }

  private int findIndex(List<SegmentRecord> records, long offset) {
    int lowIndex = 0;
    int highIndex = records.size() - 1;
    while (lowIndex < highIndex) {
      int middleIndex = (lowIndex + highIndex) >>> 1;
      if (records.get(middleIndex).getEndOffset() + offsetShift <= offset) {
        lowIndex = middleIndex + 1;
      } else {
        highIndex = middleIndex;
      }
    }
    return lowIndex;
  }
}
