package dev.headstart.broker.shard.leader;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.headstart.broker.rpc.ClusterTimeSource;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.KeySource;
import dev.headstart.broker.shard.MessageKey;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.ShardStatistics;
import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.broker.shard.StateLimit;
import dev.headstart.broker.shard.StateUsage;
import dev.headstart.broker.shard.scoring.ShardScorer;
import dev.headstart.broker.shard.state.LogEntry;
import dev.headstart.broker.shard.state.ProducerTable;
import dev.headstart.broker.shard.state.SeriesSettings;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.broker.shard.state.ShardState;
import dev.headstart.core.config.StorageConfig;
import dev.headstart.core.history.LateCommit;
import dev.headstart.core.version.VersionRange;
import dev.headstart.replication.ReplicatedGroup;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;

/** The work of a shard's leader during one term. Thread-safe; no method blocks. */
public final class ShardLeader implements AutoCloseable {
  /** A shorter wait before the log is not measured. */
  private static final long MIN_STORED_WAIT_MS = 10;

  private final ReplicatedGroup group;
  private final ShardState state;
  private final StorageConfig config;
  private final LongSupplier clockMs;
  private final ClusterTimeSource clusterTimeMs;
  private final IntSupplier entryVersion;
  private final LatencyTracker latency;
  private final KeyReservations reservations;
  private final EntryBatcher batcher;
  private final ShardScorer scorer;
  private final RetryCoalescer registrations;
  private final RetryCoalescer appends;
  private final RetryCoalescer registeredAppends;

  /**
   * Starts leading. Must be called on the apply thread.
   *
   * @param lastApplyNs the {@link System#nanoTime} at which this replica applied its last entry,
   *     which is no earlier than the time at which that entry was stamped
   */
  public ShardLeader(
      ReplicatedGroup group,
      ShardState state,
      StorageConfig config,
      SeriesSettings series,
      ShardScorer scorer,
      ScoreEntrySizer sizer,
      LatencyTracker latency,
      LongSupplier oldestCommitAgeMs,
      ClusterTimeSource clusterTimeMs,
      IntSupplier clusterVersion,
      long lastApplyNs,
      Supplier<List<Long>> uncommittedLossIds) {
    this.group = group;
    this.state = state;
    this.config = config;
    this.clusterTimeMs = clusterTimeMs;
    this.latency = latency;
    // The previous leader may have heard of a finalization before this broker.
    entryVersion = () -> Math.max(state.getClusterVersion(), clusterVersion.getAsInt());
    long lastClockMs = state.getClockMs();
    clockMs = () -> lastClockMs + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastApplyNs);
    reservations = new KeyReservations(state.getKeys(), config);
    Supplier<CompletableFuture<?>> readBarrier =
        () -> group.awaitReadBarrier(config.operationTimeout());
    ProducerTable registered = state.getProducers().getRegisteredBatches();
    ProducerTable appended = state.getProducers().getAppendedBatches();
    registrations = new RetryCoalescer(registered::findRetryResult, readBarrier);
    appends = new RetryCoalescer(appended::findRetryResult, readBarrier);
    registeredAppends =
        new RetryCoalescer(
            batch ->
                appended
                    .findRetryResult(batch)
                    .flatMap(unused -> registered.findRetryResult(batch)),
            readBarrier);
    batcher =
        new EntryBatcher(
            group.getId(),
            entry ->
                group.appendOnCallerThread(
                    entry.withClusterVersion(entryVersion.getAsInt()).encode(),
                    config.operationTimeout()),
            new EntryPacer(config.entryInterval(), System.nanoTime()),
            sizer,
            new LeaderClock(
                clockMs,
                lastClockMs,
                state.getOutageMs(),
                state.getProducerClockMs(),
                oldestCommitAgeMs,
                state.getTimeMs(),
                clusterTimeMs,
                LogEntry.Settings.from(config, series)),
            state::getScoredCount,
            latency.getStages(),
            uncommittedLossIds);
    latency.getStages().addSave(state.getAdmittedCount(), 0);
    this.scorer = scorer;
    scorer.startLeading(
        group.getTerm(),
        this::addScores,
        record ->
            latency.addAdmission(
                record.getEndOffset(),
                (int) (record.getEndOffset() - record.getFirstOffset()),
                record.getClockMs(),
                record.getTimeMs()));
  }

  /** Returns the command's result after its commit. After a failure the outcome is unknown. */
  public CompletableFuture<Registration> submit(ShardCommand proposal) {
    // The sender has heard of a finalization before this broker, and retries.
    int version = entryVersion.getAsInt();
    if (version < VersionRange.getSupported().max()
        && version < CommandVersions.getRequiredVersion(proposal)) {
      return failedFuture(
          new ShardUnavailableException(group.getId() + " still has cluster version " + version));
    }
    ShardCommand command =
        proposal instanceof ShardCommand.DelayedAppend delayed ? delayed.append() : proposal;
    if (command instanceof ShardCommand.Register register) {
      return addRefusal(
          register.attempt().id(),
          registrations.proposeOnce(register.attempt().id(), () -> batcher.submit(proposal)));
    } else if (command instanceof ShardCommand.Append append) {
      return appends.proposeOnce(append.batch(), () -> batcher.submit(proposal));
    } else if (command instanceof ShardCommand.RegisterAndAppend both) {
      return addRefusal(
          both.attempt().id(),
          registeredAppends.proposeOnce(both.attempt().id(), () -> batcher.submit(proposal)));
    } else if (command instanceof ShardCommand.Refuse refusal) {
      return addRefusal(refusal.attempt().id(), batcher.submit(proposal));
    }
    return batcher.submit(proposal);
  }

  /** Completes the receipt here, because the result of a coalesced retry comes from no entry. */
  private CompletableFuture<Registration> addRefusal(
      BatchId batch, CompletableFuture<Registration> result) {
    return result.thenApply(
        registration ->
            registration.withReceipt(
                registration.receipt().withRefusal(state.getActivity().findRefusalMs(batch))));
  }

  private void addScores(long firstOffset, float[] scores, String[] models, int scoringMs) {
    latency.getStages().addScores(firstOffset, scores, scoringMs, clusterTimeMs.getAsLong());
    batcher.addScores(firstOffset, scores, models);
  }

  /**
   * Like {@link #submit}, for messages that have waited since the Unix time {@code arrivalTimeMs}.
   */
  public CompletableFuture<Registration> submitAppend(ShardCommand command, long arrivalTimeMs) {
    return submit(
        clusterTimeMs.getAsLong() - arrivalTimeMs < MIN_STORED_WAIT_MS
            ? command
            : new ShardCommand.DelayedAppend(arrivalTimeMs, command));
  }

  public Optional<StateLimit> reserveKeys(KeySource source, long requestId, List<MessageKey> keys) {
    return reservations.reserveKeys(
        source, requestId, keys, clockMs.getAsLong(), state.getOldestUnscoredClockMs());
  }

  public void cancelReservations(long requestId, List<MessageKey> keys) {
    reservations.cancelReservations(requestId, keys);
  }

  /** Must be called after each applied entry. */
  public void onEntryApplied() {
    latency.getStages().addSave(state.getAdmittedCount(), clusterTimeMs.getAsLong());
    latency.recordScored(state.getScoredCount(), clockMs.getAsLong(), clusterTimeMs.getAsLong());
    List<LateCommit> late =
        state.findLateCommits(clusterTimeMs.getAsLong(), latency.getDeadlineMs());
    if (!late.isEmpty()) {
      // A failure means that the shard is unavailable, or that a newer leader has committed first.
      var unused = batcher.submit(new ShardCommand.AddLateCommits(late));
    }
  }

  public ShardStatistics getStatistics(int brokerId) {
    long nowMs = clockMs.getAsLong();
    Histogram latencies = latency.getRecentLatencies(nowMs);
    long scoredCount = state.getScoredCount(); // Read first, so that the backlog is never negative.
    return new ShardStatistics(
        group.getId().index(),
        brokerId,
        0,
        nowMs - state.getClockMs(),
        state.getAdmittedCount(),
        scoredCount,
        Math.max(0, nowMs - state.getOldestUnscoredClockMs()),
        latency.getLateCount(),
        latencies.getValueAtPercentile(99),
        state.getRetentionOverride(),
        List.of(
            new StateUsage(
                StateUsage.PRODUCER_LIMIT,
                state.getProducers().getActiveProducerCount(),
                config.maxProducersPerShard()),
            new StateUsage(
                StateUsage.IDEMPOTENCY_LIMIT,
                state.getProducers().getRequests().getLargestKeyCount(),
                config.maxIdempotencyKeysPerShard()),
            new StateUsage(
                StateUsage.KEY_LIMIT, state.getKeys().getKeyCount(), config.maxKeysPerShard()),
            new StateUsage(
                StateUsage.MATCH_LIMIT,
                state.getKeys().getMatchCount(),
                config.maxMatchesPerShard()),
            new StateUsage(
                StateUsage.PARKED_LIMIT,
                state.getParkedList().getSize(),
                config.maxParkedPerShard())));
  }

  @Override
  public void close() {
    scorer.stopLeading();
    batcher.close();
  }
}
