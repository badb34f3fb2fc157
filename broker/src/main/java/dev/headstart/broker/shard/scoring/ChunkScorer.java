package dev.headstart.broker.shard.scoring;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.headstart.broker.dispatch.Dispatcher;
import dev.headstart.broker.shard.ChunkSource;
import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.core.io.ResourceStack;
import dev.headstart.core.task.LoopGuard;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The holder's side of {@link ScoreChunks}: has chunks of any shard scored through this broker's
 * dispatcher. It continues for longer than an election takes after the last call, so the workers
 * stay busy during a failover. Only the leader's log decides which score counts. Thread-safe.
 */
public final class ChunkScorer {
  private static final long LEASE_NS = SECONDS.toNanos(2);
  private static final long EXPIRY_INTERVAL_MS = 500;

  /** A leader that has called recently, and whether it sent chunks that no lane stores. */
  record Caller(int leaderId, boolean sharesInlineChunks) {}

  private record Lease(HeldChunks chunks, Caller caller, long term, long sequence, long endNs) {}

  private final Map<Integer, Lease> leaseByShard = new HashMap<>();
  private final Dispatcher dispatcher;
  private final ChunkPayloads payloads;
  private final Executor remoteExecutor;
  private final LongSupplier clockNs;
  private volatile boolean isStopping;

  /** {@code remoteExecutor} decompresses the chunks of other brokers' calls. */
  ChunkScorer(
      Dispatcher dispatcher, ChunkSource lanes, Executor remoteExecutor, LongSupplier clockNs) {
    this.dispatcher = dispatcher;
    payloads = new ChunkPayloads(lanes);
    this.remoteExecutor = remoteExecutor;
    this.clockNs = clockNs;
  }

  public ChunkSource getLanes() {
    return payloads.lanes();
  }

  /** Starts a holder, whose thread ends with {@code resources}. */
  public static ChunkScorer start(
      Dispatcher dispatcher, ChunkSource lanes, ResourceStack resources) {
    ScheduledExecutorService executor =
        new ScheduledThreadPoolExecutor(
            1,
            new DefaultThreadFactory("chunk-scorer", true),
            new ThreadPoolExecutor.DiscardPolicy());
    resources.add(executor::shutdownNow);
    ChunkScorer scorer =
        new ChunkScorer(
            dispatcher,
            lanes,
            task -> executor.execute(() -> LoopGuard.runGuarded(task)),
            System::nanoTime);
    LoopGuard.scheduleRepeating(executor, EXPIRY_INTERVAL_MS, scorer::expireLeases);
    return scorer;
  }

  /** Serves another broker's leader without blocking. */
  public ScoreChunks.Answer handleRemoteCall(ScoreChunks call) {
    return handleCall(call, null, remoteExecutor);
  }

  /** Serves this broker's leader on its own thread. Later scores go to {@code listener}. */
  ScoreChunks.Answer handleLocalCall(ScoreChunks call, Consumer<TimedScores> listener) {
    return handleCall(call, listener, Runnable::run);
  }

  /** Makes the leaders assign their further chunks to other brokers, if any has workers. */
  public void declineNewChunks() {
    isStopping = true;
  }

  /** True while a leader may still need scores of this broker. */
  public synchronized boolean isScoring() {
    return leaseByShard.values().stream().anyMatch(lease -> lease.chunks().hasUndeliveredScores());
  }

  ChunkPayloads getPayloads() {
    return payloads;
  }

  synchronized Optional<Caller> findCaller(int shard) {
    return Optional.ofNullable(leaseByShard.get(shard)).map(Lease::caller);
  }

  private ScoreChunks.Answer handleCall(
      ScoreChunks call, @Nullable Consumer<TimedScores> listener, Executor offerExecutor) {
    long nowNs = clockNs.getAsLong();
    List<TimedScores> scores = List.of();
    HeldChunks chunks;
    synchronized (this) {
      chunks = renewLease(call, nowNs);
      if (call.kind() == ScoreChunks.Kind.CANCEL) {
        leaseByShard.remove(call.shard());
      } else {
        scores = chunks.handleCall(call, listener, nowNs);
      }
    }
    offerExecutor.execute(
        call.kind() == ScoreChunks.Kind.CANCEL ? chunks::close : chunks::offerJobs);
    return new ScoreChunks.Answer(
        !isStopping && dispatcher.getStatistics().hasResponsiveWorker(), scores);
  }

  private HeldChunks renewLease(ScoreChunks call, long nowNs) {
    Lease lease = leaseByShard.get(call.shard());
    boolean isSameTerm = lease != null && lease.term() == call.term();
    if (lease != null
        && (isSameTerm ? call.sequence() <= lease.sequence() : call.term() < lease.term())) {
      throw new ShardUnavailableException(
          "a later call than call %d of term %d has arrived for shard %d"
              .formatted(call.sequence(), call.term(), call.shard()));
    }
    if (call.kind() == ScoreChunks.Kind.CONTINUE
        && (lease == null || !isSameTerm || call.sequence() != lease.sequence() + 1)) {
      throw new ShardUnavailableException(
          "this broker lacks the chunks of shard %d from before call %d of term %d"
              .formatted(call.shard(), call.sequence(), call.term()));
    }
    HeldChunks chunks =
        lease != null
            ? lease.chunks()
            : new HeldChunks(dispatcher, payloads, remoteExecutor, clockNs);
    boolean sharesInlineChunks =
        call.chunks().isEmpty()
            ? lease != null && isSameTerm && lease.caller().sharesInlineChunks()
            : ChunkPayloads.isInline(call.chunks().get(0).record());
    leaseByShard.put(
        call.shard(),
        new Lease(
            chunks,
            new Caller(call.leaderId(), sharesInlineChunks),
            call.term(),
            call.sequence(),
            nowNs + LEASE_NS));
    return chunks;
  }

  void expireLeases() {
    List<Lease> expired;
    synchronized (this) {
      long nowNs = clockNs.getAsLong();
      expired = leaseByShard.values().stream().filter(lease -> nowNs - lease.endNs() > 0).toList();
      leaseByShard.values().removeAll(expired);
    }
    expired.forEach(lease -> lease.chunks().close());
  }
}
