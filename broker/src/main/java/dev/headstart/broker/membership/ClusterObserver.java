package dev.headstart.broker.membership;

import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.membership.ClusterLayout;
import dev.headstart.core.membership.ClusterLayout.BrokerView;
import dev.headstart.core.membership.ClusterLayout.GroupView;
import dev.headstart.core.membership.ClusterLayout.ReplicaView;
import dev.headstart.core.net.Incarnation;
import dev.headstart.replication.replica.ReplicaReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Describes this broker, and combines all reports into a {@link ClusterLayout}. Thread-safe. The
 * describing methods can wait for a log's lock, so they stay off the I/O threads.
 */
final class ClusterObserver {
  private static final Duration SLOW_BROKER_QUARANTINE = Duration.ofMinutes(5);

  private final int brokerId;
  private final String machineId;
  private final TopologyStore topology;
  private final IncarnationFence fence;
  private final ReportExchange exchange;
  private final LocalReplicas replicas;
  private final MoveExecutor moves;
  private volatile LongSupplier highestEpoch = () -> 0;
  private volatile boolean stopping;

  ClusterObserver(
      int brokerId,
      String machineId,
      TopologyStore topology,
      IncarnationFence fence,
      ReportExchange exchange,
      LocalReplicas replicas,
      MoveExecutor moves) {
    this.brokerId = brokerId;
    this.machineId = machineId;
    this.topology = topology;
    this.fence = fence;
    this.exchange = exchange;
    this.replicas = replicas;
    this.moves = moves;
  }

  void setHighestEpochSource(LongSupplier highestEpoch) {
    this.highestEpoch = highestEpoch;
  }

  void markStopping() {
    stopping = true;
  }

  BrokerReport createOwnReport() {
    // Read before the logs, which then cover every exchange with an earlier incarnation.
    List<Incarnation> savedIncarnations = topology.getSavedIncarnations();
    Incarnation incarnation = fence.getOwn();
    List<ReplicaReport> reports =
        replicas.getReplicas().entrySet().stream()
            .map(replica -> replica.getValue().createReport(moves.getIncomingId(replica.getKey())))
            .toList();
    boolean wasSlow =
        replicas.getNodes().stream().anyMatch(node -> node.wasSlowWithin(SLOW_BROKER_QUARANTINE));
    replicas.publishMembers();
    return new BrokerReport(
        brokerId,
        machineId,
        topology.get().orElse(null),
        !stopping && !wasSlow,
        highestEpoch.getAsLong(),
        reports,
        exchange.getAcceptedAddresses(),
        incarnation,
        savedIncarnations);
  }

  /** Returns the reports of all reachable brokers, this one included, by broker id. */
  Map<Integer, BrokerReport> collectReports() {
    Map<Integer, BrokerReport> reports = new TreeMap<>();
    exchange.getRecentReports().forEach(report -> reports.put(report.brokerId(), report));
    reports.put(brokerId, createOwnReport());
    return reports;
  }

  ClusterLayout describeLayout() {
    Map<Integer, BrokerReport> reports = collectReports();
    return new ClusterLayout(
        exchange.getBrokers().stream()
            .map(address -> describeBroker(address, reports.get(address.id())))
            .toList(),
        topology.get().map(Topology::placements).orElse(List.of()).stream()
            .map(placement -> describeGroup(placement, reports))
            .toList());
  }

  private BrokerView describeBroker(BrokerAddress address, @Nullable BrokerReport report) {
    boolean draining =
        topology
            .get()
            .flatMap(known -> known.findMember(address.id()))
            .filter(member -> member.state() != Topology.MemberState.ACTIVE)
            .isPresent();
    return new BrokerView(
        address.id(),
        address.host(),
        address.port(),
        report == null ? null : report.machineId(),
        draining,
        report != null,
        exchange.getReachabilityAge(address.id(), report != null).toMillis(),
        report != null && report.acceptsLeadership());
  }

  private static GroupView describeGroup(
      Topology.Placement placement, Map<Integer, BrokerReport> reports) {
    List<ReplicaView> views = new ArrayList<>();
    Integer leaderId = null;
    ReplicaReport leader = null;
    long term = 0;
    for (int id : placement.replicaIds()) {
      BrokerReport broker = reports.get(id);
      ReplicaReport replica =
          broker == null ? null : broker.findReplica(placement.group()).orElse(null);
      if (replica == null) {
        views.add(new ReplicaView(id, -1, broker == null ? "unreachable" : "starting"));
        continue;
      }
      views.add(new ReplicaView(id, replica.appliedIndex(), replica.problem()));
      term = Math.max(term, replica.getTerm());
      if (replica.leader() && replica.getTerm() == term) {
        leaderId = id;
        leader = replica;
      }
    }
    String name = placement.group().toString();
    return leader == null || leader.getTerm() < term
        ? new GroupView(name, null, term, 0, null, views)
        : new GroupView(name, leaderId, term, leader.leaderAgeMs(), leader.incomingId(), views);
  }
}
