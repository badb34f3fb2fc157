package dev.headstart.core.control;

import dev.headstart.core.version.AgentVersions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The complete state of one agent.
 *
 * <p>An agent keeps one connection to every broker and never looks for the controller: a new
 * controller sends its first {@link AgentCommand} on the connection that its broker already has, so
 * a frozen predecessor delays nothing. The agent sends a report
 *
 * <ul>
 *   <li>to every broker on connecting and every {@link #INTERVAL}, which keeps each link active;
 *   <li>in reply to every command;
 *   <li>to the sender of the last accepted command when a worker changes state or exits (changes
 *       within a few milliseconds may share one report).
 * </ul>
 *
 * @param agentId unique in the cluster and stable across restarts
 * @param machineId the machine of all its workers; null if each worker has its own
 * @param incarnation a random number chosen when the agent process starts
 * @param sequence increases with every report of an incarnation, so that a delayed one is ignored
 * @param slots the most workers, in any state, that the agent runs
 * @param epoch the highest epoch in the agent's fence; 0 before the first command
 * @param position the applied position in the agent's fence. Every launch up to it is in {@code
 *     workers}, unless that worker has exited or could not be launched.
 * @param rejectedCommands commands that the fence rejected in this incarnation
 * @param workers every worker that exists
 * @param zone the zone of the agent and of all its workers; null if {@code node.zone} is not set
 */
public record AgentReport(
    String agentId,
    @Nullable String machineId,
    long incarnation,
    long sequence,
    int slots,
    long epoch,
    LogPosition position,
    long rejectedCommands,
    LaunchFailures launchFailures,
    List<WorkerReport> workers,
    AgentVersions versions,
    DrainRequest drain,
    @Nullable String zone) {
  /** The time between periodic reports. */
  public static final Duration INTERVAL = Duration.ofSeconds(1);

  /** Describes an agent of this release that has no zone and is not draining. */
  public AgentReport(
      String agentId,
      @Nullable String machineId,
      long incarnation,
      long sequence,
      int slots,
      long epoch,
      LogPosition position,
      long rejectedCommands,
      LaunchFailures launchFailures,
      List<WorkerReport> workers) {
    this(
        agentId,
        machineId,
        incarnation,
        sequence,
        slots,
        epoch,
        position,
        rejectedCommands,
        launchFailures,
        workers,
        AgentVersions.ofWorkers(Map.of()),
        DrainRequest.NONE,
        null);
  }

  /** Returns the slots that the controller may plan with. */
  public int getUsableSlots() {
    return drain.isDraining() ? 0 : slots;
  }

  /** Returns {@code zone}, or an empty string for all the agents that have none. */
  public String getZoneName() {
    return zone == null ? "" : zone;
  }
}
