package dev.headstart.broker.shard.scoring;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.headstart.broker.dispatch.Dispatcher;
import dev.headstart.broker.dispatch.Feed;
import dev.headstart.broker.shard.state.ShardCommand.Scores;
import dev.headstart.core.record.MessageChunks;
import dev.headstart.core.record.ModelNames;
import dev.headstart.core.record.ScoreCodes;
import dev.headstart.core.record.SegmentRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Offers one shard's chunks to this broker's dispatcher, in offset order. A feed is first in, first
 * out, so chunks that arrive after later ones, as from a failed holder, get a feed of their own,
 * where their age gives them priority.
 *
 * <p>Thread-safe. An offer can wait for the dispatcher's thread, which therefore takes only the
 * listener's locks and never this object's.
 */
final class ChunkFeeds {
  private static final int MAX_FEED_COUNT = 4;

  /** Receives the next scores of a job, on the dispatcher's thread. */
  interface Listener {
    void onScores(ChunkJob job, float[] scores, String[] models, int scoringMs);
  }

  private record Waiting(
      ChunkJob job, SegmentRecord record, CompletableFuture<Optional<Supplier<byte[]>>> load) {}

  /** The dispatcher numbers a feed's messages without gaps, so one task can span several jobs. */
  private final class JobFeed {
    final ConcurrentLinkedDeque<ChunkJob> unscoredJobs = new ConcurrentLinkedDeque<>();
    final Feed feed =
        dispatcher.openFeed(
            0,
            (index, scores, models, scoringMs) -> divideScores(scores, models, scoringMs),
            canPark);
    long offeredCount;
    long endOffset;
    private int headScoredCount;

    private void divideScores(float[] scores, String[] models, int scoringMs) {
      for (int index = 0; index < scores.length; ) {
        ChunkJob job = unscoredJobs.element();
        int remainingCount = (int) (job.endOffset - job.firstOffset) - headScoredCount;
        int count = Math.min(scores.length - index, remainingCount);
        Scores part = ScoreMerger.sliceScores(new Scores(0, scores, models), index, count, 0);
        headScoredCount += count;
        if (count == remainingCount) {
          unscoredJobs.remove();
          headScoredCount = 0;
        }
        listener.onScores(job, part.scores(), part.models(), scoringMs);
        index += count;
      }
    }
  }

  private final Dispatcher dispatcher;
  private final ChunkPayloads payloads;
  private final Listener listener;
  private final BooleanSupplier canPark;
  private final Runnable loadListener;
  private final NavigableMap<Long, Waiting> waitingByEndOffset = new TreeMap<>();
  private final List<JobFeed> feeds = new ArrayList<>();
  private boolean isClosed;

  /** {@code loadListener} must have {@link #offerJobs} called, but not block. */
  ChunkFeeds(
      Dispatcher dispatcher,
      ChunkPayloads payloads,
      Listener listener,
      BooleanSupplier canPark,
      Runnable loadListener) {
    this.dispatcher = dispatcher;
    this.payloads = payloads;
    this.listener = listener;
    this.canPark = canPark;
    this.loadListener = loadListener;
  }

  synchronized void addJob(ChunkJob job, SegmentRecord record) {
    CompletableFuture<Optional<Supplier<byte[]>>> load = payloads.loadMessages(record);
    waitingByEndOffset.put(job.endOffset, new Waiting(job, record, load));
    if (!load.isDone()) {
      var unused = load.thenRun(loadListener);
    }
  }

  /**
   * Offers the loaded jobs until the dispatcher is full, and repeats the loads that have failed.
   */
  synchronized void offerJobs(long discardOffset, long nowNs) {
    waitingByEndOffset.headMap(discardOffset, true).clear();
    for (JobFeed feed : List.copyOf(feeds)) {
      if (feed.unscoredJobs.isEmpty() ? feeds.size() > 1 : feed.endOffset <= discardOffset) {
        feed.feed.close();
        feeds.remove(feed);
      }
    }
    for (Waiting waiting : List.copyOf(waitingByEndOffset.values())) {
      if (waiting.load().isCompletedExceptionally()) {
        addJob(waiting.job(), waiting.record());
      }
    }
    while (!isClosed && !waitingByEndOffset.isEmpty()) {
      Waiting next = waitingByEndOffset.firstEntry().getValue();
      if (!next.load().isDone()
          || next.load().isCompletedExceptionally()
          || !offerJob(next, nowNs)) {
        return;
      }
      waitingByEndOffset.pollFirstEntry();
    }
  }

  synchronized void close() {
    isClosed = true;
    feeds.forEach(feed -> feed.feed.close());
  }

  private boolean offerJob(Waiting waiting, long nowNs) {
    ChunkJob job = waiting.job();
    int count = (int) (job.endOffset - job.firstOffset);
    Supplier<byte[]> decompressor = waiting.load().join().orElse(null);
    if (decompressor == null) {
      float[] errors = new float[count];
      Arrays.fill(errors, ScoreCodes.REJECTED);
      listener.onScores(job, errors, ModelNames.repeatName("", count), 0);
      return true;
    }
    byte[] messages = decompressor.get();
    int start =
        MessageChunks.openCursor(messages, job.firstOffset - waiting.record().getFirstOffset())
            .getMessageEnd();
    long ageMs = NANOSECONDS.toMillis(nowNs - job.committedAtNs);
    JobFeed feed = selectFeed(job);
    feed.unscoredJobs.add(job);
    if (!feed.feed.offer(
        feed.offeredCount, count, messages, start, messages.length - start, ageMs)) {
      feed.unscoredJobs.removeLast();
      return false;
    }
    feed.offeredCount += count;
    feed.endOffset = Math.max(feed.endOffset, job.endOffset);
    return true;
  }

  private JobFeed selectFeed(ChunkJob job) {
    feeds.sort(Comparator.comparingLong(feed -> -feed.endOffset));
    for (JobFeed feed : feeds) {
      if (feed.endOffset <= job.firstOffset || feed.unscoredJobs.isEmpty()) {
        return feed;
      }
    }
    if (feeds.size() < MAX_FEED_COUNT) {
      feeds.add(new JobFeed());
    }
    return feeds.get(feeds.size() - 1);
  }
}
