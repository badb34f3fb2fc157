package dev.headstart.core.membership;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One broker's view of the brokers and the replicated groups: the body of {@code GET
 * /v1/admin/cluster}.
 */
public record ClusterLayout(List<BrokerView> brokers, List<GroupView> groups) {
  /**
   * One broker.
   *
   * @param machineId null while the broker is unreachable
   * @param zone its latest {@code node.zone}, also while it is unreachable; null if it has none
   * @param configuredReplicas its {@code cluster.replicas}; null while it is unreachable
   * @param stableMs how long {@code reachable} has had its present value
   * @param acceptsLeadership false while the broker has a {@code problem}, and after it was found
   *     slow
   * @param problem why the broker must lead no group, such as a failed disk or thread; otherwise
   *     null
   * @param lostDataDirectories those in its {@code replicas} directory that hold acknowledged
   *     entries which the cluster has lost
   */
  public record BrokerView(
      int id,
      String host,
      int port,
      @Nullable String machineId,
      boolean draining,
      boolean reachable,
      long stableMs,
      boolean acceptsLeadership,
      @Nullable String problem,
      List<String> lostDataDirectories,
      @Nullable String zone,
      @Nullable Integer configuredReplicas) {

    public BrokerView withStableMs(long newStableMs) {
      return new BrokerView(
          id,
          host,
          port,
          machineId,
          draining,
          reachable,
          newStableMs,
          acceptsLeadership,
          problem,
          lostDataDirectories,
          zone,
          configuredReplicas);
    }
  }

  /**
   * One group.
   *
   * @param name {@code control}, {@code shard-N} or {@code lane-N}
   * @param incomingId the broker to which a replica is being copied; the first, if there are two
   * @param sealed whether it is a lane that takes no new chunks
   */
  public record GroupView(
      String name,
      @Nullable Integer leaderId,
      long term,
      long leaderAgeMs,
      @Nullable Integer incomingId,
      List<ReplicaView> replicas,
      boolean sealed) {
    public List<Integer> getReplicaIds() {
      return replicas.stream().map(ReplicaView::brokerId).toList();
    }

    public boolean isLedBy(int brokerId) {
      return leaderId != null && leaderId == brokerId;
    }
  }

  /**
   * One replica.
   *
   * @param problem why the replica is not caught up; null if it is
   */
  public record ReplicaView(int brokerId, long appliedIndex, @Nullable String problem) {}

  public Optional<BrokerView> findBroker(int brokerId) {
    return brokers.stream().filter(broker -> broker.id() == brokerId).findFirst();
  }

  public List<Integer> listUnreachableIds() {
    return brokers.stream().filter(broker -> !broker.reachable()).map(BrokerView::id).toList();
  }

  public Optional<GroupView> findGroup(String name) {
    return groups.stream().filter(group -> group.name().equals(name)).findFirst();
  }

  /** Returns the zone of each of {@code brokerIds}, or null for a broker without one. */
  public List<@Nullable String> listZones(Collection<Integer> brokerIds) {
    List<@Nullable String> zones = new ArrayList<>();
    brokerIds.forEach(id -> zones.add(findBroker(id).map(BrokerView::zone).orElse(null)));
    return zones;
  }

  /** See {@link ZoneSpread#computeExcess}. */
  public int computeZoneExcess(Collection<Integer> replicaIds) {
    return ZoneSpread.computeExcess(listZones(replicaIds));
  }

  /** Returns the distinct values of {@code cluster.replicas} on the reachable brokers. */
  public List<Integer> listConfiguredReplicaCounts() {
    return brokers.stream()
        .map(BrokerView::configuredReplicas)
        .filter(Objects::nonNull)
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns the groups that have a replica on the broker. */
  public List<GroupView> getGroupsOn(int brokerId) {
    return groups.stream().filter(group -> group.getReplicaIds().contains(brokerId)).toList();
  }
}
