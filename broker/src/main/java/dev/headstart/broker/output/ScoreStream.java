package dev.headstart.broker.output;

import dev.headstart.broker.http.BodySink;
import dev.headstart.broker.http.BodyStream;
import dev.headstart.broker.shard.ReadRequest;
import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.core.Failures;
import dev.headstart.core.record.MissingRange;
import dev.headstart.core.record.OffsetStripe;
import dev.headstart.core.record.ScoredCursor;
import dev.headstart.core.record.ScoredRecords;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The body of one {@code GET /v1/scores}. Confined to its {@link StreamExecutor}.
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

  /** Shorter blocks are a few chunks each, so reading through the others costs less. */
  private static final int MIN_SEEKING_STRIPE_SIZE = 8192;

  private record Output(BodySink sink, ScoreWriter writer) {}

  private final StreamResources resources;
  private final OffsetList nextOffsets;
  private final OffsetList endOffsets;
  private final OptionalLong toMs;
  private final RecordFilter filter;
  private final boolean writesPositions;
  private final StreamFormat format;
  private final ReadBudget budget;
  private final GapSkipper gaps;
  private final StartSeeker seeker;
  private final GapPolicy gapPolicy;
  private final List<MissingRange> missingRanges;
  private final StreamExecutor executor;
  private final CatchUpTracker catchUp = new CatchUpTracker();
  private final Runnable closeListener;
  private final Queue<ReadResult> results = new ArrayDeque<>();
  private final Map<Integer, Long> readStartNsByShard = new HashMap<>();
  private @Nullable Output output;
  private @Nullable ReadResult resultInProgress;
  private boolean hasUnflushedRecords;
  private long lastFlushNs;
  private boolean isStallCheckScheduled;

  /** Whether writing waits for the next time slice, or for lines that another thread encodes. */
  private boolean isSuspended;

  /** Whether the filter has dropped a record since the last position was written. */
  private boolean isPositionDue;

  ScoreStream(
      StreamResources resources,
      StreamStart start,
      ScoresQuery query,
      StreamFormat format,
      Runnable closeListener) {
    this.resources = resources;
    this.nextOffsets = start.startOffsets();
    this.endOffsets = start.endOffsets();
    this.toMs = query.toMs();
    this.filter = query.filter();
    this.writesPositions = query.positions() || format.isEventStream();
    this.format = format;
    this.budget = new ReadBudget(resources.largeReadPermits());
    this.gaps = new GapSkipper(resources.shards(), filter);
    this.seeker = new StartSeeker(resources.shards(), start, query);
    this.gapPolicy = query.gapPolicy();
    this.missingRanges = start.missingRanges();
    this.executor = new StreamExecutor(resources.pool());
    this.closeListener = closeListener;
  }

  /** Encoding on an event loop would delay that loop's requests (journal/output-encoding.md). */
  @Override
  public Optional<Executor> findExecutor() {
    return Optional.of(executor);
  }

  @Override
  public void onOpen(BodySink sink) {
    try {
      output = new Output(sink, new ScoreWriter(sink.getOutputStream(), format, splicesLines()));
      output.writer().writePreamble(nextOffsets, missingRanges);
      flushWriter(output.writer());
      startSmallReads(sink);
      writeResults();
    } catch (IOException | RuntimeException | Error e) {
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
    int readBytes = budget.reserveRead(preferLarge || seeksStripe());
    scheduleStallCheck(sink);
    boolean seeksEnd = toMs.isPresent() && endOffsets.getOffset(shard) == StreamStart.OPEN_END;
    var unused =
        readRecords(
                shard,
                new ReadRequest(
                    readOffset,
                    readBytes,
                    MAX_READ_WAIT.toMillis(),
                    seeksStripe() ? filter.stripe() : OffsetStripe.WHOLE_SHARD))
            .thenCompose(records -> seeker.seekStart(shard, records))
            .thenCompose(
                seeksEnd
                    ? records -> findEndOffset(shard, records)
                    : CompletableFuture::completedFuture)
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
                executor);
  }

  /**
   * Sets the shard's end before {@code records} are written, if they may have reached {@code
   * to_ms}.
   */
  private CompletableFuture<ScoredRecords> findEndOffset(int shard, ScoredRecords records) {
    if (!records.isEmpty() && records.getLastReceivedMs() < toMs.getAsLong()) {
      return CompletableFuture.completedFuture(records);
    }
    return resources
        .shards()
        .findOffset(shard, toMs.getAsLong())
        .thenApplyAsync(
            lookup -> {
              if (lookup.isFinal()) {
                endOffsets.setOffset(shard, lookup.offset());
              } else if (!records.isEmpty()) {
                throw new ShardUnavailableException(
                    "shard " + shard + " has lost records beyond to_ms");
              }
              return records;
            },
            executor);
  }

  /** {@link #writeScannedRecords} skips the chunks that this does not fetch. */
  private CompletableFuture<ScoredRecords> readRecords(int shard, ReadRequest request) {
    return filter.selectsKeys()
        ? resources
            .shards()
            .readSelectively(
                shard,
                request,
                (records, record) ->
                    !ReadResult.isHistory(records) || !ChunkSkipper.lacksMatches(record, filter),
                executor)
        : resources.shards().read(shard, request);
  }

  private boolean splicesLines() {
    return format.coding() == ContentCoding.ZSTD
        && !filter.selectsKeys()
        && !format.isEventStream();
  }

  private boolean seeksStripe() {
    return filter.stripe().count() > 1 && filter.stripe().size() >= MIN_SEEKING_STRIPE_SIZE;
  }

  private void scheduleStallCheck(BodySink sink) {
    if (budget.holdsPermit() && !isStallCheckScheduled) {
      isStallCheckScheduled = true;
      CompletableFuture.delayedExecutor(STALL_TIMEOUT_NS, TimeUnit.NANOSECONDS, executor)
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
    if (current == null || isSuspended || isAnyReadOverdue()) {
      return;
    }
    try {
      while (output != null && hasUnwrittenResult() && mayWrite(current.sink())) {
        if (resultInProgress == null && endsBefore(results.element())) {
          finishStream(current);
          return;
        }
        ReadResult result =
            resultInProgress != null ? resultInProgress : takeResult(current.sink());
        hasUnflushedRecords |= writeRecords(result, current);
        if (isSuspended && !isWritten(result)) {
          resultInProgress = result;
          return;
        }
        if (hasUnflushedRecords) {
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
        current.writer().writeEnd(nextOffsets);
        finishStream(current);
      }
    } catch (IOException | RuntimeException | Error e) {
      // The JVM survives an OutOfMemoryError of direct memory. Continuing would skip records.
      abortStream(current.sink(), e);
    }
  }

  private boolean endsBefore(ReadResult result) {
    return gapPolicy != GapPolicy.CONTINUE
        && result.records.getFirstOffset()
            > filter.stripe().findNextOffset(nextOffsets.getOffset(result.shard));
  }

  private void finishStream(Output current) throws IOException {
    writePositionIfDue(current.writer());
    closeWriter();
    current.sink().finishBody();
  }

  /** Suspends writing if the time slice has ended. */
  private boolean mayWrite(BodySink sink) {
    if (!isSuspended && executor.hasTimeSliceEnded()) {
      isSuspended = true;
      resumeWriting();
    }
    return !isSuspended && sink.isWritable();
  }

  /** May be called on any thread. */
  private void resumeWriting() {
    executor.execute(
        () -> {
          isSuspended = false;
          writeResults();
        });
  }

  private boolean hasUnwrittenResult() {
    return resultInProgress != null || !results.isEmpty();
  }

  /**
   * Starts the shard's next read first, so that a round trip to its leader overlaps the encoding.
   */
  private ReadResult takeResult(BodySink sink) {
    ReadResult result = results.remove();
    // Stored blocks cost so little that their streams always count as current.
    if (format.framing() != StreamFormat.Framing.BLOCKS) {
      executor.setBacklog(catchUp.recordRead(result.shard, result.records.ageMs()));
    }
    // The result starts later if its read skipped a loss's gap, or records that the filter drops.
    skipTo(
        result.shard,
        Math.min(
            seeker.findFirstOffset(result.shard, result.records),
            endOffsets.getOffset(result.shard)));
    nextOffsets.raiseTime(result.shard, result.records.getLastReceivedMs());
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

  /**
   * Writes until the result ends or {@link #mayWrite} is false, and returns whether it wrote any.
   */
  private boolean writeRecords(ReadResult result, Output current) throws IOException {
    if (isWritten(result)) {
      return false;
    }
    if (filter.selectsKeys()) {
      return (result.isHistory()
              ? writeScannedRecords(result, current)
              : writeIndexedRecords(result, current))
          > 0;
    }
    int shard = result.shard;
    boolean hasWritten = false;
    do {
      long offset = filter.stripe().findNextOffset(nextOffsets.getOffset(shard));
      long limitOffset = Math.min(getLimitOffset(result), filter.stripe().findBlockEnd(offset));
      if (offset >= limitOffset) {
        skipTo(shard, limitOffset);
        break;
      }
      nextOffsets.setOffset(shard, offset);
      hasWritten = true;
      if (format.framing() == StreamFormat.Framing.BLOCKS) {
        nextOffsets.setOffset(
            shard, current.writer().writeBlocks(shard, result.records, offset, limitOffset));
      } else {
        EncodedLines lines =
            (splicesLines() ? resources.compressedLineCache() : resources.lineCache())
                .getRange(
                    shard,
                    result.records,
                    offset,
                    executor::executeConcurrently,
                    this::resumeWriting);
        if (lines == null) {
          isSuspended = true;
        } else {
          current.writer().writeLines(shard, lines, limitOffset, nextOffsets);
        }
      }
    } while (!isWritten(result) && mayWrite(current.sink()));
    return hasWritten;
  }

  /** Current streams are at nearly the same offsets, so they share one scan. */
  private int writeIndexedRecords(ReadResult result, Output current) throws IOException {
    int shard = result.shard;
    int writtenCount = 0;
    do {
      long offset = nextOffsets.getOffset(shard);
      IndexedRecords indexed =
          resources
              .indexCache()
              .getRange(
                  shard,
                  result.records,
                  offset,
                  executor::executeConcurrently,
                  this::resumeWriting);
      if (indexed == null) {
        isSuspended = true;
        break;
      }
      long limitOffset = Math.min(getLimitOffset(result), indexed.getEndOffset());
      ScoredCursor cursor = indexed.openCursor(offset, filter);
      while (cursor.next() && cursor.getOffset() < limitOffset) {
        if (filter.acceptsRecord(cursor)) {
          skipTo(shard, cursor.getOffset());
          nextOffsets.setOffset(shard, cursor.getOffset() + 1);
          current.writer().writeRecord(shard, cursor, nextOffsets);
          writtenCount++;
          if (!mayWrite(current.sink())) {
            return writtenCount;
          }
        }
      }
      skipTo(shard, limitOffset);
    } while (!isWritten(result) && mayWrite(current.sink()));
    return writtenCount;
  }

  /** Advances past records that the stream does not send. */
  private void skipTo(int shard, long offset) {
    if (offset > nextOffsets.getOffset(shard)) {
      nextOffsets.setOffset(shard, offset);
      isPositionDue = writesPositions;
    }
  }

  private int writeScannedRecords(ReadResult result, Output current) throws IOException {
    int shard = result.shard;
    long endOffset = endOffsets.getOffset(shard);
    ScoredCursor cursor = result.resumeCursor(nextOffsets.getOffset(shard));
    ChunkSkipper skipper = new ChunkSkipper(result.records, filter);
    int writtenCount = 0;
    boolean mayContinue = true;
    while (mayContinue && cursor.next() && cursor.getOffset() < endOffset) {
      nextOffsets.setOffset(shard, cursor.getOffset() + 1);
      if (!skipper.canSkipRecord(cursor.getOffset()) && filter.acceptsRecord(cursor)) {
        current.writer().writeRecord(shard, cursor, nextOffsets);
        writtenCount++;
        mayContinue = mayWrite(current.sink());
      } else {
        isPositionDue = writesPositions;
        mayContinue = cursor.getOffset() % RECORDS_PER_TIME_CHECK != 0 || mayWrite(current.sink());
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
    hasUnflushedRecords = false;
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
