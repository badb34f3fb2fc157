package dev.headstart.broker.ingress;

import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.KeySource;
import dev.headstart.broker.shard.Receipt;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.broker.shard.SmallBlock;
import dev.headstart.broker.shard.state.ProducerActivity;
import dev.headstart.core.control.Refusal;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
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

  private final ShardService shards;
  private final IngressGate gate;
  private final BatchAppender appender;
  private final BatchRefuser refuser;
  private final RecentBatches recentBatches;

  /** Listed from a large batch's admission on, because even the check of its keys is costly. */
  private final Set<String> tenantsWithLargeBatch = ConcurrentHashMap.newKeySet();

  BatchWriter(
      ShardService shards, IngressGate gate, BatchRefuser refuser, RecentBatches recentBatches) {
    this.shards = shards;
    this.gate = gate;
    this.refuser = refuser;
    this.recentBatches = recentBatches;
    appender = new BatchAppender(shards, gate);
  }

  /**
   * Completes when every message of {@code batch} is on the disks of two replicas. With {@code
   * isReported}, the detectors already know the batch through {@link DemandRoute}.
   */
  CompletableFuture<Void> saveBatch(BatchAttempt attempt, ParsedBatch batch, boolean isReported) {
    long startNs = System.nanoTime();
    return admitAndSave(attempt, batch, gate.isLargeBatch(batch), isReported)
        .thenAccept(receipt -> recordWait(attempt, receipt, startNs));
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
      var unused = shards.recordWait(attempt.id(), waitMs);
    }
  }

  /** Returns when the batch was first sent, for an attempt that arrived at {@code attemptNs}. */
  private long findArrivalNs(BatchAttempt attempt, long attemptNs) {
    long localAgeNs =
        attemptNs - recentBatches.getArrivalNs(attempt.id().producer(), attempt.id().sequence());
    return attemptNs
        - Math.max(
            localAgeNs,
            TimeUnit.MILLISECONDS.toNanos(Math.max(0, Math.min(attempt.ageMs(), MAX_AGE_MS))));
  }

  private CompletableFuture<Receipt> admitAndSave(
      BatchAttempt attempt, ParsedBatch batch, boolean isLarge, boolean isReported) {
    BatchId id = attempt.id();
    boolean isFirstAttempt = recentBatches.recordAttempt(id.producer(), id.sequence());
    if (batch.getMessageCount() == 0
        || shards
            .findLatestBatchLocally(id.producer())
            .filter(latest -> latest.sequence() >= id.sequence())
            .isPresent()) {
      return appender.registerAndAppend(attempt, batch, compressBlocks(attempt, batch), isLarge);
    }
    if (isFirstAttempt && !isReported) {
      gate.sampleBatch(batch);
    }
    if (shards.isDiskFull()) {
      return refuseBatch(attempt, batch, isLarge, DISK_REFUSAL);
    }
    return isLarge ? admitLargeBatch(attempt, batch) : admitOrdinaryBatch(attempt, batch);
  }

  private CompletableFuture<Receipt> admitOrdinaryBatch(BatchAttempt attempt, ParsedBatch batch) {
    int messageCount = batch.getMessageCount();
    return gate.admitBatch(batch)
        .thenCompose(
            refusal ->
                refusal.isPresent()
                    ? refuseBatch(attempt, batch, false, refusal.get())
                    : CompletableFuture.completedFuture(batch)
                        .thenCompose(admitted -> saveAdmittedBatch(attempt, admitted, false))
                        .whenComplete((receipt, failure) -> gate.finishBatch(messageCount)));
  }

  /** The gate is asked last, because it charges the tenant for a batch that it admits. */
  private CompletableFuture<Receipt> admitLargeBatch(BatchAttempt attempt, ParsedBatch batch) {
    String tenant = gate.findMainTenant(batch);
    if (appender.isSavingLargeBatch(tenant) || !tenantsWithLargeBatch.add(tenant)) {
      return refuseBatch(attempt, batch, true, BatchRefuser.SECOND_LARGE_BATCH_REFUSAL);
    }
    return CompletableFuture.completedFuture(batch)
        .thenApply(gate::admitLargeBatch)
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
    List<SmallBlock> smallBlocks =
        isLarge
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
        .checkLimits(new KeySource(attempt.id().producer(), batch.getClient()), blocks)
        .thenCompose(
            limit ->
                limit.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : refuser.refuseKeys(attempt, batch, limit.get()))
        .thenCompose(
            unused ->
                isLarge
                    ? appender.registerAndAppend(attempt, batch, blocks, true)
                    : smallBlocks.isEmpty()
                        ? appender.saveWithHomeBlock(attempt, batch, blocks)
                        : appender.saveCombined(attempt, batch, smallBlocks));
  }
}
