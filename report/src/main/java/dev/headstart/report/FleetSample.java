package dev.headstart.report;

import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.LoadStatus;
import org.jspecify.annotations.Nullable;

/**
 * The worker pools in one second.
 *
 * @param starting workers that are cold-starting or resuming
 * @param coldStarts workers launched during this second
 * @param capacityPerSecond the messages per second that the hot workers and the ready functions can
 *     score
 * @param workersWithoutAlerts the running workers that the policy would need if no alert were open;
 *     null if it does not record that
 */
public record FleetSample(
    int hot,
    int starting,
    int warm,
    int coldStarts,
    double capacityPerSecond,
    @Nullable Integer workersWithoutAlerts) {
  static final FleetSample EMPTY = new FleetSample(0, 0, 0, 0, 0, null);

  public static FleetSample of(ClusterStatus.Workers workers, LoadStatus load, long coldStarts) {
    return new FleetSample(
        workers.hot(),
        workers.starting(),
        workers.warm(),
        (int) coldStarts,
        load.capacity(),
        load.workersWithoutAlerts());
  }
}
