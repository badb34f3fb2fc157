package dev.headstart.broker.cluster;

import dev.headstart.broker.cluster.core.ClusterView;
import dev.headstart.broker.cluster.topology.Lane;
import dev.headstart.broker.cluster.topology.RestoreState;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.broker.shard.LaneDirectory;
import dev.headstart.core.membership.LaneStatus;
import dev.headstart.replication.GroupId;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The {@link LaneDirectory} of the core's latest view. Thread-safe. */
final class TopologyLanes implements LaneDirectory {
  private record CachedStatuses(List<Lane> lanes, Map<Integer, LaneStatus> statuses) {}

  private final Supplier<ClusterView> view;
  private final ClusterAdmin admin;
  private volatile CachedStatuses cached = new CachedStatuses(List.of(), Map.of());

  TopologyLanes(Supplier<ClusterView> view, ClusterAdmin admin) {
    this.view = view;
    this.admin = admin;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Every batch calls it, and the list is immutable.
  public Map<Integer, LaneStatus> getStatuses() {
    List<Lane> lanes = view.get().findTopology().map(Topology::lanes).orElse(List.of());
    CachedStatuses current = cached;
    if (current.lanes() != lanes) {
      current =
          new CachedStatuses(
              lanes, lanes.stream().collect(Collectors.toUnmodifiableMap(Lane::id, Lane::status)));
      cached = current;
    }
    return current.statuses();
  }

  @Override
  public OptionalLong findServingVersion() {
    RestoreState restore = view.get().getRestore();
    return restore.isServing() ? OptionalLong.of(restore.version()) : OptionalLong.empty();
  }

  /** The caller repeats it until {@link #getStatuses} shows the change. */
  @Override
  public void advanceLane(int lane, LaneStatus status, long servingVersion) {
    Topology topology = view.get().findTopology().orElseThrow();
    if (topology.restore().version() == servingVersion) {
      Lane changed = topology.findLane(GroupId.ofLane(lane)).orElseThrow().withStatus(status);
      var unused = admin.changeRestore(topology.restore(), topology.withLane(changed));
    }
  }
}
