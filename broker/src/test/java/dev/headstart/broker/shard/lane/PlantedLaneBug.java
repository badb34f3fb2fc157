package dev.headstart.broker.shard.lane;

/** A mistake that the simulation's side of an interface makes, and that it must then find. */
enum PlantedLaneBug {
  NONE,
  /** The lane's leader asks only the first shard. */
  ASKS_ONE_SHARD,
  /** A shard that does not answer counts as having released its floor. */
  RELEASES_FOR_A_SILENT_SHARD,
  /** A shard releases its floor without waiting for its records to expire. */
  RELEASES_THE_FLOOR,
  /** A shard records marks, but accepts references below its floor. */
  ACCEPTS_BELOW_THE_FLOOR,
  /** A deposed leader declares a frame lost. */
  SKIPS_THE_READ_BARRIER,
  /** A reader takes the chunk of an expired record for a lost one. */
  CONFUSES_EXPIRY_WITH_LOSS,
  RETIRES_WHEN_SEALED
}
