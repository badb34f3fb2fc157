package dev.headstart.broker.shard.state;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.broker.legacy.ReplayRules;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.Receipt;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.message.KeyRules;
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
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * The latest batch of each producer. A producer has one batch in flight, so one record for each is
 * enough to recognize every retry. The most recently active producers are resident in memory and in
 * checkpoints, and the others are in a {@link ProducerArchive}. A row stays until it is evicted to
 * make room.
 *
 * <p>The apply thread writes; any thread reads. No disk access happens under this object's monitor.
 */
public final class ProducerTable {
  /** The least number of rows that a compaction passes for each log entry. */
  private static final int MIN_COMPACTION_STEP_COUNT = 1024;

  /** In order of {@code clockMs}, oldest first. They supersede archived rows. */
  private final Map<String, Row> residentRows = new LinkedHashMap<>();

  /** The resident producers that also have an archived row, with that row's offset. */
  private final Map<String, Long> archivedOffsetsByProducer = new HashMap<>();

  /** False from a restore until the next entry. */
  private boolean areArchivedOffsetsKnown = true;

  private long archiveFirstOffset;

  private final ProducerArchive archive;

  /** The highest {@link Row#timeMs} of an evicted row. */
  private volatile long evictedThroughMs = -1;

  /**
   * @param clockMs the producer clock at which the row was stored
   * @param timeMs the batch's {@link Receipt#timeMs}
   */
  record Row(BatchId batch, long clockMs, KeyRules keyRules, long timeMs) {
    Row(BatchId batch, long clockMs, Receipt receipt) {
      this(batch, clockMs, receipt.keyRules(), receipt.timeMs());
    }

    /** A complemented clock marks the fields that release 0.5 added. */
    static Row readFrom(BinaryReader reader) {
      return readFields(BatchCodec.readBatch(reader), reader);
    }

    static Row readFields(BatchId batch, BinaryReader reader) {
      long clockMs = reader.readLong();
      return clockMs >= 0
          ? new Row(batch, clockMs, Receipt.NONE)
          : new Row(batch, ~clockMs, KeyRules.fromVersion(reader.readByte()), reader.readLong());
    }

    /** Returns whether {@code other} reuses this batch's sequence or an earlier one. */
    boolean conflictsWith(BatchId other) {
      return !other.equals(batch) && other.sequence() <= batch.sequence();
    }

    void writeTo(BinaryWriter writer) {
      BatchCodec.writeBatch(batch, writer);
      writeFields(writer);
    }

    /** A row of an earlier release keeps its bytes, so replaying its log gives equal files. */
    void writeFields(BinaryWriter writer) {
      if (keyRules == Receipt.NONE.keyRules() && timeMs == Receipt.NONE.timeMs()) {
        writer.writeLong(clockMs);
      } else {
        writer.writeLong(~clockMs);
        writer.writeByte(keyRules.getVersion());
        writer.writeLong(timeMs);
      }
    }
  }

  ProducerTable(ProducerArchive archive) {
    this.archive = archive;
  }

  /** Returns the producer's latest batch, unless it is archived. */
  public Optional<BatchId> findResidentBatch(String producer) {
    return findResidentRow(producer).map(Row::batch);
  }

  synchronized Optional<Row> findResidentRow(String producer) {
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

  /** Returns the result of a retry of {@code batch}, if that is its producer's resident row. */
  public Optional<Registration> findRetryResult(BatchId batch) {
    return findResidentRow(batch.producer())
        .filter(row -> row.batch().equals(batch))
        .map(row -> createResult(Registration.Outcome.RETRY, row));
  }

  long getEvictedThroughMs() {
    return evictedThroughMs;
  }

  public synchronized int getProducerCount() {
    return countRows() - archivedOffsetsByProducer.size();
  }

  /** Like {@link #getProducerCount}, but also exact after a restore. */
  int countProducers(ReplayRules rules) throws IOException {
    archive.updateIndex();
    findArchivedOffsets();
    return rules.countsProducersOnce() ? getProducerCount() : countRows();
  }

  private synchronized int countRows() {
    return residentRows.size() + archive.getProducerCount();
  }

  /**
   * Stores {@code row}, unless its batch is a retry or conflicts with the producer's latest.
   *
   * @param isReplaceable accepts a row that recognizes its retry, but refuses no other batch
   */
  Registration register(Row row, Predicate<Row> isReplaceable, ReplayRules rules)
      throws IOException {
    BatchId batch = row.batch();
    Optional<Row> resident = findResidentRow(batch.producer());
    Optional<ProducerArchive.LocatedRow> archived =
        resident.isPresent() ? Optional.empty() : archive.locateRow(batch.producer());
    Row latest = resident.or(() -> archived.map(ProducerArchive.LocatedRow::row)).orElse(null);
    findArchivedOffsets();
    if (latest != null && latest.conflictsWith(batch) && !isReplaceable.test(latest)) {
      return new Registration(Registration.Outcome.CONFLICT, latest.batch().sequence());
    }
    boolean isRetry = latest != null && batch.equals(latest.batch());
    if (latest != null && isRetry && rules.evictsProducers()) {
      return createResult(Registration.Outcome.RETRY, latest);
    }
    storeRow(row, archived);
    return createResult(isRetry ? Registration.Outcome.RETRY : Registration.Outcome.NEW, row);
  }

  /** Stores {@code row} as a new batch, whatever its producer's latest is. */
  Registration replaceRow(Row row) throws IOException {
    String producer = row.batch().producer();
    findArchivedOffsets();
    storeRow(
        row,
        findResidentRow(producer).isPresent() ? Optional.empty() : archive.locateRow(producer));
    return createResult(Registration.Outcome.NEW, row);
  }

  private synchronized void storeRow(Row row, Optional<ProducerArchive.LocatedRow> archived) {
    String producer = row.batch().producer();
    residentRows.remove(producer);
    residentRows.put(producer, row);
    archived.ifPresent(located -> archivedOffsetsByProducer.put(producer, located.offset()));
  }

  private Registration createResult(Registration.Outcome outcome, Row row) {
    // Releases before 0.5 expired rows without a record, and their rows have the time 0.
    Receipt receipt = new Receipt(row.keyRules(), row.timeMs(), Math.max(0, evictedThroughMs));
    return new Registration(outcome, row.batch().sequence(), 0, receipt);
  }

  /** Removes and returns the oldest row, if its clock is at most {@code throughClockMs}. */
  Optional<Row> evictOldestRow(long throughClockMs) throws IOException {
    findArchivedOffsets();
    Optional<Row> archived = archive.findOldestRow(this::releaseArchivedRow);
    Row oldest = archived.or(this::findOldestResidentRow).orElse(null);
    if (oldest == null || oldest.clockMs() > throughClockMs) {
      return Optional.empty();
    }
    recordEviction(oldest);
    if (archived.isPresent()) {
      archive.removeOldestRow();
    } else {
      synchronized (this) {
        residentRows.remove(oldest.batch().producer());
      }
    }
    return Optional.of(oldest);
  }

  synchronized void recordEviction(Row row) {
    evictedThroughMs = Math.max(evictedThroughMs, row.timeMs());
  }

  private synchronized Optional<Row> findOldestResidentRow() {
    return residentRows.values().stream().findFirst();
  }

  private synchronized boolean releaseArchivedRow(String producer) {
    return archivedOffsetsByProducer.remove(producer) != null;
  }

  /** Archives the rows beyond {@code maxResidentCount}, unless the archive is being compacted. */
  void compactAndArchiveRows(int maxResidentCount, long clockMs, SegmentLog.RollPolicy policy)
      throws IOException {
    findArchivedOffsets();
    // The more rows wait for the compaction's end, the faster it runs.
    int stepCount = MIN_COMPACTION_STEP_COUNT + Math.max(0, countResidentRows() - maxResidentCount);
    archive.compactRows(maxResidentCount, stepCount, this::releaseArchivedRow, clockMs, policy);
    if (!archive.isCompacting()) {
      archiveRows(maxResidentCount, unused -> clockMs, policy);
    }
  }

  private synchronized int countResidentRows() {
    return residentRows.size();
  }

  void writeEvictions(BinaryWriter writer) {
    writer.writeLong(evictedThroughMs);
    archive.writeOffsets(writer);
  }

  void restoreEvictions(BinaryReader reader) {
    evictedThroughMs = reader.readLong();
    archive.restoreOffsets(reader);
  }

  void restoreRows(BinaryReader reader) {
    reader.readList(Row::readFrom).forEach(this::putRow);
  }

  /** Restores a row of a checkpoint. */
  synchronized void putRow(Row row) {
    areArchivedOffsetsKnown = false;
    residentRows.remove(row.batch().producer());
    residentRows.put(row.batch().producer(), row);
  }

  /** Removes the rows up to {@code throughClockMs}, as the entries before version 6 require. */
  void expireRows(long throughClockMs) throws IOException {
    archive.expireRows(throughClockMs);
    findArchivedOffsets();
    synchronized (this) {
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
  void archiveRows(
      int maxResidentCount, ToLongFunction<Row> recordClock, SegmentLog.RollPolicy policy)
      throws IOException {
    for (List<Row> rows = selectRowsToArchive(maxResidentCount);
        !rows.isEmpty();
        rows = selectRowsToArchive(maxResidentCount)) {
      archive.appendRows(rows, recordClock.applyAsLong(rows.get(rows.size() - 1)), policy);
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
        : residentRows.values().stream().limit(ProducerArchive.ROWS_PER_RECORD).toList();
  }

  Optional<Row> readLatestRow(String producer) throws IOException {
    Optional<Row> resident = findResidentRow(producer);
    return resident.isPresent() ? resident : archive.findRow(producer);
  }
}
