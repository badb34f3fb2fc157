package dev.headstart.broker.shard.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.broker.shard.CorrectionPage;
import dev.headstart.broker.shard.CorrectionQuery;
import dev.headstart.broker.shard.HistoryStore;
import dev.headstart.broker.shard.KeySummary;
import dev.headstart.broker.shard.LossGap;
import dev.headstart.broker.shard.MatchNames;
import dev.headstart.broker.shard.NamePage;
import dev.headstart.broker.shard.OffsetRange;
import dev.headstart.broker.shard.PositionCheck;
import dev.headstart.broker.shard.SeriesPage;
import dev.headstart.broker.shard.SeriesQuery;
import dev.headstart.broker.shard.SeriesWindow;
import dev.headstart.broker.shard.ShardPosition;
import dev.headstart.broker.shard.TimeLookup;
import dev.headstart.broker.shard.WindowQuery;
import dev.headstart.broker.shard.segment.DamagedFileException;
import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.broker.shard.state.FileRepairer;
import dev.headstart.broker.shard.state.NoteCodec;
import dev.headstart.broker.shard.state.ShardState;
import dev.headstart.core.history.HistoryNote;
import dev.headstart.core.history.LatencyPage;
import dev.headstart.core.history.LatencyQuery;
import dev.headstart.core.history.NotePage;
import dev.headstart.core.record.MissingRange;
import dev.headstart.core.record.SegmentRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Answers the queries about time from one replica. Thread-safe; no method blocks. */
public final class SeriesReader {
  /** A little longer than the time between two seconds that become final. */
  public static final long MAX_WAIT_MS = 1200;

  /** A read within this many seconds of the present does not queue behind reads of history. */
  private static final int RECENT_SECONDS = 10;

  /** How far the clock of a note's broker may be ahead of that of this shard's leader. */
  private static final long MAX_CLOCK_DIFFERENCE_MS = 2000;

  private static final int MAX_NOTE_PAGE_BYTES = 128 << 10;
  private static final int MAX_NOTE_PAGE_JSON_BYTES = 2 << 20;

  /** The arguments of {@link HistoryStore#readNotes}. */
  public record NoteQuery(long fromMs, long toMs, long after) {}

  private final ShardState state;
  private final PositionResolver positions;
  private final FileRepairer repairer;
  private final ReadExecutors executors;
  private final Supplier<CompletableFuture<?>> readBarrier;
  private volatile CompletableFuture<Boolean> nextSignal = new CompletableFuture<>();
  private long signalledSecond;
  private long signalledOpenSecond;

  private interface DiskRead<T> {
    T read() throws IOException;
  }

  SeriesReader(
      ShardState state,
      FileRepairer repairer,
      ReadExecutors executors,
      Supplier<CompletableFuture<?>> readBarrier) {
    this.state = state;
    positions = new PositionResolver(state);
    this.repairer = repairer;
    this.executors = executors;
    this.readBarrier = readBarrier;
  }

  /** Waits until the query's first second is final or the wait ends, then reads. */
  public CompletableFuture<SeriesPage> readPage(SeriesQuery query) {
    return readWhenFinal(query.fromSecond(), () -> state.getSeries().readPage(query));
  }

  /** Reads a window that ends before the open second. */
  public CompletableFuture<SeriesWindow> readWindow(WindowQuery query) {
    return awaitFinalSecond(
            query.endSecond() - 1, System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(MAX_WAIT_MS))
        .thenApplyAsync(
            unused -> runRead(() -> state.getSeries().readWindow(query)),
            query.endSecond() - query.fromSecond() <= RECENT_SECONDS
                ? executors.getSeriesExecutor()
                : executors.getCatchUpExecutor());
  }

  /** Returns the times of the rows that retention has removed, and that a loss may have. */
  public List<MissingRange> listMissingRanges() {
    long earliestMs = 1000 * state.getSeries().getEarliestSecond();
    return Stream.concat(
            Stream.of(new MissingRange(0, earliestMs, MissingRange.Reason.EXPIRED))
                .filter(expired -> earliestMs > 0),
            state.getTimeline().gaps().stream()
                .map(LossGap::toMissingRange)
                .filter(lost -> lost.toMs() > earliestMs))
        .toList();
  }

  public CompletableFuture<LatencyPage> readLatencies(LatencyQuery query) {
    return readWhenFinal(query.fromSecond(), () -> state.readLatencies(query));
  }

  public CompletableFuture<NotePage> readNotes(NoteQuery query) {
    return readBarrier
        .get()
        .thenApplyAsync(
            unused -> runRead(() -> scanNotes(query).withMissingRanges(listMissingNotes(query))),
            selectExecutor(query.fromMs() / 1000));
  }

  public CompletableFuture<CorrectionPage> readCorrections(CorrectionQuery query) {
    return readBarrier
        .get()
        .thenApplyAsync(
            unused -> runRead(() -> state.readCorrections(query)), executors.getCatchUpExecutor());
  }

  public CompletableFuture<MatchNames> listMatches(NamePage page) {
    return runListing(
        () ->
            MatchNames.mergePages(
                List.of(
                    new MatchNames(state.getKeys().listMatches(), /* incomplete= */ false),
                    state.getSeries().listMatches(page.after(), page.limit())),
                page));
  }

  public CompletableFuture<List<KeySummary>> summarizeMatch(String match, NamePage page) {
    return runListing(() -> KeySummary.selectPage(state.getKeys().summarizeMatch(match), page));
  }

  private <T> CompletableFuture<T> runListing(DiskRead<T> listing) {
    return readBarrier
        .get()
        .thenCompose(
            unused -> executors.getListingExecutor().submitListing(() -> runRead(listing)));
  }

  /** See {@link dev.headstart.broker.shard.ShardService#findOffset}. */
  public CompletableFuture<TimeLookup> findOffset(long timeMs) {
    return readBarrier
        .get()
        .thenApplyAsync(
            unused -> runRead(() -> positions.findOffset(timeMs)), executors.getCatchUpExecutor());
  }

  /** See {@link dev.headstart.broker.shard.ShardService#checkPosition}. */
  public CompletableFuture<PositionCheck> checkPosition(ShardPosition position) {
    return readBarrier
        .get()
        .thenCompose(
            unused ->
                positions
                    .checkWithoutDiskRead(position)
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(
                        () ->
                            CompletableFuture.supplyAsync(
                                () -> runRead(() -> positions.checkByTime(position)),
                                executors.getCatchUpExecutor())));
  }

  /** Must be called on the apply thread after each entry. */
  void onEntryApplied() {
    long second = state.getTimeMs() / 1000;
    long openSecond = state.getSeries().getOpenSecond();
    // Under a backlog no second becomes final, and the signal only discards the expired waits.
    if (second != signalledSecond || openSecond != signalledOpenSecond) {
      signalledSecond = second;
      signalledOpenSecond = openSecond;
      CompletableFuture<Boolean> signal = nextSignal;
      nextSignal = new CompletableFuture<>();
      signal.complete(true);
    }
  }

  private CompletableFuture<Boolean> awaitFinalSecond(long second, long deadlineNs) {
    CompletableFuture<Boolean> signal = nextSignal;
    if (second < state.getSeries().getOpenSecond()) {
      return completedFuture(true);
    }
    long remainingNs = deadlineNs - System.nanoTime();
    return remainingNs <= 0
        ? readBarrier.get().thenApply(unused -> false)
        : signal
            .copy()
            .completeOnTimeout(false, remainingNs, TimeUnit.NANOSECONDS)
            .thenCompose(unused -> awaitFinalSecond(second, deadlineNs));
  }

  private <T> CompletableFuture<T> readWhenFinal(long fromSecond, DiskRead<T> read) {
    return awaitFinalSecond(
            fromSecond, System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(MAX_WAIT_MS))
        .thenApplyAsync(unused -> runRead(read), selectExecutor(fromSecond));
  }

  private Executor selectExecutor(long fromSecond) {
    return fromSecond >= state.getTimeMs() / 1000 - RECENT_SECONDS
        ? executors.getSeriesExecutor()
        : executors.getCatchUpExecutor();
  }

  private NotePage scanNotes(NoteQuery query) throws IOException {
    SegmentLog log = state.getHistoryLog();
    long earliestOffset = state.getEarliestHistoryOffset();
    long endOffset = log.getEndOffset();
    long offset =
        query.after() > 0
            ? Math.max(query.after(), earliestOffset)
            : PositionResolver.searchOffset(
                log,
                new OffsetRange(earliestOffset, endOffset),
                query.fromMs() - MAX_CLOCK_DIFFERENCE_MS);
    List<HistoryNote> notes = new ArrayList<>();
    long jsonByteCount = 0;
    for (SegmentRecord record : log.read(offset, endOffset, MAX_NOTE_PAGE_BYTES)) {
      if (record.getTimeMs() - HistoryStore.MAX_NOTE_DELAY_MS >= query.toMs()) {
        return new NotePage(notes, offset, true);
      }
      if (jsonByteCount >= MAX_NOTE_PAGE_JSON_BYTES) {
        break;
      }
      byte[] json = NoteCodec.decompressNotes(record.openPayload());
      jsonByteCount += json.length;
      NoteCodec.decodeNotes(json).stream()
          .filter(note -> note.timeMs() >= query.fromMs() && note.timeMs() < query.toMs())
          .forEach(notes::add);
      offset = record.getEndOffset();
    }
    return new NotePage(notes, offset, offset >= endOffset);
  }

  /** It must follow the scan, which skips what expires meanwhile. */
  private List<MissingRange> listMissingNotes(NoteQuery query) throws IOException {
    List<MissingRange> ranges = new ArrayList<>();
    long earliestOffset = state.getEarliestHistoryOffset();
    if (earliestOffset > 0) {
      List<SegmentRecord> earliest =
          state.getHistoryLog().read(earliestOffset, earliestOffset + 1, 1);
      long expiredMs = earliest.isEmpty() ? state.getTimeMs() : earliest.get(0).getTimeMs();
      ranges.add(
          new MissingRange(0, expiredMs + MAX_CLOCK_DIFFERENCE_MS, MissingRange.Reason.EXPIRED));
    }
    state.getTimeline().gaps().forEach(gap -> ranges.add(gap.toMissingRange()));
    ranges.removeIf(range -> range.toMs() <= query.fromMs() || range.fromMs() >= query.toMs());
    return MissingRange.mergeRanges(ranges);
  }

  private <T> T runRead(DiskRead<T> read) {
    try {
      return read.read();
    } catch (IOException e) {
      if (e instanceof DamagedFileException damage) {
        repairer.startRepair(damage);
      }
      throw new UncheckedIOException(e);
    }
  }
}
