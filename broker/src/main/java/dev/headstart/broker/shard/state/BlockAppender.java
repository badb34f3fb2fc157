package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import java.io.IOException;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Appends each message of a batch's block once, whether the block arrives whole or in parts.
 * Confined to the apply thread, except for {@link #findRow}.
 *
 * <p>A batch enters the {@link ProducerTable} with its last message, so a row there always means a
 * whole block. Until then it has a row here.
 */
final class BlockAppender {
  /** An incomplete block, with the producer clock of its latest attempt. */
  record Row(BatchId batch, int savedCount, long clockMs) {
    static Row readFrom(BinaryReader reader) {
      return new Row(BatchCodec.readBatch(reader), reader.readInt(), reader.readLong());
    }

    void writeTo(BinaryWriter writer) {
      BatchCodec.writeBatch(batch, writer);
      writer.writeInt(savedCount);
      writer.writeLong(clockMs);
    }
  }

  /** Writes a chunk to the message log. */
  interface ChunkSink {
    void appendChunk(ShardBlock.Chunk chunk) throws IOException;
  }

  private final ProducerTable completeBatches;

  /** In order of {@code clockMs}, oldest first. */
  private final Map<String, Row> rowsByProducer = new LinkedHashMap<>();

  BlockAppender(ProducerTable completeBatches) {
    this.completeBatches = completeBatches;
  }

  /** The home shard may have forgotten the producer of a row up to {@code replaceableThroughMs}. */
  Registration appendPart(
      ShardCommand.AppendPart part, long clockMs, long replaceableThroughMs, ChunkSink sink)
      throws IOException {
    BatchId batch = part.batch();
    Row row = rowsByProducer.get(batch.producer());
    boolean continuesRow = row != null && row.batch().equals(batch);
    if (row != null
        && !continuesRow
        && batch.sequence() <= row.batch().sequence()
        && row.clockMs() > replaceableThroughMs) {
      return new Registration(Registration.Outcome.CONFLICT, row.batch().sequence());
    }
    int savedCount = row != null && continuesRow ? row.savedCount() : 0;
    boolean isNextPart = part.firstIndex() == savedCount;
    List<ShardBlock.Chunk> chunks = isNextPart ? part.chunks() : List.of();
    savedCount += ShardBlock.countMessages(chunks);
    Registration result;
    if (savedCount == part.totalCount() || isSequenceComplete(batch, replaceableThroughMs)) {
      // Only registered producers append, so the limits of the home shards bound both tables.
      result =
          completeBatches.register(
              batch, clockMs, Integer.MAX_VALUE, /* limitsRows= */ false, replaceableThroughMs);
      if (result.outcome() != Registration.Outcome.NEW) {
        return result;
      }
      removeRow(batch.producer());
    } else {
      result =
          new Registration(
              isNextPart ? Registration.Outcome.INCOMPLETE : Registration.Outcome.PART_SKIPPED,
              batch.sequence(),
              savedCount);
      putRow(new Row(batch, savedCount, clockMs));
    }
    for (ShardBlock.Chunk chunk : chunks) {
      sink.appendChunk(chunk);
    }
    return result;
  }

  synchronized Optional<Row> findRow(String producer) {
    return Optional.ofNullable(rowsByProducer.get(producer));
  }

  private synchronized void removeRow(String producer) {
    rowsByProducer.remove(producer);
  }

  synchronized void putRow(Row row) {
    rowsByProducer.remove(row.batch().producer());
    rowsByProducer.put(row.batch().producer(), row);
  }

  synchronized void expireRows(long throughClockMs) {
    Iterator<Row> iterator = rowsByProducer.values().iterator();
    while (iterator.hasNext() && iterator.next().clockMs() <= throughClockMs) {
      iterator.remove();
    }
  }

  List<Row> copyRows() {
    return List.copyOf(rowsByProducer.values());
  }

  private boolean isSequenceComplete(BatchId batch, long replaceableThroughMs) throws IOException {
    return completeBatches
        .readLatestRow(batch.producer())
        .filter(
            latest ->
                latest.batch().equals(batch) || latest.refusesBatch(batch, replaceableThroughMs))
        .isPresent();
  }
}
