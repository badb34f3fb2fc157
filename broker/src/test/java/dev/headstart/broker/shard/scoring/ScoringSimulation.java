package dev.headstart.broker.shard.scoring;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.shard.ChunkSource;
import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.message.Utf8Slice;
import dev.headstart.core.message.ZstdBlocks;
import dev.headstart.core.record.ChunkReference;
import dev.headstart.core.record.SegmentRecord;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A leader and its holders in virtual time. Brokers 0 to 2 replicate the shard. Each message's text
 * is its offset, and so is its score.
 */
final class ScoringSimulation implements ChunkSource {
  static final int STEP_MS = 10;

  private static final long CALL_TIMEOUT_NS = MILLISECONDS.toNanos(450);

  /** How a broker treats calls. */
  enum Condition {
    UP,
    DOWN,
    FROZEN,
    /** The broker handles each call, but its answer is lost. */
    SILENT
  }

  final class Broker {
    final OffsetDispatcher dispatcher = new OffsetDispatcher();
    ChunkScorer holder = createHolder();
    Condition condition = Condition.UP;
    int scoresPerStep = 10_000;

    /** Loses the chunks and scores in memory. */
    void restart() {
      holder = createHolder();
    }

    private ChunkScorer createHolder() {
      return new ChunkScorer(dispatcher, ScoringSimulation.this, Runnable::run, () -> nowNs);
    }
  }

  private record Timeout(long atNs, CompletableFuture<ScoreChunks.Answer> call) {}

  final List<Broker> brokers = new ArrayList<>();

  /** The scores of the current leader, after the committed ones. */
  final List<Float> scores = new ArrayList<>();

  final Set<Long> lostChunkOffsets = new HashSet<>();
  boolean areLoadsFailing;
  boolean isCommitting = true;
  int messageCount;
  int remoteCallCount;

  private final double sharingRate;
  private final List<SegmentRecord> records = new ArrayList<>();
  private final Map<Long, byte[]> frameByOffset = new HashMap<>();
  private final Deque<Timeout> timeouts = new ArrayDeque<>();
  private @Nullable ChunkAssigner assigner;
  private long nowNs;
  private long term;
  private int committedCount;
  private long assignedOffset;

  ScoringSimulation(int brokerCount, double sharingRate) {
    this.sharingRate = sharingRate;
    for (int id = 0; id < brokerCount; id++) {
      brokers.add(new Broker());
    }
    startLeader(0);
  }

  /** The new leader starts after the committed scores. */
  void startLeader(int id) {
    scores.subList(committedCount, scores.size()).clear();
    assignedOffset = committedCount;
    long ownTerm = ++term;
    ScoreMerger merger =
        new ScoreMerger(
            committedCount,
            (firstOffset, values, models, scoringMs) -> {
              if (ownTerm == term) {
                assertThat(firstOffset).isEqualTo(scores.size());
                for (float value : values) {
                  scores.add(value);
                }
              }
            });
    assigner =
        new ChunkAssigner(
            0,
            term,
            new ShardPeers(id, brokers.get(id).holder, shard -> List.of(0, 1, 2), this::sendCall),
            merger,
            new SharingRule(sharingRate, messageCount, nowNs),
            () -> {},
            () -> nowNs);
  }

  /** Stops the leader without notice. */
  void failLeader() {
    assigner = null;
  }

  void stepDown() {
    requireNonNull(assigner).close();
    assigner = null;
  }

  void appendInlineChunk(int count) {
    appendRecord(count, encodeMessages(count));
  }

  /** Its lane is on broker {@code writerId} and the next two, and its position is its offset. */
  void appendLaneChunk(int count, int writerId) {
    byte[] frame = encodeMessages(count);
    frameByOffset.put((long) messageCount, frame);
    appendRecord(
        count,
        ChunkReference.describeFrame(writerId, messageCount, writerId, frame).replaceFrame(frame));
  }

  private byte[] encodeMessages(int count) {
    MessageBlockWriter block = new MessageBlockWriter();
    for (int offset = messageCount; offset < messageCount + count; offset++) {
      block.append(
          Utf8Slice.of("m1"),
          Utf8Slice.of(null),
          Utf8Slice.of(null),
          Utf8Slice.of(Integer.toString(offset)),
          MessageBlockWriter.NO_TIME);
    }
    return ZstdBlocks.compress(block.toByteArray());
  }

  private void appendRecord(int count, byte[] payload) {
    records.add(SegmentRecord.create(messageCount, count, 0, 0, payload));
    messageCount += count;
  }

  void runFor(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += STEP_MS) {
      nowNs += MILLISECONDS.toNanos(STEP_MS);
      while (!timeouts.isEmpty() && timeouts.element().atNs() <= nowNs) {
        timeouts.remove().call().completeExceptionally(new TimeoutException());
      }
      if (assigner != null) {
        runLeaderCycle(assigner);
      }
      for (Broker broker : brokers) {
        if (broker.condition == Condition.UP || broker.condition == Condition.SILENT) {
          broker.dispatcher.scoreMessages(broker.scoresPerStep);
          broker.holder.expireLeases();
        }
      }
    }
  }

  List<Integer> getScoredCounts() {
    return brokers.stream().map(broker -> broker.dispatcher.getScoredCount()).toList();
  }

  void assertAllScored() {
    assertThat(scores).hasSize(messageCount);
    assertThat(IntStream.range(0, messageCount).filter(offset -> scores.get(offset) != offset))
        .isEmpty();
  }

  @Override
  public List<Integer> listHolderIds(ChunkReference reference) {
    return IntStream.range(0, 3)
        .mapToObj(index -> (reference.writerId() + index) % brokers.size())
        .toList();
  }

  @Override
  public CompletableFuture<Optional<byte[]>> loadChunk(ChunkReference reference) {
    return areLoadsFailing
        ? failedFuture(new IOException("the lane is unavailable"))
        : completedFuture(
            Optional.ofNullable(frameByOffset.get(reference.position()))
                .filter(frame -> !lostChunkOffsets.contains(reference.position())));
  }

  private void runLeaderCycle(ChunkAssigner leader) {
    committedCount = isCommitting ? scores.size() : committedCount;
    leader.reviewHolders(messageCount, committedCount, nowNs);
    for (SegmentRecord record : records) {
      if (record.getEndOffset() > assignedOffset) {
        if (!leader.tryAssignChunk(record, assignedOffset, 0, nowNs)) {
          break;
        }
        assignedOffset = record.getEndOffset();
      }
    }
    leader.sendCalls(committedCount, true, nowNs);
  }

  private CompletableFuture<ScoreChunks.Answer> sendCall(int brokerId, ScoreChunks call) {
    remoteCallCount++;
    Broker broker = brokers.get(brokerId);
    if (broker.condition == Condition.DOWN) {
      return failedFuture(new IOException("the broker is down"));
    }
    CompletableFuture<ScoreChunks.Answer> lost = new CompletableFuture<>();
    timeouts.add(new Timeout(nowNs + CALL_TIMEOUT_NS, lost));
    if (broker.condition == Condition.FROZEN) {
      return lost;
    }
    CompletableFuture<ScoreChunks.Answer> answer =
        completedFuture(call)
            .thenApply(ScoreChunks.METHOD.requestCodec().encoder())
            .thenApply(ScoreChunks.METHOD.requestCodec().decoder())
            .thenApply(broker.holder::handleRemoteCall)
            .thenApply(ScoreChunks.METHOD.responseCodec().encoder())
            .thenApply(ScoreChunks.METHOD.responseCodec().decoder());
    return broker.condition == Condition.SILENT ? lost : answer;
  }
}
