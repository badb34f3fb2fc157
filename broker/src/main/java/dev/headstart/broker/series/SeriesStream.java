package dev.headstart.broker.series;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.BodySink;
import dev.headstart.broker.http.BodyStream;
import dev.headstart.broker.http.EndEvent;
import dev.headstart.broker.shard.SeriesPage;
import dev.headstart.broker.shard.SeriesService;
import dev.headstart.core.Failures;
import dev.headstart.core.Json;
import dev.headstart.core.message.SeriesRow;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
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

  private static final int CHUNK_CHARS = 8 << 10;

  private final SeriesService series;
  private final SeriesRequest request;
  private final SeriesContinuity continuity;
  private final IntervalAggregator aggregator;
  private final Runnable closeListener;
  private final SeriesBudget.Share share;
  private Queue<SeriesRow> unsentRows = new ArrayDeque<>();
  private long unsentBytes;

  /** Volatile for {@link #abortFromAnyThread}. */
  private volatile @Nullable BodySink sink;

  private boolean isReading;
  private int readsWithoutProgress;
  private long lastStartMs = -1;
  private int rowCountOfLastStart;

  SeriesStream(
      SeriesService series,
      SeriesRequest request,
      SeriesContinuity continuity,
      SeriesBudget budget,
      @Nullable String tenant,
      Runnable closeListener) {
    share = budget.createShare(request, tenant, this::abortFromAnyThread);
    this.series = series;
    this.request = request;
    this.continuity = continuity;
    this.closeListener = closeListener;
    aggregator =
        new IntervalAggregator(
            request.query().fromSecond(),
            request.intervalSeconds(),
            request.query().byPlayer(),
            request.includesUnscored());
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
    writeUnsentRows(current);
    if (sink == null) {
      return;
    }
    var unusedResult = share.tryResize(aggregator.getHeldBytes() + unsentBytes);
    if (!current.isWritable() || !unsentRows.isEmpty()) {
      share.getLease().restartWaiting();
      return;
    }
    share.getLease().stopWaiting();
    if (aggregator.getNextSecond() >= request.endSecond()) {
      if (request.isEventStream()) {
        writeText(current, EndEvent.formatEvent(1000 * request.endSecond() + ":0"));
      } else if (request.marksEnd()) {
        writeText(current, SeriesRow.END_MARKER + "\n");
      }
      current.finishBody();
      return;
    }
    isReading = true;
    var unused =
        series
            .readSeries(request.query().withFromSecond(aggregator.getNextSecond()))
            .thenAcceptAsync(page -> writePage(page, current), current.getExecutor())
            .exceptionallyAsync(
                failure -> {
                  LOG.debug("Aborting a series response: {}", Failures.describeFailure(failure));
                  current.abortBody();
                  return null;
                },
                current.getExecutor());
  }

  @Override
  public void onClose() {
    sink = null;
    share.getLease().releaseAllBytes();
    closeListener.run();
  }

  private void writePage(SeriesPage page, BodySink current) {
    isReading = false;
    if (sink == null) {
      return;
    }
    if (!continuity.isContinuedBy(page, aggregator.getNextSecond())) {
      LOG.debug("Aborting a series response: retention or a loss has removed rows");
      current.abortBody();
      return;
    }
    readsWithoutProgress =
        page.nextSecond() > aggregator.getNextSecond() ? 0 : readsWithoutProgress + 1;
    if (!request.follow() && readsWithoutProgress >= MAX_READS_WITHOUT_PROGRESS) {
      LOG.debug("Aborting a series response: second {} is not scored", aggregator.getNextSecond());
      current.abortBody();
      return;
    }
    long pageBytes =
        page.rows().stream().mapToLong(row -> SeriesBudget.estimateRowBytes(row.player())).sum();
    if (!share.tryResize(aggregator.getHeldBytes() + pageBytes)) {
      LOG.debug("Aborting a series response: the series reach limits.max_in_flight_size");
      current.abortBody();
      return;
    }
    unsentRows = new ArrayDeque<>(aggregator.addPage(page));
    unsentBytes =
        unsentRows.stream().mapToLong(row -> SeriesBudget.estimateRowBytes(row.player())).sum();
    if (unsentRows.isEmpty()) {
      writeText(current, getKeepAlive());
    }
    onWritable();
  }

  private void writeUnsentRows(BodySink current) {
    while (!unsentRows.isEmpty() && current.isWritable()) {
      StringBuilder text = new StringBuilder();
      while (!unsentRows.isEmpty() && text.length() < CHUNK_CHARS) {
        SeriesRow row = unsentRows.remove();
        unsentBytes -= SeriesBudget.estimateRowBytes(row.player());
        appendRow(row, text);
      }
      writeText(current, text.isEmpty() ? getKeepAlive() : text.toString());
    }
  }

  private void appendRow(SeriesRow row, StringBuilder text) {
    rowCountOfLastStart = row.startMs() == lastStartMs ? rowCountOfLastStart + 1 : 1;
    lastStartMs = row.startMs();
    boolean wasSent =
        row.startMs() / 1000 == request.query().fromSecond()
            && rowCountOfLastStart <= request.sentRowCount();
    if (!wasSent && row.startMs() / 1000 < request.endSecond()) {
      String json = new String(Json.encode(row), UTF_8);
      text.append(
          request.isEventStream()
              ? "id: " + lastStartMs + ":" + rowCountOfLastStart + "\ndata: " + json + "\n\n"
              : json + "\n");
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
    try {
      target.getOutputStream().write(text.getBytes(UTF_8));
    } catch (IOException e) {
      target.abortBody();
    }
  }
}
