package dev.headstart.broker.ingress;

import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.KeySource;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.broker.shard.StateLimit;
import dev.headstart.broker.shard.StateUsage;
import dev.headstart.core.control.Refusal;
import dev.headstart.core.message.ShardHash;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Takes a parsed batch through sampling, admission, registration and the shard appends.
 * Thread-safe.
 *
 * <p>A registered batch may be partly saved, so its retry is never refused. The local replica's
 * record of the producer may be stale, so the leader is asked before every refusal; an admitted
 * batch does not pay for that round trip. An empty batch cancels a sequence, and is never refused.
 */
final class BatchWriter {
  private static final Refusal DISK_REFUSAL = new Refusal(Refusal.Reason.DISK, 5000);

  private static final Refusal SECOND_LARGE_BATCH_REFUSAL =
      new Refusal(Refusal.Reason.CAPACITY, 1000);

  private final ShardService shards;
  private final PacedAppender pacedAppender;
  private final IngressGate gate;
  private final RefusalCounter refusals;
  private final RecentBatches recentBatches = new RecentBatches();

  /** Set from a large batch's admission on, because even the check of its keys is costly. */
  private final AtomicBoolean hasAdmittedLargeBatch = new AtomicBoolean();

  BatchWriter(ShardService shards, IngressGate gate, MeterRegistry meters) {
    this.shards = shards;
    this.gate = gate;
    pacedAppender = new PacedAppender(shards, gate, System::nanoTime);
    refusals = new RefusalCounter(gate, meters);
  }

  /**
   * Answers a batch whose body the broker could not hold: with {@code refusal}, or with 503 if its
   * sequence is registered, or if {@code isLateRetry} and that registration may have expired.
   */
  CompletableFuture<ApiResponse> refuseUnreadBatch(
      String producer,
      long sequence,
      Map<String, Double> countsByMatch,
      long ageMs,
      boolean isLateRetry,
      ApiResponse refusal) {
    gate.recordRetry(
        producer,
        sequence,
        countsByMatch.entrySet().stream()
            .collect(
                Collectors.toMap(Map.Entry::getKey, count -> (int) Math.ceil(count.getValue()))),
        ageMs);
    return shards
        .findLatestBatch(producer)
        .thenCompose(
            latest -> {
              if (isLateRetry || isSequenceUsed(sequence, latest)) {
                return CompletableFuture.completedFuture(
                    ApiResponse.ofUnavailable(
                        "sequence "
                            + sequence
                            + " may be saved, but this broker has reached limits.max_in_flight_size; retry"));
              }
              if (recentBatches.recordAttempt(producer, sequence)) {
                countsByMatch.forEach(gate::sampleCount);
              }
              return refusals
                  .countRefusal(producer, sequence, Refusal.Reason.CAPACITY, countsByMatch)
                  .thenApply(unused -> refusal);
            });
  }

  /**
   * Completes when every message of {@code batch} is on the disks of two replicas. With {@code
   * isReported}, the detectors already know the batch through {@link DemandRoute}. {@code ageMs} is
   * the time since the first attempt, by the producer's account.
   */
  CompletableFuture<Void> saveBatch(BatchId id, ParsedBatch batch, boolean isReported, long ageMs) {
    return saveAttempt(id, batch, isReported, ageMs, /* mayBeSaved= */ false);
  }

  /**
   * Like {@link #saveBatch}, for an {@code ageMs} after which shards may forget a producer. The
   * home shard forgets first, and the batch may then be saved although it is not registered.
   */
  CompletableFuture<Void> saveLateRetry(
      BatchId id, ParsedBatch batch, boolean isReported, long ageMs) {
    List<Integer> blockShards = batch.compressBlocks().stream().map(ShardBlock::shard).toList();
    return shards
        .hasAppended(id, blockShards)
        .thenComposeAsync(
            mayBeSaved ->
                requireDeduplication(id.producer(), ageMs, blockShards)
                    .thenComposeAsync(
                        unused -> saveAttempt(id, batch, isReported, ageMs, mayBeSaved)));
  }

  private CompletableFuture<Void> saveAttempt(
      BatchId id, ParsedBatch batch, boolean isReported, long ageMs, boolean mayBeSaved) {
    gate.recordRetry(
        id.producer(),
        id.sequence(),
        batch.getMessageCountsByMatch(),
        Math.max(ageMs, measureWaitMs(id)));
    boolean isLarge = gate.isLargeBatch(batch);
    return admitAndSave(id, batch, isLarge, isReported, mayBeSaved)
        .thenRun(() -> countSave(id, batch, isLarge));
  }

  /** Fails with 410 unless every shard can deduplicate a retry of an attempt {@code ageMs} ago. */
  private CompletableFuture<Void> requireDeduplication(
      String producer, long ageMs, List<Integer> blockShards) {
    return shards
        .mayHaveForgotten(producer, ageMs, blockShards)
        .thenAccept(
            isForgotten -> {
              if (isForgotten) {
                throw new ApiException(
                    410,
                    "the outcome of this batch is unknown: a shard has no record of its producer, and has expired records younger than age_ms");
              }
            });
  }

  private void countSave(BatchId id, ParsedBatch batch, boolean isLarge) {
    // A producer that has sent a later batch got its acknowledgement from another broker.
    boolean isSuperseded =
        shards
            .findLatestBatchLocally(id.producer())
            .filter(latest -> latest.sequence() > id.sequence())
            .isPresent();
    if (recentBatches.recordSave(id.producer(), id.sequence())) {
      gate.recordSave(
          id, batch.getMessageCountsByMatch(), isSuperseded || isLarge ? 0 : measureWaitMs(id));
    }
  }

  private long measureWaitMs(BatchId id) {
    long arrivalNs = recentBatches.getArrivalNs(id.producer(), id.sequence());
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - arrivalNs);
  }

  private CompletableFuture<Void> admitAndSave(
      BatchId id, ParsedBatch batch, boolean isLarge, boolean isReported, boolean mayBeSaved) {
    boolean isFirstAttempt = recentBatches.recordAttempt(id.producer(), id.sequence());
    if (mayBeSaved
        || batch.getMessageCount() == 0
        || isSequenceUsed(id.sequence(), shards.findLatestBatchLocally(id.producer()))) {
      return registerAndAppend(id, batch, compressBlocks(id, batch), isLarge);
    }
    if (isFirstAttempt && !isReported) {
      gate.sampleBatch(batch);
    }
    long delayMs = isLarge ? 0 : gate.getAdmissionDelayMs(batch);
    return delayMs == 0
        ? saveUnlessRefused(id, batch, isLarge)
        : CompletableFuture.completedFuture(batch)
            .thenComposeAsync(
                delayed -> saveUnlessRefused(id, delayed, false),
                CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS));
  }

  private CompletableFuture<Void> saveUnlessRefused(
      BatchId id, ParsedBatch batch, boolean isLarge) {
    Optional<Refusal> refusal = admitBatch(batch, isLarge);
    if (refusal.isEmpty()) {
      return !isLarge
          ? saveAdmittedBatch(id, batch, false)
          : CompletableFuture.completedFuture(batch)
              .thenCompose(large -> saveAdmittedBatch(id, large, true))
              .whenComplete((result, failure) -> hasAdmittedLargeBatch.set(false));
    }
    return refuseUnlessRegistered(id, () -> countRefusal(id, batch, refusal.get()))
        .thenCompose(unused -> registerAndAppend(id, batch, compressBlocks(id, batch), isLarge));
  }

  private List<ShardBlock> compressBlocks(BatchId id, ParsedBatch batch) {
    long arrivalNs = recentBatches.getArrivalNs(id.producer(), id.sequence());
    return batch.compressBlocks().stream().map(block -> block.withArrival(arrivalNs)).toList();
  }

  /** Takes a batch through sampling and admission only, as a shadow cluster does. */
  void observeBatch(BatchId id, ParsedBatch batch, boolean isReported) {
    if (recentBatches.recordAttempt(id.producer(), id.sequence())) {
      if (!isReported) {
        gate.sampleBatch(batch);
      }
      Map<String, Integer> counts = batch.getMessageCountsByMatch();
      boolean isLarge = gate.isLargeBatch(batch);
      Optional<Refusal> refusal = isLarge ? gate.admitLargeBatch(batch) : gate.admitBatch(batch);
      if (refusal.isEmpty()
          && isLarge
          && !pacedAppender.observeParts(
              counts, (part, waitMs) -> gate.recordPart(id, part, waitMs))) {
        refusal = Optional.of(SECOND_LARGE_BATCH_REFUSAL);
      }
      if (refusal.isPresent() || !isLarge) {
        gate.recordObservation(counts);
      }
      if (refusal.isPresent()) {
        var unused =
            refusals.countRefusal(id.producer(), id.sequence(), refusal.get().reason(), counts);
      }
    }
  }

  /** Counts a batch whose body a shadow cluster could not hold as refused. */
  void observeUnreadBatch(String producer, long sequence, Map<String, Double> countsByMatch) {
    if (recentBatches.recordAttempt(producer, sequence)) {
      countsByMatch.forEach(gate::sampleCount);
      gate.recordObservation(countsByMatch);
      var unused =
          refusals.countRefusal(producer, sequence, Refusal.Reason.CAPACITY, countsByMatch);
    }
  }

  private Optional<Refusal> admitBatch(ParsedBatch batch, boolean isLarge) {
    if (shards.isDiskFull()) {
      return Optional.of(DISK_REFUSAL);
    }
    if (!isLarge) {
      return gate.admitBatch(batch);
    }
    return gate.admitLargeBatch(batch)
        .or(
            () ->
                pacedAppender.isIdle() && hasAdmittedLargeBatch.compareAndSet(false, true)
                    ? Optional.empty()
                    : Optional.of(SECOND_LARGE_BATCH_REFUSAL));
  }

  private CompletableFuture<Void> saveAdmittedBatch(
      BatchId id, ParsedBatch batch, boolean isLarge) {
    List<ShardBlock> blocks = compressBlocks(id, batch);
    return shards
        .checkLimits(new KeySource(id.producer(), batch.getClient()), blocks)
        .thenCompose(
            limit ->
                limit.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : CompletableFuture.supplyAsync(() -> createKeyLimitError(limit.get(), batch))
                        .thenCompose(
                            error ->
                                refuseUnlessRegistered(
                                    id, () -> CompletableFuture.completedFuture(error))))
        .thenCompose(
            unused ->
                isLarge
                    ? registerAndAppend(id, batch, blocks, true)
                    : saveWithHomeBlock(id, blocks));
  }

  /**
   * Saves the home shard's block in the registration's commit. Only an admitted batch may: a
   * conflicting one bypasses admission, and would put its bytes into the log.
   */
  private CompletableFuture<Void> saveWithHomeBlock(BatchId id, List<ShardBlock> blocks) {
    int homeShard = ShardHash.getHomeShard(id.producer(), shards.getShardCount());
    return appendAfter(
        blocks.stream()
            .filter(block -> block.shard() == homeShard)
            .findAny()
            .map(block -> shards.registerAndAppend(id, block))
            .orElseGet(() -> shards.register(id)),
        id,
        blocks.stream().filter(block -> block.shard() != homeShard).toList());
  }

  private CompletableFuture<Void> refuseUnlessRegistered(
      BatchId id, Supplier<CompletableFuture<ApiException>> error) {
    return shards
        .findLatestBatch(id.producer())
        .thenCompose(
            latest ->
                isSequenceUsed(id.sequence(), latest)
                    ? CompletableFuture.completedFuture(null)
                    : error.get().thenCompose(CompletableFuture::<Void>failedFuture));
  }

  private CompletableFuture<Void> registerAndAppend(
      BatchId id, ParsedBatch batch, List<ShardBlock> blocks, boolean isLarge) {
    return isLarge
        ? pacedAppender.appendBlocks(
            id,
            blocks,
            (shard, firstIndex, endIndex, waitMs) ->
                gate.recordPart(
                    id, batch.countMessagesByMatch(shard, firstIndex, endIndex), waitMs))
        : appendAfter(shards.register(id), id, blocks);
  }

  private CompletableFuture<Void> appendAfter(
      CompletableFuture<Registration> registration, BatchId id, List<ShardBlock> blocks) {
    CompletableFuture<Void> save =
        registration
            .thenAccept(result -> requireAccepted(id, result))
            .thenCompose(
                unused ->
                    CompletableFuture.allOf(
                        blocks.stream()
                            .map(block -> shards.append(id, block))
                            .toArray(CompletableFuture<?>[]::new)));
    gate.observeSave(save);
    return save;
  }

  private CompletableFuture<ApiException> countRefusal(
      BatchId id, ParsedBatch batch, Refusal refusal) {
    String detail =
        switch (refusal.reason()) {
          case CEILING -> "the offered rate is above the cluster's ceiling";
          case CAPACITY -> "the workers could not score this batch within the deadline";
          case DISK -> "a broker has less free disk space than storage.min_free_disk";
        };
    return refusals
        .countRefusal(
            id.producer(), id.sequence(), refusal.reason(), batch.getMessageCountsByMatch())
        .thenApply(unused -> ApiException.ofRefusal(refusal, detail));
  }

  private static boolean isSequenceUsed(long sequence, Optional<BatchId> latest) {
    return latest.isPresent() && latest.get().sequence() >= sequence;
  }

  static void requireAccepted(BatchId id, Registration registration) {
    if (registration.outcome() == Registration.Outcome.PRODUCER_LIMIT) {
      throw createLimitError(StateUsage.PRODUCER_LIMIT, "; reuse a producer id", List.of());
    }
    if (!registration.isAccepted()) {
      long latest = registration.latestSequence();
      String detail =
          "sequence "
              + id.sequence()
              + (id.sequence() < latest
                  ? " is below the producer's latest"
                  : " was used with another body")
              + "; a new batch needs a sequence above "
              + latest;
      throw new ApiException(
          detail, ApiResponse.ofProblem(409, detail, Map.of("latest_sequence", latest)));
    }
  }

  private static ApiException createKeyLimitError(StateLimit limit, ParsedBatch batch) {
    return createLimitError(
        limit.setting(),
        " of "
            + limit.value()
            + ", whose last fifth is kept for matches with few players and producers with few matches",
        batch.findLineNumbers(limit.excessKeys()));
  }

  private static ApiException createLimitError(
      String setting, String explanation, List<Integer> lineNumbers) {
    String detail = "the batch would exceed " + setting + explanation;
    return new ApiException(
        detail, ApiResponse.ofProblem(413, detail, Map.of("limit", setting, "lines", lineNumbers)));
  }
}
