package dev.headstart.client;

import dev.headstart.core.record.OffsetStripe;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The records that one connection of a {@link ParallelConsumer} has read, and that are not merged
 * yet. Not thread-safe.
 */
final class StripeQueue {
  /** More than a block of real texts, so that a connection can read one ahead. */
  private static final long MAX_QUEUED_BYTES = 8 << 20;

  private static final int MESSAGE_OVERHEAD_BYTES = 256;

  /** Records of one block, which are merged together. */
  record Run(List<ScoredMessage> messages, long memoryBytes) {}

  private final int shard;
  private final OffsetStripe stripe;
  private final Deque<Run> runs = new ArrayDeque<>();
  private long queuedBytes;
  private ScorePosition position;
  private boolean isFinished;

  StripeQueue(int shard, OffsetStripe stripe, ScorePosition start) {
    this.shard = shard;
    this.stripe = stripe;
    position = start;
  }

  /** Divides {@code messages} by block, and drops those beyond the end. Thread-safe. */
  List<Run> splitIntoRuns(List<ScoredMessage> messages, Map<Integer, Long> endOffsets) {
    long endOffset = endOffsets.getOrDefault(shard, Long.MAX_VALUE);
    List<Run> split = new ArrayList<>();
    for (int index = 0; index < messages.size() && messages.get(index).offset() < endOffset; ) {
      long limitOffset = Math.min(endOffset, stripe.findBlockEnd(messages.get(index).offset()));
      int firstIndex = index;
      long memoryBytes = 0;
      for (; index < messages.size() && messages.get(index).offset() < limitOffset; index++) {
        memoryBytes += MESSAGE_OVERHEAD_BYTES + messages.get(index).text().length();
      }
      split.add(new Run(messages.subList(firstIndex, index), memoryBytes));
    }
    return split;
  }

  void addRuns(List<Run> newRuns, ScorePosition positionAfter) {
    position = positionAfter;
    runs.addAll(newRuns);
    queuedBytes += newRuns.stream().mapToLong(Run::memoryBytes).sum();
  }

  void finish() {
    isFinished = true;
  }

  boolean isFull() {
    return queuedBytes >= MAX_QUEUED_BYTES;
  }

  boolean hasMessages() {
    return !runs.isEmpty();
  }

  /** Returns the offset below which this stripe has no further record. */
  long getLowerBound() {
    if (hasMessages()) {
      return runs.element().messages().get(0).offset();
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

  /** Removes the next run, which must exist. */
  List<ScoredMessage> takeMessages() {
    queuedBytes -= runs.element().memoryBytes();
    return runs.remove().messages();
  }
}
