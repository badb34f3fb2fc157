package dev.headstart.autoscaler.admission;

import java.util.List;

/**
 * The controller's advice to the admission gates. Gates work without it.
 *
 * @param workerRate learned mean messages per second of one hot worker
 * @param hotWorkerCount hot workers that the controller knows of
 * @param arrivals capacity that is starting or resuming, in ascending order of delay
 * @param functionCapacity messages per second of the function instances that are ready, which are
 *     not connected workers
 */
public record CapacityOutlook(
    double workerRate, int hotWorkerCount, List<Arrival> arrivals, double functionCapacity) {
  public CapacityOutlook(double workerRate, int hotWorkerCount, List<Arrival> arrivals) {
    this(workerRate, hotWorkerCount, arrivals, 0);
  }

  /** {@code capacity} messages per second are expected to become hot in {@code delayMs}. */
  public record Arrival(long delayMs, double capacity) {}
}
