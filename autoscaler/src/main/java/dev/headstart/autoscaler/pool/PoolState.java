package dev.headstart.autoscaler.pool;

/** A worker's state as the planner sees it. */
public enum PoolState {
  /** Launched and not yet scoring. */
  STARTING,
  /** Scoring. */
  HOT,
  /** Entering a warm tier. A resume first waits for the suspension to complete. */
  SUSPENDING,
  /** Suspended, and available for a resume. */
  WARM,
  /** Resumed and not yet scoring. */
  RESUMING
}
