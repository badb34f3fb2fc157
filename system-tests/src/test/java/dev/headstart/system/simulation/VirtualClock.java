package dev.headstart.system.simulation;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/** Virtual time, and the single source of randomness of one simulation. */
final class VirtualClock {
  private record Event(long timeMs, long sequence, Runnable action) {}

  final SplittableRandom random;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeMs).thenComparingLong(Event::sequence));
  private long nowMs;
  private long nextSequence;

  VirtualClock(long seed) {
    random = new SplittableRandom(seed);
  }

  long getNowMs() {
    return nowMs;
  }

  void scheduleAction(long delayMs, Runnable action) {
    events.add(new Event(nowMs + delayMs, nextSequence++, action));
  }

  void advanceTime(long durationMs) {
    long endMs = nowMs + durationMs;
    while (!events.isEmpty() && events.peek().timeMs() <= endMs) {
      Event event = events.remove();
      nowMs = event.timeMs();
      event.action().run();
    }
    nowMs = endMs;
  }
}
