package dev.headstart.autoscaler.admission;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The cluster's current backlog: a queue that every admission fills and the fleet's capacity
 * drains. Not thread-safe.
 *
 * <p>The brokers' readings are up to 350 ms old, in which time a burst can offer a small fleet
 * several deadlines' worth of work. They only correct the model, by as much as their sum lies
 * outside the range that the model covered while they were taken.
 */
final class BacklogModel {
  private static final long STEP_MS = 25;
  private static final long HISTORY_MS = 2000;

  private static final class Step {
    final long endMs;
    final double capacity;
    double minCount;
    double maxCount;

    Step(long endMs, double count, double capacity) {
      this.capacity = capacity;
      this.endMs = endMs;
      minCount = count;
      maxCount = count;
    }
  }

  private final Deque<Step> history = new ArrayDeque<>();
  private double messageCount;
  private double capacity;
  private long drainedUntilMs;

  BacklogModel(long nowMs) {
    drainedUntilMs = nowMs;
    history.add(new Step(nowMs + STEP_MS, 0, 0));
  }

  double getMessageCount(long nowMs) {
    drainMessages(nowMs);
    return messageCount;
  }

  /**
   * Returns how many messages a backlog that never emptied received in the last {@code periodMs}.
   */
  double countArrivals(long periodMs, long nowMs) {
    drainMessages(nowMs);
    List<Step> steps = history.stream().filter(step -> step.endMs > nowMs - periodMs).toList();
    double meanCapacity = steps.stream().mapToDouble(step -> step.capacity).average().orElseThrow();
    return messageCount - steps.get(0).maxCount + meanCapacity * periodMs / 1000;
  }

  void addMessages(double count, long nowMs) {
    drainMessages(nowMs);
    setMessageCount(messageCount + count);
  }

  void setCapacity(double messagesPerSecond, long nowMs) {
    drainMessages(nowMs);
    capacity = messagesPerSecond;
  }

  /** {@code measuredCount} is a sum of readings from {@code firstMs} to {@code lastMs}. */
  void correctCount(double measuredCount, long firstMs, long lastMs, long nowMs) {
    drainMessages(nowMs);
    double minCount = Double.POSITIVE_INFINITY;
    double maxCount = 0;
    for (Step step : history) {
      if (step.endMs > firstMs) {
        minCount = Math.min(minCount, step.minCount);
        maxCount = Math.max(maxCount, step.maxCount);
      }
      if (step.endMs > lastMs) {
        break;
      }
    }
    double error = measuredCount - Math.max(minCount, Math.min(measuredCount, maxCount));
    for (Step step : history) {
      step.minCount = Math.max(0, step.minCount + error);
      step.maxCount = Math.max(0, step.maxCount + error);
    }
    setMessageCount(messageCount + error);
  }

  private void drainMessages(long nowMs) {
    while (drainedUntilMs < nowMs) {
      long stepEndMs = history.getLast().endMs;
      long untilMs = Math.min(nowMs, stepEndMs);
      setMessageCount(messageCount - capacity * (untilMs - drainedUntilMs) / 1000);
      drainedUntilMs = untilMs;
      if (untilMs == stepEndMs) {
        history.add(
            new Step(Math.max(stepEndMs + STEP_MS, nowMs - HISTORY_MS), messageCount, capacity));
      }
    }
    while (history.getFirst().endMs < nowMs - HISTORY_MS) {
      history.removeFirst();
    }
  }

  private void setMessageCount(double count) {
    messageCount = Math.max(0, count);
    Step step = history.getLast();
    step.minCount = Math.min(step.minCount, messageCount);
    step.maxCount = Math.max(step.maxCount, messageCount);
  }
}
