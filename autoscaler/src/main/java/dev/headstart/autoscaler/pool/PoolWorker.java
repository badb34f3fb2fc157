package dev.headstart.autoscaler.pool;

/**
 * One usable worker. Terminating, dead and unreachable workers are omitted from an observation.
 *
 * @param state the state after every action already issued, even if no agent has confirmed it
 * @param stateSinceMs when the worker entered {@code state}, on the clock of {@code nowMs}
 */
public record PoolWorker(String id, PoolState state, long stateSinceMs) {}
