package dev.headstart.replication;

import dev.headstart.core.config.BrokerAddress;
import java.util.List;
import java.util.Optional;

/** A broker's view of every replicated group, local or not. Thread-safe; no method blocks. */
public interface Replication {
  /** {@code factory} is called whenever a replica of {@code kind} starts on this broker. */
  void register(GroupId.Kind kind, StateMachineFactory factory);

  /** Returns the id of the broker that was last seen leading. A hint: it can be 100 ms stale. */
  Optional<Integer> getLeaderId(GroupId group);

  /** Returns the ids of the brokers that hold the group; empty before the cluster has formed. */
  List<Integer> getReplicaIds(GroupId group);

  /** Returns the current brokers by ascending id, including those added at run time. */
  List<BrokerAddress> getBrokers();

  /** True if the broker is this one or has answered within the last second. */
  boolean isReachable(int brokerId);

  /** Returns the broker's latest {@code node.zone}, also while it is unreachable. */
  default Optional<String> findZone(int brokerId) {
    return Optional.empty();
  }
}
