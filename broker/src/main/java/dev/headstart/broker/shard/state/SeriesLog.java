package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.MessageKey;
import dev.headstart.broker.shard.OffsetGap;
import dev.headstart.broker.shard.SeriesPage;
import dev.headstart.broker.shard.SeriesQuery;
import dev.headstart.broker.shard.SeriesTotals;
import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.record.SegmentRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The totals of each key in each second of {@code received_ms}. The apply thread writes; any thread
 * reads.
 *
 * <p>Messages are scored in the order in which they were received, so only one second is open, and
 * all earlier ones are final. A second with scores becomes one record, in a log whose offsets are
 * Unix seconds. The record also covers the empty seconds before it.
 */
public final class SeriesLog {
  private static final int MAX_INDEXED_MATCHES = 100_000;

  /** Bounds the memory of each of thousands of responses whose clients do not read. */
  private static final int MAX_PAGE_ROWS = 128;

  private static final int MAX_PAGE_BYTES = 1 << 20;

  private final SegmentLog log;
  private final MatchIndex index = new MatchIndex();
  private final Map<MessageKey, SeriesTotals> openTotals = new LinkedHashMap<>();
  private SegmentLog.RollPolicy policy =
      new SegmentLog.RollPolicy(Integer.MAX_VALUE, Long.MAX_VALUE);
  private volatile long openSecond;

  SeriesLog(SegmentLog log) {
    this.log = log;
  }

  /** Returns the first Unix second that is not final. */
  public long getOpenSecond() {
    return openSecond;
  }

  /**
   * Returns the first {@code limit} matches with a final row, in order of name, after {@code
   * after}.
   */
  public List<String> listMatches(String after, int limit) {
    return index.listMatches(after, limit);
  }

  /** Reads final rows. It blocks on the disk for old ones. */
  public SeriesPage readPage(SeriesQuery query) throws IOException {
    long finalEndSecond = openSecond; // Read first, so that the log holds every earlier second.
    long endSecond = log.getEndOffset();
    List<OffsetGap> gaps = index.findGaps(query.match(), endSecond);
    List<SeriesPage.Row> rows = new ArrayList<>();
    long second = query.fromSecond();
    for (int readBytes = 0; rows.size() < MAX_PAGE_ROWS && readBytes < MAX_PAGE_BYTES; ) {
      second = Math.max(second, log.getFirstOffset());
      for (OffsetGap gap : gaps) {
        second = second >= gap.firstOffset() ? Math.max(second, gap.endOffset()) : second;
      }
      if (second >= endSecond) {
        second = Math.max(second, finalEndSecond);
        break;
      }
      for (SegmentRecord record : log.read(second, second + 1, 1)) {
        second = record.getEndOffset();
        readBytes += record.getBytes().length;
        selectRows(record, query, rows);
      }
    }
    return new SeriesPage(log.getFirstOffset(), second, rows);
  }

  /** Loads the result of {@link #encode}, which is empty in a checkpoint without series. */
  void restore(byte[] encoded) {
    if (encoded.length > 0) {
      BinaryReader reader = new BinaryReader(encoded);
      openSecond = reader.readLong();
      index.restore(reader.readBytes(), 0);
      for (int keyCount = reader.readInt(); keyCount > 0; keyCount--) {
        openTotals.put(MessageKey.wrap(reader.readBytes()), SeriesTotals.readFrom(reader));
      }
    }
  }

  byte[] encode() {
    BinaryWriter writer = new BinaryWriter(1024);
    writer.writeLong(openSecond);
    writer.writeBytes(index.encode());
    writer.writeInt(openTotals.size());
    openTotals.forEach(
        (key, totals) -> {
          writer.writeBytes(key.toByteArray());
          totals.writeTo(writer);
        });
    return writer.toByteArray();
  }

  void setRollPolicy(SegmentLog.RollPolicy policy) {
    this.policy = policy;
  }

  /** Makes every second before that of {@code timeMs} final, and returns whether one was not. */
  boolean openSecond(long timeMs, long clockMs) {
    if (timeMs < (openSecond + 1) * 1000) {
      return false;
    }
    appendOpenSecond(clockMs);
    openSecond = timeMs / 1000;
    return true;
  }

  /** Returns the totals of {@code key}, which may be a view, in the open second. */
  SeriesTotals getOpenTotals(MessageKey key) {
    SeriesTotals totals = openTotals.get(key);
    if (totals == null) {
      totals = new SeriesTotals();
      openTotals.put(key.copy(), totals);
    }
    return totals;
  }

  void expireSeconds(long throughClockMs) {
    log.dropThroughClock(throughClockMs);
    index.expireRanges(log.getFirstOffset());
    index.limitMatches(MAX_INDEXED_MATCHES);
  }

  private void appendOpenSecond(long clockMs) {
    Map<String, List<SeriesPage.Row>> rowsByMatch = new LinkedHashMap<>();
    openTotals.forEach(
        (key, totals) -> {
          if (totals.getCount() > 0) {
            rowsByMatch
                .computeIfAbsent(key.getMatch(), match -> new ArrayList<>())
                .add(new SeriesPage.Row(openSecond, key.getPlayer(), totals));
          }
        });
    openTotals.clear();
    if (!rowsByMatch.isEmpty()) {
      // A record counts its offsets in 31 bits, and the first one starts at 1970.
      while (openSecond - log.getEndOffset() >= Integer.MAX_VALUE) {
        log.append(Integer.MAX_VALUE, clockMs, encodeRows(Map.of()), policy);
      }
      rowsByMatch.keySet().forEach(match -> index.addRun(match, openSecond, openSecond + 1));
      log.append(
          (int) (openSecond + 1 - log.getEndOffset()), clockMs, encodeRows(rowsByMatch), policy);
    }
  }

  private static byte[] encodeRows(Map<String, List<SeriesPage.Row>> rowsByMatch) {
    BinaryWriter writer = new BinaryWriter(1024);
    writer.writeInt(rowsByMatch.size());
    rowsByMatch.forEach(
        (match, rows) -> {
          writer.writeString(match);
          BinaryWriter rowWriter = new BinaryWriter(64 * rows.size());
          rowWriter.writeList(rows, SeriesPage.Row::writeTo);
          writer.writeBytes(rowWriter.toByteArray());
        });
    return writer.toByteArray();
  }

  private static void selectRows(
      SegmentRecord record, SeriesQuery query, List<SeriesPage.Row> selected) {
    long second = record.getEndOffset() - 1;
    BinaryReader reader = record.openPayload();
    for (int matchCount = reader.readInt(); matchCount > 0; matchCount--) {
      boolean isRequested = reader.readString().equals(query.match());
      byte[] encodedRows = reader.readBytes();
      if (isRequested) {
        List<SeriesPage.Row> rows =
            new BinaryReader(encodedRows).readList(row -> SeriesPage.Row.readFrom(row, second));
        if (query.player() != null) {
          rows.stream()
              .filter(row -> Objects.equals(query.player(), row.player()))
              .forEach(selected::add);
        } else if (query.byPlayer()) {
          selected.addAll(rows);
        } else {
          SeriesTotals totals = new SeriesTotals();
          rows.forEach(row -> totals.addTotals(row.totals()));
          selected.add(new SeriesPage.Row(second, null, totals));
        }
      }
    }
  }
}
