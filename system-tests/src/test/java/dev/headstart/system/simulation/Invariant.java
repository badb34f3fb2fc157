package dev.headstart.system.simulation;

import java.util.Arrays;

/** The properties that a {@link ClusterSimulation} checks. */
enum Invariant {
  /** Only the broker that was elected in an epoch sends commands of that epoch. */
  ONE_CONTROLLER_PER_EPOCH,
  /** The epochs and positions that an agent accepts never decrease, also across its restarts. */
  STALE_COMMANDS_ARE_REJECTED,
  /** A command holds exactly the intent that the log had committed at the command's position. */
  COMMANDS_ARE_COMMITTED,
  /** No worker id is launched twice. */
  LAUNCH_AT_MOST_ONCE,
  /** No committed intent has more workers on an agent than the agent has slots. */
  SLOTS_ARE_NOT_EXCEEDED,
  /** A launched or resumed worker takes tasks or is gone within 120 s. */
  ASSIGNED_OR_RELEASED_IN_TIME,
  /** Each offset of a feed gets the score of its own message, once and in order. */
  SCORES_EXACTLY_ONCE_IN_ORDER,
  /** The elected controller stays on alert for 30 s after a committed goal event. */
  ALERT_SURVIVES_FAILOVER,
  /** After the faults end, the workers that exist are the intended ones, and none is frozen. */
  FLEET_CONVERGES,
  /** After the faults end, the fleet covers the ceiling and its surplus is suspended. */
  RESERVE_IS_RESTORED,
  /** After the faults end, every admitted message is scored. */
  BACKLOG_DRAINS;

  void check(boolean holds, Object... evidence) {
    if (!holds) {
      throw new AssertionError(this + " is violated: " + Arrays.toString(evidence));
    }
  }
}
