package dev.headstart.worker.agent;

import dev.headstart.core.control.WorkerState;
import org.jspecify.annotations.Nullable;

/** One line of the agent's history. Its {@code event} field is the lower-case record name. */
public sealed interface AgentEvent {
  /** The agent process has started with this fence and no workers. */
  record Start(String agentId, long pid, long epoch, long term, long index) implements AgentEvent {}

  /**
   * A command has arrived.
   *
   * @param reason why it was rejected
   * @param hot the count of workers that it requires hot
   * @param warm the count of workers that it requires warm
   */
  record Command(
      long epoch,
      long term,
      long index,
      boolean accepted,
      @Nullable String reason,
      long hot,
      long warm)
      implements AgentEvent {}

  /** The agent serves another cluster, whose epochs replace those of the fence. */
  record Reset(@Nullable String clusterId) implements AgentEvent {}

  /** A worker has changed state; {@code from} is absent at its launch. */
  record Transition(String workerId, @Nullable WorkerState from, WorkerState to, String reason)
      implements AgentEvent {}

  /** A worker's process has been created on this machine. */
  record Spawn(String workerId, long pid) implements AgentEvent {}

  /** A worker no longer exists. */
  record Exit(String workerId, WorkerState from, String reason) implements AgentEvent {}
}
