package dev.headstart.broker.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.HistoryStore;
import dev.headstart.broker.shard.KeySource;
import dev.headstart.broker.shard.NamePage;
import dev.headstart.broker.shard.OffsetExpiredException;
import dev.headstart.broker.shard.OffsetGap;
import dev.headstart.broker.shard.OffsetRange;
import dev.headstart.broker.shard.OffsetTimeline;
import dev.headstart.broker.shard.PartResult;
import dev.headstart.broker.shard.PlayerSummary;
import dev.headstart.broker.shard.PositionCheck;
import dev.headstart.broker.shard.ReadRequest;
import dev.headstart.broker.shard.Receipt;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.Registration.Outcome;
import dev.headstart.broker.shard.RetentionOverride;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.ShardPosition;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.broker.shard.ShardStatistics;
import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.broker.shard.StateLimit;
import dev.headstart.broker.shard.TimeLookup;
import dev.headstart.core.control.Refusal;
import dev.headstart.core.record.ScoredRecords;
import dev.headstart.core.version.VersionRange;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BiFunction;

/** Two shards whose output is {@link SyntheticRecords}, with faults that a test can switch on. */
public final class InMemoryShards implements ShardService {
  public static final long REFUSED_MS = 1_800_000_000_123L;

  public final List<BatchAttempt> refusedAttempts = new CopyOnWriteArrayList<>();
  public final List<Long> waitsMs = new CopyOnWriteArrayList<>();
  public volatile CompletableFuture<Void> refusalCommit = completedFuture(null);

  private record BlockId(BatchId batch, int shard) {}

  public final AtomicLongArray endOffsets = new AtomicLongArray(2);
  public final AtomicLong highestReadOffset = new AtomicLong();
  public final AtomicLong largestReadBytes = new AtomicLong();
  public volatile long earliestOffset;
  public volatile long timeMs = 7;

  /** That of shard 0. {@link #endOffsets} and {@link #earliestOffset} are stored indexes. */
  public volatile OffsetTimeline timeline = OffsetTimeline.WITHOUT_GAPS;

  /** A loss without a gap, at {@link #timeMs}, has replaced shard 0's records from this offset. */
  public volatile long firstReusedOffset = Long.MAX_VALUE;

  public volatile String timelineId = "first";
  public volatile boolean hasJoined = true;
  public volatile long expiredEndMs;

  /** The offset of the first record that is received at or after any requested time. */
  public volatile long offsetAtTime;

  public volatile ShardPosition checkedPosition = ShardPosition.START;
  public volatile List<OffsetGap> shardZeroGaps = List.of();
  public volatile BiFunction<Long, Long, ScoredRecords> recordSource =
      (firstOffset, endOffset) -> new SyntheticRecords(firstOffset, endOffset, "goal");
  public volatile boolean localReplicaStale;
  public volatile boolean diskFull;
  public volatile boolean producerLimitReached;
  public volatile boolean appendsToShardOneFail;
  public volatile Optional<StateLimit> exceededLimit = Optional.empty();

  public volatile Runnable offsetsListener = () -> {};
  public volatile Runnable limitCheckListener = () -> {};
  public final AtomicLong limitCheckCount = new AtomicLong();
  public volatile CompletableFuture<Void> limitCheckAllowed = completedFuture(null);

  /** Reads of shard 1 wait for this future, and fail with it. */
  public volatile CompletableFuture<Void> shardOneAvailable = completedFuture(null);

  private volatile long evictedAgeMs = Long.MAX_VALUE;
  private final Map<String, BatchId> latestBatches = new ConcurrentHashMap<>();
  private final Map<BlockId, Integer> savedCounts = new ConcurrentHashMap<>();

  /** Evicts every registration, as if it were {@code ageMs} old. */
  public void evictRegistrations(long ageMs) {
    evictedAgeMs = ageMs;
    latestBatches.clear();
  }

  public int countSavedMessages() {
    return savedCounts.values().stream().mapToInt(count -> count).sum();
  }

  @Override
  public int getShardCount() {
    return 2;
  }

  @Override
  public Optional<BatchId> findLatestBatchLocally(String producer) {
    return localReplicaStale ? Optional.empty() : Optional.ofNullable(latestBatches.get(producer));
  }

  @Override
  public CompletableFuture<Registration> recordRefusal(
      BatchAttempt attempt, Refusal.Reason reason, Map<String, Integer> countsByMatch) {
    refusedAttempts.add(attempt);
    return refusalCommit.thenApply(
        unused ->
            new Registration(Registration.Outcome.NEW, -1)
                .withReceipt(Receipt.NONE.withRefusal(REFUSED_MS)));
  }

  @Override
  public CompletableFuture<Void> recordWait(BatchAttempt batch, long waitMs) {
    waitsMs.add(waitMs);
    return completedFuture(null);
  }

  @Override
  public CompletableFuture<Boolean> mayBeRegistered(String producer, long sequence, long ageMs) {
    BatchId latest = latestBatches.get(producer);
    return completedFuture(latest == null ? ageMs >= evictedAgeMs : latest.sequence() >= sequence);
  }

  @Override
  public CompletableFuture<Optional<StateLimit>> checkLimits(
      KeySource source, List<ShardBlock> blocks) {
    limitCheckCount.incrementAndGet();
    limitCheckListener.run();
    return limitCheckAllowed.thenApply(unused -> exceededLimit);
  }

  @Override
  public synchronized CompletableFuture<Registration> register(BatchAttempt attempt) {
    BatchId batch = attempt.id();
    BatchId latest = latestBatches.get(batch.producer());
    Receipt receipt = new Receipt(attempt.keyRules(), timeMs, 0);
    if (latest == null && attempt.ageMs() >= evictedAgeMs) {
      return completedFuture(new Registration(Outcome.EVICTED, -1));
    }
    if (latest == null && producerLimitReached) {
      return completedFuture(new Registration(Outcome.PRODUCER_LIMIT, -1));
    }
    if (latest == null || latest.sequence() < batch.sequence()) {
      latestBatches.put(batch.producer(), batch);
      return completedFuture(new Registration(Outcome.NEW, batch.sequence(), 0, receipt));
    }
    return completedFuture(
        new Registration(
            latest.equals(batch) ? Outcome.RETRY : Outcome.CONFLICT,
            latest.sequence(),
            0,
            receipt));
  }

  @Override
  public CompletableFuture<Void> append(BatchId batch, Receipt receipt, ShardBlock block) {
    if (appendsToShardOneFail && block.shard() == 1) {
      return failedFuture(new ShardUnavailableException("shard 1 has no leader"));
    }
    savedCounts.put(new BlockId(batch, block.shard()), block.getMessageCount());
    return completedFuture(null);
  }

  @Override
  public CompletableFuture<PartResult> appendPart(
      BatchId batch, Receipt receipt, ShardBlock block, int firstIndex, int endIndex) {
    BlockId id = new BlockId(batch, block.shard());
    savedCounts.putIfAbsent(id, 0);
    boolean isSaved = savedCounts.replace(id, firstIndex, endIndex);
    return completedFuture(new PartResult(savedCounts.get(id), !isSaved));
  }

  @Override
  public CompletableFuture<ScoredRecords> read(int shard, ReadRequest request) {
    long offset = request.offset();
    highestReadOffset.accumulateAndGet(offset, Math::max);
    largestReadBytes.accumulateAndGet(request.maxBytes(), Math::max);
    long delayMs =
        getTimeline(shard).toIndex(offset) < endOffsets.get(shard) ? 0 : request.maxWaitMs() / 10;
    return (shard == 1 ? shardOneAvailable : completedFuture(null))
        .thenApplyAsync(
            unused -> readRun(shard, offset),
            CompletableFuture.delayedExecutor(delayMs, MILLISECONDS));
  }

  private ScoredRecords readRun(int shard, long offset) {
    long endIndex = endOffsets.get(shard);
    OffsetTimeline current = getTimeline(shard);
    long index = current.toIndex(offset);
    long firstOffset = current.toOffset(index);
    if (current.findEnclosingGap(offset).isPresent()) {
      throw new OffsetExpiredException(shard, offset, firstOffset);
    }
    long count = Math.min(5000, Math.min(endIndex, current.findRunEndIndex(index)) - index);
    return recordSource.apply(firstOffset, firstOffset + count);
  }

  private OffsetTimeline getTimeline(int shard) {
    return shard == 0 ? timeline : OffsetTimeline.WITHOUT_GAPS;
  }

  @Override
  public CompletableFuture<List<OffsetGap>> findMatchGaps(int shard, String match) {
    return completedFuture(shard == 0 ? shardZeroGaps : List.of());
  }

  @Override
  public CompletableFuture<OffsetRange> getOffsets(int shard) {
    offsetsListener.run();
    return completedFuture(
        getTimeline(shard).toOffsets(new OffsetRange(earliestOffset, endOffsets.get(shard))));
  }

  @Override
  public CompletableFuture<PositionCheck> checkPosition(int shard, ShardPosition position) {
    checkedPosition = position;
    OffsetTimeline current = getTimeline(shard);
    long index = current.toIndex(position.offset());
    boolean isReused = shard == 0 && position.timeMs() < timeMs && firstReusedOffset < index;
    long reusedIndex = firstReusedOffset == earliestOffset ? 0 : firstReusedOffset;
    return getOffsets(shard)
        .thenApply(
            range ->
                new PositionCheck(
                    range,
                    timeMs,
                    isReused || current.findEnclosingGap(position.offset()).isPresent(),
                    current.toOffset(isReused ? reusedIndex : index),
                    current.gaps()));
  }

  @Override
  public HistoryStore getHistory() {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<TimeLookup> findOffset(int shard, long timeMs) {
    return getOffsets(shard)
        .thenApply(
            range ->
                new TimeLookup(
                    Math.min(range.end(), Math.max(range.earliest(), offsetAtTime)),
                    expiredEndMs,
                    offsetAtTime <= range.end()));
  }

  @Override
  public CompletableFuture<List<PlayerSummary>> getMatchSummary(String match, NamePage page) {
    return completedFuture(
        match.equals("m1") ? List.of(new PlayerSummary("p9", 2, 0.5)) : List.of());
  }

  @Override
  public int getClusterVersion() {
    return VersionRange.getSupported().max();
  }

  @Override
  public Optional<String> findTimelineId() {
    return hasJoined ? Optional.of(timelineId) : Optional.empty();
  }

  @Override
  public boolean isDiskFull() {
    return diskFull;
  }

  @Override
  public List<ShardStatistics> getStatistics() {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> setRetention(RetentionOverride retention) {
    throw new UnsupportedOperationException();
  }
}
