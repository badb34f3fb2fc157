package dev.headstart.broker.shard.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.headstart.broker.dispatch.Dispatcher;
import dev.headstart.broker.rpc.ClusterTimeSource;
import dev.headstart.broker.shard.LossSource;
import dev.headstart.broker.shard.OffsetGap;
import dev.headstart.broker.shard.OffsetRange;
import dev.headstart.broker.shard.OffsetTimeline;
import dev.headstart.broker.shard.ReadRequest;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.broker.shard.leader.LatencyMeters;
import dev.headstart.broker.shard.leader.LatencyTracker;
import dev.headstart.broker.shard.leader.ScoreEntrySizer;
import dev.headstart.broker.shard.leader.ShardLeader;
import dev.headstart.broker.shard.scoring.ParkedRetrier;
import dev.headstart.broker.shard.scoring.ShardPeers;
import dev.headstart.broker.shard.scoring.ShardScorer;
import dev.headstart.broker.shard.state.BatchCodec;
import dev.headstart.broker.shard.state.FileRepairer;
import dev.headstart.broker.shard.state.LogEntry;
import dev.headstart.broker.shard.state.SeriesSettings;
import dev.headstart.broker.shard.state.ShardState;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.config.StorageConfig;
import dev.headstart.core.record.StoredRecords;
import dev.headstart.replication.ReplicatedGroup;
import dev.headstart.replication.ReplicatedStateMachine;
import dev.headstart.replication.StateSnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One open replica of a shard: its {@link ShardState}, and the threads that write, read and lead
 * it. The getters are thread-safe.
 */
public final class ShardReplica implements ReplicatedStateMachine {
  private final ReplicatedGroup group;
  private final Dependencies dependencies;
  private final FileRepairer repairer;
  private final ShardState state;
  private final SegmentMaintainer maintainer;
  private final ReplicaReader reader;
  private final SeriesReader seriesReader;
  private final ShardScorer scorer;
  private final ScoreEntrySizer sizer = new ScoreEntrySizer();
  private long lastApplyNs = System.nanoTime();
  private volatile @Nullable ShardLeader leader;
  private volatile @Nullable ParkedRetrier retrier;
  private volatile boolean isClosed;

  /** What all replicas of one broker share. {@code cacheBytes} is the share of each. */
  record Dependencies(
      StorageConfig config,
      SeriesSettings series,
      long cacheBytes,
      Dispatcher dispatcher,
      ShardPeers peers,
      ReadExecutors executors,
      LatencyMeters latencyMeters,
      LongSupplier oldestCommitAgeMs,
      ClusterTimeSource clusterTimeMs,
      IntSupplier clusterVersion,
      LossSource losses) {}

  ShardReplica(
      ReplicatedGroup group,
      Path directory,
      Optional<StateSnapshot> snapshot,
      Dependencies dependencies) {
    this.group = group;
    this.dependencies = dependencies;
    repairer = new FileRepairer(this::repairFile);
    state = new ShardState(directory, dependencies.cacheBytes(), repairer, snapshot);
    maintainer = new SegmentMaintainer(group.getId(), state.getLogs(), repairer);
    reader = new ReplicaReader(state, repairer, dependencies.executors());
    seriesReader =
        new SeriesReader(state, repairer, dependencies.executors(), this::getCommittedOffsets);
    scorer =
        new ShardScorer(
            group.getId(), state, dependencies.peers(), dependencies.config(), repairer);
  }

  @Override
  public byte[] apply(long term, long index, ByteBuffer entry) throws IOException {
    maintainer.awaitCacheSpace();
    lastApplyNs = System.nanoTime();
    long previousScoredCount = state.getScoredCount();
    List<Registration> results = state.apply(LogEntry.decode(entry));
    scorer.onEntryApplied();
    findLeader().ifPresent(ShardLeader::onEntryApplied);
    seriesReader.onEntryApplied();
    if (state.getScoredCount() > previousScoredCount) {
      reader.wakeWaiters();
      sizer.recordEntry(
          state.getScoredCount() - previousScoredCount, System.nanoTime() - lastApplyNs);
    }
    BinaryWriter writer = new BinaryWriter(results.size() * (Byte.BYTES + Long.BYTES));
    results.forEach(result -> BatchCodec.writeRegistration(result, writer));
    return writer.toByteArray();
  }

  @Override
  public CompletableFuture<StateSnapshot> takeSnapshot() {
    return maintainer.supplyAfterWrite(state.captureSnapshot());
  }

  @Override
  public void onLeadershipGained(long term) {
    ShardLeader newLeader =
        new ShardLeader(
            group,
            state,
            dependencies.config(),
            dependencies.series(),
            scorer,
            sizer,
            new LatencyTracker(dependencies.latencyMeters(), state::getArrivalTimeMs),
            dependencies.oldestCommitAgeMs(),
            dependencies.clusterTimeMs(),
            dependencies.clusterVersion(),
            lastApplyNs,
            this::listUncommittedLossIds);
    leader = newLeader;
    retrier =
        new ParkedRetrier(
            group.getId(),
            state,
            dependencies.dispatcher(),
            dependencies.peers().localHolder().getLanes(),
            repairer,
            newLeader::submit);
  }

  @Override
  public void onLeadershipLost() {
    Optional<ShardLeader> formerLeader = findLeader();
    leader = null;
    Optional.ofNullable(retrier).ifPresent(ParkedRetrier::close);
    formerLeader.ifPresent(ShardLeader::close);
  }

  @Override
  public void close() {
    isClosed = true;
    Optional.ofNullable(retrier).ifPresent(ParkedRetrier::close);
    scorer.close();
    maintainer.close();
  }

  /** Returns the leader's role if this replica has it. */
  public Optional<ShardLeader> findLeader() {
    return Optional.ofNullable(leader);
  }

  public ShardState getState() {
    return state;
  }

  public SeriesReader getSeriesReader() {
    return seriesReader;
  }

  public ReplicaReader getReader() {
    return reader;
  }

  /**
   * Reads on the leader. An empty result tells consumers that they are current, so a leader that is
   * cut off from its followers must not return one.
   */
  public CompletableFuture<StoredRecords> readAsLeader(ReadRequest request) {
    return reader
        .read(request)
        .thenCompose(
            records ->
                records.isEmpty()
                    ? group.awaitMajorityContact().thenApply(ignored -> records)
                    : completedFuture(records));
  }

  /** Returns the offsets after every entry that was committed before this call. */
  public CompletableFuture<OffsetRange> getCommittedOffsets() {
    return group
        .awaitReadBarrier(dependencies.config().operationTimeout())
        .thenApply(ignored -> state.getOffsets());
  }

  /** Returns the losses whose gaps are not applied. Until they are, the leader answers nothing. */
  public List<Long> listUncommittedLossIds() {
    List<Long> lossIds = dependencies.losses().listLossIds(group.getId().index());
    return lossIds.isEmpty()
        ? lossIds
        : lossIds.stream().filter(lossId -> !state.getTimeline().hasLoss(lossId)).toList();
  }

  /** See {@link dev.headstart.broker.shard.ShardService#findMatchGaps}. */
  public List<OffsetGap> findMatchGaps(String match) {
    List<OffsetGap> indexes = state.findMatchGaps(match);
    OffsetTimeline timeline = state.getTimeline();
    return indexes.stream()
        .map(
            gap ->
                new OffsetGap(
                    timeline.toOffset(gap.firstOffset()),
                    timeline.toOffset(gap.endOffset() - 1) + 1))
        .toList();
  }

  public CompletableFuture<Boolean> mayBeRegistered(String producer, long sequence, long ageMs) {
    return getCommittedOffsets()
        .thenCompose(
            ignored ->
                state
                    .getProducers()
                    .mayBeRegistered(
                        producer, sequence, ageMs, dependencies.executors().getDiskExecutor()));
  }

  boolean isOpen() {
    return !isClosed;
  }

  /** A read can outlive its replica. The files then belong to the next one, and are not damaged. */
  private CompletableFuture<Void> repairFile(String fileName) {
    if (isClosed) {
      return failedFuture(new ShardUnavailableException(group.getId() + " is closed"));
    }
    return group.repairFile(fileName);
  }
}
