package dev.headstart.client;

import dev.headstart.core.record.OffsetStripe;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * The records that one connection of a {@link ParallelConsumer} has read, and that are not merged
 * yet. Not thread-safe.
 */
final class StripeQueue {
  /** More than a block of real texts, so that a connection can read one ahead. */
  private static final long MAX_QUEUED_BYTES = 8 << 20;

  private static final int MESSAGE_OVERHEAD_BYTES = 256;

  /** One result of the connection's consumer, and its position afterwards. */
  record Poll(List<ScoredMessage> messages, ScorePosition position, long memoryBytes) {
    static Poll of(List<ScoredMessage> messages, ScorePosition position) {
      long memoryBytes = 0;
      for (ScoredMessage message : messages) {
        memoryBytes += MESSAGE_OVERHEAD_BYTES + message.text().length();
      }
      return new Poll(messages, position, memoryBytes);
    }
  }

  private final int shard;
  private final OffsetStripe stripe;
  private final Deque<Poll> polls = new ArrayDeque<>();
  private int takenCount;
  private long queuedBytes;
  private ScorePosition position;
  private boolean isFinished;

  StripeQueue(int shard, OffsetStripe stripe, ScorePosition start) {
    this.shard = shard;
    this.stripe = stripe;
    position = start;
  }

  void addPoll(Poll poll) {
    position = poll.position();
    if (!poll.messages().isEmpty()) {
      polls.add(poll);
      queuedBytes += poll.memoryBytes();
    }
  }

  void finish() {
    isFinished = true;
  }

  boolean isFull() {
    return queuedBytes >= MAX_QUEUED_BYTES;
  }

  boolean hasMessages() {
    return !polls.isEmpty();
  }

  /** Returns the offset below which this stripe has no further record. */
  long getLowerBound() {
    if (hasMessages()) {
      return polls.element().messages().get(takenCount).offset();
    }
    return isFinished ? Long.MAX_VALUE : stripe.findNextOffset(position.getOffset(shard));
  }

  ScorePosition getPosition() {
    return position;
  }

  /** Returns the position that the broker has named, if that is the lower bound. */
  Optional<ScorePosition> findPositionAtLowerBound() {
    return Optional.of(position).filter(named -> named.getOffset(shard) == getLowerBound());
  }

  /** Removes the next records of one block, below {@code endOffset}, which the first must be. */
  List<ScoredMessage> takeMessages(long endOffset) {
    long limitOffset = Math.min(endOffset, stripe.findBlockEnd(getLowerBound()));
    List<ScoredMessage> messages = polls.element().messages();
    int endIndex = messages.size();
    while (messages.get(endIndex - 1).offset() >= limitOffset) {
      endIndex--;
    }
    List<ScoredMessage> taken = messages.subList(takenCount, endIndex);
    takenCount = endIndex;
    if (endIndex == messages.size()) {
      queuedBytes -= polls.remove().memoryBytes();
      takenCount = 0;
    }
    return taken;
  }
}
