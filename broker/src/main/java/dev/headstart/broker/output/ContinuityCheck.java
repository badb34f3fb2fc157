package dev.headstart.broker.output;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.broker.shard.ShardPosition;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.core.record.ScoredRecords;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Fails a stream's read if a recovery has replaced the records before it. A stream whose consumer
 * does not read has no read outstanding, so the shard's outage does not abort it. Not thread-safe.
 */
final class ContinuityCheck {
  /**
   * Two reads within this time need no check. A recovery follows the start of a broker, an
   * operator's command and an election, during which the shard has no leader.
   */
  static final Duration MAX_UNCHECKED_SPAN = Duration.ofSeconds(1);

  private final ShardService shards;
  private final GapSkipper gaps;
  private final long openCheckNs;
  private final Map<Integer, Long> previousStartNsByShard = new HashMap<>();

  /** The stream's starting offsets were checked after {@code openCheckNs}. */
  ContinuityCheck(ShardService shards, GapSkipper gaps, long openCheckNs) {
    this.gaps = gaps;
    this.shards = shards;
    this.openCheckNs = openCheckNs;
  }

  /** Starts a read at {@code readOffset}, which continues {@code position}. */
  CompletableFuture<ScoredRecords> readRecords(
      int shard, ShardPosition position, long readOffset, int maxBytes, Duration maxWait) {
    long previousStartNs = previousStartNsByShard.getOrDefault(shard, openCheckNs);
    previousStartNsByShard.put(shard, System.nanoTime());
    return shards
        .read(shard, readOffset, maxBytes, maxWait)
        .thenCompose(
            records -> {
              if (System.nanoTime() - previousStartNs < MAX_UNCHECKED_SPAN.toNanos()) {
                return completedFuture(records);
              }
              // The position's check does not cover the offsets that the read has skipped.
              gaps.discardGaps(shard);
              CompletableFuture<ScoredRecords> contiguous =
                  readOffset == position.offset()
                      ? completedFuture(records)
                      : shards.read(shard, position.offset(), maxBytes, maxWait);
              return contiguous.thenCompose(
                  result -> requireValidPosition(shard, position).thenApply(unused -> result));
            });
  }

  private CompletableFuture<Void> requireValidPosition(int shard, ShardPosition position) {
    return shards
        .checkPosition(shard, position)
        .thenAccept(
            check -> {
              if (check.resumeOffset() < position.offset()) {
                throw new IllegalStateException(
                    "a recovery has removed the records of shard %d from offset %d"
                        .formatted(shard, check.resumeOffset()));
              }
            });
  }
}
