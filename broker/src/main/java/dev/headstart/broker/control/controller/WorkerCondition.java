package dev.headstart.broker.control.controller;

/**
 * The controller's one verdict on an intended worker, from its agent's and the dispatchers'
 * reports. {@link FleetTracker} derives it, and {@link ReleasePlanner} acts on it.
 */
enum WorkerCondition {
  /** The autoscaler counts on the worker. */
  AVAILABLE("are available"),
  /** The worker or its agent is unusable, but not yet for long enough to release the worker. */
  UNAVAILABLE("are unavailable"),
  /** Its agent no longer runs it. */
  EXITED("exited or failed to start"),
  /** {@link WorkerHealth} has selected it. It is counted until it has been released. */
  UNHEALTHY("are unresponsive, failing or too slow"),
  /** Its agent has not reported, or has rejected commands, for {@link AgentTable#EXPIRY_MS}. */
  AGENT_EXPIRED("belong to agents that have stopped reporting or applying commands"),
  /** Its agent has had no contact with it for {@link FleetTracker#REPLACEMENT_DELAY_MS}. */
  SILENT("are silent"),
  /** A provisioner call for it has failed or hung for the same time. */
  CALL_FAILING("cannot be resumed or suspended");

  private final String description;

  WorkerCondition(String description) {
    this.description = description;
  }

  /** Returns the reason that the decision log gives for a release. */
  String describeWorkers() {
    return "the workers " + description;
  }

  /** Returns whether the worker occupies a usable agent's slot, although it is being replaced. */
  boolean isLost() {
    return this == SILENT || this == CALL_FAILING;
  }
}
