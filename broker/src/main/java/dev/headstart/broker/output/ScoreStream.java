package dev.headstart.broker.output;

import dev.headstart.broker.http.BodySink;
import dev.headstart.broker.http.BodyStream;
import dev.headstart.core.Failures;
import dev.headstart.core.record.ScoredCursor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The body of one {@code GET /v1/scores}. Confined to the executor of its sink.
 *
 * <p>Besides the result that is being written, each shard has at most one read outstanding or one
 * result queued, and a result is written only while the connection is writable, so a consumer that
 * stops reading holds a fixed amount of memory.
 *
 * <p>Every byte sent is evidence that this broker is current on <em>all</em> requested shards.
 * While any read is overdue the stream sends nothing, neither keep-alives nor the other shards'
 * records, so a client's read timeout moves it to another broker. A read that fails aborts the
 * response.
 */
final class ScoreStream implements BodyStream {
  private static final Logger LOG = LoggerFactory.getLogger(ScoreStream.class);

  private static final Duration MAX_READ_WAIT = Duration.ofMillis(200);
  private static final long MIN_KEEP_ALIVE_INTERVAL_NS = MAX_READ_WAIT.toNanos() / 2;
  static final Duration READ_OVERDUE_AFTER = Duration.ofMillis(500);
  private static final long STALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

  private static final int RECORDS_PER_TIME_CHECK = 256;

  private record Output(BodySink sink, ScoreWriter writer) {}

  private final StreamResources resources;
  private final OffsetList nextOffsets;
  private final OffsetList endOffsets;
  private final RecordFilter filter;
  private final boolean writesPositions;
  private final StreamFormat format;
  private final ReadBudget budget;
  private final GapSkipper gaps;
  private final CatchUpTracker catchUp = new CatchUpTracker();
  private final Runnable closeListener;
  private final Queue<ReadResult> results = new ArrayDeque<>();
  private final Map<Integer, Long> readStartNsByShard = new HashMap<>();
  private final Map<Integer, ChunkIndex.Scan> scansByShard = new HashMap<>();
  private @Nullable Output output;
  private @Nullable ReadResult resultInProgress;
  private long lastFlushNs;
  private boolean isStallCheckScheduled;

  /** Whether the filter has dropped a record since the last position was written. */
  private boolean isPositionDue;

  ScoreStream(
      StreamResources resources,
      OffsetList startOffsets,
      OffsetList endOffsets,
      ScoresQuery query,
      StreamFormat format,
      Runnable closeListener) {
    this.resources = resources;
    this.nextOffsets = startOffsets;
    this.endOffsets = endOffsets;
    this.filter = query.filter();
    this.writesPositions = query.positions() || format.isEventStream();
    this.format = format;
    this.budget = new ReadBudget(resources.largeReadPermits());
    this.gaps = new GapSkipper(resources.shards(), filter);
    this.closeListener = closeListener;
  }

  @Override
  public void onOpen(BodySink sink) {
    try {
      output = new Output(sink, new ScoreWriter(sink.getOutputStream(), format));
      output.writer().writePreamble(nextOffsets);
      flushWriter(output.writer());
      startSmallReads(sink);
      writeResults();
    } catch (IOException | RuntimeException e) {
      abortStream(sink, e);
    }
  }

  @Override
  public void onWritable() {
    writeResults();
  }

  @Override
  public void onClose() {
    try {
      closeWriter();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      budget.releaseAllReads();
      closeListener.run();
    }
  }

  private void startSmallReads(BodySink sink) {
    for (int shard : nextOffsets.getShards()) {
      startRead(shard, nextOffsets.getOffset(shard), /* preferLarge= */ false, sink);
    }
  }

  private void startRead(int shard, long offset, boolean preferLarge, BodySink sink) {
    if (offset >= endOffsets.getOffset(shard)) {
      return;
    }
    readStartNsByShard.put(shard, System.nanoTime());
    long readOffset = gaps.findReadOffset(shard, offset, endOffsets.getOffset(shard));
    int readBytes = budget.reserveRead(preferLarge);
    scheduleStallCheck(sink);
    var unused =
        resources
            .shards()
            .read(shard, readOffset, readBytes, MAX_READ_WAIT)
            .whenCompleteAsync(
                (records, failure) -> {
                  readStartNsByShard.remove(shard);
                  if (failure == null) {
                    boolean limitsStream =
                        records.getStoredBytes() >= ReadBudget.SMALL_READ_BYTES
                            && sink.isWritable()
                            && !hasUnwrittenResult();
                    results.add(new ReadResult(shard, records, readBytes, limitsStream));
                    writeResults();
                  } else if (output != null) {
                    abortStream(sink, failure);
                  }
                },
                sink.getExecutor());
  }

  private void scheduleStallCheck(BodySink sink) {
    if (budget.holdsPermit() && !isStallCheckScheduled) {
      isStallCheckScheduled = true;
      CompletableFuture.delayedExecutor(STALL_TIMEOUT_NS, TimeUnit.NANOSECONDS, sink.getExecutor())
          .execute(() -> releasePermitsIfStalled(sink));
    }
  }

  /** Replaces the results of a consumer that has stopped reading with small ones. */
  private void releasePermitsIfStalled(BodySink sink) {
    isStallCheckScheduled = false;
    if (budget.holdsPermit()
        && !sink.isWritable()
        && readStartNsByShard.isEmpty()
        && System.nanoTime() - lastFlushNs >= STALL_TIMEOUT_NS) {
      results.clear();
      resultInProgress = null;
      budget.releaseAllReads();
      startSmallReads(sink);
    }
    scheduleStallCheck(sink);
  }

  private void writeResults() {
    Output current = output;
    if (current == null || isAnyReadOverdue()) {
      return;
    }
    try {
      while (output != null && current.sink().isWritable() && hasUnwrittenResult()) {
        ReadResult result =
            resultInProgress != null ? resultInProgress : takeResult(current.sink());
        if (writeRecords(result, current)) {
          flushWriter(current.writer());
        } else if (System.nanoTime() - lastFlushNs >= MIN_KEEP_ALIVE_INTERVAL_NS) {
          current.writer().writeKeepAlive();
          flushWriter(current.writer());
        }
        resultInProgress = isWritten(result) ? null : result;
        if (resultInProgress == null) {
          budget.releaseRead(result.requestedBytes);
        }
      }
      if (output != null && !hasUnwrittenResult() && readStartNsByShard.isEmpty()) {
        writePositionIfDue(current.writer());
        closeWriter();
        current.sink().finishBody();
      }
    } catch (IOException | RuntimeException e) {
      abortStream(current.sink(), e);
    }
  }

  private boolean hasUnwrittenResult() {
    return resultInProgress != null || !results.isEmpty();
  }

  /**
   * Starts the shard's next read first, so that a round trip to its leader overlaps the encoding.
   */
  private ReadResult takeResult(BodySink sink) {
    ReadResult result = results.remove();
    catchUp.recordRead(result.shard, result.records.ageMs());
    startRead(result.shard, result.records.getNextOffset(), result.limitsStream, sink);
    return result;
  }

  private long getLimitOffset(ReadResult result) {
    return Math.min(result.records.getNextOffset(), endOffsets.getOffset(result.shard));
  }

  private boolean isWritten(ReadResult result) {
    return result.records.isEmpty()
        || nextOffsets.getOffset(result.shard) >= getLimitOffset(result);
  }

  /** Writes until the result ends or the connection fills up, and returns whether it wrote any. */
  private boolean writeRecords(ReadResult result, Output current) throws IOException {
    if (result.records.isEmpty()) {
      return false;
    }
    if (!filter.acceptsAll()) {
      return writeFilteredRecords(result, current) > 0;
    }
    int shard = result.shard;
    long limitOffset = getLimitOffset(result);
    while (current.sink().isWritable() && !isWritten(result)) {
      long offset = nextOffsets.getOffset(shard);
      if (format.framing() == StreamFormat.Framing.BLOCKS) {
        nextOffsets.setOffset(
            shard, current.writer().writeBlocks(shard, result.records, offset, limitOffset));
      } else {
        current.sink().awaitTimeSlice(catchUp.getBacklog(shard));
        LineCache.Lines lines = resources.lineCache().getLines(result, offset);
        current.writer().writeLines(shard, lines, limitOffset, nextOffsets);
      }
    }
    return true;
  }

  private int writeFilteredRecords(ReadResult result, Output current) throws IOException {
    int shard = result.shard;
    long endOffset = endOffsets.getOffset(shard);
    current.sink().awaitTimeSlice(catchUp.getBacklog(shard));
    // The result starts later if its read skipped a gap.
    ScoredCursor cursor =
        result.resumeCursor(
            Math.max(nextOffsets.getOffset(shard), result.records.getFirstOffset()));
    ChunkIndex.Scan scan =
        scansByShard.computeIfAbsent(
            shard, unused -> resources.chunkIndex().startScan(shard, filter.match()));
    int writtenCount = 0;
    while (current.sink().isWritable() && cursor.next() && cursor.getOffset() < endOffset) {
      if (cursor.getOffset() % RECORDS_PER_TIME_CHECK == 0) {
        current.sink().awaitTimeSlice(catchUp.getBacklog(shard));
      }
      nextOffsets.setOffset(shard, cursor.getOffset() + 1);
      if (!scan.canSkipRecord(result.records, cursor) && filter.acceptsRecord(cursor)) {
        current.writer().writeRecord(shard, cursor, nextOffsets);
        writtenCount++;
      } else {
        isPositionDue = writesPositions;
      }
    }
    return writtenCount;
  }

  private boolean isAnyReadOverdue() {
    long nowNs = System.nanoTime();
    return readStartNsByShard.values().stream()
        .anyMatch(startNs -> nowNs - startNs > READ_OVERDUE_AFTER.toNanos());
  }

  private void writePositionIfDue(ScoreWriter writer) {
    if (isPositionDue) {
      writer.writePosition(nextOffsets);
      isPositionDue = false;
    }
  }

  private void flushWriter(ScoreWriter writer) throws IOException {
    writePositionIfDue(writer);
    writer.flush();
    lastFlushNs = System.nanoTime();
  }

  private void closeWriter() throws IOException {
    Output closed = output;
    output = null;
    if (closed != null) {
      closed.writer().close();
    }
  }

  private void abortStream(BodySink sink, Throwable failure) {
    LOG.warn(
        "Aborting a scores response at {}: {}", nextOffsets, Failures.describeFailure(failure));
    sink.abortBody();
  }
}
