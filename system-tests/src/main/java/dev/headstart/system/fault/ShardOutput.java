package dev.headstart.system.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One shard's output as the first consumer read it: checked, timed, and kept as one CRC-32C per
 * record for comparison with later reads. A record's index is its offset, except after the gap of a
 * restore. One thread appends; any thread compares.
 */
final class ShardOutput {
  private static final int PAGE_SIZE = 1024;
  private static final long MIN_RECORDED_GAP_MS = 30;

  private final int shard;
  private final RecordChecker checker;
  private final Violations violations;
  private final Consumer<OutputRecord> listener;
  private final @Nullable ShardOutput original;
  private final Map<Long, Page> pages = new ConcurrentHashMap<>();
  private final Queue<History.OutputGap> gaps = new ConcurrentLinkedQueue<>();
  private final AtomicLong recordCount = new AtomicLong();
  private final LongAdder comparedCount = new LongAdder();
  private volatile long lastArrivalMs;
  private volatile OffsetGap gap = new OffsetGap(Long.MAX_VALUE, 0);

  private record OffsetGap(long index, long length) {}

  private static final class Page {
    final long arrivalMs;
    final int[] checksums = new int[PAGE_SIZE];

    Page(long arrivalMs) {
      this.arrivalMs = arrivalMs;
    }
  }

  /** {@code original} is the output of the cluster from which this one was restored, if any. */
  ShardOutput(
      int shard,
      Map<Integer, Batch> batchesBySequence,
      Consumer<OutputRecord> listener,
      @Nullable ShardOutput original,
      Violations violations) {
    this.shard = shard;
    this.listener = listener;
    this.original = original;
    this.violations = violations;
    checker = new RecordChecker(shard, batchesBySequence, violations);
  }

  void appendLine(byte[] buffer, int start, int length, long nowMs) {
    if (nowMs - lastArrivalMs >= MIN_RECORDED_GAP_MS) {
      gaps.add(new History.OutputGap(shard, lastArrivalMs, nowMs));
    }
    lastArrivalMs = nowMs;
    long index = recordCount.get();
    try {
      OutputRecord record = OutputRecord.parseLine(buffer, start, length);
      if (original != null && gap.length() == 0) {
        if (record.offset() >= original.getRecordCount()) {
          gap = new OffsetGap(index, record.offset() - index);
        } else if (!original.hasLine(record.offset(), buffer, start, length)) {
          violations.addViolation(Promise.IMMUTABLE_OUTPUT, "the restore changed " + record);
        }
        if (record.offset() >= original.getRecordCount() && gap.length() <= 0) {
          violations.addViolation(Promise.CONTIGUOUS_OFFSETS, "no gap precedes " + record);
        }
      }
      listener.accept(record);
      checker.checkRecord(record, getOffset(index), nowMs);
    } catch (IOException e) {
      violations.addViolation(
          Promise.NO_UNEXPECTED_RECORD,
          "invalid JSON: " + new String(buffer, start, length, UTF_8));
    }
    Page page = pages.computeIfAbsent(index / PAGE_SIZE, unused -> new Page(nowMs));
    page.checksums[(int) (index % PAGE_SIZE)] = computeChecksum(buffer, start, length);
    recordCount.incrementAndGet();
  }

  long getOffset(long index) {
    OffsetGap currentGap = gap;
    return index < currentGap.index() ? index : index + currentGap.length();
  }

  long getIndex(long offset) {
    OffsetGap currentGap = gap;
    return offset < currentGap.index() ? offset : offset - currentGap.length();
  }

  /** Compares a second read of {@code index}, which must be below the record count. */
  void compareLine(long index, byte[] buffer, int start, int length) {
    comparedCount.increment();
    if (!hasLine(index, buffer, start, length)) {
      violations.addViolation(
          Promise.IMMUTABLE_OUTPUT,
          shard
              + ":"
              + getOffset(index)
              + " changed to "
              + new String(buffer, start, length, UTF_8));
    }
  }

  /** Records a 400 for an offset up to which the output was already read. */
  void addRejectedOffset(int broker, long offset) {
    violations.addViolation(
        Promise.IMMUTABLE_OUTPUT,
        "broker " + broker + " answered 400 to from=" + shard + ":" + offset);
  }

  /** Returns when the first record of the page that holds {@code index} arrived. */
  long getArrivalMs(long index) {
    return getPage(index).arrivalMs;
  }

  int getShard() {
    return shard;
  }

  boolean hasHotKey() {
    return checker.hasHotKey();
  }

  long getRecordCount() {
    return recordCount.get();
  }

  long getComparedCount() {
    return comparedCount.sum();
  }

  /** Returns the gaps, including one that is still open at {@code loadEndMs}. */
  List<History.OutputGap> getGaps(long loadEndMs) {
    return Stream.concat(
            gaps.stream(), Stream.of(new History.OutputGap(shard, lastArrivalMs, loadEndMs)))
        .filter(silence -> silence.startMs() < loadEndMs)
        .toList();
  }

  private boolean hasLine(long index, byte[] buffer, int start, int length) {
    return getPage(index).checksums[(int) (index % PAGE_SIZE)]
        == computeChecksum(buffer, start, length);
  }

  private Page getPage(long index) {
    return Objects.requireNonNull(pages.get(index / PAGE_SIZE));
  }

  private static int computeChecksum(byte[] buffer, int start, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer, start, length);
    return (int) checksum.getValue();
  }
}
