package dev.headstart.broker.output;

import dev.headstart.broker.http.AccessRole;
import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.HttpRouter;
import dev.headstart.broker.shard.OffsetRange;
import dev.headstart.broker.shard.PositionCheck;
import dev.headstart.broker.shard.ShardPosition;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.core.config.LimitsConfig;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** {@code GET /v1/scores}. */
public final class OutputRoutes {

  private final ShardService shards;
  private final int maxConsumers;
  private final Semaphore consumerPermits;
  private final StreamResources resources;

  private OutputRoutes(ShardService shards, int maxConsumers) {
    this.shards = shards;
    this.resources = StreamResources.create(shards);
    this.maxConsumers = maxConsumers;
    this.consumerPermits = new Semaphore(maxConsumers);
  }

  public static void registerRoutes(
      HttpRouter router, LimitsConfig limits, ShardService shards, MeterRegistry meters) {
    OutputRoutes routes = new OutputRoutes(shards, limits.maxConsumers());
    router.addRoute(
        "GET",
        "/v1/scores?from&match&player&shard&stripe&follow&positions",
        AccessRole.CONSUME,
        routes::getScores);
    Gauge.builder("headstart.output.consumers", routes::countConsumers).register(meters);
  }

  private CompletableFuture<ApiResponse> getScores(ApiRequest request) {
    ScoresQuery query = ScoresQuery.parse(request, shards.getShardCount());
    StreamFormat format = StreamFormat.negotiateFormat(request, query.filter());
    long arrivalNs = System.nanoTime();
    List<CompletableFuture<PositionCheck>> checks =
        query.shards().stream().map(shard -> checkStart(shard, query)).toList();
    return CompletableFuture.allOf(checks.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            unused ->
                openStream(
                    query,
                    format,
                    checks.stream().map(CompletableFuture::join).toList(),
                    arrivalNs));
  }

  /** With a time as {@code from}, the range starts at the first record received then or later. */
  private CompletableFuture<PositionCheck> checkStart(int shard, ScoresQuery query) {
    if (query.fromMs().isEmpty()) {
      return shards.checkPosition(
          shard, query.listedOffsets().findPosition(shard).orElse(ShardPosition.START));
    }
    return shards
        .findOffset(shard, query.fromMs().getAsLong())
        .thenCompose(
            offset ->
                shards
                    .checkPosition(shard, ShardPosition.START)
                    .thenApply(
                        check ->
                            new PositionCheck(
                                new OffsetRange(
                                    Math.max(offset, check.available().earliest()),
                                    check.available().end()),
                                check.timeMs(),
                                check.resumeOffset(),
                                check.restarts())));
  }

  /**
   * Throws 409 if a recovery or a restore has removed messages before a listed offset, or 410 if
   * the first reused offset may have expired.
   */
  private void requireUnchangedPrefix(ScoresQuery query, List<PositionCheck> checks) {
    OffsetList listed = query.listedOffsets();
    OffsetList resumeFrom = new OffsetList(shards.getShardCount());
    int changedShard = -1;
    int expiredShard = -1;
    for (int index = 0; index < checks.size(); index++) {
      int shard = query.shards().get(index);
      resumeFrom.setOffset(shard, listed.getOffset(shard));
      if (listed.findPosition(shard).isPresent()) {
        resumeFrom.setOffset(shard, checks.get(index).resumeOffset());
        resumeFrom.raiseTime(shard, listed.getTimeMs(shard));
        if (resumeFrom.getOffset(shard) < listed.getOffset(shard)) {
          changedShard = changedShard < 0 ? shard : changedShard;
          long earliestOffset = checks.get(index).available().earliest();
          if (earliestOffset > 0 && resumeFrom.getOffset(shard) <= earliestOffset) {
            resumeFrom.setOffset(shard, earliestOffset);
            // The earlier time would be refused again if the restart's offset has expired.
            resumeFrom.raiseTime(shard, checks.get(index).timeMs());
            expiredShard = shard;
          }
        }
      }
    }
    if (expiredShard >= 0) {
      throw createExpiryError(
          "a recovery or a restore has removed records of shard %s, and retention may have removed new ones that reused their offsets"
              .formatted(expiredShard),
          expiredShard,
          resumeFrom);
    }
    if (changedShard >= 0) {
      long resumeOffset = resumeFrom.getOffset(changedShard);
      String position = resumeFrom.formatEntries(/* includesTimes= */ true);
      String detail =
          "a recovery or a restore has removed the records of shard %s from offset %s, and new messages reuse their offsets; to skip none of those, resume from %s"
              .formatted(changedShard, resumeOffset, position);
      throw new ApiException(
          detail,
          ApiResponse.ofProblem(
              409,
              detail,
              Map.of(
                  "shard", changedShard, "resume_offset", resumeOffset, "resume_from", position)));
    }
  }

  /** Throws 410 if retention has removed a listed offset. */
  private void requireRetainedOffsets(ScoresQuery query, List<PositionCheck> checks) {
    OffsetList listed = query.listedOffsets();
    OffsetList resumeFrom = new OffsetList(shards.getShardCount());
    int expiredShard = -1;
    for (int index = 0; index < checks.size(); index++) {
      int shard = query.shards().get(index);
      PositionCheck check = checks.get(index);
      if (listed.hasShard(shard) && listed.getOffset(shard) < check.available().earliest()) {
        expiredShard = expiredShard < 0 ? shard : expiredShard;
        resumeFrom.setOffset(shard, check.available().earliest());
        // With the listed time, an ordinary restart among the expired records looks like a
        // recovery.
        resumeFrom.raiseTime(shard, check.timeMs());
        resumeFrom.setRestarts(shard, check.restarts());
      } else {
        resumeFrom.setOffset(shard, listed.getOffset(shard));
        listed
            .findPosition(shard)
            .ifPresent(
                position -> {
                  resumeFrom.raiseTime(shard, position.timeMs());
                  resumeFrom.setRestarts(shard, position.restarts());
                });
      }
    }
    if (expiredShard >= 0) {
      throw createExpiryError(
          "retention has removed offset %s of shard %s"
              .formatted(listed.getOffset(expiredShard), expiredShard),
          expiredShard,
          resumeFrom);
    }
  }

  private static ApiException createExpiryError(String cause, int shard, OffsetList resumeFrom) {
    long earliestOffset = resumeFrom.getOffset(shard);
    String position = resumeFrom.formatEntries(/* includesTimes= */ true);
    String detail =
        "%s; the earliest is %s; to read all that remain, resume from %s"
            .formatted(cause, earliestOffset, position);
    return new ApiException(
        detail,
        ApiResponse.ofProblem(
            410,
            detail,
            Map.of("shard", shard, "earliest_offset", earliestOffset, "resume_from", position)));
  }

  private ApiResponse openStream(
      ScoresQuery query, StreamFormat format, List<PositionCheck> checks, long arrivalNs) {
    requireUnchangedPrefix(query, checks);
    requireRetainedOffsets(query, checks);
    OffsetList start = new OffsetList(shards.getShardCount());
    OffsetList end = new OffsetList(shards.getShardCount());
    for (int index = 0; index < checks.size(); index++) {
      int shard = query.shards().get(index);
      PositionCheck check = checks.get(index);
      start.setOffset(shard, query.start().selectOffset(shard, check.available()));
      start.raiseTime(shard, check.timeMs());
      start.setRestarts(shard, check.restarts());
      end.setOffset(shard, query.follow() ? Long.MAX_VALUE : check.available().end());
    }
    if (!consumerPermits.tryAcquire()) {
      throw ApiException.ofUnavailable(
          "this broker has reached limits.max_consumers of " + maxConsumers);
    }
    ScoreStream stream =
        new ScoreStream(resources, start, end, query, format, arrivalNs, consumerPermits::release);

    ApiResponse response =
        ApiResponse.ofStream(format.getContentType(), stream)
            .withHeader("Headstart-Offsets", start.toString())
            .withHeader("Headstart-Resume-From", start.formatEntries(/* includesTimes= */ true))
            .withHeader("X-Accel-Buffering", "no");
    if (!query.follow()) {
      response = response.withHeader("Headstart-End-Offsets", end.toString());
    }
    return format.coding() == ContentCoding.IDENTITY
        ? response
        : response.withHeader("Content-Encoding", format.coding().getHeaderValue());
  }

  private int countConsumers() {
    return maxConsumers - consumerPermits.availablePermits();
  }
}
