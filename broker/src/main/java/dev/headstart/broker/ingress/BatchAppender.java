package dev.headstart.broker.ingress;

import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.ProducerEvictedException;
import dev.headstart.broker.shard.Receipt;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.broker.shard.SmallBlock;
import dev.headstart.core.message.KeyRules;
import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.message.ShardHash;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Registers a batch on its producer's home shard, and then appends its blocks. Thread-safe. */
final class BatchAppender {
  /** A first attempt is younger, and clients retry later. */
  private static final long MAX_COMBINED_AGE_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final MessageBlockWriter NO_MESSAGES = new MessageBlockWriter(0);

  private final ShardService shards;
  private final BatchLimiter limiter;
  private final IngressRecorder recorder;
  private final PacedAppender pacedAppender;

  BatchAppender(ShardService shards, IngressGate gate) {
    this.shards = shards;
    limiter = gate.limiter();
    recorder = gate.recorder();
    pacedAppender = new PacedAppender(shards, limiter, System::nanoTime);
  }

  boolean isSavingLargeBatch(String tenant) {
    return !pacedAppender.isIdle(tenant);
  }

  /**
   * Saves the home shard's block in the registration's commit. Only an admitted batch may: a
   * conflicting one bypasses admission, and would put its bytes into the log.
   */
  CompletableFuture<Receipt> saveWithHomeBlock(
      BatchAttempt attempt, ParsedBatch batch, List<ShardBlock> blocks) {
    int homeShard = ShardHash.getHomeShard(attempt.id().producer(), shards.getShardCount());
    return appendAfter(
        blocks.stream()
            .filter(block -> block.shard() == homeShard)
            .findAny()
            .map(block -> shards.registerAndAppend(attempt, block))
            .orElseGet(() -> shards.register(attempt)),
        attempt,
        batch,
        receipt ->
            appendBlocks(
                attempt,
                batch,
                receipt,
                blocks.stream().filter(block -> block.shard() != homeShard).toList(),
                false),
        /* isLarge= */ false);
  }

  /**
   * Returns the blocks for {@link #saveCombined}, or none if the batch must go alone. A retry must,
   * because it may be saved or counted as refused, and its command would then apply no batch.
   */
  static List<SmallBlock> listCombinableBlocks(
      BatchAttempt attempt, ParsedBatch batch, long arrivalNs, long attemptNs) {
    return attempt.summary().refusedMs() != 0 || attemptNs - arrivalNs > MAX_COMBINED_AGE_NS
        ? List.of()
        : batch.listSmallBlocks(arrivalNs, attemptNs);
  }

  /** Like {@link #saveWithHomeBlock}, in commands that other small batches share. */
  CompletableFuture<Receipt> saveCombined(
      BatchAttempt attempt, ParsedBatch batch, List<SmallBlock> blocks) {
    int homeShard = ShardHash.getHomeShard(attempt.id().producer(), shards.getShardCount());
    SmallBlock homeBlock =
        new SmallBlock(
            homeShard, NO_MESSAGES, blocks.get(0).arrivalNs(), blocks.get(0).attemptNs());
    List<SmallBlock> otherBlocks = new ArrayList<>();
    for (SmallBlock block : blocks) {
      if (block.shard() == homeShard) {
        homeBlock = block;
      } else {
        otherBlocks.add(block);
      }
    }
    return appendAfter(
        shards.registerCombined(attempt, homeBlock),
        attempt,
        batch,
        receipt -> {
          CompletableFuture<?>[] appends = new CompletableFuture<?>[otherBlocks.size()];
          Arrays.setAll(
              appends,
              index ->
                  receipt.refusedMs() == 0
                      ? shards.appendCombined(attempt.id(), receipt, otherBlocks.get(index))
                      : shards.append(
                          attempt.id(), receipt, otherBlocks.get(index).compressBlock()));
          return CompletableFuture.allOf(appends);
        },
        /* isLarge= */ false);
  }

  CompletableFuture<Receipt> registerAndAppend(
      BatchAttempt attempt, ParsedBatch batch, List<ShardBlock> blocks, boolean isLarge) {
    CompletableFuture<Registration> registration = shards.register(attempt);
    return appendAfter(
        registration,
        attempt,
        batch,
        receipt ->
            !isLarge && registration.join().outcome() == Registration.Outcome.RETRY
                ? CompletableFuture.allOf(
                    blocks.stream()
                        .map(block -> shards.appendAgain(attempt.id(), receipt, block))
                        .toArray(CompletableFuture<?>[]::new))
                : appendBlocks(attempt, batch, receipt, blocks, isLarge),
        isLarge);
  }

  /**
   * Calls {@code appender}, or appends the whole batch if it was registered with other key rules.
   */
  private CompletableFuture<Receipt> appendAfter(
      CompletableFuture<Registration> registration,
      BatchAttempt attempt,
      ParsedBatch batch,
      Function<Receipt, CompletableFuture<Void>> appender,
      boolean isLarge) {
    CompletableFuture<Void> save =
        registration.thenCompose(
            result -> {
              IngressErrors.requireAccepted(attempt.id(), result);
              Receipt receipt = result.receipt();
              if (receipt.refusedMs() != 0 && result.outcome() == Registration.Outcome.NEW) {
                recorder.recordReadmission(batch.getMessageCountsByMatch());
              }
              return receipt.keyRules() == attempt.keyRules()
                  ? appender.apply(receipt)
                  : CompletableFuture.supplyAsync(() -> splitAgain(batch, receipt.keyRules()))
                      .thenCompose(
                          split ->
                              appendBlocks(
                                  attempt, batch, receipt, split.compressBlocks(), isLarge));
            });
    if (!isLarge) {
      limiter.observeSave(save);
    }
    return save.thenCompose(unused -> registration)
        .thenApply(Registration::receipt)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    failure.getCause() instanceof ProducerEvictedException evicted
                        ? IngressErrors.createUnknownOutcomeError(
                            String.valueOf(evicted.getMessage()))
                        : failure));
  }

  private CompletableFuture<Void> appendBlocks(
      BatchAttempt attempt,
      ParsedBatch batch,
      Receipt receipt,
      List<ShardBlock> blocks,
      boolean isLarge) {
    BatchId id = attempt.id();
    return isLarge
        ? pacedAppender.appendBlocks(limiter.findMainTenant(batch), id, receipt, blocks)
        : CompletableFuture.allOf(
            blocks.stream()
                .map(block -> shards.append(id, receipt, block))
                .toArray(CompletableFuture<?>[]::new));
  }

  private static ParsedBatch splitAgain(ParsedBatch batch, KeyRules keyRules) {
    ParsedBatch split = batch.splitAgain(keyRules);
    if (keyRules == KeyRules.NORMALIZED
        && !split.hasSameSplit(batch.splitAgain(KeyRules.UNNORMALIZED))) {
      throw IngressErrors.createUnknownOutcomeError(
          "a release before 0.5 registered it, and those releases send a match or player that is not in Unicode's NFC to different shards");
    }
    return split;
  }
}
