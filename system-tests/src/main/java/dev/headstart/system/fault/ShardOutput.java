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
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * One shard's output as the first consumer read it: checked, timed, and kept as one CRC-32C per
 * record for comparison with later reads. One thread appends; any thread compares.
 */
final class ShardOutput {
  private static final int PAGE_SIZE = 1024;
  private static final long MIN_RECORDED_GAP_MS = 30;

  private final int shard;
  private final RecordChecker checker;
  private final Violations violations;
  private final RecordTotals totals;
  private final Map<Long, Page> pages = new ConcurrentHashMap<>();
  private final Queue<History.OutputGap> gaps = new ConcurrentLinkedQueue<>();
  private final AtomicLong endOffset = new AtomicLong();
  private final LongAdder comparedCount = new LongAdder();
  private volatile long lastArrivalMs;

  private static final class Page {
    final long arrivalMs;
    final int[] checksums = new int[PAGE_SIZE];

    Page(long arrivalMs) {
      this.arrivalMs = arrivalMs;
    }
  }

  ShardOutput(
      int shard,
      Map<Integer, Batch> batchesBySequence,
      RecordTotals totals,
      Violations violations) {
    this.shard = shard;
    this.totals = totals;
    this.violations = violations;
    checker = new RecordChecker(shard, batchesBySequence, violations);
  }

  void appendLine(byte[] buffer, int start, int length, long nowMs) {
    if (nowMs - lastArrivalMs >= MIN_RECORDED_GAP_MS) {
      gaps.add(new History.OutputGap(shard, lastArrivalMs, nowMs));
    }
    lastArrivalMs = nowMs;
    try {
      OutputRecord record = OutputRecord.parseLine(buffer, start, length);
      totals.addRecord(record);
      checker.checkRecord(record, nowMs);
    } catch (IOException e) {
      violations.addViolation(
          Promise.NO_UNEXPECTED_RECORD,
          "invalid JSON: " + new String(buffer, start, length, UTF_8));
    }
    long offset = endOffset.get();
    Page page = pages.computeIfAbsent(offset / PAGE_SIZE, unused -> new Page(nowMs));
    page.checksums[(int) (offset % PAGE_SIZE)] = computeChecksum(buffer, start, length);
    endOffset.incrementAndGet();
  }

  /** Compares a second read of {@code offset}, which must be below the end offset. */
  void compareLine(long offset, byte[] buffer, int start, int length) {
    comparedCount.increment();
    if (getPage(offset).checksums[(int) (offset % PAGE_SIZE)]
        != computeChecksum(buffer, start, length)) {
      violations.addViolation(
          Promise.IMMUTABLE_OUTPUT,
          shard + ":" + offset + " changed to " + new String(buffer, start, length, UTF_8));
    }
  }

  /** Records a 400 for an offset up to which the output was already read. */
  void addRejectedOffset(int broker, long offset) {
    violations.addViolation(
        Promise.IMMUTABLE_OUTPUT,
        "broker " + broker + " answered 400 to from=" + shard + ":" + offset);
  }

  /** Returns when the first record of the page that holds {@code offset} arrived. */
  long getArrivalMs(long offset) {
    return getPage(offset).arrivalMs;
  }

  int getShard() {
    return shard;
  }

  boolean hasHotKey() {
    return checker.hasHotKey();
  }

  long getEndOffset() {
    return endOffset.get();
  }

  long getComparedCount() {
    return comparedCount.sum();
  }

  /** Returns the gaps, including one that is still open at {@code loadEndMs}. */
  List<History.OutputGap> getGaps(long loadEndMs) {
    return Stream.concat(
            gaps.stream(), Stream.of(new History.OutputGap(shard, lastArrivalMs, loadEndMs)))
        .filter(gap -> gap.startMs() < loadEndMs)
        .toList();
  }

  private Page getPage(long offset) {
    return Objects.requireNonNull(pages.get(offset / PAGE_SIZE));
  }

  private static int computeChecksum(byte[] buffer, int start, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer, start, length);
    return (int) checksum.getValue();
  }
}
