package dev.headstart.broker.cluster.core;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.membership.ClusterLayout;
import dev.headstart.core.membership.ClusterLayout.BrokerView;
import dev.headstart.core.membership.ClusterLayout.GroupView;
import dev.headstart.core.membership.ClusterLayout.ReplicaView;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.replica.ReplicaReport;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Describes a {@link ClusterView} as a {@link ClusterLayout}. */
final class LayoutBuilder {
  private final ClusterView view;

  LayoutBuilder(ClusterView view) {
    this.view = view;
  }

  ClusterLayout buildLayout() {
    List<BrokerView> brokers = view.brokers.stream().map(this::describeBroker).toList();
    return new ClusterLayout(
        brokers,
        view.findTopology().map(Topology::placements).orElse(List.of()).stream()
            .map(this::describeGroup)
            .toList());
  }

  /**
   * Returns the replica that keeps the machine which it shares with the one on {@code brokerId}:
   * the leader, or else the lower id.
   */
  static Optional<Integer> findColocatedId(
      ClusterView view, List<Integer> replicaIds, @Nullable Integer leaderId, int brokerId) {
    Optional<String> machineId = view.findSample(brokerId).map(BrokerSample::machineId);
    return replicaIds.stream()
        .filter(id -> machineId.isPresent() && !Objects.equals(leaderId, brokerId))
        .filter(id -> id < brokerId || id.equals(leaderId))
        .filter(id -> view.findSample(id).map(BrokerSample::machineId).equals(machineId))
        .findFirst();
  }

  private BrokerView describeBroker(BrokerAddress address) {
    PeerState peer = view.peers.get(address.id());
    // A process that answers, but refuses the topology, is no broker of this cluster.
    boolean hasJoined =
        view.topology == null || (peer != null && peer.response().topology() != null);
    Optional<BrokerSample> sample = view.findSample(address.id()).filter(unused -> hasJoined);
    long sinceNs = view.startedAtNs;
    if (peer != null) {
      sinceNs = sample.isPresent() ? peer.reachableSinceNs() : peer.requestedAtNs();
    }
    return new BrokerView(
        address.id(),
        address.host(),
        address.port(),
        sample.map(BrokerSample::machineId).orElse(null),
        view.findTopology()
            .flatMap(topology -> topology.findMember(address.id()))
            .filter(member -> member.state() != Topology.MemberState.ACTIVE)
            .isPresent(),
        sample.isPresent(),
        NANOSECONDS.toMillis(view.nowNs - sinceNs),
        sample
            .map(BrokerSample::health)
            .filter(health -> !health.slow() && health.findIneligibilityReason().isEmpty())
            .isPresent(),
        sample
            .map(BrokerSample::health)
            .flatMap(BrokerHealth::findIneligibilityReason)
            .orElse(null),
        sample.map(own -> own.health().lostDataDirectories()).orElse(List.of()),
        view.findZone(address.id()).orElse(null),
        sample.map(own -> own.targets().replicaCount()).orElse(null));
  }

  private GroupView describeGroup(Topology.Placement placement) {
    GroupId group = placement.group();
    Map<Integer, ReplicaReport> reports = view.collectReplicas(group);
    reports.keySet().retainAll(placement.replicaIds());
    long term = reports.values().stream().mapToLong(ReplicaReport::getTerm).max().orElse(0);
    Optional<Map.Entry<Integer, ReplicaReport>> leader =
        reports.entrySet().stream()
            .filter(report -> report.getValue().leader() && report.getValue().getTerm() == term)
            .findFirst();
    Integer leaderId = leader.map(Map.Entry::getKey).orElse(null);
    return new GroupView(
        group.toString(),
        leaderId,
        term,
        leader.map(report -> report.getValue().leaderAgeMs()).orElse(0L),
        leader
            .map(report -> view.peers.get(report.getKey()))
            .flatMap(peer -> peer.response().listIncomingIds(group).stream().findFirst())
            .orElse(null),
        placement.replicaIds().stream()
            .map(id -> describeReplica(placement, leaderId, id))
            .toList(),
        view.isSealed(group));
  }

  private ReplicaView describeReplica(
      Topology.Placement placement, @Nullable Integer leaderId, int brokerId) {
    BrokerSample sample = view.findSample(brokerId).orElse(null);
    if (sample == null) {
      return new ReplicaView(brokerId, -1, "unreachable");
    }
    ReplicaReport report = sample.findReplica(placement.group()).orElse(null);
    String problem =
        sample.health().disk() == BrokerHealth.DiskState.FAILED
            ? "its disk has failed"
            : findColocatedId(view, placement.replicaIds(), leaderId, brokerId)
                .map(id -> "on the same machine as broker " + id)
                .orElse(report == null ? "starting" : report.problem());
    return new ReplicaView(brokerId, report == null ? -1 : report.applied().index(), problem);
  }
}
