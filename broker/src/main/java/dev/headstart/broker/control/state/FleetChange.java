package dev.headstart.broker.control.state;

import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A change of the intended fleet.
 *
 * @param launchAgentIds the agent of each worker to launch
 * @param failedIds workers that are removed because they exited, froze or lost their agent
 * @param tiersById the tier of each worker in {@code suspendIds}; an absent one enters the first
 * @param idSuffix ends the new workers' ids; see {@link dev.headstart.core.control.WorkerIds}
 */
public record FleetChange(
    List<String> launchAgentIds,
    List<String> resumeIds,
    List<String> suspendIds,
    List<String> terminateIds,
    List<String> failedIds,
    Map<String, String> tiersById,
    String idSuffix) {
  public static final FleetChange NONE =
      new FleetChange(List.of(), List.of(), List.of(), List.of(), List.of(), Map.of(), "");

  public FleetChange {
    // Format version 1 has neither.
    tiersById = Objects.requireNonNullElse(tiersById, Map.of());
    idSuffix = Objects.requireNonNullElse(idSuffix, "");
  }
}
