package dev.headstart.broker.control.controller;

import dev.headstart.broker.control.state.FleetIntent;
import dev.headstart.broker.control.state.WorkerAssignment;
import dev.headstart.core.config.WarmTier;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.TierStatus;
import dev.headstart.core.control.WorkerReport;
import dev.headstart.core.control.WorkerState;
import dev.headstart.core.control.WorkerTarget;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Every existing worker by state and tier, from the last report of each agent. Immutable. */
final class PoolCounts {
  /** {@code tier} is that of the worker's latest suspension. */
  record BilledWorker(WorkerState state, WarmTier tier) {}

  private final List<WarmTier> tiers;
  private final Map<String, BilledWorker> workers = new HashMap<>();

  PoolCounts(List<AgentTable.Entry> agents, FleetIntent intent, List<WarmTier> tiers) {
    this.tiers = tiers;
    Map<String, WarmTier> tiersByName =
        tiers.stream().collect(Collectors.toMap(WarmTier::name, tier -> tier));
    for (AgentTable.Entry agent : agents) {
      for (WorkerReport worker : agent.report().workers()) {
        WorkerAssignment assignment = intent.workers().get(worker.workerId());
        String tierName = assignment == null ? "" : assignment.intent().tier();
        // A restarted agent reports its suspended instances as stopping, but they have not run.
        boolean isWarmOrphan =
            worker.state() == WorkerState.STOPPING
                && assignment != null
                && assignment.intent().target() == WorkerTarget.WARM;
        workers.put(
            worker.workerId(),
            new BilledWorker(
                isWarmOrphan ? WorkerState.WARM : worker.state(),
                tiersByName.getOrDefault(tierName, tiers.get(0))));
      }
    }
  }

  Map<String, BilledWorker> getWorkersById() {
    return workers;
  }

  ClusterStatus.Workers getTotals() {
    int hot = 0;
    int starting = 0;
    int warm = 0;
    for (BilledWorker worker : workers.values()) {
      switch (worker.state()) {
        case HOT, SUSPENDING, STOPPING -> hot++;
        case STARTING, RESUMING -> starting++;
        case WARM -> warm++;
      }
    }
    return new ClusterStatus.Workers(hot, starting, warm);
  }

  List<TierStatus> describeTiers() {
    return tiers.stream()
        .map(
            tier ->
                new TierStatus(
                    tier.name(),
                    tier.price(),
                    countWorkers(WorkerState.WARM, tier),
                    countWorkers(WorkerState.SUSPENDING, tier),
                    countWorkers(WorkerState.RESUMING, tier)))
        .toList();
  }

  private int countWorkers(WorkerState state, WarmTier tier) {
    return Collections.frequency(workers.values(), new BilledWorker(state, tier));
  }
}
