package dev.headstart.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.headstart.core.record.MissingRange;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Like {@link ScoreConsumer}, for shards whose output is more than one connection or one decoding
 * thread can carry. Each shard is read as {@link Stripe}s from several brokers, each on a thread of
 * its own, and merged into offset order. Positions work with either consumer. One thread polls; any
 * may close.
 */
public final class ParallelConsumer implements ScoreSource {
  /** A block of real texts takes one large read, and ten times what a chunk holds. */
  static final int STRIPE_SIZE = 16_384;

  private static final long IDLE_WAIT_NS = MILLISECONDS.toNanos(200);

  /** Opens the connection of one stripe. */
  interface Opener {
    ScoreConsumer openConsumer(Subscription subscription) throws IOException;
  }

  private final Consumer<List<ScoredMessage>> preview;
  private final UnaryOperator<List<ScoredMessage>> startFilter;
  private final ScorePosition position;
  private final Map<Integer, Long> endOffsets;
  private final List<MissingRange> initialMissingRanges;
  private final Map<Integer, List<StripeQueue>> queuesByShard = new TreeMap<>();
  private final List<ScoreConsumer> consumers = new CopyOnWriteArrayList<>();
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition progress = lock.newCondition();
  private final Map<StripeQueue, Condition> spaceByQueue = new HashMap<>();
  private final Deque<Integer> shardOrder = new ArrayDeque<>();
  private @Nullable Throwable failure;
  private volatile boolean isFinished;

  private ParallelConsumer(ScoreConsumer start, Consumer<List<ScoredMessage>> preview) {
    this.preview = preview;
    startFilter = start::omitEarlierMessages;
    position = start.getPosition();
    endOffsets = start.getEndOffsets();
    initialMissingRanges = start.getMissingRanges();
  }

  static ParallelConsumer open(
      Opener opener,
      Subscription subscription,
      int stripeCount,
      Consumer<List<ScoredMessage>> preview)
      throws IOException {
    if (subscription.stripe().count() > 1) {
      throw new IllegalArgumentException("the subscription already selects a stripe");
    }
    Stripe last = new Stripe(stripeCount - 1, stripeCount, STRIPE_SIZE);
    ParallelConsumer merged;
    // This request fixes the start and the end for all stripes.
    try (ScoreConsumer start = opener.openConsumer(subscription.withStripe(last))) {
      merged = new ParallelConsumer(start, preview);
    }
    try {
      merged.startStripes(opener, subscription, stripeCount);
      return merged;
    } catch (IOException | RuntimeException e) {
      merged.close();
      throw e;
    }
  }

  @Override
  public List<ScoredMessage> pollMessages() throws IOException {
    lock.lock();
    try {
      for (long waitNs = IDLE_WAIT_NS; !isFinished; waitNs = progress.awaitNanos(waitNs)) {
        List<ScoredMessage> messages = takeMessages();
        if (!messages.isEmpty()) {
          return startFilter.apply(messages);
        } else if (failure != null) {
          close();
          throw failure instanceof IOException e ? e : new IOException(failure);
        } else if (hasReachedEnd()) {
          close();
          break;
        } else if (waitNs <= 0) {
          break;
        }
      }
      return List.of();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for scores");
    } finally {
      lock.unlock();
    }
  }

  /** The end for a time in the future is known only to the stripes. */
  private boolean hasReachedEnd() {
    return endOffsets.isEmpty()
        ? queuesByShard.values().stream()
            .flatMap(List::stream)
            .allMatch(queue -> queue.getLowerBound() == Long.MAX_VALUE)
        : position.hasReached(endOffsets);
  }

  @Override
  public Map<Integer, Long> getEndOffsets() {
    return endOffsets;
  }

  @Override
  public boolean isFinished() {
    return isFinished;
  }

  @Override
  public String formatPosition() {
    return position.toString();
  }

  @Override
  public Map<Integer, Long> getNextOffsets() {
    return position.copyOffsets();
  }

  @Override
  public List<MissingRange> getMissingRanges() {
    return Stream.concat(
            initialMissingRanges.stream(),
            consumers.stream().flatMap(consumer -> consumer.getMissingRanges().stream()))
        .distinct()
        .toList();
  }

  @Override
  public void close() {
    lock.lock();
    try {
      isFinished = true;
      progress.signalAll();
      spaceByQueue.values().forEach(Condition::signalAll);
    } finally {
      lock.unlock();
    }
    consumers.forEach(ScoreConsumer::close);
  }

  private void startStripes(Opener opener, Subscription subscription, int stripeCount)
      throws IOException {
    List<Thread> threads = new ArrayList<>();
    for (int shard : position.copyOffsets().keySet()) {
      List<StripeQueue> queues = new ArrayList<>();
      for (int index = 0; index < stripeCount; index++) {
        Stripe stripe = new Stripe(index, stripeCount, STRIPE_SIZE);
        ScoreConsumer consumer =
            opener.openConsumer(
                subscription
                    .withFrom(position.formatEntry(shard))
                    .withShards(List.of(shard))
                    .withStripe(stripe));
        consumers.add(consumer);
        StripeQueue queue = new StripeQueue(shard, stripe.toOffsets(), consumer.getPosition());
        queues.add(queue);
        spaceByQueue.put(queue, lock.newCondition());
        threads.add(
            new Thread(
                () -> readStripe(consumer, queue), "headstart-stripe-" + shard + "-" + index));
      }
      queuesByShard.put(shard, queues);
      shardOrder.add(shard);
    }
    for (Thread thread : threads) {
      thread.setDaemon(true);
      thread.start();
    }
  }

  private void readStripe(ScoreConsumer consumer, StripeQueue queue) {
    try {
      while (!consumer.isFinished()) {
        List<StripeQueue.Run> runs = queue.splitIntoRuns(consumer.pollMessages(), endOffsets);
        runs.stream()
            .map(run -> startFilter.apply(run.messages()))
            .filter(messages -> !messages.isEmpty())
            .forEach(preview);
        lock.lock();
        try {
          queue.addRuns(runs, consumer.getPosition());
          if (consumer.isFinished()) {
            queue.finish();
          }
          progress.signal();
          while (queue.isFull() && !isFinished) {
            requireNonNull(spaceByQueue.get(queue)).awaitUninterruptibly();
          }
        } finally {
          lock.unlock();
        }
      }
    } catch (IOException | RuntimeException | Error e) {
      lock.lock();
      try {
        failure = Objects.requireNonNullElse(failure, e);
        progress.signal();
      } finally {
        lock.unlock();
      }
    }
  }

  /** Takes from the shards in turn, so that none starves. */
  private List<ScoredMessage> takeMessages() {
    for (int count = shardOrder.size(); count > 0; count--) {
      int shard = shardOrder.remove();
      shardOrder.add(shard);
      List<ScoredMessage> messages = takeMessages(shard);
      if (!messages.isEmpty()) {
        return messages;
      }
    }
    return List.of();
  }

  private List<ScoredMessage> takeMessages(int shard) {
    StripeQueue next =
        Collections.min(
            requireNonNull(queuesByShard.get(shard)),
            Comparator.comparingLong(StripeQueue::getLowerBound));
    long endOffset = endOffsets.getOrDefault(shard, Long.MAX_VALUE);
    if (next.getLowerBound() >= endOffset) {
      requireNonNull(queuesByShard.get(shard))
          .forEach(queue -> position.advanceTo(queue.getPosition(), endOffsets));
      return List.of();
    } else if (!next.hasMessages()) {
      // Any other lower bound can lie inside a gap, and is then no valid position.
      next.findPositionAtLowerBound().ifPresent(named -> position.advanceTo(named, endOffsets));
      return List.of();
    }
    List<ScoredMessage> messages = next.takeMessages();
    position.advancePast(messages.get(messages.size() - 1));
    if (!next.isFull()) {
      requireNonNull(spaceByQueue.get(next)).signal();
    }
    return messages;
  }
}
