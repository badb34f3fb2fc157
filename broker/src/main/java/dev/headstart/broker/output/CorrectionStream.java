package dev.headstart.broker.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.BodySink;
import dev.headstart.broker.http.BodyStream;
import dev.headstart.broker.http.EndEvent;
import dev.headstart.broker.shard.CorrectionPage;
import dev.headstart.broker.shard.CorrectionQuery;
import dev.headstart.broker.shard.CorrectionService;
import dev.headstart.core.Failures;
import dev.headstart.core.Json;
import dev.headstart.core.message.Correction;
import dev.headstart.core.record.MissingRange;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The body of one corrections response. Confined to the executor of its sink.
 *
 * <p>Corrections are rare and already late, so it polls the shards. Each round ends in corrections
 * or a keep-alive, and the next begins only while the connection is writable. A read that fails, or
 * whose position has become invalid, aborts the response.
 */
final class CorrectionStream implements BodyStream {
  private static final Logger LOG = LoggerFactory.getLogger(CorrectionStream.class);
  private static final long POLL_INTERVAL_MS = 400;

  private final CorrectionService corrections;
  private final ScoresQuery query;
  private final boolean isEventStream;
  private final OffsetList position;
  private final OffsetList end;
  private final List<MissingRange> missingRanges;
  private final Runnable closeListener;
  private Map<Integer, CorrectionPage> firstPages;
  private @Nullable BodySink sink;
  private boolean isReading;
  private boolean isCurrent;

  /** Advances {@code position}, from which {@code firstPages} were read. */
  CorrectionStream(
      CorrectionService corrections,
      ScoresQuery query,
      boolean isEventStream,
      OffsetList position,
      OffsetList end,
      Map<Integer, CorrectionPage> firstPages,
      List<MissingRange> missingRanges,
      Runnable closeListener) {
    this.corrections = corrections;
    this.query = query;
    this.isEventStream = isEventStream;
    this.position = position;
    this.end = end;
    this.firstPages = firstPages;
    this.missingRanges = missingRanges;
    this.closeListener = closeListener;
  }

  /** Returns a page for each shard of {@code positions}, in order of shard. */
  static CompletableFuture<Map<Integer, CorrectionPage>> readPages(
      CorrectionService corrections, ScoresQuery query, OffsetList positions) {
    Map<Integer, CompletableFuture<CorrectionPage>> calls = new TreeMap<>();
    String match = query.filter().match().decodeOptional();
    String player = query.filter().player().decodeOptional();
    for (int shard : positions.getShards()) {
      CorrectionQuery read = new CorrectionQuery(positions.getOffset(shard), match, player);
      calls.put(shard, corrections.readCorrections(shard, read));
    }
    return CompletableFuture.allOf(calls.values().toArray(CompletableFuture<?>[]::new))
        .thenApply(
            unused -> {
              Map<Integer, CorrectionPage> pages = new TreeMap<>();
              calls.forEach((shard, call) -> pages.put(shard, call.join()));
              return pages;
            });
  }

  @Override
  public void onOpen(BodySink sink) {
    this.sink = sink;
    StringBuilder text = new StringBuilder();
    if (isEventStream) {
      appendPosition(text.append(ApiResponse.EVENT_RETRY));
      missingRanges.forEach(range -> text.append(range.formatEvent()));
    }
    writePages(firstPages, text);
    firstPages = Map.of();
  }

  @Override
  public void onWritable() {
    BodySink current = sink;
    if (current == null || isReading || !current.isWritable()) {
      return;
    }
    isReading = true;
    Executor executor = current.getExecutor();
    Executor delayed =
        CompletableFuture.delayedExecutor(
            isCurrent ? POLL_INTERVAL_MS : 0, TimeUnit.MILLISECONDS, executor);
    var unused =
        CompletableFuture.completedFuture(position)
            .thenComposeAsync(from -> readPages(corrections, query, from), delayed)
            .thenAcceptAsync(this::acceptPages, executor)
            .exceptionallyAsync(
                failure -> {
                  LOG.debug(
                      "Aborting a corrections response: {}", Failures.describeFailure(failure));
                  current.abortBody();
                  return null;
                },
                executor);
  }

  @Override
  public void onClose() {
    sink = null;
    closeListener.run();
  }

  private void acceptPages(Map<Integer, CorrectionPage> pages) {
    pages.forEach(
        (shard, page) -> {
          if (page.startPosition() != position.getOffset(shard)) {
            throw new IllegalStateException(
                "the position of shard " + shard + " is expired or lost");
          }
        });
    isReading = false;
    writePages(pages, new StringBuilder());
  }

  private void writePages(Map<Integer, CorrectionPage> pages, StringBuilder text) {
    BodySink current = sink;
    if (current == null) {
      return;
    }
    isCurrent = true;
    pages.forEach((shard, page) -> appendPage(shard, page, text));
    boolean isComplete =
        Arrays.stream(end.getShards())
            .allMatch(shard -> position.getOffset(shard) >= end.getOffset(shard));
    if (isComplete && isEventStream) {
      text.append(EndEvent.formatEvent(position.toString()));
    }
    try {
      String keepAlive = isEventStream ? ":\n\n" : "\n";
      current
          .getOutputStream()
          .write((text.isEmpty() ? keepAlive : text.toString()).getBytes(UTF_8));
    } catch (IOException e) {
      current.abortBody();
      return;
    }
    if (isComplete) {
      isReading = true; // No read may follow.
      current.finishBody();
    } else {
      onWritable();
    }
  }

  private void appendPage(int shard, CorrectionPage page, StringBuilder text) {
    for (Correction correction : page.corrections()) {
      if (correction.correctionId() < end.getOffset(shard)
          && query.filter().permitsMatch(correction.match())) {
        position.setOffset(shard, correction.correctionId() + 1);
        String json = new String(Json.encode(correction), UTF_8);
        text.append(isEventStream ? "id: " + position + "\ndata: " + json + "\n\n" : json + "\n");
      }
    }
    long nextPosition = Math.min(page.nextPosition(), end.getOffset(shard));
    if (nextPosition > position.getOffset(shard)) {
      position.setOffset(shard, nextPosition);
      appendPosition(text);
    }
    isCurrent &= nextPosition >= Math.min(page.endPosition(), end.getOffset(shard));
  }

  private void appendPosition(StringBuilder text) {
    if (isEventStream) {
      text.append("id: " + position + "\n\n");
    } else if (query.positions()) {
      text.append("{\"position\":\"" + position + "\",\"resume_from\":\"" + position + "\"}\n");
    }
  }
}
