package dev.headstart.connect;

import static org.apache.kafka.common.IsolationLevel.READ_COMMITTED;
import static org.apache.kafka.common.IsolationLevel.READ_UNCOMMITTED;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stands between a source task's readers and Connect. It applies the result of the {@link
 * TransactionAudit}, and writes what the next audit needs: each record's position, and the {@link
 * AuditCheckpoint}s. These also keep an idle task's transactional id from expiring. Thread-safe.
 *
 * <p>Connect stores an offset only with a record, and only the last one of each source partition.
 * So a busy task stores a checkpoint in place of a superseded offset, and an idle one with an
 * aborted record.
 */
final class AuditedOutput implements OffsetStorageReader {
  /** An audit reads about this many records, besides those written since its task's failure. */
  static final long CHECKPOINT_RECORD_COUNT = 100_000;

  private static final Logger LOG = LoggerFactory.getLogger(AuditedOutput.class);
  private static final long MAX_CHECKPOINT_INTERVAL_MS = TimeUnit.HOURS.toMillis(1);
  private static final long SAMPLE_INTERVAL_MS = 1000;
  private static final long STABILITY_POLL_MS = 50;

  private final String connectorId;
  private final List<String> topics;
  private final List<Integer> slots;
  private final OutputLog log;
  private final OffsetStorageReader storedOffsets;
  private final Map<Map<String, ?>, SourceRepair> repairs = new HashMap<>();

  /** The offsets that no record of their source partition will store. */
  private final Map<Map<String, ?>, Map<String, ?>> pendingOffsets = new LinkedHashMap<>();

  private long storedOffsetSum;
  private long storedAtNs;

  /** Counts the polls since the last one with records. The second finds its transaction ended. */
  private int emptyPollCount = 2;

  private long transactionCount;

  /**
   * The {@link #transactionCount} at which every transaction was found complete on all partitions.
   */
  private long stableTransactionCount = -1;

  AuditedOutput(
      String connectorName,
      List<String> topics,
      List<Integer> slots,
      OutputLog log,
      OffsetStorageReader storedOffsets) {
    connectorId = Integer.toHexString(connectorName.hashCode());
    this.topics = topics;
    this.slots = slots;
    this.log = log;
    this.storedOffsets = storedOffsets;
  }

  /** Runs the audit, and queues the first checkpoints. It must precede the readers. */
  void auditTopics(RecordQueue queue) throws InterruptedException {
    Map<Map<String, ?>, SourceRepair> found =
        TransactionAudit.findRepairs(connectorId, slots, log, storedOffsets);
    found
        .values()
        .forEach(repair -> LOG.warn("Repairing a partly committed transaction: {}", repair));
    AuditCheckpoint checkpoint = waitForStableOffsets();
    synchronized (this) {
      repairs.putAll(found);
      addCheckpoints(checkpoint);
      queue.addOffsetRecords(takeOffsetRecords());
    }
  }

  /** Prepares checkpoints until the thread is interrupted. */
  void advanceCheckpoints() throws InterruptedException {
    long intervalMs =
        Math.min(
            MAX_CHECKPOINT_INTERVAL_MS,
            log.fetchTransactionalIdExpiryMs().orElse(Long.MAX_VALUE) / 4);
    while (true) {
      Thread.sleep(Math.min(SAMPLE_INTERVAL_MS, intervalMs));
      long endedCount = countEndedTransactions();
      AuditCheckpoint checkpoint = waitForStableOffsets();
      synchronized (this) {
        stableTransactionCount = endedCount;
        if (pendingOffsets.isEmpty()
            && (checkpoint.sumOffsets() - storedOffsetSum >= CHECKPOINT_RECORD_COUNT
                || System.nanoTime() - storedAtNs >= TimeUnit.MILLISECONDS.toNanos(intervalMs))) {
          addCheckpoints(checkpoint);
        }
      }
    }
  }

  @Override
  public <T> @Nullable Map<String, Object> offset(Map<String, T> source) {
    return offsets(List.of(source)).get(source);
  }

  /** Returns where the readers start. */
  @Override
  public <T> Map<Map<String, T>, Map<String, Object>> offsets(Collection<Map<String, T>> sources) {
    Map<Map<String, T>, Map<String, Object>> starts = new HashMap<>(storedOffsets.offsets(sources));
    starts.values().removeIf(offset -> offset == null);
    synchronized (this) {
      starts.replaceAll(
          (source, stored) -> {
            if (!SourceRepair.isMarked(source, stored)) {
              pendingOffsets.put(source, SourceRepair.markOffset(source, stored));
            }
            SourceRepair repair = repairs.get(source);
            return repair == null ? stored : repair.rewindOffset(stored);
          });
    }
    return starts;
  }

  /** Returns what one poll gives Connect. Every poll must call it. */
  synchronized RecordQueue.Batch prepareBatch(RecordQueue.Batch batch) {
    List<SourceRecord> records =
        batch.isOffsetsOnly() ? new ArrayList<>(batch.records()) : selectRecords(batch.records());
    assignOffsets(records);
    boolean isOffsetsOnly = batch.isOffsetsOnly();
    // An abort would also abort an earlier transaction whose commit marker a partition has lost.
    if (records.isEmpty()
        && stableTransactionCount == transactionCount
        && !pendingOffsets.isEmpty()) {
      records = takeOffsetRecords();
      isOffsetsOnly = true;
    }
    emptyPollCount = records.isEmpty() ? Math.min(2, emptyPollCount + 1) : 0;
    transactionCount += records.isEmpty() ? 0 : 1;
    return new RecordQueue.Batch(records, isOffsetsOnly);
  }

  private List<SourceRecord> selectRecords(List<SourceRecord> records) {
    List<SourceRecord> selected = new ArrayList<>(records.size());
    for (SourceRecord record : records) {
      Map<String, ?> source = record.sourcePartition();
      RecordPosition position = RecordPosition.fromOffset(source, record.sourceOffset());
      SourceRepair repair = repairs.get(source);
      if (SourceRecords.isProgressRecord(record)) {
        if (repair == null) {
          pendingOffsets.put(source, SourceRepair.markOffset(source, record.sourceOffset()));
        }
        continue;
      }
      if (repair != null) {
        record =
            SourceRecords.copyWithOffset(
                record, source, repair.selectOffset(position, record.sourceOffset()));
        if (repair.endsAt(position)) {
          repairs.remove(source);
        }
        if (!repair.needsRecord(position)) {
          pendingOffsets.put(source, SourceRepair.markOffset(source, record.sourceOffset()));
          continue;
        }
      }
      pendingOffsets.remove(source);
      record.headers().addString(OutputLog.POSITION_HEADER, position.formatHeader(connectorId));
      selected.add(record);
    }
    return selected;
  }

  /** Marks each source partition's last offset, and replaces its earlier ones by pending ones. */
  private void assignOffsets(List<SourceRecord> records) {
    Set<Map<String, ?>> sources = new HashSet<>();
    Iterator<Map.Entry<Map<String, ?>, Map<String, ?>>> pending =
        pendingOffsets.entrySet().iterator();
    List<Integer> supersededIndexes = new ArrayList<>();
    for (int index = records.size() - 1; index >= 0; index--) {
      SourceRecord record = records.get(index);
      Map<String, ?> source = record.sourcePartition();
      if (!sources.add(source)) {
        if (supersededIndexes.size() < pendingOffsets.size()) {
          supersededIndexes.add(index);
        }
      } else if (!AuditCheckpoint.isCheckpoint(source)) {
        records.set(
            index,
            SourceRecords.copyWithOffset(
                record, source, SourceRepair.markOffset(source, record.sourceOffset())));
      }
    }
    for (Iterator<Integer> indexes = supersededIndexes.iterator();
        indexes.hasNext() && pending.hasNext(); ) {
      Map.Entry<Map<String, ?>, Map<String, ?>> offset = pending.next();
      // A record of the same source partition later in this batch would overwrite it.
      if (!sources.contains(offset.getKey())) {
        int index = indexes.next();
        records.set(
            index,
            SourceRecords.copyWithOffset(records.get(index), offset.getKey(), offset.getValue()));
        pending.remove();
      }
    }
  }

  private List<SourceRecord> takeOffsetRecords() {
    List<SourceRecord> records = new ArrayList<>();
    pendingOffsets.forEach(
        (source, offset) ->
            records.add(SourceRecords.createOffsetRecord(source, offset, topics.get(0))));
    pendingOffsets.clear();
    return records;
  }

  /** A slot keeps its checkpoint during a repair, so that the next task can finish that. */
  private void addCheckpoints(AuditCheckpoint checkpoint) {
    Map<String, Object> offset = checkpoint.formatOffset(topics);
    slots.stream()
        .filter(slot -> repairs.values().stream().noneMatch(repair -> repair.getSlot() == slot))
        .forEach(slot -> pendingOffsets.put(AuditCheckpoint.createSourcePartition(slot), offset));
    storedOffsetSum = checkpoint.sumOffsets();
    storedAtNs = System.nanoTime();
  }

  private synchronized long countEndedTransactions() {
    return emptyPollCount == 2 ? transactionCount : -1;
  }

  /** Returns the current ends, once no transaction before them is open in any topic. */
  private AuditCheckpoint waitForStableOffsets() throws InterruptedException {
    Map<TopicPartition, Long> ends = log.fetchEndOffsets(READ_UNCOMMITTED);
    while (!haveReached(log.fetchEndOffsets(READ_COMMITTED), ends)) {
      Thread.sleep(STABILITY_POLL_MS);
      // A recreated topic would never reach its predecessor's end.
      Map<TopicPartition, Long> laterEnds = new HashMap<>(log.fetchEndOffsets(READ_UNCOMMITTED));
      ends.forEach(
          (partition, end) ->
              laterEnds.computeIfPresent(partition, (unused, laterEnd) -> Math.min(end, laterEnd)));
      ends = laterEnds;
    }
    // Connect answers once it has read the offsets topic to its end.
    var unused = storedOffsets.offset(AuditCheckpoint.createSourcePartition(0));
    return new AuditCheckpoint(ends);
  }

  private static boolean haveReached(
      Map<TopicPartition, Long> offsets, Map<TopicPartition, Long> ends) {
    return ends.entrySet().stream()
        .allMatch(end -> offsets.getOrDefault(end.getKey(), 0L) >= end.getValue());
  }
}
