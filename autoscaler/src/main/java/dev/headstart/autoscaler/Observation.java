package dev.headstart.autoscaler;

import dev.headstart.autoscaler.feedback.BacklogReading;
import dev.headstart.autoscaler.feedback.WorkerThroughput;
import dev.headstart.autoscaler.function.FunctionReading;
import dev.headstart.autoscaler.pool.PoolWorker;
import dev.headstart.autoscaler.pool.ZoneSlots;
import dev.headstart.autoscaler.signal.TrafficDigest;
import dev.headstart.core.config.SignalsConfig;
import dev.headstart.core.message.MatchEvent;
import java.util.List;

/**
 * Everything that the autoscaler reads for one decision.
 *
 * @param digests digests received since the previous decision
 * @param events match events received since the previous decision
 * @param workers the usable workers, after every action already issued
 * @param coldSlotCount how many more workers can be launched
 * @param throughput worker reports received since the previous decision
 * @param capacityRefusedCount messages refused for {@code capacity} since the previous decision
 * @param maxWaitMs longest predicted wait for a worker at which the admission gates admit a batch
 * @param wallClockMs Unix time, used only for the times in {@code settings}
 * @param zones the zones that have a usable agent; empty if no agent has a zone
 */
public record Observation(
    List<TrafficDigest> digests,
    List<MatchEvent> events,
    List<PoolWorker> workers,
    int coldSlotCount,
    List<WorkerThroughput> throughput,
    BacklogReading backlog,
    double capacityRefusedCount,
    long maxWaitMs,
    RuntimeSettings settings,
    long wallClockMs,
    FunctionReading functions,
    List<ZoneSlots> zones) {
  /** Creates an observation of a cluster without functions or zones. */
  public Observation(
      List<TrafficDigest> digests,
      List<MatchEvent> events,
      List<PoolWorker> workers,
      int coldSlotCount,
      List<WorkerThroughput> throughput,
      BacklogReading backlog,
      double capacityRefusedCount,
      long maxWaitMs,
      RuntimeSettings settings,
      long wallClockMs) {
    this(
        digests,
        events,
        workers,
        coldSlotCount,
        throughput,
        backlog,
        capacityRefusedCount,
        maxWaitMs,
        settings,
        wallClockMs,
        FunctionReading.NONE,
        List.of());
  }

  Observation removeIgnoredEvents(SignalsConfig config) {
    return new Observation(
        digests,
        events.stream().filter(event -> !config.isEventIgnored(event.event())).toList(),
        workers,
        coldSlotCount,
        throughput,
        backlog,
        capacityRefusedCount,
        maxWaitMs,
        settings,
        wallClockMs,
        functions,
        zones);
  }
}
