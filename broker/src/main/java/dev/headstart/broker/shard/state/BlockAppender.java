package dev.headstart.broker.shard.state;

import dev.headstart.broker.legacy.ReplayRules;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.Receipt;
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
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Appends each message of a batch's block once, whether the block arrives whole or in parts.
 * Confined to the apply thread.
 *
 * <p>A batch enters the {@link ProducerTable} with its last message, so a row there always means a
 * whole block. Until then it has a row here.
 */
final class BlockAppender {
  /** An incomplete block, with the producer clock of its latest part. */
  record Row(ProducerTable.Row block, int savedCount) {
    static Row readFrom(BinaryReader reader) {
      BatchId batch = BatchCodec.readBatch(reader);
      int savedCount = reader.readInt();
      return new Row(ProducerTable.Row.readFields(batch, reader), savedCount);
    }

    void writeTo(BinaryWriter writer) {
      BatchCodec.writeBatch(block.batch(), writer);
      writer.writeInt(savedCount);
      block.writeFields(writer);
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

  /** {@code isReplaceable} accepts a row whose producer the home shard may have forgotten. */
  Registration appendPart(
      ShardCommand.AppendPart part,
      long clockMs,
      Predicate<ProducerTable.Row> isReplaceable,
      ReplayRules rules,
      ChunkSink sink)
      throws IOException {
    BatchId batch = part.batch();
    Row row = rowsByProducer.get(batch.producer());
    if (row != null && row.block().conflictsWith(batch) && !isReplaceable.test(row.block())) {
      return new Registration(Registration.Outcome.CONFLICT, row.block().batch().sequence());
    }
    boolean continuesRow = row != null && row.block().batch().equals(batch);
    boolean isSequenceComplete = isSequenceComplete(batch, isReplaceable);
    if (!continuesRow
        && !isSequenceComplete
        && part.receipt().timeMs() <= completeBatches.getEvictedThroughMs()) {
      return new Registration(Registration.Outcome.EVICTED, -1);
    }
    int savedCount = row != null && continuesRow ? row.savedCount() : 0;
    boolean isNextPart = part.firstIndex() == savedCount;
    List<ShardBlock.Chunk> chunks = isNextPart ? part.chunks() : List.of();
    savedCount += ShardBlock.countMessages(chunks);
    ProducerTable.Row block = new ProducerTable.Row(batch, clockMs, part.receipt());
    Registration result;
    if (savedCount == part.totalCount() || isSequenceComplete) {
      result = completeBatches.register(block, isReplaceable, rules);
      if (result.outcome() != Registration.Outcome.NEW) {
        return result;
      }
      rowsByProducer.remove(batch.producer());
    } else {
      result =
          new Registration(
              isNextPart ? Registration.Outcome.INCOMPLETE : Registration.Outcome.PART_SKIPPED,
              batch.sequence(),
              savedCount);
      putRow(new Row(block, savedCount));
    }
    for (ShardBlock.Chunk chunk : chunks) {
      sink.appendChunk(chunk);
    }
    return result;
  }

  /**
   * Returns {@code NEW} or {@code RETRY} if appending the whole block would certainly give that,
   * and otherwise {@code INCOMPLETE}. It changes nothing.
   */
  Registration.Outcome predictAppend(BatchId batch, Receipt receipt) throws IOException {
    ProducerTable.Row latest = completeBatches.readLatestRow(batch.producer()).orElse(null);
    if (rowsByProducer.containsKey(batch.producer())
        || (latest != null && latest.conflictsWith(batch))) {
      return Registration.Outcome.INCOMPLETE;
    } else if (latest != null && latest.batch().equals(batch)) {
      return Registration.Outcome.RETRY;
    }
    return receipt.timeMs() > completeBatches.getEvictedThroughMs()
        ? Registration.Outcome.NEW
        : Registration.Outcome.INCOMPLETE;
  }

  /** Returns the row of the producer's latest block, whether or not that is complete. */
  Optional<ProducerTable.Row> findLatestRow(String producer) throws IOException {
    Row incomplete = rowsByProducer.get(producer);
    return incomplete == null
        ? completeBatches.readLatestRow(producer)
        : Optional.of(incomplete.block());
  }

  void restoreRows(BinaryReader reader) {
    reader.readList(Row::readFrom).forEach(this::putRow);
  }

  private void putRow(Row row) {
    rowsByProducer.remove(row.block().batch().producer());
    rowsByProducer.put(row.block().batch().producer(), row);
  }

  /** Removes the oldest rows beyond {@code maxCount}, up to {@code throughClockMs}. */
  void removeRows(int maxCount, long throughClockMs, Consumer<ProducerTable.Row> listener) {
    Iterator<Row> iterator = rowsByProducer.values().iterator();
    while (rowsByProducer.size() > maxCount) {
      ProducerTable.Row oldest = iterator.next().block();
      if (oldest.clockMs() > throughClockMs) {
        break;
      }
      iterator.remove();
      listener.accept(oldest);
    }
  }

  List<Row> copyRows() {
    return List.copyOf(rowsByProducer.values());
  }

  private boolean isSequenceComplete(BatchId batch, Predicate<ProducerTable.Row> isReplaceable)
      throws IOException {
    return completeBatches
        .readLatestRow(batch.producer())
        .filter(
            latest ->
                latest.batch().equals(batch)
                    || (latest.conflictsWith(batch) && !isReplaceable.test(latest)))
        .isPresent();
  }
}
