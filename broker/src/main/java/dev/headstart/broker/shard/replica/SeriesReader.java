package dev.headstart.broker.shard.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.broker.shard.HistoryStore;
import dev.headstart.broker.shard.KeySummary;
import dev.headstart.broker.shard.MatchNames;
import dev.headstart.broker.shard.NamePage;
import dev.headstart.broker.shard.OffsetRange;
import dev.headstart.broker.shard.PositionCheck;
import dev.headstart.broker.shard.RestartMark;
import dev.headstart.broker.shard.SeriesPage;
import dev.headstart.broker.shard.SeriesQuery;
import dev.headstart.broker.shard.ShardPosition;
import dev.headstart.broker.shard.segment.DamagedFileException;
import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.broker.shard.state.FileRepairer;
import dev.headstart.broker.shard.state.NoteCodec;
import dev.headstart.broker.shard.state.ShardState;
import dev.headstart.core.history.HistoryNote;
import dev.headstart.core.history.LatencyPage;
import dev.headstart.core.history.NotePage;
import dev.headstart.core.record.SegmentRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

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
    this.repairer = repairer;
    this.executors = executors;
    this.readBarrier = readBarrier;
  }

  /** Waits until the query's first second is final or the wait ends, then reads. */
  public CompletableFuture<SeriesPage> readPage(SeriesQuery query) {
    return readWhenFinal(query.fromSecond(), () -> state.getSeries().readPage(query));
  }

  public CompletableFuture<LatencyPage> readLatencies(long fromSecond) {
    return readWhenFinal(fromSecond, () -> state.getSeries().readLatencies(fromSecond));
  }

  public CompletableFuture<NotePage> readNotes(NoteQuery query) {
    return readBarrier
        .get()
        .thenApplyAsync(
            unused -> runRead(() -> scanNotes(query)), selectExecutor(query.fromMs() / 1000));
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

  public CompletableFuture<Long> findOffset(long timeMs) {
    return readBarrier
        .get()
        .thenApplyAsync(
            unused ->
                runRead(() -> searchOffset(state.getMessageLog(), state.getOffsets(), timeMs)),
            executors.getCatchUpExecutor());
  }

  /** See {@link dev.headstart.broker.shard.ShardService#checkPosition}. */
  CompletableFuture<PositionCheck> checkPosition(ShardPosition position) {
    return readBarrier
        .get()
        .thenCompose(
            unused ->
                isValidWithoutDiskRead(position)
                    ? completedFuture(position.offset())
                    : CompletableFuture.supplyAsync(
                        () -> runRead(() -> findResumeOffset(position)),
                        executors.getCatchUpExecutor()))
        .thenApply(
            resumeOffset -> {
              // The time is read last, so that it covers every record of the range.
              OffsetRange available = state.getOffsets();
              return new PositionCheck(
                  available,
                  state.getTimeMs(),
                  resumeOffset,
                  state.getRestartMarks().listMarks(available.earliest()));
            });
  }

  private boolean isValidWithoutDiskRead(ShardPosition position) {
    long offset = position.offset();
    if (offset > findUnsharedOffset(position)) {
      return false;
    }
    return offset <= state.getOffsets().earliest()
        || (offset <= state.getAdmittedCount()
            && listForeignMarks(position).isEmpty()
            && state.getMessageLog().readTail(offset - 1, offset, 1).stream()
                .anyMatch(previous -> previous.getTimeMs() <= position.timeMs()));
  }

  /** Includes unscored messages, because a recovery can lose a score and keep its message. */
  private long findResumeOffset(ShardPosition position) throws IOException {
    long endOffset = Math.min(position.offset(), state.getAdmittedCount());
    long earliestOffset = state.getOffsets().earliest();
    long unsharedOffset = findUnsharedOffset(position);
    endOffset = Math.min(endOffset, unsharedOffset);
    SegmentLog log = state.getMessageLog();
    for (RestartMark mark : listForeignMarks(position)) {
      long offset = Math.max(mark.offset(), earliestOffset);
      if (offset < endOffset
          && searchOffset(log, new OffsetRange(offset, offset + 1), mark.timeMs()) > offset) {
        endOffset = offset;
      }
    }
    long resumeOffset =
        searchOffset(
            log,
            new OffsetRange(Math.min(earliestOffset, endOffset), endOffset),
            Math.min(position.timeMs(), Long.MAX_VALUE - 1) + 1);
    boolean isKnownLost = resumeOffset < position.offset();
    return Math.min(
        resumeOffset, state.getUnconfirmedTails().findUnconfirmedOffset(position, isKnownLost));
  }

  /** Returns the offset from which a restart of this shard may have replaced what was read. */
  private long findUnsharedOffset(ShardPosition position) {
    return Math.min(
        state.getRestartMarks().findUnsharedOffset(position),
        state.getUnconfirmedTails().findUnconfirmedOffset(position, /* isKnownLost= */ false));
  }

  /** Returns the marks before {@code position} that only a record can confirm. */
  private List<RestartMark> listForeignMarks(ShardPosition position) {
    return position.restarts().stream()
        .filter(mark -> mark.offset() < position.offset())
        .filter(mark -> !state.getRestartMarks().impliesMark(mark))
        .toList();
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
    long endOffset = log.getEndOffset();
    long offset =
        query.after() > 0
            ? Math.max(query.after(), log.getFirstOffset())
            : searchOffset(
                log,
                new OffsetRange(log.getFirstOffset(), endOffset),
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

  /**
   * Returns the first offset of {@code range} whose record has at least {@code timeMs}, or its end.
   * The steps grow from the end, so a recent time reads no file.
   */
  private static long searchOffset(SegmentLog log, OffsetRange range, long timeMs)
      throws IOException {
    long lowOffset = range.earliest();
    long highOffset = range.end();
    while (lowOffset < highOffset) {
      long offset =
          Math.max((lowOffset + highOffset) >>> 1, highOffset - 1 - 4 * (range.end() - highOffset));
      List<SegmentRecord> records = log.read(offset, offset + 1, 1);
      if (records.isEmpty()) {
        lowOffset = offset + 1; // Retention has just removed it.
      } else if (records.get(0).getTimeMs() < timeMs) {
        lowOffset = Math.min(highOffset, records.get(0).getEndOffset());
      } else {
        highOffset = Math.max(lowOffset, records.get(0).getFirstOffset());
      }
    }
    return lowOffset;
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
