package dev.headstart.broker.cluster.topology;

import dev.headstart.core.membership.LaneStatus;
import dev.headstart.replication.GroupId;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * One lane in the {@link Topology}. The row outlives the lane, so that its id is never reused.
 *
 * @param firstReplicaIds the voters with which its group starts
 * @param recoveries those of its placement, which ends with the lane
 */
public record Lane(
    int id, LaneStatus status, List<Integer> firstReplicaIds, List<Recovery> recoveries) {
  private static final Comparator<Lane> ORDER =
      Comparator.comparing(Lane::status).thenComparing(lane -> lane.firstReplicaIds().toString());

  public Lane {
    recoveries = Recovery.sortRecoveries(recoveries);
  }

  public Lane(int id, LaneStatus status, List<Integer> firstReplicaIds) {
    this(id, status, firstReplicaIds, List.of());
  }

  public GroupId getGroup() {
    return GroupId.ofLane(id);
  }

  public Lane withStatus(LaneStatus newStatus) {
    return new Lane(id, newStatus, firstReplicaIds, recoveries);
  }

  Lane merge(Lane other) {
    Lane later = ORDER.compare(this, other) >= 0 ? this : other;
    return new Lane(
        id,
        later.status,
        later.firstReplicaIds,
        Stream.concat(recoveries.stream(), other.recoveries.stream()).toList());
  }
}
