package dev.headstart.broker.shard;

import java.util.List;
import java.util.Optional;

/** What the brokers have last reported about their shards. Thread-safe; no method blocks. */
public interface ShardReports extends LossSource {
  /** See {@link ShardService#isDiskFull}. */
  boolean isDiskFull();

  LaneDirectory getLanes();

  /** See {@link ShardService#findTimelineId}. */
  Optional<String> findTimelineId();

  /** See {@link ShardService#getStatistics}. */
  List<ShardStatistics> getStatistics();

  /**
   * Returns false until this broker's replica has heard from the others, because a recovery may
   * have removed its records.
   */
  boolean isLocalReplicaReadable(int shard);

  /** Returns the leader's scored count of one report before the latest. A replica below it lags. */
  long getPreviousScoredCount(int shard);
}
