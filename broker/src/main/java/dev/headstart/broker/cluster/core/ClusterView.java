package dev.headstart.broker.cluster.core;

import static java.util.Objects.requireNonNull;

import dev.headstart.broker.cluster.topology.Recovery;
import dev.headstart.broker.cluster.topology.RestoreState;
import dev.headstart.broker.cluster.topology.Site;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.broker.rpc.PeerMembership;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.membership.ClusterLayout;
import dev.headstart.core.membership.LaneStatus;
import dev.headstart.core.net.Incarnation;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.replica.ReplicaReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What one broker knew at {@code nowNs}. Immutable, so any thread reads a consistent state. */
public final class ClusterView {
  final Incarnation incarnation;
  final @Nullable Topology topology;
  final List<BrokerAddress> brokers;

  /** By ascending broker id. This broker's own entry is its latest sample. */
  final Map<Integer, PeerState> peers;

  /** The address of another process that a peer accepts as this broker, which has no claim. */
  final @Nullable BrokerAddress duplicateAddress;

  final long nowNs;

  /** A broker that has never responded counts as unreachable since this time. */
  final long startedAtNs;

  private final Map<GroupId, ReplicaRun> runs;
  private final ShardTable shards;

  /** Every batch asks for it, so it is computed once. */
  private volatile @Nullable Boolean isDiskFull;

  /** Likewise for every Raft message. */
  private volatile @Nullable Set<Integer> uninformedIds;

  ClusterView(
      Incarnation incarnation,
      @Nullable Topology topology,
      List<BrokerAddress> brokers,
      Map<Integer, PeerState> peers,
      @Nullable BrokerAddress duplicateAddress,
      Map<GroupId, ReplicaRun> runs,
      ShardTable shards,
      long startedAtNs,
      long nowNs) {
    this.incarnation = incarnation;
    this.topology = topology;
    this.brokers = brokers;
    this.peers = peers;
    this.duplicateAddress = duplicateAddress;
    this.runs = runs;
    this.shards = shards;
    this.startedAtNs = startedAtNs;
    this.nowNs = nowNs;
  }

  /** Returns the last view of a core that has failed: no replica may act, and none leads. */
  public ClusterView toFailedView() {
    return new ClusterView(
        incarnation, topology, brokers, Map.of(), null, Map.of(), shards, startedAtNs, nowNs);
  }

  public int getSelfId() {
    return incarnation.brokerId();
  }

  public Optional<Topology> findTopology() {
    return Optional.ofNullable(topology);
  }

  public RestoreState getRestore() {
    return topology == null ? RestoreState.NONE : topology.restore();
  }

  /** Returns the topology that was on this broker's disk at its latest sample. */
  public Optional<Topology> findSavedTopology() {
    return Optional.ofNullable(peers.get(getSelfId())).map(PeerState::savedTopology);
  }

  /** Returns empty while the broker is unreachable. */
  public Optional<Site> findSite(int brokerId) {
    return findSample(brokerId).map(BrokerSample::site);
  }

  /** Returns the broker's latest {@code node.zone}, also while it is unreachable. */
  public Optional<String> findZone(int brokerId) {
    Optional<Site> site = findSite(brokerId);
    return site.isPresent()
        ? site.map(Site::zone)
        : findTopology().flatMap(known -> known.findMember(brokerId)).map(Topology.Member::zone);
  }

  public int countBrokers() {
    return brokers.size();
  }

  public ShardTable getShards() {
    return shards;
  }

  /** Returns whom this broker may exchange messages with. */
  public PeerMembership getMembership() {
    return topology == null
        ? new PeerMembership("", incarnation, List.of(), brokers)
        : new PeerMembership(
            topology.clusterId(),
            incarnation,
            topology.incarnations(),
            brokers,
            topology.legacyMachineIds(),
            topology.version(),
            findUninformedIds());
  }

  /**
   * Returns the unreachable brokers that may not have heard of another broker's latest claim. Five
   * voters let a replica rejoin without one of them, which could then still count the process that
   * was replaced. So Raft messages do not pass until it has answered a poll.
   */
  Set<Integer> findUninformedIds() {
    Set<Integer> known = uninformedIds;
    if (known == null) {
      known =
          findTopology().stream()
              .flatMap(current -> current.placements().stream())
              .map(Topology.Placement::replicaIds)
              .filter(ids -> ids.size() > ClusterConfig.REPLICA_COUNT)
              .flatMap(List::stream)
              .filter(id -> id != getSelfId() && !isReachable(id) && !hasHeardOfClaims(id))
              .collect(Collectors.toUnmodifiableSet());
      uninformedIds = known;
    }
    return known;
  }

  private boolean hasHeardOfClaims(int brokerId) {
    PeerState peer = peers.get(brokerId);
    Topology reported = peer == null ? null : peer.response().topology();
    return reported != null
        && requireNonNull(topology).incarnations().stream()
            .allMatch(
                claim -> claim.brokerId() == brokerId || reported.incarnations().contains(claim));
  }

  /** Returns what the run may do. One that the core has ended may do nothing. */
  public ReplicaRun getRun(GroupId group, long runId) {
    ReplicaRun run = runs.get(group);
    return run != null && run.runId() == runId ? run : ReplicaRun.NONE;
  }

  /** True once the local replica has a floor, and so knows every recovery. */
  public boolean hasPassedGuard(GroupId group) {
    return runs.getOrDefault(group, ReplicaRun.NONE).floor() != null;
  }

  public List<Integer> getReplicaIds(GroupId group) {
    return topology == null ? List.of() : topology.getPlacement(group).replicaIds();
  }

  boolean isSealed(GroupId group) {
    return findTopology()
        .flatMap(known -> known.findLane(group))
        .filter(lane -> lane.status() == LaneStatus.SEALED)
        .isPresent();
  }

  public boolean isReachable(int brokerId) {
    return findSample(brokerId).isPresent();
  }

  List<Integer> listReachableIds() {
    return peers.keySet().stream().filter(this::isReachable).toList();
  }

  List<Integer> listIneligibleIds() {
    return peers.keySet().stream()
        .filter(
            id ->
                findSample(id)
                    .flatMap(sample -> sample.health().findIneligibilityReason())
                    .isPresent())
        .toList();
  }

  /**
   * True if a peer that answered after {@code sinceNs} is handing a leadership to this broker, or
   * may start to because it considers this broker eligible. A silent peer counts until it is
   * unreachable.
   */
  public boolean mayReceiveLeadership(long sinceNs) {
    int selfId = getSelfId();
    return listReachableIds().stream()
        .filter(id -> id != selfId)
        .map(id -> requireNonNull(peers.get(id)))
        .anyMatch(
            peer ->
                peer.requestedAtNs() - sinceNs < 0
                    || (peer.response().reachableIds().contains(selfId)
                        && !peer.response().ineligibleIds().contains(selfId))
                    || peer.response().moves().stream()
                        .anyMatch(
                            move -> move.kind() == Move.Kind.LEADERSHIP && move.toId() == selfId));
  }

  /** True if no reachable broker has more workers or agents connected than this one. */
  public boolean reachesAllNodes() {
    Map<GroupId.Kind, Integer> ownCounts =
        findSample(getSelfId()).map(own -> own.health().reachableCounts()).orElse(Map.of());
    return peers.keySet().stream()
        .flatMap(id -> findSample(id).stream())
        .flatMap(sample -> sample.health().reachableCounts().entrySet().stream())
        .allMatch(count -> ownCounts.getOrDefault(count.getKey(), 0) >= count.getValue());
  }

  /** Returns the replicas of {@code group} on reachable brokers, by ascending broker id. */
  public Map<Integer, ReplicaReport> collectReplicas(GroupId group) {
    Map<Integer, ReplicaReport> replicas = new TreeMap<>();
    for (int brokerId : peers.keySet()) {
      findReplica(brokerId, group).ifPresent(replica -> replicas.put(brokerId, replica));
    }
    return replicas;
  }

  /** Returns the other replicas, except those whose entries a recovery may have given up. */
  public Map<Integer, ReplicaReport> collectSources(GroupId group) {
    Map<Integer, ReplicaReport> sources = collectReplicas(group);
    sources.remove(getSelfId());
    for (Recovery recovery : requireNonNull(topology).getPlacement(group).recoveries()) {
      sources.values().removeIf(source -> source.log() == null || recovery.abandons(source.log()));
    }
    return sources;
  }

  /** Returns the broker that claims to lead in the highest term, unless this one knows a later. */
  public Optional<Integer> findLeaderId(GroupId group) {
    long term = findReplica(getSelfId(), group).map(ReplicaReport::getTerm).orElse(0L);
    Integer leaderId = null;
    for (int brokerId : peers.keySet()) {
      ReplicaReport replica = findReplica(brokerId, group).orElse(null);
      if (replica != null && replica.leader() && replica.getTerm() >= term) {
        leaderId = brokerId;
        term = replica.getTerm();
      }
    }
    return Optional.ofNullable(leaderId);
  }

  /** True if the log on {@code reporterId} names {@code brokerId}, or its leader is adding it. */
  boolean isNamedBy(int reporterId, GroupId group, int brokerId) {
    PollResponse response = requireNonNull(peers.get(reporterId)).response();
    return response.listIncomingIds(group).contains(brokerId)
        || findReplica(reporterId, group)
            .map(ReplicaReport::log)
            .filter(log -> log.memberIds().contains(brokerId))
            .isPresent();
  }

  /** True if a poll after {@code sinceNs} found {@code expected} on the broker's disk. */
  boolean hasSaved(int brokerId, Topology expected, long sinceNs) {
    PeerState peer = peers.get(brokerId);
    return peer != null
        && peer.requestedAtNs() - sinceNs > 0
        && peer.savedTopology() != null
        && peer.savedTopology().contains(expected);
  }

  /** True if a group that takes data has no majority without a nearly full disk. */
  public boolean isDiskFull() {
    Boolean known = isDiskFull;
    if (known == null) {
      known = computeIsDiskFull();
      isDiskFull = known;
    }
    return known;
  }

  private boolean computeIsDiskFull() {
    for (Topology.Placement placement :
        topology == null ? List.<Topology.Placement>of() : topology.placements()) {
      List<Integer> replicaIds = placement.replicaIds();
      if (countDisks(replicaIds, BrokerHealth.DiskState.FULL) > 0
          && !isSealed(placement.group())
          && 2 * countDisks(replicaIds, BrokerHealth.DiskState.WRITABLE) <= replicaIds.size()) {
        return true;
      }
    }
    return false;
  }

  public boolean isOwnDiskFull() {
    return countDisks(List.of(getSelfId()), BrokerHealth.DiskState.FULL) > 0;
  }

  private int countDisks(List<Integer> brokerIds, BrokerHealth.DiskState state) {
    int count = 0;
    for (int brokerId : brokerIds) {
      count += findSample(brokerId).filter(own -> own.health().disk() == state).isPresent() ? 1 : 0;
    }
    return count;
  }

  public ClusterLayout describeLayout() {
    return new LayoutBuilder(this).buildLayout();
  }

  /** Returns empty if this broker is a member, and every replica placed on it is caught up. */
  public Optional<String> findProblem() {
    if (topology == null) {
      return Optional.of(ClusterFormation.describeDelay(this));
    }
    if (duplicateAddress != null) {
      return Optional.of(
          "the cluster knows broker %d at %s:%d; this process runs no replica until that one has stopped"
              .formatted(getSelfId(), duplicateAddress.host(), duplicateAddress.port()));
    }
    if (brokers.stream().noneMatch(broker -> broker.id() == getSelfId())) {
      return Optional.of("it is not a member of the cluster; run 'headstart brokers add'");
    }
    if (findSample(getSelfId())
        .filter(own -> own.health().disk() != BrokerHealth.DiskState.FAILED)
        .isEmpty()) {
      return Optional.of("its disk has failed, or it cannot read its replicas' state");
    }
    Optional<String> portProblem = findInternalPortProblem();
    if (portProblem.isPresent()) {
      return portProblem;
    }
    List<String> problems = new ArrayList<>();
    for (ClusterLayout.GroupView group : describeLayout().groups()) {
      group.replicas().stream()
          .filter(replica -> replica.brokerId() == getSelfId() && replica.problem() != null)
          .forEach(replica -> problems.add(group.name() + ": " + replica.problem()));
    }
    return problems.isEmpty()
        ? Optional.empty()
        : Optional.of(
            String.join("; ", problems) + ". If brokers are lost for good, see docs/recovery.md");
  }

  /**
   * Returns a reason if forwarded requests cannot pass between this broker and most of its
   * reachable peers. One broken link does not tell which of its ends is at fault.
   */
  public Optional<String> findInternalPortProblem() {
    int selfId = getSelfId();
    List<Integer> peerIds = listReachableIds().stream().filter(id -> id != selfId).toList();
    List<Integer> cutIds =
        peerIds.stream()
            .filter(id -> isPortSilent(id, selfId) || isPortSilent(selfId, id))
            .toList();
    return cutIds.size() > 1 && 2 * cutIds.size() > peerIds.size()
        ? Optional.of("the internal port is blocked between it and brokers " + cutIds)
        : Optional.empty();
  }

  private boolean isPortSilent(int callerId, int receiverId) {
    return findSample(callerId)
        .filter(sample -> sample.health().silentPortIds().contains(receiverId))
        .isPresent();
  }

  /** Returns empty while the broker is unreachable. */
  Optional<BrokerSample> findSample(int brokerId) {
    PeerState peer = peers.get(brokerId);
    return peer != null && peer.isReachable(nowNs)
        ? Optional.of(peer.response().sample())
        : Optional.empty();
  }

  public Optional<ReplicaReport> findReplica(int brokerId, GroupId group) {
    return findSample(brokerId).flatMap(sample -> sample.findReplica(group));
  }

  long countMachines(Collection<Integer> brokerIds) {
    return brokerIds.stream()
        .flatMap(id -> findSample(id).stream())
        .map(BrokerSample::machineId)
        .distinct()
        .count();
  }
}
