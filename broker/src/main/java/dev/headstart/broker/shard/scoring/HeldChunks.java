package dev.headstart.broker.shard.scoring;

import dev.headstart.broker.dispatch.Dispatcher;
import dev.headstart.broker.shard.state.ShardCommand.Scores;
import dev.headstart.core.record.SegmentRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The chunks of one shard that this broker has been asked to score. Their scores stay until they
 * are committed, so a new leader gets those of its predecessor's calls. Thread-safe.
 */
final class HeldChunks {
  private record NewJob(ChunkJob job, SegmentRecord record) {}

  private final NavigableMap<Long, ChunkJob> jobsByEndOffset = new TreeMap<>();
  private final Queue<NewJob> newJobs = new ConcurrentLinkedQueue<>();
  private final ChunkFeeds feeds;
  private final LongSupplier clockNs;
  private List<TimedScores> unsentScores = new ArrayList<>();
  private @Nullable Consumer<TimedScores> localListener;

  /** Counts the calls of kind {@code START}. */
  private long session;

  private volatile long discardOffset;
  private volatile boolean canPark;

  HeldChunks(
      Dispatcher dispatcher, ChunkPayloads payloads, Executor offerExecutor, LongSupplier clockNs) {
    this.clockNs = clockNs;
    feeds =
        new ChunkFeeds(
            dispatcher,
            payloads,
            this::addScores,
            () -> canPark,
            () -> offerExecutor.execute(this::offerJobs));
  }

  /**
   * Adds the chunks of {@code call}, which then need {@link #offerJobs}, and returns the scores
   * that the caller lacks. A {@code listener} gets later scores at once, and must not block.
   */
  synchronized List<TimedScores> handleCall(
      ScoreChunks call, @Nullable Consumer<TimedScores> listener, long nowNs) {
    if (call.kind() == ScoreChunks.Kind.START) {
      session++;
      unsentScores.clear();
    }
    localListener = listener;
    canPark = call.canPark();
    discardOffset = call.discardOffset();
    jobsByEndOffset.headMap(call.discardOffset(), true).clear();
    for (ScoreChunks.Chunk chunk : call.chunks()) {
      ChunkJob job = jobsByEndOffset.get(chunk.record().getEndOffset());
      if (job == null || !job.covers(chunk)) {
        job = new ChunkJob(chunk, nowNs);
        jobsByEndOffset.put(job.endOffset, job);
        newJobs.add(new NewJob(job, chunk.record()));
      }
      job.session = session;
      unsentScores.addAll(job.scores);
    }
    List<TimedScores> scores = unsentScores;
    unsentScores = new ArrayList<>();
    return scores;
  }

  /** Decompresses chunks, so it must not run on an I/O thread. */
  void offerJobs() {
    for (NewJob next; (next = newJobs.poll()) != null; ) {
      feeds.addJob(next.job(), next.record());
    }
    feeds.offerJobs(discardOffset, clockNs.getAsLong());
  }

  /** True until every chunk has been scored, and its scores have been passed to the leader. */
  synchronized boolean hasUndeliveredScores() {
    return !unsentScores.isEmpty()
        || jobsByEndOffset.values().stream().anyMatch(job -> job.getScoredOffset() < job.endOffset);
  }

  void close() {
    feeds.close();
  }

  private synchronized void addScores(
      ChunkJob job, float[] values, String[] models, int scoringMs) {
    TimedScores scores =
        new TimedScores(new Scores(job.getScoredOffset(), values, models), scoringMs);
    job.scores.add(scores);
    if (job.session == session) {
      if (localListener != null) {
        localListener.accept(scores);
      } else {
        unsentScores.add(scores);
      }
    }
  }
}
