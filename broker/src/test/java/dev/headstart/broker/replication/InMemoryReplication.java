package dev.headstart.broker.replication;

import dev.headstart.core.config.BrokerAddress;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.Replication;
import dev.headstart.replication.StateMachineFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** A cluster of one broker that leads every group, with the logs in memory. */
public final class InMemoryReplication implements Replication, AutoCloseable {
  private final BrokerAddress self;
  private volatile boolean isMember = true;
  private final int shardCount;
  private final Path directory;
  private final Map<GroupId, InMemoryGroup> groups = new ConcurrentHashMap<>();

  public InMemoryReplication(BrokerAddress self, int shardCount, Path directory) {
    this.self = self;
    this.shardCount = shardCount;
    this.directory = directory;
  }

  public InMemoryGroup getGroup(GroupId id) {
    return groups.get(id);
  }

  /** Unlike the real implementation, returns only once the replicas lead. */
  @Override
  public void register(GroupId.Kind kind, StateMachineFactory factory) {
    int groupCount =
        switch (kind) {
          case CONTROL -> 1;
          case SHARD -> shardCount;
          case LANE -> 0;
        };
    for (int index = 0; index < groupCount; index++) {
      GroupId id = new GroupId(kind, index);
      InMemoryGroup group = new InMemoryGroup(id, directory.resolve(id.toString()), factory);
      groups.put(id, group);
      group.restart();
    }
  }

  @Override
  public Optional<Integer> getLeaderId(GroupId group) {
    return Optional.ofNullable(groups.get(group))
        .filter(InMemoryGroup::isLeader)
        .map(leader -> self.id());
  }

  @Override
  public List<Integer> getReplicaIds(GroupId group) {
    return List.of(self.id());
  }

  @Override
  public List<BrokerAddress> getBrokers() {
    return isMember ? List.of(self) : List.of();
  }

  public void leaveCluster() {
    isMember = false;
  }

  @Override
  public boolean isReachable(int brokerId) {
    return brokerId == self.id();
  }

  @Override
  public void close() {
    groups.values().forEach(InMemoryGroup::close);
  }
}
