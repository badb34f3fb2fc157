package dev.headstart.broker.cluster.core;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.cluster.disk.DiskReport;
import dev.headstart.broker.cluster.topology.Site;
import dev.headstart.broker.cluster.topology.TestSites;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.net.Incarnation;
import dev.headstart.core.version.VersionRange;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.GroupMembers;
import dev.headstart.replication.LogState;
import dev.headstart.replication.replica.ReplicaReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Builds a {@link ClusterView} of brokers that have been stable for an hour, on separate machines.
 */
final class ViewBuilder {
  static final long HOUR_NS = Duration.ofHours(1).toNanos();

  /** What one broker reports. */
  static final class Broker {
    final Map<GroupId, ReplicaReport> replicas = new HashMap<>();
    int starvedPercent;
    final Map<GroupId.Kind, Integer> reachableCounts = new HashMap<>();
    String machineId;
    String zone;

    /** Null for the current one. */
    Topology reportedTopology;

    int replicaCount = 3;
    int laneCount;
    boolean burstExpected;
    BrokerHealth.DiskState disk = BrokerHealth.DiskState.WRITABLE;
    long diskStateAgeMs;
    String leadershipVeto;
    boolean slow;
    long highestEpoch;
    long silenceNs;
    long fetchedBytes;
    boolean reachesPeers = true;
    Set<Integer> stalledIds = Set.of();
    List<DiskReport.ReplicaDisk> replicaDisks = List.of();
    List<Move> moves = List.of();
    List<Integer> ineligibleIds = List.of();
    long reachableForNs = HOUR_NS;
    long leaderAgeMs = NANOSECONDS.toMillis(HOUR_NS);
  }

  final List<Broker> brokers = new ArrayList<>();
  Topology topology;
  long nowNs;
  private long configurationIndex;

  /** Every group starts on brokers 0 to 2, led by broker 0. */
  ViewBuilder(int brokerCount, int shardCount) {
    topology =
        new Topology(
            "cluster",
            List.of(),
            TestSites.placeGroups(Map.of(0, "a", 1, "b", 2, "c"), shardCount, 0),
            List.of());
    for (int id = 0; id < brokerCount; id++) {
      brokers.add(new Broker());
      brokers.get(id).machineId = "machine-" + id;
      setMemberState(id, Topology.MemberState.ACTIVE);
    }
    topology.placements().forEach(placement -> placeGroup(placement.group(), 0, List.of(0, 1, 2)));
  }

  void setMemberState(int brokerId, Topology.MemberState state) {
    topology = topology.withMember(new BrokerAddress(brokerId, "host", 1 + brokerId), state);
  }

  void placeGroup(GroupId group, int leaderId, List<Integer> replicaIds) {
    EntryPosition position = new EntryPosition(1, configurationIndex++);
    topology = topology.withVoters(group, new GroupMembers(position, replicaIds, List.of()));
    brokers.forEach(broker -> broker.replicas.remove(group));
    LogState log = new LogState(1, position, replicaIds, true);
    replicaIds.forEach(id -> setReplica(id, group, log, id == leaderId, null));
  }

  void applyMove(Move move) {
    ClusterView view = buildView(0);
    int leaderId = view.findLeaderId(move.group()).orElseThrow();
    boolean movesLeader = move.kind() == Move.Kind.LEADERSHIP;
    assertThat(leaderId == move.fromId()).isEqualTo(movesLeader);
    placeGroup(
        move.group(),
        movesLeader ? move.toId() : leaderId,
        view.getReplicaIds(move.group()).stream()
            .map(id -> !movesLeader && id == move.fromId() ? move.toId() : id)
            .toList());
  }

  /** The replica's run id is 100 + {@code brokerId}. */
  void setReplica(int brokerId, GroupId group, LogState log, boolean leader, String problem) {
    brokers
        .get(brokerId)
        .replicas
        .put(
            group,
            new ReplicaReport(
                group,
                100L + brokerId,
                log,
                log.lastEntry(),
                -1,
                brokers.get(brokerId).fetchedBytes,
                null,
                leader,
                brokers.get(brokerId).leaderAgeMs,
                false,
                problem));
  }

  ClusterView buildView(int selfId) {
    Map<Integer, PeerState> peers = new TreeMap<>();
    for (Broker broker : brokers) {
      BrokerHealth health =
          new BrokerHealth(
              broker.disk,
              broker.diskStateAgeMs,
              broker.leadershipVeto,
              broker.slow,
              broker.starvedPercent,
              broker.reachableCounts,
              broker.highestEpoch,
              broker.burstExpected,
              Set.of(),
              List.of());
      BrokerSample sample =
          new BrokerSample(
              new Site(broker.machineId, broker.zone),
              new GroupTargets(broker.replicaCount, broker.laneCount),
              health,
              List.copyOf(broker.replicas.values()),
              List.of());
      PollResponse response =
          new PollResponse(
              new Incarnation(peers.size(), 1, 0),
              Objects.requireNonNullElse(broker.reportedTopology, topology),
              true,
              null,
              sample,
              broker.moves,
              Set.of(),
              broker.stalledIds,
              IntStream.range(0, broker.reachesPeers ? brokers.size() : 0).boxed().toList(),
              broker.ineligibleIds,
              List.of(),
              new DiskReport(null, broker.replicaDisks, List.of(), List.of(), List.of()),
              VersionRange.getSupported());
      peers.put(
          peers.size(),
          new PeerState(
              response, topology, nowNs - broker.silenceNs, nowNs - broker.reachableForNs));
    }
    return new ClusterView(
        new Incarnation(selfId, 1, 0),
        topology,
        topology.members().stream().map(Topology.Member::address).toList(),
        peers,
        null,
        Map.of(),
        ShardTable.EMPTY,
        -HOUR_NS,
        nowNs);
  }
}
