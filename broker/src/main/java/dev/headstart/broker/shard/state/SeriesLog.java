package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.ByteStringTable;
import dev.headstart.broker.shard.MatchNames;
import dev.headstart.broker.shard.MatchTag;
import dev.headstart.broker.shard.OffsetGap;
import dev.headstart.broker.shard.SeriesPage;
import dev.headstart.broker.shard.SeriesQuery;
import dev.headstart.broker.shard.SeriesTotals;
import dev.headstart.broker.shard.SeriesWindow;
import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.broker.shard.TagValuePage;
import dev.headstart.broker.shard.TagValues;
import dev.headstart.broker.shard.WindowQuery;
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
 * The totals of each key and label, and the latencies of each match, in each second of {@code
 * received_ms}. The apply thread writes; any thread reads.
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
  private final KeyDictionary dictionary;
  private final TagValueTable tagValues = new TagValueTable();
  private OpenLabels openLabels;
  private SeriesSettings settings = SeriesSettings.DEFAULTS;
  private boolean writesCompactRecords;
  private SegmentLog.RollPolicy policy =
      new SegmentLog.RollPolicy(Integer.MAX_VALUE, Long.MAX_VALUE);
  private volatile long openSecond;

  SeriesLog(SegmentLog log, KeyDictionary dictionary) {
    openTotals = new OpenSecond(dictionary);
    this.log = log;
    this.dictionary = dictionary;
    openLabels = createLabels(SeriesHeader.UNCOUNTED);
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
            Long.MAX_VALUE,
            query.match(),
            () -> rows.size() >= MAX_PAGE_ROWS,
            section -> selectRows(section, query, rows));
    TagValues values =
        query.tag() == null
            ? TagValues.NONE
            : tagValues.findValues(new MatchTag(query.match(), query.tag()));
    return new SeriesPage(getEarliestSecond(), nextSecond, rows, values);
  }

  /**
   * Sums final seconds. It blocks on the disk for old ones.
   *
   * @throws ShardUnavailableException if this replica has not reached the query's end
   */
  public SeriesWindow readWindow(WindowQuery query) throws IOException {
    if (openSecond < query.endSecond()) {
      throw new ShardUnavailableException("second " + openSecond + " is not scored");
    }
    WindowBuilder window = new WindowBuilder();
    for (long second = query.fromSecond(); second < query.endSecond(); ) {
      second =
          scanSections(second, query.endSecond(), query.match(), () -> false, window::addSection);
    }
    return window.build(tagValues.findValues(query.match()));
  }

  public TagValueTable getTagValues() {
    return tagValues;
  }

  public TagValuePage readTagValues(List<MatchTag> tags) {
    return new TagValuePage(openSecond, tags.stream().map(tagValues::findValues).toList());
  }

  /** Like {@link #readPage}, for the latencies of all matches. */
  public LatencyPage readLatencies(LatencyQuery query) throws IOException {
    LatencyRows rows = new LatencyRows(query);
    long nextSecond =
        scanSections(
            query.fromSecond(),
            Long.MAX_VALUE,
            null,
            () -> rows.getRowCount() >= MAX_LATENCY_PAGE_ROWS,
            rows::addSection);
    return new LatencyPage(rows.finishRows(), getEarliestSecond(), nextSecond);
  }

  void restoreState(Checkpoint checkpoint) {
    tagValues.restoreState(checkpoint);
    byte[] encoded = checkpoint.getContent(CheckpointSection.SERIES);
    if (encoded.length > 0) {
      BinaryReader reader = new BinaryReader(encoded);
      openSecond = reader.readLong();
      index.restore(reader.readBytes(), 0);
      checkpoint.readSection(
          CheckpointSection.OPEN_LABELS,
          labels -> openLabels = OpenLabels.readFrom(labels, dictionary, tagValues, openSecond));
      SeriesSection.readSections(
          reader, openSecond, null, section -> openTotals.restoreSection(section, openLabels));
    }
  }

  /** {@code capturedKeys} are those of the dictionary. */
  void captureState(Checkpoint.Builder checkpoint, ByteStringTable capturedKeys) {
    long second = openSecond;
    Supplier<byte[]> capturedIndex = index.captureRanges();
    Consumer<BinaryWriter> sections = openTotals.captureSections(second, capturedKeys, openLabels);
    checkpoint.addSection(CheckpointSection.OPEN_LABELS, openLabels::writeTo);
    tagValues.captureState(checkpoint);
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
    settings = entry.settings().series();
    writesCompactRecords = entry.getRules().writesCompactRecords();
  }

  /** Makes every second before that of {@code timeMs} final. */
  void openSecond(long timeMs, long clockMs) {
    if (timeMs >= (openSecond + 1) * 1000) {
      appendOpenSecond(clockMs);
      openSecond = timeMs / 1000;
      tagValues.expireMatches(getEarliestSecond());
    }
  }

  /**
   * Must precede {@link OpenSecond#addMessages}, because a second's first messages fix its header.
   */
  OpenLabels prepareLabels(String firstModel) {
    if (openTotals.isEmpty() && writesCompactRecords) {
      openLabels = createLabels(SeriesHeader.of(settings.tags(), firstModel));
    }
    return openLabels;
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
      byte[] payload = openTotals.encode(openSecond, writesCompactRecords, openLabels);
      log.append((int) (openSecond + 1 - log.getEndOffset()), clockMs, payload, policy);
      openTotals.clear();
      openLabels = createLabels(SeriesHeader.UNCOUNTED);
    }
  }

  private OpenLabels createLabels(SeriesHeader header) {
    return new OpenLabels(
        dictionary,
        tagValues,
        openSecond,
        header,
        !header.tags().isEmpty() && settings.isOnlyShard());
  }

  /**
   * Visits the sections of {@code match}, or of all matches, before {@code limitSecond}, and
   * returns the next second to read.
   */
  private long scanSections(
      long fromSecond,
      long limitSecond,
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
      if (second >= Math.min(endSecond, limitSecond)) {
        return Math.max(second, finalEndSecond);
      }
      for (SegmentRecord record : log.read(second, second + 1, 1)) {
        second = record.getEndOffset();
        readBytes += record.getBytes().length;
        if (second <= limitSecond) {
          SeriesSection.readSections(record.openPayload(), second - 1, match, visitor);
        }
      }
    }
    return second;
  }

  /** Which values are {@link TagValues#OTHER} depends on the other shards, so that reads all. */
  private static void selectTagRows(
      SeriesSection section, String tag, @Nullable String value, List<SeriesPage.Row> selected) {
    SeriesSection.Content content = section.readContent();
    if (section.findCountedTags(content).filter(counted -> !counted.contains(tag)).isPresent()) {
      selected.add(SeriesPage.Row.ofUncounted(section.second()));
      return;
    }
    int tagIndex = section.header().tags().indexOf(tag);
    for (SeriesSection.LabelRow row : section.listLabelRows(content)) {
      if (row.tagIndex() == tagIndex
          && (value == null || value.equals(TagValues.OTHER) || value.equals(row.value()))) {
        selected.add(new SeriesPage.Row(section.second(), row.value(), row.totals()));
      }
    }
  }

  private static void selectRows(
      SeriesSection section, SeriesQuery query, List<SeriesPage.Row> selected) {
    if (query.tag() != null) {
      selectTagRows(section, query.tag(), query.tagValue(), selected);
      return;
    }
    List<SeriesPage.Row> rows = section.readRows();
    rows.removeIf(
        row ->
            row.totals().isEmpty()
                || (query.player() != null && !query.player().equals(row.name())));
    if (query.player() != null || query.byPlayer()) {
      selected.addAll(rows);
    } else if (!rows.isEmpty()) {
      SeriesTotals totals = new SeriesTotals();
      rows.forEach(row -> totals.addTotals(row.totals()));
      selected.add(new SeriesPage.Row(section.second(), null, totals));
    }
  }
}
