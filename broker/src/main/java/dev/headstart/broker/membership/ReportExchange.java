package dev.headstart.broker.membership;

import dev.headstart.broker.rpc.PeerMembership;
import dev.headstart.broker.rpc.PeerRpc;
import dev.headstart.broker.rpc.PeerScope;
import dev.headstart.broker.rpc.RpcMethod;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.net.TrafficClass;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.guard.RejoinGuard;
import dev.headstart.replication.replica.GroupDirectory;
import dev.headstart.replication.replica.Recovery;
import dev.headstart.replication.replica.ReplicaReport;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls every other broker for its {@link BrokerReport}, and exchanges topologies with it. This one
 * mechanism finds leaders, detects failed brokers and feeds the rejoin guards. Thread-safe.
 */
final class ReportExchange implements GroupDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(ReportExchange.class);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);

  static final RpcMethod<Poll, BrokerReport> EXCHANGE_REPORTS =
      RpcMethod.ofJson(
              120, "exchange reports", TrafficClass.HEARTBEAT, Poll.class, BrokerReport.class)
          .withScope(PeerScope.ANY_BROKER);
  private static final RpcMethod<Integer, Boolean> REPORT_CHANGED =
      RpcMethod.ofJson(121, "report changed", TrafficClass.HEARTBEAT, Integer.class, Boolean.class)
          .withScope(PeerScope.SAME_CLUSTER);

  record Poll(BrokerAddress sender, @Nullable Topology topology) {}

  /** A report, when it was requested, and since when the broker has answered without a gap. */
  private record Answer(BrokerReport report, long requestedAtNs, long reachableSinceNs) {
    boolean isRecent() {
      return System.nanoTime() - requestedAtNs <= MAX_REPORT_AGE_NS;
    }
  }

  /** Another address that a peer accepted for this broker's id at {@code reportedAtNs}. */
  private record Conflict(BrokerAddress address, long reportedAtNs) {}

  private final BrokerAddress self;
  private final List<BrokerAddress> configuredBrokers;
  private final TopologyStore topology;
  private final PeerRpc rpc;
  private final IncarnationFence fence;
  private final long startedAtNs = System.nanoTime();
  private final Map<Integer, Answer> answers = new ConcurrentHashMap<>();
  private final Set<Integer> pollsInFlight = ConcurrentHashMap.newKeySet();
  private final Set<Integer> pollsRequested = ConcurrentHashMap.newKeySet();
  private final Set<Integer> rejectedIds = ConcurrentHashMap.newKeySet();
  private final AddressAnnouncements announcements = new AddressAnnouncements();
  private volatile Optional<Conflict> conflict = Optional.empty();

  /** A broker's own announcement overrides the configuration, which overrides the topology. */
  private final Map<Integer, BrokerAddress> addressOverrides = new ConcurrentHashMap<>();

  ReportExchange(
      BrokerAddress self,
      List<BrokerAddress> configuredBrokers,
      TopologyStore topology,
      PeerRpc rpc,
      IncarnationFence fence) {
    this.self = self;
    this.configuredBrokers =
        configuredBrokers.stream().sorted(Comparator.comparingInt(BrokerAddress::id)).toList();
    this.topology = topology;
    this.rpc = rpc;
    this.fence = fence;
    configuredBrokers.forEach(address -> addressOverrides.put(address.id(), address));
  }

  void registerHandlers(Supplier<CompletableFuture<BrokerReport>> ownReport) {
    rpc.registerHandler(
        EXCHANGE_REPORTS,
        (sender, poll) -> {
          // A blank broker joins only through the brokers that it polls itself, because another
          // cluster may still poll its address.
          if (poll.sender().id() != self.id()
              && topology.get().isPresent()
              && mergeTopology(poll.sender().id(), poll.topology())
              && announcements.recordPoll(poll.sender())) {
            addressOverrides.put(poll.sender().id(), poll.sender());
            claimBrokerId();
          }
          return ownReport.get();
        });
    rpc.registerReceiver(REPORT_CHANGED, this::pollBroker);
  }

  void publishMembership() {
    synchronized (topology) {
      rpc.updateMembership(
          new PeerMembership(
              topology.get().map(Topology::clusterId).orElse(""),
              fence.getOwn(),
              topology.getIncarnations(),
              getBrokers()));
    }
  }

  /** Returns the cluster's brokers; the configured ones until the topology is known. */
  List<BrokerAddress> getBrokers() {
    return topology
        .get()
        .map(
            known ->
                known.getCurrentMembers().stream()
                    .map(
                        member ->
                            addressOverrides.getOrDefault(member.address().id(), member.address()))
                    .toList())
        .orElse(configuredBrokers);
  }

  List<BrokerAddress> getAcceptedAddresses() {
    return announcements.getAcceptedAddresses();
  }

  /** Returns the address of another process that a peer currently accepts as this broker. */
  Optional<BrokerAddress> findDuplicateAddress() {
    return conflict
        .filter(latest -> System.nanoTime() - latest.reportedAtNs() <= MAX_REPORT_AGE_NS)
        .map(Conflict::address);
  }

  void pollBrokers() {
    List<BrokerAddress> peers =
        getBrokers().stream().filter(broker -> broker.id() != self.id()).toList();
    publishMembership();
    peers.forEach(peer -> pollBroker(peer.id()));
  }

  /** Makes the other brokers poll this one at once. */
  void announceChange() {
    rpc.broadcast(REPORT_CHANGED, self.id());
  }

  /** Returns the reports of the other brokers that have answered within the last second. */
  List<BrokerReport> getRecentReports() {
    return answers.values().stream().filter(Answer::isRecent).map(Answer::report).toList();
  }

  boolean isReachable(int brokerId) {
    Answer answer = answers.get(brokerId);
    return brokerId == self.id() || (answer != null && answer.isRecent());
  }

  /** Returns how long the broker has been answering if {@code reachable}, and silent otherwise. */
  Duration getReachabilityAge(int brokerId, boolean reachable) {
    Answer answer = answers.get(brokerId);
    long sinceNs =
        answer == null
            ? startedAtNs
            : reachable ? answer.reachableSinceNs() : answer.requestedAtNs();
    return Duration.ofNanos(System.nanoTime() - sinceNs);
  }

  @Override
  public List<Integer> getReplicaIds(GroupId group) {
    return findPlacement(group).map(Topology.Placement::replicaIds).orElse(List.of());
  }

  @Override
  public Recovery getRecovery(GroupId group) {
    return findPlacement(group).map(Topology.Placement::recovery).orElse(Recovery.NONE);
  }

  @Override
  public Map<Integer, ReplicaReport> getPeerReports(GroupId group, long sinceNs) {
    Map<Integer, ReplicaReport> reports = new TreeMap<>();
    answers.forEach(
        (brokerId, answer) -> {
          if (answer.requestedAtNs() - sinceNs > 0) {
            answer.report().findReplica(group).ifPresent(replica -> reports.put(brokerId, replica));
          }
        });
    return reports;
  }

  @Override
  public void updateGuardReports(GroupId group, long sinceNs, RejoinGuard guard) {

    answers.forEach(
        (brokerId, answer) -> {
          BrokerReport report = answer.report();
          if (answer.requestedAtNs() - sinceNs > 0
              && report.savedIncarnations().contains(fence.getOwn())
              && fence.isLatest(report.incarnation())) {
            report
                .findReplica(group)
                .map(ReplicaReport::log)
                .ifPresent(log -> guard.recordReport(brokerId, log));
          }
        });
    // Last, because an answer that was just recorded can supersede the sender of an earlier one.
    guard.discardSupersededReports(topology.getIncarnations());
  }

  /** Returns the reachable other broker that claims to lead {@code group} in the highest term. */
  Optional<Map.Entry<Integer, ReplicaReport>> findRemoteLeader(GroupId group) {
    return ReplicaReport.findLeader(getPeerReports(group, System.nanoTime() - MAX_REPORT_AGE_NS));
  }

  private Optional<Topology.Placement> findPlacement(GroupId group) {
    return topology.get().flatMap(known -> known.findPlacement(group));
  }

  /**
   * Peers poll only one process for each id, so a process that claims its id when it is polled does
   * not displace one that they still use.
   */
  private void claimBrokerId() {

    if (findDuplicateAddress().isEmpty() && fence.claimBrokerId()) {
      topology.update(known -> known.withIncarnation(fence.getOwn()));
      announceChange();
    }
  }

  /** One poll per broker is in flight, so its reports arrive in order. */
  private void pollBroker(int brokerId) {
    if (brokerId == self.id()) {
      return;
    }
    pollsRequested.add(brokerId);
    if (!pollsInFlight.add(brokerId)) {
      return;
    }
    pollsRequested.remove(brokerId);
    long requestedAtNs = System.nanoTime();
    var unused =
        rpc.call(
                brokerId,
                EXCHANGE_REPORTS,
                new Poll(self, topology.get().orElse(null)),
                POLL_TIMEOUT)
            .thenAccept(reply -> recordAnswer(brokerId, reply, requestedAtNs))
            .whenComplete(
                (result, failure) -> {
                  pollsInFlight.remove(brokerId);
                  if (failure == null && pollsRequested.contains(brokerId)) {
                    pollBroker(brokerId);
                  }
                });
  }

  private void recordAnswer(int brokerId, BrokerReport report, long requestedAtNs) {
    if (report.brokerId() == brokerId && mergeTopology(brokerId, report.topology())) {
      Optional<BrokerAddress> duplicate = report.findConflictingAddress(self);
      if (duplicate.isPresent()) {
        // Without this answer, no rejoin guard of this process can pass.
        conflict = Optional.of(new Conflict(duplicate.get(), System.nanoTime()));
        return;
      }
      Answer previous = answers.get(brokerId);
      long reachableSinceNs =
          previous != null && previous.isRecent() ? previous.reachableSinceNs() : requestedAtNs;
      answers.put(brokerId, new Answer(report, requestedAtNs, reachableSinceNs));
    }
  }

  /** Returns false if the broker belongs to another cluster. */
  private boolean mergeTopology(int brokerId, @Nullable Topology other) {
    try {
      if (other != null) {
        topology.merge(other);
      }
      rejectedIds.remove(brokerId);
      return true;
    } catch (InvalidInputException e) {
      if (rejectedIds.add(brokerId)) {
        LOG.error("Ignoring broker {}: {}", brokerId, e.getMessage());
      }
      return false;
    }
  }
}
