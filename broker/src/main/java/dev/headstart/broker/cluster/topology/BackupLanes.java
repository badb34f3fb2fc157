package dev.headstart.broker.cluster.topology;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.membership.LaneStatus;
import dev.headstart.replication.GroupId;
import java.util.List;

/**
 * The lanes of the cluster from which a backup was taken.
 *
 * @param ids those whose state the backup holds
 * @param idLimit that cluster had used every lower id
 */
public record BackupLanes(List<Integer> ids, int idLimit) {
  public static final BackupLanes NONE = new BackupLanes(List.of(), 0);

  public BackupLanes {
    ids = List.copyOf(ids);
    if (idLimit < 0
        || idLimit > GroupId.LANE_ID_LIMIT
        || ids.stream().anyMatch(id -> id < 0 || id >= idLimit)) {
      throw new InvalidInputException(
          "expected lane ids below a limit of at most %d, found %s and %d"
              .formatted(GroupId.LANE_ID_LIMIT, ids, idLimit));
    }
  }

  public static BackupLanes describeLanes(Topology topology) {
    return new BackupLanes(
        topology.lanes().stream()
            .filter(lane -> lane.status().hasReplicas())
            .map(Lane::id)
            .toList(),
        topology.lanes().stream()
                .filter(lane -> lane.status() != LaneStatus.PROPOSED)
                .mapToInt(Lane::id)
                .max()
                .orElse(-1)
            + 1);
  }
}
