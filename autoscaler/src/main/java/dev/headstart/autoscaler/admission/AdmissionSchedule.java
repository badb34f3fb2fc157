package dev.headstart.autoscaler.admission;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Keeps gates from filling the same free part of the queue at once. Not thread-safe.
 *
 * <p>Producers that flush on one clock tick reach all gates before any notice does. So each peer
 * may be admitting as much as this gate is. A batch that would then not fit waits for this gate's
 * time slot, by which the notices of the earlier slots have arrived.
 */
final class AdmissionSchedule {
  /** Longer than a notice takes, and than the brokers' clocks differ. */
  private static final long SLOT_MS = 30;

  /** The messages that one side admitted in the last {@link #SLOT_MS}. */
  private static final class RecentCount {
    private record Admission(long timeMs, double messageCount) {}

    private final Deque<Admission> admissions = new ArrayDeque<>();
    private double totalCount;

    void addMessages(double messageCount, long nowMs) {
      totalCount = getCount(nowMs) + messageCount;
      admissions.add(new Admission(nowMs, messageCount));
    }

    double getCount(long nowMs) {
      while (!admissions.isEmpty() && nowMs - admissions.element().timeMs() >= SLOT_MS) {
        totalCount -= admissions.remove().messageCount();
      }
      return admissions.isEmpty() ? 0 : totalCount;
    }
  }

  private final RecentCount local = new RecentCount();
  private final RecentCount announced = new RecentCount();
  private long waitingUntilMs = Long.MIN_VALUE;
  private long longestDelayMs;

  void addLocalMessages(double messageCount, long nowMs) {
    local.addMessages(messageCount, nowMs);
  }

  void addAnnouncedMessages(double messageCount, long nowMs) {
    announced.addMessages(messageCount, nowMs);
  }

  /** Returns how many messages the peers may be admitting beyond those that they have announced. */
  double estimateUnannouncedCount(double messageCount, int peerCount, long nowMs) {
    return peerCount * messageCount
        + Math.max(0, peerCount * local.getCount(nowMs) - announced.getCount(nowMs));
  }

  /** Returns the time until the first slot of gate {@code gateIndex} that is a slot away. */
  long deferBatch(int gateIndex, int gateCount, long clusterTimeMs, long nowMs) {
    long delayMs =
        SLOT_MS + Math.floorMod((gateIndex - 1) * SLOT_MS - clusterTimeMs, gateCount * SLOT_MS);
    longestDelayMs = Math.max(getDelayMs(nowMs), delayMs);
    waitingUntilMs = Math.max(waitingUntilMs, nowMs + delayMs + SLOT_MS);
    return delayMs;
  }

  /** Returns how long a batch that is admitted now may have waited for its slot. */
  long getDelayMs(long nowMs) {
    return nowMs <= waitingUntilMs ? longestDelayMs : 0;
  }
}
