package dev.headstart.core.task;

/** How a worker scores the texts of a {@link TaskRequest}. */
public enum TaskKind {
  /** In one call. */
  BATCH,
  /**
   * One at a time, each after a {@link TaskProgress}, so that the dispatcher knows which text hung
   * or ended the process.
   */
  ISOLATED,
  /** One suspected text, like {@link #ISOLATED}, once control texts have returned in time. */
  PROBE
}
