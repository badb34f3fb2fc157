package dev.headstart.broker.output;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.shard.LossGap;
import dev.headstart.broker.shard.OffsetTimeline;
import dev.headstart.broker.shard.PositionCheck;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.broker.shard.TimeLookup;
import dev.headstart.core.record.MissingRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Where a scores response starts and ends in each shard.
 *
 * @param endOffsets has {@link #OPEN_END} for a shard whose end is not known yet
 * @param missingRanges what retention or a loss has removed of the requested records
 * @param earlyShards those whose start offset may precede the requested time
 */
record StreamStart(
    OffsetList startOffsets,
    OffsetList endOffsets,
    List<MissingRange> missingRanges,
    List<Integer> earlyShards) {
  static final long OPEN_END = Long.MAX_VALUE;

  /**
   * One shard's answers. {@code lookup} is for a time in {@code from}, and {@code endLookup} for
   * {@code to_ms}.
   */
  private record ShardStart(
      int shard,
      ScoresQuery query,
      PositionCheck check,
      Optional<TimeLookup> lookup,
      Optional<TimeLookup> endLookup) {
    long getEndOffset() {
      // An offset that is not final is the end of the scored records at the time of the lookup.
      return endLookup
          .filter(found -> found.isFinal() || !query.follow())
          .map(TimeLookup::offset)
          .orElse(query.follow() ? OPEN_END : check.available().end());
    }

    boolean mayStartEarly() {
      return query.minReceivedMs().isPresent() && lookup.filter(TimeLookup::isFinal).isEmpty();
    }

    boolean isListed() {
      return query.listedOffsets().hasShard(shard);
    }

    long getListedOffset() {
      return query.listedOffsets().getOffset(shard);
    }

    boolean isExpired() {
      return isListed() && check.resumeOffset() < check.available().earliest();
    }

    /** Returns whether the position passes as the lost log's, but may be another restore's. */
    boolean isAmbiguous() {
      return check.isLost()
          && check.resumeOffset() > check.available().earliest()
          && OffsetTimeline.canFollowGap(getListedOffset());
    }

    boolean isAtRefusedGap() {
      return query.gapPolicy() == GapPolicy.REFUSE
          && isListed()
          && check.resumeOffset() != getListedOffset();
    }

    long getStartOffset() {
      return query.startsAtEnd()
          ? check.available().end()
          : Math.max(
              check.available().earliest(),
              lookup.map(TimeLookup::offset).orElse(check.resumeOffset()));
    }

    void addMissingRanges(List<MissingRange> ranges) {
      long fromMs = query.fromMs().orElse(0);
      long toMs = query.toMs().orElse(Long.MAX_VALUE);
      lookup
          .map(found -> Math.min(found.expiredEndMs(), toMs))
          .filter(endMs -> fromMs < endMs)
          .ifPresent(
              endMs -> ranges.add(new MissingRange(fromMs, endMs, MissingRange.Reason.EXPIRED)));
      for (LossGap gap : check.gaps()) {
        if (gap.fromMs() < toMs
            && (isListed()
                ? gap.endOffset() > getListedOffset()
                : !query.startsAtEnd() && gap.toMs() > fromMs)) {
          ranges.add(gap.toMissingRange());
        }
      }
    }
  }

  /**
   * Fails with 409 if a recovery or a restore has removed records before a listed offset, with 410
   * if retention has removed records after one, and with 400 if one is beyond its shard's end.
   */
  static CompletableFuture<StreamStart> resolveStart(ShardService shards, ScoresQuery query) {
    List<CompletableFuture<ShardStart>> calls =
        query.shards().stream().map(shard -> askShard(shards, query, shard)).toList();
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            unused ->
                combineStarts(
                    calls.stream().map(CompletableFuture::join).toList(), shards.getShardCount()));
  }

  private static CompletableFuture<ShardStart> askShard(
      ShardService shards, ScoresQuery query, int shard) {
    return findOffset(shards, shard, query.fromMs())
        .thenCombine(findOffset(shards, shard, query.toMs()), List::of)
        .thenCompose(
            found ->
                shards
                    .checkPosition(shard, query.listedOffsets().getPosition(shard))
                    .thenApply(
                        check -> new ShardStart(shard, query, check, found.get(0), found.get(1))));
  }

  private static CompletableFuture<Optional<TimeLookup>> findOffset(
      ShardService shards, int shard, OptionalLong timeMs) {
    return timeMs.isEmpty()
        ? completedFuture(Optional.empty())
        : shards.findOffset(shard, timeMs.getAsLong()).thenApply(Optional::of);
  }

  boolean hasKnownEnd() {
    return Arrays.stream(endOffsets.getShards())
        .allMatch(shard -> endOffsets.getOffset(shard) != OPEN_END);
  }

  private static StreamStart combineStarts(List<ShardStart> starts, int shardCount) {
    OffsetList startOffsets = new OffsetList(shardCount);
    OffsetList endOffsets = new OffsetList(shardCount);
    List<MissingRange> missingRanges = new ArrayList<>();
    for (ShardStart start : starts) {
      startOffsets.setOffset(start.shard(), start.getStartOffset());
      startOffsets.raiseTime(start.shard(), start.check().timeMs());
      endOffsets.setOffset(start.shard(), start.getEndOffset());
      start.addMissingRanges(missingRanges);
    }
    requireValidOffsets(starts, startOffsets, shardCount);
    return new StreamStart(
        startOffsets,
        endOffsets,
        MissingRange.mergeRanges(missingRanges),
        starts.stream().filter(ShardStart::mayStartEarly).map(ShardStart::shard).toList());
  }

  private static void requireValidOffsets(
      List<ShardStart> starts, OffsetList resumeFrom, int shardCount) {
    Optional<ShardStart> lost = findStart(starts, start -> start.check().isLost());
    Optional<ShardStart> expired = findStart(starts, ShardStart::isExpired);
    if (expired.isPresent()) {
      String loss = lost.map(start -> describeLoss(start) + ", and ").orElse("");
      ShardStart start = expired.get();
      String expiry =
          start.check().isLost()
              ? "retention may have removed later records of shard " + start.shard()
              : "retention has removed offset %s of shard %s"
                  .formatted(start.getListedOffset(), start.shard());
      throw createError(
          410,
          "%s%s; the earliest is %s%s; to read all that remain"
              .formatted(
                  loss, expiry, start.getStartOffset(), describeAmbiguity(starts, shardCount)),
          start,
          resumeFrom);
    } else if (lost.isPresent()) {
      // Between the start of an empty cluster and its restore, the position may still be valid.
      String remedy =
          lost.get().check().available().end() == 0
              ? "; the shard is empty, so if it awaits a restore, keep your position and retry after that; otherwise"
              : "; to skip no remaining record";
      throw createError(
          409,
          describeLoss(lost.get()) + describeAmbiguity(starts, shardCount) + remedy,
          lost.get(),
          resumeFrom);
    }
    for (ShardStart start : starts) {
      long endOffset = start.check().available().end();
      if (start.isAtRefusedGap()) {
        throw createError(
            409,
            "after a recovery or a restore, the offsets of shard %s jump from %s to %s, which this client cannot follow; upgrade it, or to skip no record"
                .formatted(start.shard(), start.getListedOffset(), start.getStartOffset()),
            start,
            resumeFrom);
      }
      // An entry with a time has been checked, so its messages exist and await a new score.
      if (start.isListed()
          && start.getStartOffset() > endOffset
          && !start.query().listedOffsets().hasTime(start.shard())) {
        throw new ApiException(
            400,
            "offset %s of shard %s is beyond the shard's next offset, %s"
                .formatted(start.getListedOffset(), start.shard(), endOffset));
      }
    }
  }

  private static Optional<ShardStart> findStart(
      List<ShardStart> starts, Predicate<ShardStart> condition) {
    return starts.stream().filter(condition).findFirst();
  }

  private static String describeLoss(ShardStart start) {
    return "a recovery or a restore has removed records of shard %s before offset %s"
        .formatted(start.shard(), start.getListedOffset());
  }

  /** Returns a clause that names the earliest position, or nothing if no position is ambiguous. */
  private static String describeAmbiguity(List<ShardStart> starts, int shardCount) {
    if (starts.stream().noneMatch(ShardStart::isAmbiguous)) {
      return "";
    }
    OffsetList earliest = new OffsetList(shardCount);
    for (ShardStart start : starts) {
      earliest.setOffset(start.shard(), start.check().available().earliest());
      earliest.raiseTime(start.shard(), start.check().timeMs());
    }
    return "; the position does not show whether it comes from the lost log or from another restore, such as a trial; a consumer that followed another restore must use the earliest position, %s; any other may use the following one"
        .formatted(earliest.formatEntries(/* includesTimes= */ true));
  }

  private static ApiException createError(
      int status, String cause, ShardStart start, OffsetList resumeFrom) {
    String position = resumeFrom.formatEntries(/* includesTimes= */ true);
    String detail = cause + ", resume from " + position;
    return new ApiException(
        detail,
        ApiResponse.ofProblem(
            status,
            detail,
            Map.of(
                "shard",
                start.shard(),
                status == 410 ? "earliest_offset" : "resume_offset",
                start.getStartOffset(),
                "resume_from",
                position)));
  }
}
