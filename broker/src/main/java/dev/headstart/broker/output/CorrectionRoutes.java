package dev.headstart.broker.output;

import dev.headstart.broker.http.AccessRole;
import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.EndEvent;
import dev.headstart.broker.http.HttpRouter;
import dev.headstart.broker.shard.CorrectionPage;
import dev.headstart.broker.shard.CorrectionService;
import dev.headstart.broker.shard.OffsetTimeline;
import dev.headstart.core.record.MissingRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** {@code GET /v1/corrections}. Its parameters and positions have the form of those of scores. */
final class CorrectionRoutes {
  private final CorrectionService corrections;
  private final int shardCount;
  private final Function<ApiRequest, ScoresQuery> queryParser;
  private final Function<ScoresQuery, Runnable> consumerPermits;

  private CorrectionRoutes(
      CorrectionService corrections,
      int shardCount,
      Function<ApiRequest, ScoresQuery> queryParser,
      Function<ScoresQuery, Runnable> consumerPermits) {
    this.corrections = corrections;
    this.shardCount = shardCount;
    this.queryParser = queryParser;
    this.consumerPermits = consumerPermits;
  }

  /** {@code consumerPermits} returns the action that releases a permit, or throws 503. */
  static void registerRoutes(
      HttpRouter router,
      CorrectionService corrections,
      int shardCount,
      Function<ApiRequest, ScoresQuery> queryParser,
      Function<ScoresQuery, Runnable> consumerPermits) {
    router.addTenantRoute(
        "GET",
        "/v1/corrections?from&match&player&shard&follow&positions",
        AccessRole.CONSUME,
        new CorrectionRoutes(corrections, shardCount, queryParser, consumerPermits)
            ::getCorrections);
  }

  private CompletableFuture<ApiResponse> getCorrections(ApiRequest request) {
    ScoresQuery query = queryParser.apply(request);
    if (!query.follow() && EndEvent.isReceived(request)) {
      return CompletableFuture.completedFuture(EndEvent.createStopResponse());
    }
    boolean isEventStream = request.isAccepted("Accept", ApiResponse.EVENT_STREAM);
    OffsetList requested = new OffsetList(shardCount);
    query.shards().forEach(shard -> requested.setOffset(shard, getRequestedPosition(query, shard)));
    return CorrectionStream.readPages(corrections, query, requested)
        .thenApply(pages -> openStream(query, isEventStream, pages));
  }

  private static long getRequestedPosition(ScoresQuery query, int shard) {
    if (query.listedOffsets().hasShard(shard)) {
      return query.listedOffsets().getOffset(shard);
    } else if (query.startsAtEnd()) {
      return Long.MAX_VALUE;
    }
    return OffsetTimeline.computeBound(Math.min(query.fromMs().orElse(0), 1L << 48));
  }

  private ApiResponse openStream(
      ScoresQuery query, boolean isEventStream, Map<Integer, CorrectionPage> pages) {
    OffsetList start = new OffsetList(shardCount);
    OffsetList end = new OffsetList(shardCount);
    pages.forEach(
        (shard, page) -> {
          // A lost position may come from another restore, which shares an unknown prefix.
          boolean isLost = page.isLost() && query.listedOffsets().hasShard(shard);
          start.setOffset(shard, isLost ? page.earliestPosition() : page.startPosition());
          end.setOffset(shard, query.follow() ? Long.MAX_VALUE : page.endPosition());
        });
    requireValidPositions(query.listedOffsets(), pages, start);

    List<MissingRange> missingRanges = findExpiredRanges(query, pages);
    CorrectionStream stream =
        new CorrectionStream(
            corrections,
            query,
            isEventStream,
            start,
            end,
            pages,
            missingRanges,
            consumerPermits.apply(query));
    ApiResponse response =
        ApiResponse.ofStream(
                (isEventStream ? ApiResponse.EVENT_STREAM : "application/x-ndjson")
                    + "; charset=utf-8",
                stream)
            .withMissingRanges(missingRanges)
            .withHeader("Headstart-Resume-From", start.toString())
            .withHeader("X-Accel-Buffering", "no");
    return query.follow() ? response : response.withHeader("Headstart-End-Offsets", end.toString());
  }

  /** Returns the values of {@code corrected_ms} after the requested time that retention removed. */
  private static List<MissingRange> findExpiredRanges(
      ScoresQuery query, Map<Integer, CorrectionPage> pages) {
    List<MissingRange> ranges = new ArrayList<>();
    pages.forEach(
        (shard, page) -> {
          if (query.fromMs().isPresent()
              && getRequestedPosition(query, shard) < page.earliestPosition()) {
            ranges.add(
                new MissingRange(
                    query.fromMs().orElse(0),
                    OffsetTimeline.computeTimeMs(page.earliestPosition()),
                    MissingRange.Reason.EXPIRED));
          }
        });
    return MissingRange.mergeRanges(ranges);
  }

  private static void requireValidPositions(
      OffsetList listed, Map<Integer, CorrectionPage> pages, OffsetList resumeFrom) {
    pages.forEach(
        (shard, page) -> {
          if (listed.hasShard(shard) && listed.getOffset(shard) < page.earliestPosition()) {
            throw createError(
                410,
                "retention has removed corrections of shard %s from position %s",
                listed,
                shard,
                resumeFrom);
          }
        });
    pages.forEach(
        (shard, page) -> {
          if (listed.hasShard(shard) && page.isLost()) {
            throw createError(
                409,
                "a recovery or a restore has removed corrections of shard %s before position %s, so corrections may repeat, and records may be corrected again",
                listed,
                shard,
                resumeFrom);
          }
        });
  }

  private static ApiException createError(
      int status, String causeFormat, OffsetList listed, int shard, OffsetList resumeFrom) {
    String detail =
        causeFormat.formatted(shard, listed.getOffset(shard))
            + "; to read all that remain, resume from "
            + resumeFrom;
    return new ApiException(
        detail,
        ApiResponse.ofProblem(
            status, detail, Map.of("shard", shard, "resume_from", resumeFrom.toString())));
  }
}
