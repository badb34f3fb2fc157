package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.ByteStringTable;
import dev.headstart.broker.shard.MatchNames;
import dev.headstart.broker.shard.OffsetGap;
import dev.headstart.broker.shard.SeriesPage;
import dev.headstart.broker.shard.SeriesQuery;
import dev.headstart.broker.shard.SeriesTotals;
import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.history.LatencyPage;
import dev.headstart.core.history.LatencyQuery;
import dev.headstart.core.message.Identifiers;
import dev.headstart.core.record.SegmentRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The totals of each key, and the latencies of each match, in each second of {@code received_ms}.
 * The apply thread writes; any thread reads.
 *
 * <p>Messages are scored in the order in which they were received, so only one second is open, and
 * all earlier ones are final. A second with scores becomes one record, in a log whose offsets are
 * Unix seconds. The record also covers the empty seconds before it.
 */
public final class SeriesLog {
  private static final int MAX_INDEXED_MATCHES = 100_000;

  /** Bounds the memory of each of thousands of responses whose clients do not read. */
  private static final int MAX_PAGE_ROWS = 128;

  private static final int MAX_LATENCY_PAGE_ROWS = 2048;
  private static final int MAX_LISTING_BYTES = 64 << 20;
  private static final int MAX_PAGE_BYTES = 1 << 20;

  private final SegmentLog log;
  private final ExpiryMarks expiryMarks = new ExpiryMarks();
  private final MatchIndex index = new MatchIndex();
  private final OpenSecond openTotals;
  private boolean writesCompactRecords;
  private SegmentLog.RollPolicy policy =
      new SegmentLog.RollPolicy(Integer.MAX_VALUE, Long.MAX_VALUE);
  private volatile long openSecond;

  SeriesLog(SegmentLog log, KeyDictionary dictionary) {
    openTotals = new OpenSecond(dictionary);
    this.log = log;
  }

  /** See {@link SeriesPage#earliestSecond}. */
  public long getEarliestSecond() {
    return Math.max(log.getFirstOffset(), expiryMarks.getExpiredEndOffset());
  }

  /** Returns the first Unix second that is not final. */
  public long getOpenSecond() {
    return openSecond;
  }

  /**
   * Returns the first {@code limit} matches with a final row, in order of name, after {@code
   * after}. It blocks on the disk for those that the index has dropped.
   */
  public MatchNames listMatches(String after, int limit) throws IOException {
    NavigableSet<String> names = new TreeSet<>(index.listMatches(after, limit));
    long endSecond = Math.min(index.getIndexedFromOffset(), log.getEndOffset());
    long second = getEarliestSecond();
    for (long readBytes = 0; second < endSecond && readBytes < MAX_LISTING_BYTES; ) {
      for (SegmentRecord record : log.read(second, endSecond, MAX_PAGE_BYTES)) {
        second = record.getEndOffset();
        readBytes += record.getBytes().length;
        SeriesSection.readSections(
            record.openPayload(),
            second - 1,
            null,
            section -> {
              String name = Identifiers.normalize(section.match());
              if (name.compareTo(after) > 0 && names.add(name) && names.size() > limit) {
                names.pollLast();
              }
            });
      }
      second = Math.max(second, getEarliestSecond());
    }
    return new MatchNames(List.copyOf(names), second < endSecond);
  }

  /** Reads final rows. It blocks on the disk for old ones. */
  public SeriesPage readPage(SeriesQuery query) throws IOException {
    List<SeriesPage.Row> rows = new ArrayList<>();
    long nextSecond =
        scanSections(
            query.fromSecond(),
            query.match(),
            () -> rows.size() >= MAX_PAGE_ROWS,
            section -> selectRows(section, query, rows));
    return new SeriesPage(getEarliestSecond(), nextSecond, rows);
  }

  /** Like {@link #readPage}, for the latencies of all matches. */
  public LatencyPage readLatencies(LatencyQuery query) throws IOException {
    LatencyRows rows = new LatencyRows(query);
    long nextSecond =
        scanSections(
            query.fromSecond(),
            null,
            () -> rows.getRowCount() >= MAX_LATENCY_PAGE_ROWS,
            rows::addSection);
    return new LatencyPage(rows.finishRows(), getEarliestSecond(), nextSecond);
  }

  /** Loads the section of {@link #captureState}, which is empty in a checkpoint without series. */
  void restore(byte[] encoded) {
    if (encoded.length > 0) {
      BinaryReader reader = new BinaryReader(encoded);
      openSecond = reader.readLong();
      index.restore(reader.readBytes(), 0);
      SeriesSection.readSections(reader, openSecond, null, openTotals::restoreSection);
    }
  }

  /** {@code capturedKeys} are those of the dictionary. */
  void captureState(Checkpoint.Builder checkpoint, ByteStringTable capturedKeys) {
    long second = openSecond;
    Supplier<byte[]> capturedIndex = index.captureRanges();
    Consumer<BinaryWriter> sections = openTotals.captureSections(second, capturedKeys);
    checkpoint.addDeferredSection(
        CheckpointSection.SERIES,
        writer -> {
          writer.writeLong(second);
          writer.writeBytes(capturedIndex.get());
          sections.accept(writer);
        });
  }

  ExpiryMarks getExpiryMarks() {
    return expiryMarks;
  }

  void beginEntry(LogEntry entry, SegmentLog.RollPolicy policy) {
    this.policy = policy;
    writesCompactRecords = entry.version() >= 6;
  }

  /** Makes every second before that of {@code timeMs} final. */
  void openSecond(long timeMs, long clockMs) {
    if (timeMs >= (openSecond + 1) * 1000) {
      appendOpenSecond(clockMs);
      openSecond = timeMs / 1000;
    }
  }

  OpenSecond getOpenTotals() {
    return openTotals;
  }

  void expireSeconds(long throughClockMs) {
    log.dropThroughClock(throughClockMs);
    index.expireRanges(getEarliestSecond());
    index.limitMatches(MAX_INDEXED_MATCHES);
  }

  private void appendOpenSecond(long clockMs) {
    if (!openTotals.isEmpty()) {
      // A record counts its offsets in 31 bits, and the first one starts at 1970.
      while (openSecond - log.getEndOffset() >= Integer.MAX_VALUE) {
        log.append(Integer.MAX_VALUE, clockMs, new byte[Integer.BYTES], policy);
      }
      openTotals.listMatches().forEach(match -> index.addRun(match, openSecond, openSecond + 1));
      byte[] payload = openTotals.encode(openSecond, writesCompactRecords);
      log.append((int) (openSecond + 1 - log.getEndOffset()), clockMs, payload, policy);
      openTotals.clear();
    }
  }

  /**
   * Visits the sections of {@code match}, or of all matches, and returns the next second to read.
   */
  private long scanSections(
      long fromSecond,
      @Nullable String match,
      BooleanSupplier isFull,
      Consumer<SeriesSection> visitor)
      throws IOException {
    long finalEndSecond = openSecond; // Read first, so that the log holds every earlier second.
    long endSecond = log.getEndOffset();
    List<OffsetGap> gaps = match == null ? List.of() : index.findGaps(match, endSecond);
    long second = fromSecond;
    for (int readBytes = 0; !isFull.getAsBoolean() && readBytes < MAX_PAGE_BYTES; ) {
      second = Math.max(second, getEarliestSecond());
      for (OffsetGap gap : gaps) {
        second = second >= gap.firstOffset() ? Math.max(second, gap.endOffset()) : second;
      }
      if (second >= endSecond) {
        return Math.max(second, finalEndSecond);
      }
      for (SegmentRecord record : log.read(second, second + 1, 1)) {
        second = record.getEndOffset();
        readBytes += record.getBytes().length;
        SeriesSection.readSections(record.openPayload(), second - 1, match, visitor);
      }
    }
    return second;
  }

  private static void selectRows(
      SeriesSection section, SeriesQuery query, List<SeriesPage.Row> selected) {
    List<SeriesPage.Row> rows = section.readRows();
    rows.removeIf(
        row ->
            row.totals().isEmpty()
                || (query.player() != null && !query.player().equals(row.player())));
    if (query.player() != null || query.byPlayer()) {
      selected.addAll(rows);
    } else if (!rows.isEmpty()) {
      SeriesTotals totals = new SeriesTotals();
      rows.forEach(row -> totals.addTotals(row.totals()));
      selected.add(new SeriesPage.Row(section.second(), null, totals));
    }
  }
}
