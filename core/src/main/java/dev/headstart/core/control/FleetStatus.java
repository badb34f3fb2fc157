package dev.headstart.core.control;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The agents and the reserve.
 *
 * @param agents agents that report and have accepted the controller's epoch
 * @param slots the most workers that those agents can run
 * @param workerRate the learned mean rate of one worker, in messages per second
 * @param reserveCapacity the messages per second of all workers that need no cold start, and of the
 *     ready functions
 * @param reserveReleased whether the reserve is released because no match is live
 * @param reserveComplete whether the reserve is held and the hot and warm pools have reached their
 *     planned sizes, or every slot is in use, with no worker still starting
 * @param ceilingReachable whether a worker in every usable slot would score the ceiling, with the
 *     functions on which the planner relies
 * @param coldStarts launches since the cluster was created
 * @param resumes resumes since the cluster was created
 * @param failedWorkers workers that exited, froze or lost their agent since the cluster was created
 * @param rejectedCommands stale commands that the running agents have rejected
 * @param recentLaunchFailures launches and resumes that have failed since their agent's last
 *     successful one; an agent's count returns to 0 after three minutes without a failure
 * @param lastLaunchError null if {@code recentLaunchFailures} is 0
 * @param plannedPeak the highest total rate for which the reserve is sized
 * @param learned the measured values that replace configured ones, by name
 * @param tiers the warm tiers, fastest first
 * @param functions null without a function tier
 * @param zones empty if no agent has a zone
 */
public record FleetStatus(
    int agents,
    int slots,
    double workerRate,
    double reserveCapacity,
    boolean reserveReleased,
    boolean reserveComplete,
    boolean ceilingReachable,
    long coldStarts,
    long resumes,
    long failedWorkers,
    long rejectedCommands,
    int recentLaunchFailures,
    @Nullable String lastLaunchError,
    double plannedPeak,
    Map<String, Double> learned,
    List<TierStatus> tiers,
    @Nullable FunctionStatus functions,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ZoneStatus> zones) {
  public static final FleetStatus EMPTY =
      new FleetStatus(
          0, 0, 0, 0, false, false, false, 0, 0, 0, 0, 0, null, 0, Map.of(), List.of(), null,
          List.of());

  public FleetStatus {
    zones = Objects.requireNonNullElse(zones, List.of());
  }
}
