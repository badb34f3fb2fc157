package dev.headstart.broker.shard;

import dev.headstart.core.membership.LaneStatus;
import java.util.Map;
import java.util.OptionalLong;

/** What this broker's topology says of the lanes. Thread-safe; no method blocks. */
public interface LaneDirectory {

  /** Returns every lane that the cluster has had, by id. */
  Map<Integer, LaneStatus> getStatuses();

  /**
   * Returns a number that changes with each restore, or nothing during one. Meanwhile the lanes and
   * the shards can hold the states of different clusters.
   */
  OptionalLong findServingVersion();

  /** Seals or retires {@code lane}, unless a restore has begun since {@code servingVersion}. */
  void advanceLane(int lane, LaneStatus status, long servingVersion);
}
