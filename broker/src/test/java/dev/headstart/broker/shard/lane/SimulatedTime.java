package dev.headstart.broker.shard.lane;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.SplittableRandom;

/** The event queue of a {@link LaneSimulation}, and its only source of randomness. */
final class SimulatedTime {
  private record Event(long timeNs, long sequence, Runnable task) {}

  final Random random;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeNs).thenComparingLong(Event::sequence));
  private long nowNs;
  private long sequence;
  private boolean hasFaults = true;

  SimulatedTime(long seed) {
    // The first values of Random are similar for consecutive seeds.
    random = new Random(new SplittableRandom(seed).nextLong());
  }

  long getNowNs() {
    return nowNs;
  }

  long getNowMs() {
    return NANOSECONDS.toMillis(nowNs);
  }

  void schedule(long delayNs, Runnable task) {
    events.add(new Event(nowNs + delayNs, sequence++, task));
  }

  void repeatTask(long intervalMs, Runnable task) {
    schedule(
        MILLISECONDS.toNanos(intervalMs / 2 + random.nextLong(intervalMs)),
        () -> {
          task.run();
          repeatTask(intervalMs, task);
        });
  }

  /** Nearly every delay is short, and a few exceed several retentions. */
  long drawDelayNs() {
    return MILLISECONDS.toNanos(drawFault(60) ? random.nextInt(20_000) : random.nextInt(10));
  }

  /** Returns true once in {@code period} calls, until {@link #endFaults}. */
  boolean drawFault(int period) {
    return hasFaults && random.nextInt(period) == 0;
  }

  void endFaults() {
    hasFaults = false;
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  void runFor(long durationMs) {
    long endNs = nowNs + MILLISECONDS.toNanos(durationMs);
    while (!events.isEmpty() && events.element().timeNs() <= endNs) {
      Event event = events.remove();
      nowNs = event.timeNs();
      event.task().run();
    }
    nowNs = endNs;
  }
}
