package dev.headstart.autoscaler.admission;

import java.util.List;

/** Predicts how many messages the fleet can score in the near future. Not thread-safe. */
final class CapacityModel {
  // Without a controller, an arrival that is this late is no longer expected.
  private static final long ARRIVAL_TIMEOUT_MS = 1000;

  private CapacityOutlook outlook;
  private long outlookMs;
  private int connectedWorkerCount;

  CapacityModel(double workerRate) {
    outlook = new CapacityOutlook(workerRate, 0, List.of());
  }

  void setOutlook(CapacityOutlook outlook, long nowMs) {
    this.outlook = outlook;
    this.outlookMs = nowMs;
  }

  void setConnectedWorkerCount(int connectedWorkerCount) {
    this.connectedWorkerCount = connectedWorkerCount;
  }

  double getWorkerRate() {
    return outlook.workerRate();
  }

  /** Returns the messages per second of the connected workers and the ready functions. */
  double getCapacity() {
    return connectedWorkerCount * outlook.workerRate() + outlook.functionCapacity();
  }

  /** Returns how many messages the connected and the arriving workers score in a period. */
  double predictScoredCount(long startMs, long endMs) {
    double count = getCapacity() * (endMs - startMs) / 1000;
    // Workers that connected after the outlook was made are still among its arrivals.
    double arrivedCapacity =
        Math.max(0, connectedWorkerCount - outlook.hotWorkerCount()) * outlook.workerRate();
    for (CapacityOutlook.Arrival arrival : outlook.arrivals()) {
      long arrivalMs = outlookMs + arrival.delayMs();
      if (arrivalMs >= endMs) {
        break;
      }
      double capacity = Math.max(0, arrival.capacity() - arrivedCapacity);
      arrivedCapacity -= arrival.capacity() - capacity;
      if (arrivalMs >= startMs - ARRIVAL_TIMEOUT_MS) {
        count += capacity * (endMs - Math.max(startMs, arrivalMs)) / 1000;
      }
    }
    return count;
  }
}
