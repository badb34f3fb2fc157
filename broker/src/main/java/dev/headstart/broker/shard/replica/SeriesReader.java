package dev.headstart.broker.shard.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.broker.shard.NamePage;
import dev.headstart.broker.shard.OffsetRange;
import dev.headstart.broker.shard.SeriesPage;
import dev.headstart.broker.shard.SeriesQuery;
import dev.headstart.broker.shard.segment.DamagedFileException;
import dev.headstart.broker.shard.state.FileRepairer;
import dev.headstart.broker.shard.state.ShardState;
import dev.headstart.core.record.SegmentRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Answers the queries about time from one replica. Thread-safe; no method blocks. */
public final class SeriesReader {
  /** A little longer than the time between two seconds that become final. */
  public static final long MAX_WAIT_MS = 1200;

  /** A read within this many seconds of the open one does not queue behind reads of history. */
  private static final int RECENT_SECONDS = 10;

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
    boolean isRecent = query.fromSecond() >= state.getSeries().getOpenSecond() - RECENT_SECONDS;
    return awaitFinalSecond(
            query.fromSecond(), System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(MAX_WAIT_MS))
        .thenApplyAsync(
            unused -> runRead(() -> state.getSeries().readPage(query)),
            isRecent ? executors.getSeriesExecutor() : executors.getCatchUpExecutor());
  }

  public CompletableFuture<List<String>> listMatches(NamePage page) {
    return readBarrier
        .get()
        .thenApplyAsync(
            unused ->
                page.selectElements(
                    Stream.concat(
                            state.getKeys().listMatches().stream(),
                            state.getSeries().listMatches(page.after(), page.limit()).stream())
                        .distinct(),
                    match -> match),
            executors.getCatchUpExecutor());
  }

  public CompletableFuture<Long> findOffset(long timeMs) {
    return readBarrier
        .get()
        .thenApplyAsync(
            unused -> runRead(() -> searchOffset(timeMs)), executors.getCatchUpExecutor());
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

  private long searchOffset(long timeMs) throws IOException {
    OffsetRange range = state.getOffsets();
    long lowOffset = range.earliest();
    long highOffset = range.end();
    while (lowOffset < highOffset) {
      long offset = (lowOffset + highOffset) >>> 1;
      List<SegmentRecord> records = state.getMessageLog().read(offset, offset + 1, 1);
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
