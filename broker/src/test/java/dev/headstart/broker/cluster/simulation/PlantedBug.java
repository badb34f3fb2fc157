package dev.headstart.broker.cluster.simulation;

/**
 * A duty towards the core that the simulated broker neglects, to show that the simulation notices.
 */
enum PlantedBug {
  NONE,
  FOLLOWS_LEADER_BELOW_FLOOR,
  FOLLOWS_LEADER_OF_UNKNOWN_RECOVERY,
  VOTES_IN_FORGOTTEN_TERM,
  VOTES_FOR_LOG_BELOW_FLOOR,
  IGNORES_INCARNATIONS,
  KEEPS_ABANDONED_LOG
}
