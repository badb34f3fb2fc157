package dev.headstart.broker.control;

import dev.headstart.broker.rpc.MachineIds;
import dev.headstart.broker.shard.ShardStatistics;
import dev.headstart.broker.shard.StateUsage;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.Rate;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.FleetStatus;
import dev.headstart.core.control.FunctionStatus;
import dev.headstart.core.control.LoadStatus;
import dev.headstart.core.control.Readiness;
import dev.headstart.core.control.Readiness.Code;
import dev.headstart.core.control.Refusal;
import dev.headstart.core.membership.ClusterLayout;
import dev.headstart.replication.GroupId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Collects the reasons for one {@link Readiness} verdict. It has no I/O or clock. Not thread-safe.
 */
final class ReadinessCheck {
  /** An idle shard commits once a second. */
  private static final long MAX_COMMIT_AGE_MS = 5000;

  private static final double STATE_WARNING_SHARE = 0.7;

  private static final String SLOW_BROKERS_MESSAGE =
      "Batches below the ceiling get 429, because the brokers lack CPU, disk speed or memory. More workers would not help.";
  private static final Readiness.Reason STALLED_LANE =
      new Readiness.Reason(
          Code.OVER_CAPACITY,
          "Batches below the ceiling get 429, because scoring waits for a lane without a majority. Restart its brokers.");

  private final HeadstartConfig config;
  private final List<Readiness.Reason> reasons = new ArrayList<>();

  ReadinessCheck(HeadstartConfig config) {
    this.config = config;
  }

  Readiness getReadiness() {
    boolean lacksLane = reasons.stream().anyMatch(reason -> reason.code() == Code.LANE_UNAVAILABLE);
    return Readiness.fromReasons(
        reasons.stream()
            .map(
                reason ->
                    lacksLane && reason.message().equals(SLOW_BROKERS_MESSAGE)
                        ? STALLED_LANE
                        : reason)
            .toList());
  }

  void addReason(Code code, String message) {
    reasons.add(new Readiness.Reason(code, message));
  }

  void checkFleet(FleetStatus fleet, double ceiling) {
    if (fleet.agents() == 0) {
      addReason(Code.NO_AGENT, "No agent is connected, so no worker can be launched.");
    } else if (!fleet.ceilingReachable()) {
      addReason(
          Code.CEILING_UNREACHABLE, describeShortfall(ceiling, fleet.slots(), fleet.workerRate()));
    } else if (!fleet.reserveComplete()
        && fleet.reserveCapacity() < ceiling
        && !fleet.reserveReleased()) {
      addReason(
          Code.RESERVE_INCOMPLETE,
          "The reserve is incomplete: the hot and warm workers can score %s of the ceiling of %s."
              .formatted(new Rate(Math.rint(fleet.reserveCapacity())), new Rate(ceiling)));
    }
    if (!fleet.reserveReleased() && fleet.plannedPeak() > 0 && fleet.plannedPeak() < ceiling) {
      addReason(
          Code.RESERVE_CAPPED,
          "The reserve is sized for %s of the ceiling of %s, by autoscaler.max_peak or the fixtures' expected_peak. A higher burst is partly refused."
              .formatted(new Rate(Math.rint(fleet.plannedPeak())), new Rate(ceiling)));
    }
    if (fleet.reserveReleased()) {
      addReason(
          Code.RESERVE_RELEASED,
          "The reserve is released, because no match is live. Load a schedule or send a kickoff event one cold start before the next match.");
    }
    WorkerZoneReadiness.findProblem(config, fleet)
        .ifPresent(message -> addReason(Code.ZONE_RESERVE, message));
    if (fleet.functions() != null) {
      checkFunctions(fleet.functions(), ceiling);
    }
    if (fleet.recentLaunchFailures() > 0) {
      addReason(
          Code.LAUNCHES_FAILING,
          fleet.recentLaunchFailures()
              + " launches, resumes or suspensions have failed. The latest error: "
              + fleet.lastLaunchError());
    }
  }

  private void checkFunctions(FunctionStatus functions, double ceiling) {
    if (functions.problem() == null) {
      return;
    }
    String fallback =
        functions.reliedCapacity() >= ceiling
            ? ""
            : functions.reliedCapacity() > 0
                ? " Machines hold what exceeds %s."
                    .formatted(new Rate(Math.rint(functions.reliedCapacity())))
                : " Machines hold the whole reserve.";
    switch (functions.problem()) {
      case UNAVAILABLE ->
          addReason(
              Code.FUNCTIONS_UNAVAILABLE,
              "The provider has recently not started all function instances. Now %d of %d are ready.%s%s"
                  .formatted(
                      functions.ready(),
                      functions.target(),
                      fallback,
                      functions.lastError() == null
                          ? ""
                          : " The latest error: " + functions.lastError()));
      case FAILING_TASKS ->
          addReason(
              Code.FUNCTIONS_UNAVAILABLE,
              "Every task that was sent to the function has failed or was overdue.%s The latest error: %s"
                  .formatted(fallback, functions.lastError()));
      case RECLAIMS ->
          addReason(
              Code.FUNCTIONS_UNAVAILABLE,
              "The provider stops many function instances between two keep-alive calls. Shorten functions.keep_alive, or have it keep idle instances for longer."
                  + fallback);
      case SLOW_STARTS ->
          addReason(
              Code.FUNCTIONS_SLOW,
              "Function instances start in %d ms, and functions.start is %d ms.%s"
                  .formatted(functions.startMs(), config.functions().start().toMillis(), fallback));
      case BUDGET ->
          addReason(
              Code.FUNCTIONS_BUDGET,
              "Functions have used %d%% of functions.hourly_budget, and are not called beyond it.%s"
                  .formatted(Math.round(100 * functions.budgetUsed()), fallback));
    }
  }

  void checkLoad(LoadStatus load, int hotCount) {
    if (hotCount == 0) {
      addReason(Code.NO_WORKER, "No worker is hot, so nothing is scored.");
    } else if (load.failingScorers() > 0) {
      addReason(
          load.failingScorers() >= hotCount ? Code.NO_WORKER : Code.SCORERS_FAILING,
          "The scorer is failing on "
              + load.failingScorers()
              + " of "
              + hotCount
              + " hot workers.");
    }
    if (load.quarantinedTexts() > 0) {
      addReason(
          Code.TEXTS_QUARANTINED,
          load.quarantinedTexts()
              + " texts make the scorer fail, and are parked until they are tried again.");
    }
    if (load.refusedRateByReason().getOrDefault(Refusal.Reason.CAPACITY, 0.0) > 0) {
      addReason(
          Code.OVER_CAPACITY,
          load.shortResource() == Refusal.Resource.BROKERS
              ? SLOW_BROKERS_MESSAGE
              : "Batches below the ceiling get 429, because the workers could not score them in time.");
    }
    if (load.refusedRateByReason().getOrDefault(Refusal.Reason.CEILING, 0.0) > 0) {
      addReason(Code.OVER_CEILING, "The load is above the ceiling, and the excess gets 429.");
    }
  }

  /** Only a cluster with legacy machine ids lets replicas on one kernel form a majority. */
  private void checkSharedKernels(ClusterLayout layout) {
    Set<String> messages = new TreeSet<>();
    for (ClusterLayout.GroupView group : layout.groups()) {
      Map<String, ClusterLayout.BrokerView> brokersByKernel = new HashMap<>();
      for (ClusterLayout.BrokerView broker : layout.brokers()) {
        String machineId = broker.machineId();
        if (machineId != null && group.getReplicaIds().contains(broker.id())) {
          ClusterLayout.BrokerView first =
              brokersByKernel.putIfAbsent(MachineIds.removeHostName(machineId), broker);
          if (first != null && !machineId.equals(first.machineId())) {
            messages.add(
                "Brokers %d and %d hold replicas of one group on one kernel, so an acknowledged message may be on only one machine."
                    .formatted(first.id(), broker.id()));
          }
        }
      }
    }
    messages.forEach(message -> addReason(Code.SHARED_MACHINE, message));
  }

  /** {@code stepMs} is how far most brokers' clocks are ahead of the cluster's time, or 0. */
  void checkClock(long stepMs) {
    if (stepMs != 0) {
      addReason(
          Code.CLOCK_STEP,
          "Most brokers' clocks have stepped, and are %s s %s the cluster's time. Correct them, or run 'headstart clock accept' if they are right."
              .formatted(
                  Math.round(Math.abs(stepMs) / 1000.0), stepMs > 0 ? "ahead of" : "behind"));
    }
  }

  void checkLayout(ClusterLayout layout) {
    checkSharedKernels(layout);
    reasons.addAll(PlacementReadiness.listReasons(layout));
    layout.groups().forEach(group -> checkLane(group, layout));
    for (ClusterLayout.BrokerView broker : layout.brokers()) {
      if (!broker.reachable()) {
        addReason(Code.BROKER_UNREACHABLE, "Broker " + broker.id() + " is unreachable.");
        continue;
      }
      for (String name : broker.lostDataDirectories()) {
        addReason(
            Code.DATA_LOST,
            "The cluster continued from old disks, and has lost acknowledged entries. Broker %d keeps them in replicas/%s."
                .formatted(broker.id(), name));
      }
      if (broker.problem() != null) {
        addReason(
            Code.BROKER_UNFIT,
            "Broker " + broker.id() + " hands over its leadership: " + broker.problem() + ".");
      }
      for (ClusterLayout.GroupView group : layout.groups()) {
        for (ClusterLayout.ReplicaView replica : group.replicas()) {
          if (replica.brokerId() == broker.id() && replica.problem() != null) {
            addReason(
                Code.REPLICA_BEHIND,
                "The replica of "
                    + group.name()
                    + " on broker "
                    + broker.id()
                    + " is not caught up: "
                    + replica.problem()
                    + ".");
          }
        }
      }
    }
  }

  /** Neither an election nor the start of a new lane delays anything. */
  private void checkLane(ClusterLayout.GroupView group, ClusterLayout layout) {
    if (GroupId.parseName(group.name()).kind() == GroupId.Kind.LANE
        && group.leaderId() == null
        && 2 * group.replicas().stream().filter(replica -> replica.problem() == null).count()
            < group.replicas().size()
        && (group.term() > 0 || layout.listUnreachableIds().containsAll(group.getReplicaIds()))) {
      addReason(
          Code.LANE_UNAVAILABLE,
          "Brokers %s have no majority for %s, so scoring and reads may wait for its messages."
              .formatted(group.getReplicaIds(), group.name()));
    }
  }

  /** {@code statistics} is null if no leader of the shard has reported. */
  void checkShard(ClusterStatus.Shard shard, @Nullable ShardStatistics statistics) {
    String name = "Shard " + shard.id();
    if (shard.leader() == null) {
      addReason(Code.SHARD_UNAVAILABLE, name + " has no leader, so it accepts and scores nothing.");
    } else if (statistics == null
        || statistics.ageMs() + statistics.commitAgeMs() > MAX_COMMIT_AGE_MS) {
      addReason(Code.SHARD_UNAVAILABLE, name + " has a leader, but commits nothing.");
    } else if (statistics.oldestUnscoredAgeMs() > config.admission().deadline().toMillis()) {
      addReason(
          Code.DEADLINE_MISSED,
          name
              + " has a message that has waited "
              + statistics.oldestUnscoredAgeMs()
              + " ms for its score.");
    }
    for (StateUsage usage : statistics == null ? List.<StateUsage>of() : statistics.usage()) {
      if (usage.count() >= STATE_WARNING_SHARE * usage.limit()) {
        addReason(
            Code.STATE_LIMIT,
            name
                + " has used "
                + usage.count()
                + " of "
                + usage.setting()
                + ", which is "
                + usage.limit()
                + ".");
      }
    }
  }

  String describeShortfall(double ceiling, int slotCount, double workerRate) {
    int maxWorkers = config.autoscaler().maxWorkers();
    int workerCount = Math.min(slotCount, maxWorkers);
    return "The cluster cannot reach its ceiling of %s: %s workers at %s each score %s. %s or lower the ceiling."
        .formatted(
            new Rate(ceiling),
            workerCount,
            new Rate(workerRate),
            new Rate(workerCount * workerRate),
            slotCount < maxWorkers ? "Add agent slots" : "Raise autoscaler.max_workers");
  }
}
