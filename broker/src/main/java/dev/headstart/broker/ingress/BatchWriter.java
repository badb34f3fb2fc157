package dev.headstart.broker.ingress;

import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.KeySource;
import dev.headstart.broker.shard.Receipt;
import dev.headstart.broker.shard.RequestIds;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.broker.shard.SmallBlock;
import dev.headstart.broker.shard.state.ProducerActivity;
import dev.headstart.core.Failures;
import dev.headstart.core.control.Refusal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Takes a parsed batch through sampling and admission, to {@link BatchAppender} or {@link
 * BatchRefuser}. Thread-safe.
 *
 * <p>A registered batch may be partly saved, so its retry is never refused. An empty batch cancels
 * a sequence, and is never refused.
 */
final class BatchWriter {
  private static final Refusal DISK_REFUSAL = new Refusal(Refusal.Reason.DISK, 5000);

  /** Keeps the arithmetic on any {@code age_ms} from overflowing. */
  private static final long MAX_AGE_MS = TimeUnit.DAYS.toMillis(1);

  private static final long FULL_TABLE_MEMORY_NS = TimeUnit.SECONDS.toNanos(10);

  /** No retry starts later, so that the answer precedes a webhook's usual timeout of 10 s. */
  private static final long SLOT_RETRY_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  private static final long LARGE_SLOT_RETRY_TIMEOUT_NS = TimeUnit.MINUTES.toNanos(1);

  private static final Executor RETRY_EXECUTOR =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

  private final ShardService shards;
  private final BatchSampler sampler;
  private final BatchLimiter limiter;
  private final BatchAppender appender;
  private final BatchRefuser refuser;
  private final RecentBatches recentBatches;

  /** Listed from a large batch's admission on, because even the check of its keys is costly. */
  private final Set<String> tenantsWithLargeBatch = ConcurrentHashMap.newKeySet();

  /** When each tenant's idempotency keys were last refused. */
  private final Map<String, Long> fullTableTimesNs = new ConcurrentHashMap<>();

  BatchWriter(
      ShardService shards, IngressGate gate, BatchRefuser refuser, RecentBatches recentBatches) {
    this.shards = shards;
    sampler = gate.sampler();
    limiter = gate.limiter();
    this.refuser = refuser;
    this.recentBatches = recentBatches;
    appender = new BatchAppender(shards, gate);
  }

  /**
   * Completes when every message of {@code batch} is on the disks of two replicas. With {@code
   * isReported}, the detectors already know the batch through {@link DemandRoute}.
   */
  CompletableFuture<Void> saveBatch(BatchAttempt attempt, ParsedBatch batch, boolean isReported) {
    String id = attempt.id().producer();
    if (batch.getMessageCount() == 0 && RequestIds.isSlot(id)) {
      return CompletableFuture.completedFuture(null);
    }
    long startNs = System.nanoTime();
    CompletableFuture<Receipt> save =
        admitAndSave(attempt, batch, limiter.isLargeBatch(batch), isReported);
    if (RequestIds.isKey(id)) {
      save =
          save.exceptionallyCompose(
              failure -> {
                recentBatches.recordAttempt(attempt.id(), startNs);
                return refuseIfTableIsFull(attempt, batch, failure);
              });
    }
    return save.thenAccept(receipt -> recordWait(attempt, receipt, startNs));
  }

  private CompletableFuture<Receipt> refuseIfTableIsFull(
      BatchAttempt attempt, ParsedBatch batch, Throwable failure) {
    if (!(Failures.unwrapFailure(failure) instanceof IngressErrors.KeyTableFullException)) {
      return CompletableFuture.failedFuture(failure);
    }
    fullTableTimesNs.put(RequestIds.getTenantName(attempt.id().producer()), System.nanoTime());
    return refuser.refuseIdempotencyKey(attempt, batch);
  }

  /**
   * A key that does not fit would fail the command that it shares, and put its bytes in the log.
   */
  private boolean mayExceedKeyTable(BatchId id, long nowNs) {
    if (fullTableTimesNs.isEmpty() || !RequestIds.isKey(id.producer())) {
      return false;
    }
    Long fullNs = fullTableTimesNs.get(RequestIds.getTenantName(id.producer()));
    return fullNs != null && nowNs - fullNs < FULL_TABLE_MEMORY_NS;
  }

  /** Later messages may have waited in the producer behind a slow batch, so a report must know. */
  private void recordWait(BatchAttempt attempt, Receipt receipt, long startNs) {
    // The home shard has recorded the wait from a refusal until this attempt.
    long waitMs =
        TimeUnit.NANOSECONDS.toMillis(
            System.nanoTime()
                - (receipt.refusedMs() == 0 ? findArrivalNs(attempt, startNs) : startNs));
    if (waitMs > ProducerActivity.MIN_WAIT_MS) {
      // If this fails, the shard is unavailable, which the history shows too.
      var unused = shards.recordWait(attempt, waitMs);
    }
  }

  /** Returns when the batch was first sent, for an attempt that arrived at {@code attemptNs}. */
  private long findArrivalNs(BatchAttempt attempt, long attemptNs) {
    long localAgeNs = attemptNs - recentBatches.getArrivalNs(attempt.id());
    return attemptNs
        - Math.max(
            localAgeNs,
            TimeUnit.MILLISECONDS.toNanos(Math.max(0, Math.min(attempt.ageMs(), MAX_AGE_MS))));
  }

  private CompletableFuture<Receipt> admitAndSave(
      BatchAttempt attempt, ParsedBatch batch, boolean isLarge, boolean isReported) {
    BatchId id = attempt.id();
    // Few keys are repeated, so only a failed attempt of one is recorded.
    boolean isFirstAttempt =
        RequestIds.isRequest(id.producer())
            ? !recentBatches.hasAttempt(id)
            : recentBatches.recordAttempt(id);
    if (batch.getMessageCount() == 0 || isRegisteredLocally(id)) {
      return appender.registerAndAppend(attempt, batch, compressBlocks(attempt, batch), isLarge);
    }
    if (isFirstAttempt && !isReported) {
      sampler.sampleBatch(batch);
    }
    if (shards.isDiskFull()) {
      return refuseBatch(attempt, batch, isLarge, DISK_REFUSAL);
    }
    return isLarge ? admitLargeBatch(attempt, batch) : admitOrdinaryBatch(attempt, batch);
  }

  private boolean isRegisteredLocally(BatchId id) {
    return !RequestIds.isSlot(id.producer())
        && shards
            .findLatestBatchLocally(id.producer())
            .filter(latest -> latest.sequence() >= id.sequence())
            .isPresent();
  }

  private CompletableFuture<Receipt> admitOrdinaryBatch(BatchAttempt attempt, ParsedBatch batch) {
    int messageCount = batch.getMessageCount();
    return limiter
        .admitBatch(batch)
        .thenCompose(
            refusal ->
                refusal.isPresent()
                    ? refuseBatch(attempt, batch, false, refusal.get())
                    : CompletableFuture.completedFuture(batch)
                        .thenCompose(admitted -> saveAdmittedBatch(attempt, admitted, false))
                        .whenComplete((receipt, failure) -> limiter.finishBatch(messageCount)));
  }

  /** The gate is asked last, because it charges the tenant for a batch that it admits. */
  private CompletableFuture<Receipt> admitLargeBatch(BatchAttempt attempt, ParsedBatch batch) {
    String tenant = limiter.findMainTenant(batch);
    if (appender.isSavingLargeBatch(tenant) || !tenantsWithLargeBatch.add(tenant)) {
      return refuseBatch(attempt, batch, true, BatchRefuser.SECOND_LARGE_BATCH_REFUSAL);
    }
    return CompletableFuture.completedFuture(batch)
        .thenApply(limiter::admitLargeBatch)
        .whenComplete(
            (refusal, failure) -> {
              if (failure != null || refusal.isPresent()) {
                tenantsWithLargeBatch.remove(tenant);
              }
            })
        .thenCompose(
            refusal ->
                refusal.isPresent()
                    ? refuseBatch(attempt, batch, true, refusal.get())
                    : CompletableFuture.completedFuture(batch)
                        .thenCompose(admitted -> saveAdmittedBatch(attempt, admitted, true))
                        .whenComplete((receipt, failure) -> tenantsWithLargeBatch.remove(tenant)));
  }

  /** Fails with 429, or saves the batch if an earlier attempt may have registered it. */
  private CompletableFuture<Receipt> refuseBatch(
      BatchAttempt attempt, ParsedBatch batch, boolean isLarge, Refusal refusal) {
    return refuser
        .refuseBatch(attempt, batch, refusal)
        .thenCompose(
            unused ->
                appender.registerAndAppend(
                    attempt, batch, compressBlocks(attempt, batch), isLarge));
  }

  private List<ShardBlock> compressBlocks(BatchAttempt attempt, ParsedBatch batch) {
    return batch.compressBlocks().stream()
        .map(block -> block.withArrival(findArrivalNs(attempt, block.attemptNs())))
        .toList();
  }

  private CompletableFuture<Receipt> saveAdmittedBatch(
      BatchAttempt attempt, ParsedBatch batch, boolean isLarge) {
    long nowNs = System.nanoTime();
    boolean registersFirst = isLarge || mayExceedKeyTable(attempt.id(), nowNs);
    List<SmallBlock> smallBlocks =
        registersFirst
            ? List.of()
            : BatchAppender.listCombinableBlocks(
                attempt, batch, findArrivalNs(attempt, nowNs), nowNs);
    List<ShardBlock> blocks =
        smallBlocks.isEmpty()
            ? compressBlocks(attempt, batch)
            : smallBlocks.stream()
                .map(block -> ShardBlock.listKeysOnly(block.shard(), block.messages()))
                .toList();
    return shards
        .checkLimits(createKeySource(attempt.id(), batch), blocks)
        .thenCompose(
            limit ->
                limit.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : refuser.refuseKeys(attempt, batch, limit.get()))
        .thenCompose(
            unused ->
                retrySlot(
                    registersFirst
                        ? appender.registerAndAppend(attempt, batch, blocks, isLarge)
                        : smallBlocks.isEmpty()
                            ? appender.saveWithHomeBlock(attempt, batch, blocks)
                            : appender.saveCombined(attempt, batch, smallBlocks),
                    attempt,
                    batch,
                    isLarge,
                    nowNs));
  }

  /** The requests of one client share the allowance of one producer. */
  private static KeySource createKeySource(BatchId id, ParsedBatch batch) {
    return new KeySource(
        RequestIds.isRequest(id.producer()) ? '\0' + batch.getClient() : id.producer(),
        batch.getClient());
  }

  /**
   * Only this broker can repeat a request without a key under the same identity, so it tries longer
   * than for others. The client's own retry after a 503 can store messages twice.
   */
  private CompletableFuture<Receipt> retrySlot(
      CompletableFuture<Receipt> save,
      BatchAttempt attempt,
      ParsedBatch batch,
      boolean isLarge,
      long startNs) {
    if (!RequestIds.isSlot(attempt.id().producer())) {
      return save;
    }
    // A large batch takes long by design, and a retry continues where it has stopped.
    long timeoutNs = isLarge ? LARGE_SLOT_RETRY_TIMEOUT_NS : SLOT_RETRY_TIMEOUT_NS;
    return save.exceptionallyCompose(
        failure ->
            !(Failures.unwrapFailure(failure) instanceof ShardUnavailableException)
                    || System.nanoTime() - startNs >= timeoutNs
                ? CompletableFuture.failedFuture(failure)
                : CompletableFuture.supplyAsync(
                        () ->
                            batch.compressBlocks().stream()
                                .map(block -> block.withArrival(findArrivalNs(attempt, startNs)))
                                .toList(),
                        RETRY_EXECUTOR)
                    .thenCompose(
                        blocks ->
                            retrySlot(
                                appender.registerAndAppend(attempt, batch, blocks, isLarge),
                                attempt,
                                batch,
                                isLarge,
                                startNs)));
  }
}
