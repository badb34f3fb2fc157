package dev.headstart.broker.series;

import dev.headstart.broker.http.CacheHeaders;
import dev.headstart.broker.shard.SeriesPage;
import dev.headstart.broker.shard.SeriesService;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.core.Json;
import dev.headstart.core.record.MissingRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * What a series response names as missing when it starts. If more goes missing, the response is
 * aborted, so that the next one names that too.
 *
 * @param earliestSecond retention had removed the rows before it
 */
record SeriesContinuity(
    ShardService shards,
    Optional<String> timelineId,
    long earliestSecond,
    List<MissingRange> missingRanges) {

  static CompletableFuture<SeriesContinuity> checkRequest(
      ShardService shards, SeriesService series, SeriesRequest request) {
    // It is read first, so that the ranges include every loss of this timeline.
    Optional<String> timelineId = shards.findTimelineId();
    return series
        .findMissingRanges(request.query())
        .thenApply(ranges -> selectRanges(shards, timelineId, request, ranges));
  }

  private static SeriesContinuity selectRanges(
      ShardService shards,
      Optional<String> timelineId,
      SeriesRequest request,
      List<MissingRange> ranges) {
    long fromMs = 1000 * request.query().fromSecond();
    long endMs = 1000 * request.endSecond();
    long earliestSecond = 0;
    List<MissingRange> selected = new ArrayList<>();
    for (MissingRange range : ranges) {
      boolean isRequested = range.toMs() > fromMs && range.fromMs() < endMs;
      if (range.reason() == MissingRange.Reason.EXPIRED) {
        earliestSecond = range.toMs() / 1000;
        // An interval that retention has cut into has no row.
        long toMs =
            Math.min(
                endMs, IntervalAggregator.roundUp(range.toMs(), 1000 * request.intervalSeconds()));
        // Without from_ms, the request is for the rows that remain.
        if (fromMs > 0 && fromMs < toMs) {
          selected.add(new MissingRange(fromMs, toMs, range.reason()));
        }
      } else if (isRequested) {
        // It starts before from_ms if the follower has rows that are lost.
        selected.add(range);
      }
    }
    return new SeriesContinuity(shards, timelineId, earliestSecond, selected);
  }

  /**
   * Returns the entity tag of a range of final rows, which only retention and a loss change. It is
   * weak, because the keep-alives between the rows can differ.
   */
  String computeEntityTag(SeriesRequest request) {
    long firstSecond =
        Math.min(request.endSecond(), Math.max(request.query().fromSecond(), earliestSecond));
    return "W/"
        + CacheHeaders.computeEntityTag(
            Json.encode(List.of(timelineId.orElse(""), request, firstSecond, missingRanges)));
  }

  /** Returns whether {@code page}, read from {@code fromSecond}, lacks only the named ranges. */
  boolean isContinuedBy(SeriesPage page, long fromSecond) {
    return timelineId.equals(shards.findTimelineId())
        && (fromSecond == 0 || page.earliestSecond() <= Math.max(fromSecond, earliestSecond));
  }
}
