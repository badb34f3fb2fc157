package dev.headstart.broker.series;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.BodySink;
import dev.headstart.broker.http.BodyStream;
import dev.headstart.broker.http.EndEvent;
import dev.headstart.broker.shard.SeriesPage;
import dev.headstart.broker.shard.SeriesService;
import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.core.Failures;
import dev.headstart.core.message.SeriesRow;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The body of one series response. Confined to the executor of its sink.
 *
 * <p>It has at most one read outstanding, and writes rows and starts the next read only while the
 * connection is writable. Each read ends in rows or a keep-alive, about once a second. A read that
 * fails, or exceeds the {@link SeriesBudget}, aborts the response. Only a response that has reached
 * its end second ends normally.
 */
final class SeriesStream implements BodyStream {
  private static final Logger LOG = LoggerFactory.getLogger(SeriesStream.class);

  /** Each such read has waited over a second. A response that does not follow then gives up. */
  private static final int MAX_READS_WITHOUT_PROGRESS = 10;

  /** Rows that are this old are history, which is not encoded on the threads that serve writes. */
  private static final int MIN_BACKFILL_SECONDS = 10;

  private final SeriesService series;
  private final SeriesRequest request;
  private final SeriesContinuity continuity;
  private final Executor backfillExecutor;
  private final Runnable closeListener;
  private final SeriesBudget.Share share;

  /** While {@link #isReading}, it belongs to that read. */
  private final SeriesEncoder encoder;

  private final Queue<byte[]> unsentChunks = new ArrayDeque<>();
  private long unsentBytes;

  /** Volatile for {@link #abortFromAnyThread}. */
  private volatile @Nullable BodySink sink;

  private boolean isReading;
  private int readsWithoutProgress;

  SeriesStream(
      SeriesService series,
      SeriesRequest request,
      SeriesContinuity continuity,
      SeriesBudget budget,
      Executor backfillExecutor,
      @Nullable String tenant,
      Runnable closeListener) {
    share = budget.createShare(request, tenant, this::abortFromAnyThread);
    this.series = series;
    this.request = request;
    this.continuity = continuity;
    this.backfillExecutor = backfillExecutor;
    this.closeListener = closeListener;
    encoder = new SeriesEncoder(request);
  }

  @Override
  public void onOpen(BodySink sink) {
    this.sink = sink;
    if (request.isEventStream()) {
      writeText(sink, ApiResponse.EVENT_RETRY + "\n");
      continuity.missingRanges().forEach(range -> writeText(sink, range.formatEvent()));
    }
    onWritable();
  }

  @Override
  public void onWritable() {
    BodySink current = sink;
    if (current == null || isReading) {
      return;
    }
    writeUnsentChunks(current);
    if (sink == null) {
      return;
    }
    var unusedResult = share.tryResize(encoder.getHeldBytes() + unsentBytes);
    if (!current.isWritable() || !unsentChunks.isEmpty()) {
      share.getLease().restartWaiting();
      return;
    }
    share.getLease().stopWaiting();
    if (encoder.getNextSecond() >= request.endSecond()) {
      if (request.isEventStream()) {
        writeText(current, EndEvent.formatEvent(1000 * request.endSecond() + ":0"));
      } else if (request.marksEnd()) {
        writeText(current, SeriesRow.END_MARKER + "\n");
      }
      current.finishBody();
      return;
    }
    isReading = true;
    readPage(current);
  }

  @Override
  public void onClose() {
    sink = null;
    share.getLease().releaseAllBytes();
    closeListener.run();
  }

  private void readPage(BodySink current) {
    var unused =
        series
            .readSeries(request.query().withFromSecond(encoder.getNextSecond()))
            .thenComposeAsync(page -> writePage(page, current), current.getExecutor())
            .exceptionallyAsync(
                failure -> {
                  LOG.debug("Aborting a series response: {}", Failures.describeFailure(failure));
                  current.abortBody();
                  return null;
                },
                current.getExecutor());
  }

  private CompletableFuture<Void> writePage(SeriesPage page, BodySink current) {
    if (sink == null) {
      return CompletableFuture.completedFuture(null);
    }
    checkPage(page);
    if (series.getTimeMs() / 1000 - encoder.getNextSecond() < MIN_BACKFILL_SECONDS) {
      writeChunks(encoder.encodePage(page), current);
      return CompletableFuture.completedFuture(null);
    }
    return CompletableFuture.supplyAsync(() -> encoder.encodePage(page), backfillExecutor)
        .thenAcceptAsync(chunks -> writeChunks(chunks, current), current.getExecutor());
  }

  /** Reserves the page's memory, or throws if the response cannot continue with it. */
  private void checkPage(SeriesPage page) {
    if (!continuity.isContinuedBy(page, encoder.getNextSecond())) {
      throw new ShardUnavailableException("retention or a loss has removed rows");
    }
    readsWithoutProgress =
        page.nextSecond() > encoder.getNextSecond() ? 0 : readsWithoutProgress + 1;
    if (!request.follow() && readsWithoutProgress >= MAX_READS_WITHOUT_PROGRESS) {
      throw new ShardUnavailableException("second " + encoder.getNextSecond() + " is not scored");
    }
    long pageBytes =
        page.rows().stream().mapToLong(row -> SeriesBudget.estimateRowBytes(row.name())).sum();
    if (!share.tryResize(encoder.getHeldBytes() + pageBytes)) {
      throw ApiException.ofUnavailable("the series reach limits.max_in_flight_size");
    }
  }

  private void writeChunks(List<byte[]> chunks, BodySink current) {
    isReading = false;
    if (sink == null) {
      return;
    }
    unsentChunks.addAll(chunks);
    unsentBytes = chunks.stream().mapToLong(chunk -> chunk.length).sum();
    if (chunks.isEmpty()) {
      writeText(current, getKeepAlive());
    }
    onWritable();
  }

  private void writeUnsentChunks(BodySink current) {
    while (!unsentChunks.isEmpty() && current.isWritable()) {
      unsentBytes -= unsentChunks.element().length;
      writeBytes(current, unsentChunks.remove());
    }
  }

  private String getKeepAlive() {
    return request.isEventStream() ? ":\n\n" : "\n";
  }

  private void abortFromAnyThread() {
    BodySink current = sink;
    if (current != null) {
      current.getExecutor().execute(current::abortBody);
    }
  }

  private static void writeText(BodySink target, String text) {
    writeBytes(target, text.getBytes(UTF_8));
  }

  private static void writeBytes(BodySink target, byte[] bytes) {
    try {
      target.getOutputStream().write(bytes);
    } catch (IOException e) {
      target.abortBody();
    }
  }
}
