package dev.headstart.broker.cluster.core;

import dev.headstart.broker.cluster.topology.Site;
import dev.headstart.broker.shard.ShardStatistics;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.replica.ReplicaReport;
import java.util.List;
import java.util.Optional;

/**
 * One reading of a broker's own state.
 *
 * @param shards the statistics of the shards that it leads
 */
public record BrokerSample(
    Site site,
    GroupTargets targets,
    BrokerHealth health,
    List<ReplicaReport> replicas,
    List<ShardStatistics> shards) {
  String machineId() {
    return site.machineId();
  }

  Optional<ReplicaReport> findReplica(GroupId group) {
    for (ReplicaReport replica : replicas) {
      if (replica.group().equals(group)) {
        return Optional.of(replica);
      }
    }
    return Optional.empty();
  }
}
