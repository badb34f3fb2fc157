package dev.headstart.broker.shard.scoring;

import dev.headstart.broker.dispatch.DispatchStatistics;
import dev.headstart.broker.dispatch.Dispatcher;
import dev.headstart.broker.dispatch.Feed;
import dev.headstart.broker.dispatch.RetryResult;
import dev.headstart.broker.dispatch.ScoreListener;
import dev.headstart.broker.dispatch.WorkerStatistics;
import dev.headstart.core.message.MessageCursor;
import dev.headstart.core.record.ModelNames;
import dev.headstart.core.task.TextBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Scores each message with the number that is its text, when the test says so. Thread-safe. */
final class OffsetDispatcher implements Dispatcher {
  private static final DispatchStatistics ONE_WORKER =
      new DispatchStatistics(
          List.of(new WorkerStatistics("w", "offset:1", 1000, 0, 0, 0, true, false, false)),
          0,
          0,
          0,
          0,
          false);

  private final List<OffsetFeed> feeds = new ArrayList<>();
  private int scoredCount;
  volatile boolean hasWorkers = true;
  volatile boolean isFull;

  private final class OffsetFeed implements Feed {
    final Deque<Float> queued = new ArrayDeque<>();
    final ScoreListener listener;

    OffsetFeed(ScoreListener listener) {
      this.listener = listener;
    }

    @Override
    public boolean offer(long index, int count, byte[] bytes, int offset, int length, long ageMs) {
      synchronized (OffsetDispatcher.this) {
        if (isFull) {
          return false;
        }
        for (MessageCursor cursor = new MessageCursor(bytes, offset, length); cursor.next(); ) {
          queued.add(Float.valueOf(cursor.getText().toString()));
        }
        return true;
      }
    }

    @Override
    public void close() {
      synchronized (OffsetDispatcher.this) {
        feeds.remove(this);
      }
    }
  }

  /** Scores up to {@code maxCount} messages of the feed with the oldest one. */
  synchronized void scoreMessages(int maxCount) {
    feeds.stream()
        .filter(feed -> hasWorkers && !feed.queued.isEmpty())
        .min(Comparator.comparing(feed -> feed.queued.element()))
        .ifPresent(
            feed -> {
              float[] scores = new float[Math.min(maxCount, feed.queued.size())];
              for (int index = 0; index < scores.length; index++) {
                scores[index] = feed.queued.remove();
              }
              scoredCount += scores.length;
              feed.listener.onScores(
                  0, scores, ModelNames.repeatName("offset:1", scores.length), 0);
            });
  }

  synchronized int getScoredCount() {
    return scoredCount;
  }

  synchronized int getFeedCount() {
    return feeds.size();
  }

  @Override
  public synchronized Feed openFeed(long index, ScoreListener listener, BooleanSupplier canPark) {
    OffsetFeed feed = new OffsetFeed(listener);
    feeds.add(feed);
    return feed;
  }

  @Override
  public CompletableFuture<RetryResult> retryTexts(TextBatch texts) {
    return new CompletableFuture<>();
  }

  @Override
  public DispatchStatistics getStatistics() {
    return hasWorkers ? ONE_WORKER : DispatchStatistics.EMPTY;
  }
}
