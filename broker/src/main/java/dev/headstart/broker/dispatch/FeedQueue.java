package dev.headstart.broker.dispatch;

import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.message.MessageCursor;
import dev.headstart.core.task.TextBatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * The messages of one feed inside a {@link TaskScheduler}: cuts blocks into segments, and delivers
 * the segments' scores in offset order. Confined to the scheduler's thread, except {@link
 * #getReleasedBytes}.
 */
public final class FeedQueue {
  private static final int MAX_SEGMENT_BYTES = 256 << 10;

  private record Block(long sequence, long arrivalMs, long endOffset, MessageCursor cursor) {}

  /** The scheduler's sequence number of the last task that a worker received from this feed. */
  long lastTaskSequence;

  private final Deque<Block> blocks = new ArrayDeque<>();
  private final Deque<FeedSegment> segments = new ArrayDeque<>();
  private final AtomicLong releasedBytes = new AtomicLong();
  private final TextBatch.Builder texts = new TextBatch.Builder();
  private final ScoreListener listener;
  private final BooleanSupplier canPark;
  private long deliveredOffset;
  private long cutOffset;
  private long endOffset;

  public FeedQueue(long firstOffset, ScoreListener listener, BooleanSupplier canPark) {
    this.canPark = canPark;
    this.listener = listener;
    deliveredOffset = firstOffset;
    cutOffset = firstOffset;
    endOffset = firstOffset;
  }

  void addBlock(long sequence, int count, MessageCursor cursor, long arrivalMs) {
    if (count > 0) {
      endOffset += count;
      blocks.add(new Block(sequence, arrivalMs, endOffset, cursor));
    }
  }

  long getQueuedCount() {
    return endOffset - cutOffset;
  }

  /** Returns the size of all messages whose scores were delivered. */
  long getReleasedBytes() {
    return releasedBytes.get();
  }

  /** Compares the oldest queued messages, which must exist. */
  boolean isOlderThan(FeedQueue other) {
    Block head = blocks.element();
    Block otherHead = other.blocks.element();
    return head.arrivalMs() != otherHead.arrivalMs()
        ? head.arrivalMs() < otherHead.arrivalMs()
        : head.sequence() < otherHead.sequence();
  }

  /** Returns how long the oldest queued message, which must exist, has been queued. */
  long getHeadAgeMs(long nowMs) {
    return nowMs - blocks.element().arrivalMs();
  }

  /** Removes between 1 and {@code maxCount} queued messages. */
  FeedSegment cutSegment(int maxCount, long nowMs) {
    long sequence = blocks.element().sequence();
    long ageMs = getHeadAgeMs(nowMs);
    int sourceBytes = 0;
    while (!blocks.isEmpty()
        && texts.getCount() < maxCount
        && texts.getSize() < MAX_SEGMENT_BYTES) {
      Block block = blocks.element();
      MessageCursor cursor = block.cursor();
      if (!cursor.next()) {
        throw new CorruptDataException("the block has no message for offset " + cutOffset);
      }
      texts.append(cursor.getText(), cursor.getLanguage());
      sourceBytes += cursor.getMessageEnd() - cursor.getMessageStart();
      if (++cutOffset == block.endOffset()) {
        blocks.remove();
      }
    }
    FeedSegment segment = new FeedSegment(sequence, ageMs, texts.build(), sourceBytes, canPark);
    segment.sentMs = nowMs;
    segments.add(segment);
    return segment;
  }

  /** Passes the completely resolved prefix to the listener. */
  void deliverScores(long nowMs) {
    while (!segments.isEmpty() && segments.element().isComplete()) {
      FeedSegment segment = segments.remove();
      long firstOffset = deliveredOffset;
      deliveredOffset += segment.scores.length;
      releasedBytes.addAndGet(segment.sourceBytes);
      listener.onScores(
          firstOffset, segment.scores, segment.models, (int) (nowMs - segment.sentMs));
    }
  }

  void discardMessages() {
    segments.forEach(FeedSegment::cancel);
    segments.clear();
    blocks.clear();
  }
}
