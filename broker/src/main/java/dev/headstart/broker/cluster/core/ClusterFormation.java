package dev.headstart.broker.cluster.core;

import static java.util.Objects.requireNonNull;

import dev.headstart.broker.cluster.topology.InitialPlacement;
import dev.headstart.broker.cluster.topology.Lane;
import dev.headstart.broker.cluster.topology.RestoreState;
import dev.headstart.broker.cluster.topology.Site;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.membership.LaneStatus;
import dev.headstart.core.version.ClusterVersion;
import dev.headstart.replication.GroupId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a new cluster forms. A first boot differs from a wiped disk in that no broker knows
 * a topology. So the broker with the lowest id forms it only when every configured broker says so.
 */
final class ClusterFormation {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterFormation.class);

  private ClusterFormation() {}

  /** Returns empty if the cluster cannot form yet, or if another broker forms it. */
  static Optional<Topology> formCluster(
      ClusterConfig config, ClusterView view, RandomGenerator random) {
    Map<Integer, Site> sites = new TreeMap<>();
    for (BrokerAddress broker : config.brokers()) {
      PeerState peer = view.peers.get(broker.id());
      if (view.topology != null
          || broker.id() < view.getSelfId()
          || peer == null
          || !peer.isReachable(view.nowNs)
          || peer.response().topology() != null) {
        return Optional.empty();
      }
      sites.put(broker.id(), peer.response().sample().site());
    }
    if (InitialPlacement.findMachineShortage(sites, config.replicas()).isPresent()) {
      return Optional.empty();
    }
    List<Topology.Placement> placements =
        InitialPlacement.placeGroups(
            sites, config.replicas(), config.shards(), config.getLaneCount(sites.size()));
    Topology topology =
        new Topology(
            (config.shadow() ? TopologyTracker.SHADOW_ID_PREFIX : "")
                + new UUID(random.nextLong(), random.nextLong()).toString(),
            config.brokers().stream()
                .map(
                    address ->
                        new Topology.Member(
                            address,
                            Topology.MemberState.ACTIVE,
                            0,
                            requireNonNull(sites.get(address.id())).zone(),
                            0))
                .toList(),
            placements,
            List.of(),
            placements.stream()
                .filter(placement -> placement.group().kind() == GroupId.Kind.LANE)
                .map(lane -> new Lane(lane.group().index(), LaneStatus.ACTIVE, lane.replicaIds()))
                .toList(),
            RestoreState.NONE,
            /* legacyMachineIds= */ false,
            ClusterVersion.of(findCommonVersion(config, view)));
    LOG.info("Formed a new cluster of brokers {}", sites.keySet());
    return Optional.of(topology);
  }

  /** Returns why the broker of {@code view} has no topology yet. */
  static String describeDelay(ClusterView view) {
    NavigableMap<Integer, Site> sites = new TreeMap<>();
    List<Integer> unreachableIds = new ArrayList<>();
    for (BrokerAddress broker : view.brokers) {
      view.findSite(broker.id())
          .ifPresentOrElse(
              site -> sites.put(broker.id(), site), () -> unreachableIds.add(broker.id()));
    }
    if (!unreachableIds.isEmpty()) {
      return "a new cluster forms once all of cluster.brokers answer, and %s do not"
          .formatted(unreachableIds);
    }
    int formingId = sites.firstKey();
    int replicaCount = view.findSample(formingId).orElseThrow().targets().replicaCount();
    return InitialPlacement.findMachineShortage(sites, replicaCount)
        .orElse(
            "all of cluster.brokers answer, but broker %d has not formed the cluster yet; if this lasts, read its log"
                .formatted(formingId));
  }

  /** Returns the newest version that all brokers support. All of them must be reachable. */
  private static int findCommonVersion(ClusterConfig config, ClusterView view) {
    return config.brokers().stream()
        .mapToInt(
            broker ->
                requireNonNull(view.peers.get(broker.id())).response().supportedVersions().max())
        .min()
        .orElseThrow();
  }
}
