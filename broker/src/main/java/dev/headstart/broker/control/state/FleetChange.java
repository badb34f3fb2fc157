package dev.headstart.broker.control.state;

import java.util.List;

/**
 * A change of the intended fleet.
 *
 * @param launchAgentIds the agent of each worker to launch
 * @param failedIds workers that are removed because they exited, froze or lost their agent
 */
public record FleetChange(
    List<String> launchAgentIds,
    List<String> resumeIds,
    List<String> suspendIds,
    List<String> terminateIds,
    List<String> failedIds) {
  public static final FleetChange NONE =
      new FleetChange(List.of(), List.of(), List.of(), List.of(), List.of());
}
