package dev.headstart.broker.shard.scoring;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.core.record.SegmentRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides for one leadership which broker has each chunk scored, and moves the chunks of a broker
 * that fails, lags or has no workers. Confined to the {@link ShardScorer}'s thread.
 *
 * <p>A chunk in a lane goes to the broker that wrote it. An inline chunk stays with the leader, or
 * under the {@link SharingRule} goes to one of two followers by its offset. So a leader's failure
 * loses no scores: its successor is one of the two, and makes the same choices.
 */
final class ChunkAssigner {
  private static final Logger LOG = LoggerFactory.getLogger(ChunkAssigner.class);

  /** Consecutive inline chunks go to one follower for this many offsets. */
  static final int BLOCK_SIZE = 4096;

  /**
   * How long later scores may wait for a holder. Each holder that is excluded for that adds as much
   * again, because in an overload the remaining ones are no faster.
   */
  private static final long MAX_LAG_NS = MILLISECONDS.toNanos(600);

  /** A chunk that has moved lags through no fault of its new holder. */
  private static final long LAG_GRACE_NS = SECONDS.toNanos(2);

  /**
   * How long a holder may return nothing. An outage of the scorer looks the same, so the limit
   * grows with the square of the number of excluded holders.
   */
  private static final long MAX_STALL_NS = MILLISECONDS.toNanos(1200);

  /** Brokers notice the start or the end of a whole fleet's outage up to this far apart. */
  private static final long WORKER_REPORT_DELAY_NS = MILLISECONDS.toNanos(300);

  private final int shard;
  private final long term;
  private final ShardPeers peers;
  private final ChunkPayloads payloads;
  private final ScoreMerger merger;
  private final SharingRule sharing;
  private final Runnable wakeUp;
  private final LongSupplier clockNs;
  private final Map<Integer, Holder> holderById = new TreeMap<>();
  private final Holder self;
  private long discardOffset;
  private boolean canPark;
  private long movedAtNs;
  private long mergedOffset;
  private long advancedAtNs;

  /** {@code wakeUp} asks for {@link #sendCalls} and its preceding steps, from any thread. */
  ChunkAssigner(
      int shard,
      long term,
      ShardPeers peers,
      ScoreMerger merger,
      SharingRule sharing,
      Runnable wakeUp,
      LongSupplier clockNs) {
    long nowNs = clockNs.getAsLong();
    this.clockNs = clockNs;
    this.shard = shard;
    this.term = term;
    this.peers = peers;
    this.merger = merger;
    this.sharing = sharing;
    this.wakeUp = wakeUp;
    payloads = peers.localHolder().getPayloads();
    movedAtNs = nowNs;
    advancedAtNs = nowNs;
    self = getHolder(peers.selfId(), true, nowNs);
    peers
        .localHolder()
        .findCaller(shard)
        .filter(caller -> caller.leaderId() != peers.selfId())
        .ifPresent(predecessor -> inheritHolders(predecessor, nowNs));
  }

  /** Returns false if the chunk's holder has enough work. */
  boolean tryAssignChunk(SegmentRecord record, long firstOffset, long ageMs, long nowNs) {
    Holder holder = selectHolder(record, nowNs).orElse(self);
    if (holder.isFull()) {
      return false;
    }
    holder.assignChunk(
        new Holder.Assignment(
            record,
            firstOffset,
            nowNs - MILLISECONDS.toNanos(ageMs),
            ChunkPayloads.getCompressedBytes(record)));
    return true;
  }

  /** Collects the answers, and moves the chunks of each holder that cannot score them in time. */
  void reviewHolders(long admittedCount, long scoredCount, long nowNs) {
    sharing.measureRate(admittedCount, scoredCount, nowNs);
    for (Holder holder : List.copyOf(holderById.values())) {
      boolean hasAnswered = holder.collectAnswer(nowNs);
      holder.removeScoredChunks(merger);
      if (!hasAnswered) {
        if (holder.id != self.id) {
          logExclusion(holder, "a call to it has failed");
          holder.excludeForFailure(nowNs);
        }
        moveChunks(holder, nowNs);
      } else if (holder.findFirstAssignment().isEmpty()
          || holder.requestUse(nowNs)
          || !hasSubstitute(holder, nowNs)) {
        holder.neededAtNs = nowNs;
      } else if (nowNs - holder.neededAtNs > WORKER_REPORT_DELAY_NS) {
        moveChunks(holder, nowNs);
      }
    }
    reviewBlockingHolder(admittedCount, nowNs);
  }

  void sendCalls(long scoredCount, boolean canParkNow, long nowNs) {
    // A delayed entry of this replica's previous term can commit scores that the merger lacks.
    discardOffset = Math.min(scoredCount, merger.getNextOffset());
    canPark = canParkNow;
    holderById.values().forEach(holder -> holder.sendDueCall(nowNs));
  }

  boolean hasRemoteWork() {
    return holderById.values().stream()
        .anyMatch(holder -> holder.id != self.id && holder.isActive());
  }

  /** Ends the work on this broker's inline chunks, which no successor would ask it for. */
  void close() {
    if (self.findFirstAssignment()
        .filter(first -> ChunkPayloads.isInline(first.record()))
        .isPresent()) {
      var unused = self.cancelChunks();
    }
  }

  private void inheritHolders(ChunkScorer.Caller predecessor, long nowNs) {
    var unused = getHolder(predecessor.leaderId(), false, nowNs);
    if (predecessor.sharesInlineChunks()) {
      sharing.startSharing(nowNs);
      for (int id : peers.replicaIds().apply(shard)) {
        unused = getHolder(id, true, nowNs);
      }
    }
  }

  private void reviewBlockingHolder(long admittedCount, long nowNs) {
    long nextOffset = merger.getNextOffset();
    if (nextOffset != mergedOffset || nextOffset >= admittedCount) {
      mergedOffset = nextOffset;
      advancedAtNs = nowNs;
    }
    long excludedCount =
        holderById.values().stream().filter(holder -> holder.isExcludedForLag(nowNs)).count();
    boolean isLate =
        merger.getLongestWaitNs(nowNs) > (1 + excludedCount) * MAX_LAG_NS
            || nowNs - advancedAtNs > (1 + excludedCount) * (1 + excludedCount) * MAX_STALL_NS;
    if (!isLate || nowNs - movedAtNs < LAG_GRACE_NS) {
      return;
    }
    for (Holder holder : List.copyOf(holderById.values())) {
      if (holder
              .findFirstAssignment()
              .filter(first -> first.firstOffset() <= nextOffset)
              .isPresent()
          && (holder.id != self.id || merger.getLongestWaitNs(nowNs) > 0)
          && hasSubstitute(holder, nowNs)) {
        logExclusion(holder, "its scores lag");
        holder.excludeForLag(nowNs);
        moveChunks(holder, nowNs);
        advancedAtNs = nowNs;
        return;
      }
    }
  }

  private void logExclusion(Holder holder, String reason) {
    if (holder.findFirstAssignment().isPresent()) {
      LOG.info("Broker {} no longer dispatches for shard {}: {}", holder.id, shard, reason);
    }
  }

  private void moveChunks(Holder holder, long nowNs) {
    if (holder.findFirstAssignment().isEmpty()) {
      return;
    }
    movedAtNs = nowNs;
    for (Holder.Assignment old : holder.cancelChunks()) {
      long endOffset = old.record().getEndOffset();
      long firstOffset = merger.findMissingOffset(old.firstOffset(), endOffset);
      if (firstOffset < endOffset) {
        selectHolder(old.record(), nowNs)
            .orElse(self)
            .assignChunk(
                new Holder.Assignment(old.record(), firstOffset, old.committedAtNs(), old.bytes()));
      }
    }
  }

  private boolean hasSubstitute(Holder holder, long nowNs) {
    return holder
        .findFirstAssignment()
        .flatMap(first -> selectHolder(first.record(), id -> id != holder.id, nowNs))
        .isPresent();
  }

  private Optional<Holder> selectHolder(SegmentRecord record, long nowNs) {
    return selectHolder(record, id -> true, nowNs);
  }

  /** Returns the best usable holder, if there is one. */
  private Optional<Holder> selectHolder(SegmentRecord record, IntPredicate isAllowed, long nowNs) {
    boolean isSelfUsable = isAllowed.test(self.id) && self.requestUse(nowNs);
    List<Integer> laneHolderIds = payloads.listHolderIds(record);
    for (int id : laneHolderIds) {
      Holder holder = getHolder(id, true, nowNs);
      if (isAllowed.test(id) && holder.requestUse(nowNs)) {
        return Optional.of(holder);
      }
    }
    if (isSelfUsable && (!laneHolderIds.isEmpty() || !sharing.isSharing(nowNs))) {
      return Optional.of(self);
    }
    List<Holder> candidates = new ArrayList<>();
    for (int id : peers.replicaIds().apply(shard)) {
      Holder follower = getHolder(id, false, nowNs);
      if (id != self.id && isAllowed.test(id) && follower.requestUse(nowNs)) {
        candidates.add(follower);
      }
    }
    if (isSelfUsable && candidates.size() < 2) {
      candidates.add(self);
      candidates.sort(Comparator.comparingInt(holder -> holder.id));
    }
    return candidates.isEmpty()
        ? Optional.empty()
        : Optional.of(
            candidates.get((int) (record.getFirstOffset() / BLOCK_SIZE % candidates.size())));
  }

  private Holder getHolder(int id, boolean isTrustedIfNew, long nowNs) {
    return holderById.computeIfAbsent(
        id,
        unused ->
            new Holder(
                id,
                isTrustedIfNew,
                (sequence, kind, chunks) -> sendCall(id, sequence, kind, chunks),
                nowNs));
  }

  private CompletableFuture<ScoreChunks.Answer> sendCall(
      int holderId, long sequence, ScoreChunks.Kind kind, List<ScoreChunks.Chunk> chunks) {
    ScoreChunks call =
        new ScoreChunks(shard, self.id, term, sequence, kind, discardOffset, canPark, chunks);
    if (holderId == self.id) {
      try {
        return completedFuture(
            mergeAnswer(peers.localHolder().handleLocalCall(call, this::mergeScores)));
      } catch (ShardUnavailableException e) {
        return failedFuture(e);
      }
    }
    boolean isUrgent = requireNonNull(holderById.get(holderId)).hasUnsentChunks();
    CompletableFuture<ScoreChunks.Answer> answer =
        peers.scoreChunks().apply(holderId, call).thenApply(this::mergeAnswer);
    var unused =
        answer.whenComplete(
            (result, failure) -> {
              if (isUrgent || failure != null) {
                wakeUp.run();
              }
            });
    return answer;
  }

  private ScoreChunks.Answer mergeAnswer(ScoreChunks.Answer answer) {
    answer.scores().forEach(this::mergeScores);
    return answer;
  }

  private void mergeScores(TimedScores scores) {
    merger.addScores(scores, clockNs.getAsLong());
  }
}
