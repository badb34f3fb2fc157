package dev.headstart.core.membership;

import java.util.List;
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
      List<String> lostDataDirectories) {
    public BrokerView(
        int id,
        String host,
        int port,
        @Nullable String machineId,
        boolean draining,
        boolean reachable,
        long stableMs,
        boolean acceptsLeadership,
        @Nullable String problem) {
      this(
          id,
          host,
          port,
          machineId,
          draining,
          reachable,
          stableMs,
          acceptsLeadership,
          problem,
          List.of());
    }
  }

  /**
   * One group.
   *
   * @param name {@code control}, {@code shard-N} or {@code lane-N}
   * @param incomingId the broker to which a replica is being copied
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

  /** Returns the groups that have a replica on the broker. */
  public List<GroupView> getGroupsOn(int brokerId) {
    return groups.stream().filter(group -> group.getReplicaIds().contains(brokerId)).toList();
  }
}
