package dev.headstart.broker.shard.state;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The latest batch of each producer. A producer has one batch in flight, so one record for each is
 * enough to recognize every retry. The most recently active producers are resident in memory and in
 * checkpoints, and the others are in a {@link ProducerArchive}.
 *
 * <p>The apply thread writes; any thread reads. No disk access happens under this object's monitor.
 */
public final class ProducerTable {
  private static final int ROWS_PER_ARCHIVE_RECORD = 64;

  /** In order of {@code clockMs}, oldest first. They supersede archived rows. */
  private final Map<String, Row> residentRows = new LinkedHashMap<>();

  /** The resident producers that also have an archived row, with that row's offset. */
  private final Map<String, Long> archivedOffsetsByProducer = new HashMap<>();

  /** False from a restore until the next entry. */
  private boolean areArchivedOffsetsKnown = true;

  private long archiveFirstOffset;

  private final ProducerArchive archive;
  private long recentSinceMs = Long.MAX_VALUE;

  /** A batch with the producer clock of its latest attempt. */
  record Row(BatchId batch, long clockMs) {
    static Row readFrom(BinaryReader reader) {
      return new Row(BatchCodec.readBatch(reader), reader.readLong());
    }

    boolean refusesBatch(BatchId other, long replaceableThroughMs) {
      return !other.equals(batch)
          && other.sequence() <= batch.sequence()
          && clockMs > replaceableThroughMs;
    }

    void writeTo(BinaryWriter writer) {
      BatchCodec.writeBatch(batch, writer);
      writer.writeLong(clockMs);
    }
  }

  ProducerTable(ProducerArchive archive) {
    this.archive = archive;
  }

  /** Returns the producer's latest batch, unless it is archived. */
  public Optional<BatchId> findResidentBatch(String producer) {
    return findResidentRow(producer).map(Row::batch);
  }

  private synchronized Optional<Row> findResidentRow(String producer) {
    return Optional.ofNullable(residentRows.get(producer));
  }

  /**
   * Returns the producer's latest batch. Only a search of the archive uses {@code diskExecutor}.
   */
  public CompletableFuture<Optional<BatchId>> findLatestBatch(
      String producer, Executor diskExecutor) {
    return findLatestRow(producer, diskExecutor).thenApply(row -> row.map(Row::batch));
  }

  CompletableFuture<Optional<Row>> findLatestRow(String producer, Executor diskExecutor) {
    Optional<Row> resident = findResidentRow(producer);
    if (resident.isPresent() || archive.isEmpty()) {
      return completedFuture(resident);
    }
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return readLatestRow(producer);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        diskExecutor);
  }

  /**
   * Returns whether {@code batch} is its producer's latest, and was recorded so recently that a
   * retry need not pass through the log to postpone the row's expiry.
   */
  public synchronized boolean isRecentBatch(BatchId batch) {
    Row latest = residentRows.get(batch.producer());
    return latest != null && latest.batch().equals(batch) && latest.clockMs() >= recentSinceMs;
  }

  public synchronized int getProducerCount() {
    return countRows() - archivedOffsetsByProducer.size();
  }

  /** Entries before version 5 compare this with the limit, so a returning producer counts twice. */
  synchronized int countRows() {
    return residentRows.size() + archive.getProducerCount();
  }

  /**
   * @param limitsRows applies {@code maxProducers} to {@link #countRows}
   * @param replaceableThroughMs a row of this clock or earlier recognizes its retry, but refuses no
   *     other batch
   */
  Registration register(
      BatchId batch, long clockMs, int maxProducers, boolean limitsRows, long replaceableThroughMs)
      throws IOException {
    Optional<Row> resident = findResidentRow(batch.producer());
    Optional<ProducerArchive.LocatedRow> archived =
        resident.isPresent() ? Optional.empty() : archive.locateRow(batch.producer());
    Row latest = resident.or(() -> archived.map(ProducerArchive.LocatedRow::row)).orElse(null);
    findArchivedOffsets();
    if (latest == null && (limitsRows ? countRows() : getProducerCount()) >= maxProducers) {
      return new Registration(Registration.Outcome.PRODUCER_LIMIT, -1);
    }
    boolean isRetry = latest != null && batch.equals(latest.batch());
    if (latest != null && latest.refusesBatch(batch, replaceableThroughMs)) {
      return new Registration(Registration.Outcome.CONFLICT, latest.batch().sequence());
    }
    synchronized (this) {
      residentRows.remove(batch.producer());
      residentRows.put(batch.producer(), new Row(batch, clockMs));
      archived.ifPresent(
          located -> archivedOffsetsByProducer.put(batch.producer(), located.offset()));
    }
    return new Registration(
        isRetry ? Registration.Outcome.RETRY : Registration.Outcome.NEW, batch.sequence());
  }

  /** Restores a row of a checkpoint. */
  synchronized void putRow(Row row) {
    areArchivedOffsetsKnown = false;
    residentRows.remove(row.batch().producer());
    residentRows.put(row.batch().producer(), row);
  }

  /**
   * Removes the producers whose latest attempt was at or before {@code throughClockMs}.
   *
   * @param recentSinceMs the new bound of {@link #isRecentBatch}
   */
  void expireRows(long throughClockMs, long recentSinceMs) throws IOException {
    archive.expireRows(throughClockMs);
    findArchivedOffsets();
    synchronized (this) {
      this.recentSinceMs = recentSinceMs;
      for (Iterator<Row> rows = residentRows.values().iterator(); rows.hasNext(); ) {
        Row row = rows.next();
        if (row.clockMs() > throughClockMs) {
          break;
        }
        rows.remove();
        archivedOffsetsByProducer.remove(row.batch().producer());
      }
      if (archiveFirstOffset != archive.getFirstOffset()) {
        archiveFirstOffset = archive.getFirstOffset();
        archivedOffsetsByProducer.values().removeIf(offset -> offset < archiveFirstOffset);
      }
    }
  }

  private void findArchivedOffsets() throws IOException {
    if (areArchivedOffsetsKnown) {
      return;
    }
    Map<String, Long> offsetsByProducer = new HashMap<>();
    for (Row row : copyRows()) {
      archive
          .locateRow(row.batch().producer())
          .ifPresent(located -> offsetsByProducer.put(row.batch().producer(), located.offset()));
    }
    synchronized (this) {
      archivedOffsetsByProducer.putAll(offsetsByProducer);
      areArchivedOffsetsKnown = true;
    }
  }

  /**
   * Archives the oldest rows. Each is archived before it is removed, so a reader always finds it.
   */
  void archiveRows(int maxResidentCount, SegmentLog.RollPolicy policy) throws IOException {
    for (List<Row> rows = selectRowsToArchive(maxResidentCount);
        !rows.isEmpty();
        rows = selectRowsToArchive(maxResidentCount)) {
      archive.appendRows(rows, policy);
      synchronized (this) {
        for (Row row : rows) {
          residentRows.remove(row.batch().producer());
          archivedOffsetsByProducer.remove(row.batch().producer());
        }
      }
    }
  }

  synchronized List<Row> copyRows() {
    return new ArrayList<>(residentRows.values());
  }

  private synchronized List<Row> selectRowsToArchive(int maxResidentCount) {
    return residentRows.size() <= maxResidentCount
        ? List.of()
        : residentRows.values().stream().limit(ROWS_PER_ARCHIVE_RECORD).toList();
  }

  Optional<Row> readLatestRow(String producer) throws IOException {
    Optional<Row> resident = findResidentRow(producer);
    return resident.isPresent() ? resident : archive.findRow(producer);
  }
}
