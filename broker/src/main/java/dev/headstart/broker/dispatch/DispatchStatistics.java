package dev.headstart.broker.dispatch;

import java.util.List;

/**
 * One dispatcher's view of the fleet. Every hot worker is connected to every broker, so the
 * capacities that different brokers report must not be added.
 *
 * @param workers the connected workers that accept tasks
 * @param queuedMessages messages that no worker has received yet
 * @param reissuedTasks the count of tasks sent to another worker since the broker started
 * @param failedMessages the count of messages that were rejected or parked since the broker started
 * @param quarantinedTexts the count of texts whose copies are now parked without reaching a worker
 * @param outputBlocked see {@link FailureTracker#isOutputBlocked}
 */
public record DispatchStatistics(
    List<WorkerStatistics> workers,
    long queuedMessages,
    long reissuedTasks,
    long failedMessages,
    int quarantinedTexts,
    boolean outputBlocked) {
  public static final DispatchStatistics EMPTY =
      new DispatchStatistics(List.of(), 0, 0, 0, 0, false);

  /** Returns the messages per second that the healthy connected workers can score together. */
  public double getCapacityPerSecond() {
    return workers.stream()
        .filter(WorkerStatistics::isHealthy)
        .mapToDouble(WorkerStatistics::ratePerSecond)
        .sum();
  }

  /** Includes workers whose scorer is failing, which says nothing about this broker's links. */
  public int countResponsiveWorkers() {
    return (int) workers.stream().filter(WorkerStatistics::responsive).count();
  }

  public boolean hasResponsiveWorker() {
    return workers.stream().anyMatch(WorkerStatistics::responsive);
  }

  public int getFailingScorerCount() {
    return (int) workers.stream().filter(WorkerStatistics::scorerFailing).count();
  }
}
