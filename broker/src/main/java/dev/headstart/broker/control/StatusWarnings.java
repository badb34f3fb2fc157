package dev.headstart.broker.control;

import dev.headstart.autoscaler.FleetSizing;
import dev.headstart.broker.control.controller.ControllerUpdate;
import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.Rate;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.FleetStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the conditions that need an operator, and logs those that persist. */
final class StatusWarnings {
  private static final Logger LOG = LoggerFactory.getLogger(StatusWarnings.class);

  /** Start-up and failover cause short-lived warnings, which are not logged. */
  private static final int SECONDS_BEFORE_LOGGING = 10;

  private static final String SHORTFALL_PREFIX = "The cluster cannot reach its ceiling of ";

  private final HeadstartConfig config;
  private final AgentConnections agents;
  private Map<String, Integer> ageSecondsByKind = Map.of();

  StatusWarnings(HeadstartConfig config, AgentConnections agents) {
    this.config = config;
    this.agents = agents;
  }

  /** Logs a warning if no number of agents would let this configuration reach its ceiling. */
  void checkConfiguredCeiling() {
    AutoscalerConfig autoscaler = config.autoscaler();
    if (!FleetSizing.compute(config, 0).reachesCeiling()) {
      LOG.warn(
          "{}",
          describeShortfall(
              config.admission().ceiling().perSecond(),
              autoscaler.maxWorkers(),
              autoscaler.workerRate().perSecond()));
    }
  }

  /** Thread-safe. {@code update} is null while no controller is acting. */
  List<String> findWarnings(
      @Nullable ControllerUpdate update,
      List<ClusterStatus.Broker> brokers,
      List<ClusterStatus.Shard> shards,
      long nowMs) {
    List<String> warnings = new ArrayList<>();
    if (update == null) {
      warnings.add(
          "No controller is acting: the fleet does not scale, and the figures are not current.");
    } else {
      FleetStatus fleet = update.fleet();
      if (fleet.agents() == 0) {
        warnings.add("No agent is connected, so no worker can be launched.");
      } else if (!fleet.ceilingReachable()) {
        warnings.add(describeShortfall(update.ceiling(), fleet.slots(), fleet.workerRate()));
      }
      agents
          .findHighestFence()
          .filter(agent -> agent.epoch() > update.controller().epoch())
          .ifPresent(
              agent ->
                  warnings.add(
                      "Agent "
                          + agent.agentId()
                          + " has seen epoch "
                          + agent.epoch()
                          + " and rejects the controller of epoch "
                          + update.controller().epoch()
                          + ". If it came from another cluster, restart it with an empty data directory."));
    }
    agents
        .findDuplicateId(nowMs)
        .ifPresent(
            agentId ->
                warnings.add("Two agents have the id " + agentId + "; only one of them is used."));
    brokers.stream()
        .filter(broker -> !broker.healthy())
        .forEach(broker -> warnings.add("Broker " + broker.id() + " is unreachable."));
    shards.stream()
        .filter(shard -> shard.leader() == null)
        .forEach(
            shard ->
                warnings.add(
                    "Shard " + shard.id() + " has no leader, so it accepts and scores nothing."));
    return warnings;
  }

  /** Logs each lasting warning once. One thread calls it, once per second. */
  void logLastingWarnings(List<String> warnings) {
    Map<String, Integer> ages = new HashMap<>();
    for (String warning : warnings) {
      // Measured values in a shortfall vary while it lasts.
      String kind = warning.startsWith(SHORTFALL_PREFIX) ? SHORTFALL_PREFIX : warning;
      int ageSeconds = ageSecondsByKind.getOrDefault(kind, 0) + 1;
      ages.put(kind, ageSeconds);
      if (ageSeconds == SECONDS_BEFORE_LOGGING) {
        LOG.warn("{}", warning);
      }
    }
    ageSecondsByKind = ages;
  }

  private String describeShortfall(double ceiling, int slotCount, double workerRate) {
    int maxWorkers = config.autoscaler().maxWorkers();
    int workerCount = Math.min(slotCount, maxWorkers);
    return SHORTFALL_PREFIX
        + new Rate(ceiling)
        + ": "
        + workerCount
        + " workers at "
        + new Rate(workerRate)
        + " each score "
        + new Rate(workerCount * workerRate)
        + ". "
        + (slotCount < maxWorkers ? "Add agent slots" : "Raise autoscaler.max_workers")
        + " or lower the ceiling.";
  }
}
