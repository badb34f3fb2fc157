package dev.headstart.broker.shard.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.broker.BrokerContext;
import dev.headstart.broker.dispatch.Dispatcher;
import dev.headstart.broker.rpc.ClusterClock;
import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.CorrectionService;
import dev.headstart.broker.shard.HistoryStore;
import dev.headstart.broker.shard.KeySource;
import dev.headstart.broker.shard.KeySummary;
import dev.headstart.broker.shard.NamePage;
import dev.headstart.broker.shard.OffsetGap;
import dev.headstart.broker.shard.PartResult;
import dev.headstart.broker.shard.PlayerSummary;
import dev.headstart.broker.shard.PositionCheck;
import dev.headstart.broker.shard.ReadRequest;
import dev.headstart.broker.shard.Receipt;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.RequestIds;
import dev.headstart.broker.shard.RetentionOverride;
import dev.headstart.broker.shard.SeriesService;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.ShardPosition;
import dev.headstart.broker.shard.ShardReports;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.broker.shard.ShardStatistics;
import dev.headstart.broker.shard.SmallBlock;
import dev.headstart.broker.shard.StateLimit;
import dev.headstart.broker.shard.TimeLookup;
import dev.headstart.broker.shard.lane.LaneService;
import dev.headstart.broker.shard.replica.LocalReplicas;
import dev.headstart.broker.shard.scoring.ChunkScorer;
import dev.headstart.broker.shard.scoring.ShardPeers;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.Tenants;
import dev.headstart.core.control.Refusal;
import dev.headstart.core.io.ResourceStack;
import dev.headstart.core.message.ShardHash;
import dev.headstart.core.message.ZstdBlocks;
import dev.headstart.core.record.ScoredRecords;
import dev.headstart.core.record.SegmentRecord;
import dev.headstart.core.task.PauseDetector;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.Replication;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BiPredicate;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The {@link ShardService} of one broker, and the owner of its shard replicas' resources. */
public final class ShardRouter implements ShardService, AutoCloseable {

  private final ResourceStack resources = new ResourceStack();
  private final int shardCount;
  private final ClusterClock clock;
  private final SeriesRouter series;
  private final LocalReplicas replicas;
  private final Supplier<Tenants> tenants;
  private final ShardClient leaders;
  private final ShardReports reports;
  private final ReadRouter reads;
  private final KeyLimitChecker keyLimits;
  private final BlockSender sender;
  private final LaneService lanes;
  private final ChunkScorer chunkScorer;
  private final IntSupplier clusterVersion;
  private final BlockCombiners combiners;

  private ShardRouter(
      BrokerContext context, Replication replication, ShardReports reports, Dispatcher dispatcher) {
    HeadstartConfig config = context.config();
    tenants = context.tenants()::get;
    clusterVersion = context::getClusterVersion;
    shardCount = config.cluster().shards();
    clock = resources.add(ClusterClock.start(context.rpc(), System::currentTimeMillis));
    PauseDetector pauses = new PauseDetector(config.storage());
    ScheduledExecutorService ticker =
        Executors.newSingleThreadScheduledExecutor(
            new DefaultThreadFactory("pause-detector", true));
    resources.add(ticker::shutdownNow);
    pauses.startTicking(ticker);
    leaders = new ShardClient(context, replication);
    lanes =
        resources.add(
            new LaneService(context, replication, reports, new RoutedShards(leaders, shardCount)));
    chunkScorer = ChunkScorer.start(dispatcher, lanes.getChunks(), resources);
    replicas =
        resources.add(
            new LocalReplicas(
                context,
                dispatcher,
                ShardPeers.create(
                    context.rpc(),
                    replication,
                    chunkScorer,
                    config.replication().electionTimeout()),
                this::getOldestCommitAgeMs,
                clock,
                reports));

    sender = new BlockSender(lanes, leaders, clock, pauses);
    combiners = resources.add(new BlockCombiners(shardCount, sender::callAppend));
    resources.add(leaders);
    series = new SeriesRouter(leaders, clock, shardCount);
    resources.add(TagValueReconciler.start(replicas, series, shardCount));
    this.reports = reports;
    keyLimits = new KeyLimitChecker(replicas, leaders, tenants);
    reads = new ReadRouter(replicas, leaders, reports);
  }

  /** Starts this broker's shard replicas in the background. */
  public static ShardRouter start(
      BrokerContext context, Replication replication, ShardReports reports, Dispatcher dispatcher) {
    ZstdBlocks.loadLibrary();
    ShardRouter router = new ShardRouter(context, replication, reports, dispatcher);
    LeaderOperation.ALL.forEach(
        operation -> operation.registerHandler(context.rpc(), router.replicas));
    replication.register(GroupId.Kind.SHARD, router.replicas);
    replication.register(GroupId.Kind.LANE, router.lanes);
    return router;
  }

  @Override
  public int getClusterVersion() {
    return clusterVersion.getAsInt();
  }

  public ChunkScorer getChunkScorer() {
    return chunkScorer;
  }

  /** Returns the statistics of the shards that broker {@code brokerId}, this one, leads. */
  public List<ShardStatistics> measureLedShards(int brokerId) {
    return IntStream.range(0, shardCount)
        .mapToObj(replicas::findLeader)
        .flatMap(Optional::stream)
        .map(leader -> leader.getStatistics(brokerId))
        .toList();
  }

  @Override
  public HistoryStore getHistory() {
    return series;
  }

  public CorrectionService getCorrections() {
    return new CorrectionRouter(leaders, this, reports.getLanes());
  }

  /** Returns the lanes to which this broker's replica of {@code shard} may refer. */
  public List<Integer> listNeededLanes(int shard) {
    return replicas.findReplica(shard).orElseThrow().getState().getLaneFloors().listNeededLanes();
  }

  public ClusterClock getClock() {
    return clock;
  }

  /** Completes once every shard has a gap for {@code lossId}. */
  public CompletableFuture<Void> commitGap(long lossId) {
    return callAllShards(LeaderOperation.SUBMIT, new ShardCommand.CommitGap(lossId))
        .thenAccept(results -> {});
  }

  public SeriesService getSeries() {
    return series;
  }

  @Override
  public int getShardCount() {
    return shardCount;
  }

  @Override
  public Optional<BatchId> findLatestBatchLocally(String producer) {
    return replicas
        .findReplica(getHomeShard(producer))
        .flatMap(replica -> replica.getState().getProducers().findResidentBatch(producer));
  }

  @Override
  public CompletableFuture<Boolean> mayBeRegistered(String producer, long sequence, long ageMs) {
    return leaders.call(
        LeaderOperation.MAY_BE_REGISTERED,
        getHomeShard(producer),
        new LeaderOperation.SequenceQuery(producer, sequence, ageMs));
  }

  @Override
  public CompletableFuture<Optional<StateLimit>> checkLimits(
      KeySource source, List<ShardBlock> blocks) {
    return keyLimits.checkLimits(source, blocks);
  }

  @Override
  public CompletableFuture<Registration> recordRefusal(
      BatchAttempt attempt, Refusal.Reason reason, Map<String, Integer> countsByMatch) {
    return leaders.call(
        LeaderOperation.SUBMIT,
        getHomeShard(attempt.id().producer()),
        ShardCommand.Refuse.of(attempt, reason, countsByMatch, tenants.get()));
  }

  @Override
  public CompletableFuture<Void> recordWait(BatchAttempt batch, long waitMs) {
    long nowMs = clock.getTimeMs();
    return leaders
        .call(
            LeaderOperation.SUBMIT,
            getHomeShard(batch.id().producer()),
            new ShardCommand.RecordWait(
                batch.id(), nowMs - waitMs, nowMs, batch.summary().matchMask()))
        .thenAccept(result -> {});
  }

  @Override
  public CompletableFuture<Registration> register(BatchAttempt attempt) {
    return leaders.call(
        LeaderOperation.SUBMIT,
        getHomeShard(attempt.id().producer()),
        new ShardCommand.Register(attempt));
  }

  @Override
  public CompletableFuture<Registration> registerAndAppend(
      BatchAttempt attempt, ShardBlock homeBlock) {
    return sender
        .callAppend(homeBlock, new ShardCommand.RegisterAndAppend(attempt, homeBlock.chunks()))
        .thenCompose(
            result ->
                result.outcome() == Registration.Outcome.INCOMPLETE
                    ? ShardService.super.registerAndAppend(attempt, homeBlock)
                    : completedFuture(result));
  }

  @Override
  public CompletableFuture<Void> append(BatchId batch, Receipt receipt, ShardBlock block) {
    return sender
        .submitAppend(batch, block, new ShardCommand.Append(batch, block.chunks(), receipt))
        .thenCompose(result -> sender.appendRemainder(batch, receipt, block, result.savedCount()));
  }

  @Override
  public CompletableFuture<Registration> registerCombined(BatchAttempt attempt, SmallBlock block) {
    return combiners.addBlock(
        attempt.id(),
        attempt,
        Receipt.NONE,
        block,
        result -> result,
        () -> ShardService.super.registerCombined(attempt, block));
  }

  @Override
  public CompletableFuture<Void> appendCombined(BatchId batch, Receipt receipt, SmallBlock block) {
    return combiners.addBlock(
        batch,
        null,
        receipt,
        block,
        result -> null,
        () -> ShardService.super.appendCombined(batch, receipt, block));
  }

  /** Without lanes the shard's leader keeps a producer's saved block out of the log by itself. */
  @Override
  public CompletableFuture<Void> appendAgain(BatchId batch, Receipt receipt, ShardBlock block) {
    return lanes.getWriter().hasActiveLane() || RequestIds.isRequest(batch.producer())
        ? appendPart(batch, receipt, block, 0, 0)
            .thenCompose(
                result -> sender.appendRemainder(batch, receipt, block, result.savedCount()))
        : append(batch, receipt, block);
  }

  @Override
  public CompletableFuture<PartResult> appendPart(
      BatchId batch, Receipt receipt, ShardBlock block, int firstIndex, int endIndex) {
    return sender.appendPart(batch, receipt, block, firstIndex, endIndex);
  }

  @Override
  public CompletableFuture<ScoredRecords> read(int shard, ReadRequest request) {
    return reads
        .read(shard, request)
        .thenCompose(records -> lanes.getResolver().resolveRecords(shard, records))
        .thenApply(ScoredRecords.class::cast);
  }

  @Override
  public CompletableFuture<ScoredRecords> readSelectively(
      int shard,
      ReadRequest request,
      BiPredicate<ScoredRecords, SegmentRecord> isNeeded,
      Executor executor) {
    return reads
        .read(shard, request)
        .thenCompose(
            records ->
                !records.hasReference()
                    ? completedFuture(records)
                    : completedFuture(records)
                        .thenComposeAsync(
                            stored ->
                                lanes
                                    .getResolver()
                                    .resolveRecords(
                                        shard, stored, record -> isNeeded.test(stored, record)),
                            executor))
        .thenApply(ScoredRecords.class::cast);
  }

  @Override
  public CompletableFuture<List<OffsetGap>> findMatchGaps(int shard, String match) {
    return leaders.call(LeaderOperation.FIND_MATCH_GAPS, shard, match);
  }

  @Override
  public CompletableFuture<PositionCheck> checkPosition(int shard, ShardPosition position) {
    return leaders.call(LeaderOperation.CHECK_POSITION, shard, position);
  }

  @Override
  public CompletableFuture<List<PlayerSummary>> getMatchSummary(String match, NamePage page) {
    return callAllShards(
            LeaderOperation.SUMMARIZE_MATCH, new LeaderOperation.SummaryRequest(match, page))
        .thenApplyAsync(
            summaries ->
                KeySummary.mergeByPlayer(summaries.stream().flatMap(List::stream).toList()).stream()
                    .limit(page.limit())
                    .toList());
  }

  @Override
  public CompletableFuture<TimeLookup> findOffset(int shard, long timeMs) {
    return leaders.call(LeaderOperation.FIND_OFFSET, shard, timeMs);
  }

  @Override
  public Optional<String> findTimelineId() {
    return reports.findTimelineId();
  }

  @Override
  public boolean isDiskFull() {
    return reports.isDiskFull();
  }

  @Override
  public List<ShardStatistics> getStatistics() {
    return reports.getStatistics();
  }

  @Override
  public CompletableFuture<Void> setRetention(RetentionOverride retention) {
    ShardCommand command = new ShardCommand.SetRetention(retention);
    return callAllShards(LeaderOperation.SUBMIT, command).thenAccept(results -> {});
  }

  @Override
  public void close() {
    resources.close();
  }

  private long getOldestCommitAgeMs() {
    List<ShardStatistics> statistics = getStatistics();
    return statistics.size() < shardCount
        ? Long.MAX_VALUE
        : statistics.stream()
            .mapToLong(shard -> shard.ageMs() + shard.commitAgeMs())
            .max()
            .orElseThrow();
  }

  private int getHomeShard(String producer) {
    return ShardHash.getHomeShard(producer, shardCount);
  }

  private <Q, R> CompletableFuture<List<R>> callAllShards(
      LeaderOperation<Q, R> operation, Q request) {
    return leaders.callShards(operation, IntStream.range(0, shardCount), request, 0);
  }
}
