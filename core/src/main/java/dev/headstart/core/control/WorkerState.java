package dev.headstart.core.control;

/** The state of a worker as its agent observes it. A worker that has exited is not reported. */
public enum WorkerState {
  /** Launched, and not yet connected to the dispatchers. */
  STARTING,
  /** Connected to the dispatchers and accepting tasks. */
  HOT,
  /** Finishing its tasks before it is suspended. */
  SUSPENDING,
  /** Suspended with its model loaded. */
  WARM,
  /** Resumed, and not yet connected to the dispatchers. */
  RESUMING,
  /** Finishing its tasks before it is terminated. It still occupies a slot. */
  STOPPING
}
