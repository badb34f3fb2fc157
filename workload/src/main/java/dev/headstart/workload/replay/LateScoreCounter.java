package dev.headstart.workload.replay;

import dev.headstart.core.control.ClusterStatus;
import java.util.HashMap;
import java.util.Map;

/** Adds up the shards' counts of late scores, which restart with each leader. Thread-safe. */
final class LateScoreCounter {
  private final Map<Integer, ClusterStatus.Shard> latestByShard = new HashMap<>();
  private long lateCount;

  synchronized void recordShard(ClusterStatus.Shard shard) {
    if (shard.leader() == null) {
      return;
    }
    ClusterStatus.Shard previous = latestByShard.getOrDefault(shard.id(), shard);
    boolean restarted = !shard.leader().equals(previous.leader());
    long increase = shard.lateMessages() - (restarted ? 0 : previous.lateMessages());
    // Another broker's view may be slightly older.
    if (increase >= 0) {
      lateCount += increase;
      latestByShard.put(shard.id(), shard);
    }
  }

  synchronized long getLateCount() {
    return lateCount;
  }
}
