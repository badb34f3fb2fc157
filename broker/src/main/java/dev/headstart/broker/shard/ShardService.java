package dev.headstart.broker.shard;

import dev.headstart.core.control.Refusal;
import dev.headstart.core.record.ScoredRecords;
import dev.headstart.core.record.SegmentRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;

/**
 * Access to every shard from any broker, whether or not it holds a replica.
 *
 * <p>Methods are thread-safe and never block. An operation is forwarded to the shard's leader and
 * retried through elections and leadership transfers. After {@code storage.operation_timeout} its
 * future fails with {@link ShardUnavailableException}, and its outcome is unknown. Futures complete
 * on I/O and apply threads, so their callbacks must be short and must not block.
 *
 * <p>A batch is saved in three steps: {@link #checkLimits}, {@link #register}, then {@link #append}
 * for each of its blocks, in parallel. Each step is idempotent. {@link #registerAndAppend} combines
 * the last two for the block of the producer's home shard.
 */
public interface ShardService {
  int getShardCount();

  HistoryStore getHistory();

  /**
   * Returns the producer's latest batch according to this broker's replica of its home shard. The
   * result may be stale, and is empty for an archived producer and on a broker without that
   * replica.
   */
  Optional<BatchId> findLatestBatchLocally(String producer);

  /**
   * Returns whether the leader of the producer's home shard has registered {@code sequence} or a
   * higher one, or may have evicted an attempt of {@code ageMs} ago; see {@link
   * BatchAttempt#ageMs}.
   */
  CompletableFuture<Boolean> mayBeRegistered(String producer, long sequence, long ageMs);

  /**
   * Commits that {@code attempt} gets 429. The outcome is {@code NEW} if no broker has refused its
   * messages before, and the receipt has the time of their first refusal.
   */
  CompletableFuture<Registration> recordRefusal(
      BatchAttempt attempt, Refusal.Reason reason, Map<String, Integer> countsByMatch);

  /** Commits that {@code batch} is acknowledged now, {@code waitMs} after it was sent. */
  CompletableFuture<Void> recordWait(BatchAttempt batch, long waitMs);

  /** Returns the limit that saving {@code blocks} would exceed, if any. Saves nothing. */
  CompletableFuture<Optional<StateLimit>> checkLimits(KeySource source, List<ShardBlock> blocks);

  /** Commits the batch as its producer's latest, unless it conflicts. Saves no message. */
  CompletableFuture<Registration> register(BatchAttempt attempt);

  /**
   * Like {@link #register}, and saves {@code homeBlock} in the same commit if the registration is
   * accepted with the attempt's key rules. {@code homeBlock} must belong to the producer's home
   * shard.
   */
  default CompletableFuture<Registration> registerAndAppend(
      BatchAttempt attempt, ShardBlock homeBlock) {
    return register(attempt)
        .thenCompose(
            registration ->
                registration.isAccepted() && registration.receipt().keyRules() == attempt.keyRules()
                    ? append(attempt.id(), registration.receipt(), homeBlock)
                        .thenApply(saved -> registration)
                    : CompletableFuture.completedFuture(registration));
  }

  /**
   * Completes once {@code block} is on the disks of two replicas, through this call or an earlier
   * one. {@code receipt} is from a registration of {@code batch} that {@link
   * Registration#isAccepted}. It can fail with {@link ProducerEvictedException}.
   */
  CompletableFuture<Void> append(BatchId batch, Receipt receipt, ShardBlock block);

  /**
   * Like {@link #append}, for a retry. It has bypassed admission, so no saved message is stored.
   */
  default CompletableFuture<Void> appendAgain(BatchId batch, Receipt receipt, ShardBlock block) {
    return append(batch, receipt, block);
  }

  /**
   * Like {@link #registerAndAppend}, or {@link #register} if {@code homeBlock} is empty. It may
   * wait a few milliseconds, to share a command with other batches.
   */
  default CompletableFuture<Registration> registerCombined(
      BatchAttempt attempt, SmallBlock homeBlock) {
    return homeBlock.messages().getCount() == 0
        ? register(attempt)
        : registerAndAppend(attempt, homeBlock.compressBlock());
  }

  /** Like {@link #append}, and may share a command as {@link #registerCombined} does. */
  default CompletableFuture<Void> appendCombined(BatchId batch, Receipt receipt, SmallBlock block) {
    return append(batch, receipt, block.compressBlock());
  }

  /**
   * Like {@link #append}, for the messages from {@code firstIndex} up to {@code endIndex}. They are
   * saved only if exactly {@code firstIndex} messages were saved before.
   */
  CompletableFuture<PartResult> appendPart(
      BatchId batch, Receipt receipt, ShardBlock block, int firstIndex, int endIndex);

  /**
   * Returns scored records from {@code offset}, up to about {@code maxBytes} of stored data, as
   * soon as one exists. The result is empty only if none was scored within {@code maxWaitMs} and
   * the shard's leader confirms that. Fails with {@link OffsetExpiredException} if retention has
   * removed {@code offset}, or a {@link LossGap} encloses it.
   */
  CompletableFuture<ScoredRecords> read(int shard, ReadRequest request);

  /**
   * Like {@link #read(int, ReadRequest)}, but a message record that {@code isNeeded} rejects may
   * have only its keys, because it is not fetched from its lane. The test runs on {@code executor}.
   */
  default CompletableFuture<ScoredRecords> readSelectively(
      int shard,
      ReadRequest request,
      BiPredicate<ScoredRecords, SegmentRecord> isNeeded,
      Executor executor) {
    return read(shard, request);
  }

  default CompletableFuture<ScoredRecords> read(
      int shard, long offset, int maxBytes, Duration maxWait) {
    return read(shard, new ReadRequest(offset, maxBytes, maxWait.toMillis()));
  }

  /** Returns a range that includes every retained record scored before this call. */
  default CompletableFuture<OffsetRange> getOffsets(int shard) {
    return checkPosition(shard, ShardPosition.START).thenApply(PositionCheck::available);
  }

  /** Like {@link #getOffsets}, and checks that the messages before {@code position} still exist. */
  CompletableFuture<PositionCheck> checkPosition(int shard, ShardPosition position);

  /**
   * Returns ascending ranges of scored offsets without a record of {@code match}; maybe not all.
   */
  CompletableFuture<List<OffsetGap>> findMatchGaps(int shard, String match);

  /** Returns a page of the keys of {@code match}, by {@link PlayerSummary#toCursor}. */
  CompletableFuture<List<PlayerSummary>> getMatchSummary(String match, NamePage page);

  /** Finds the first record that was received at {@code timeMs} or later. */
  CompletableFuture<TimeLookup> findOffset(int shard, long timeMs);

  /**
   * Returns the id that changes with each loss, or nothing before this broker has joined. It can be
   * out of date while this broker reaches no leader.
   */
  Optional<String> findTimelineId();

  /** Returns the cluster version whose features requests may use. */
  int getClusterVersion();

  /** Returns whether a group needs a broker with less than {@code storage.min_free_disk} free. */
  boolean isDiskFull();

  /**
   * Returns the latest statistics from each shard's leader, which are refreshed every 100 ms. A
   * shard whose leader has never answered is omitted.
   */
  List<ShardStatistics> getStatistics();

  /** Commits {@code retention} on every shard that has no later version. */
  CompletableFuture<Void> setRetention(RetentionOverride retention);
}
