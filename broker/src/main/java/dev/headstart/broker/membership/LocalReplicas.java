package dev.headstart.broker.membership;

import dev.headstart.core.io.DurableFiles;
import dev.headstart.core.io.FileTrees;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.StateMachineFactory;
import dev.headstart.replication.ratis.RaftNode;
import dev.headstart.replication.replica.Recovery;
import dev.headstart.replication.replica.Replica;
import dev.headstart.replication.replica.ReplicaAssignment;
import dev.headstart.replication.replica.ReplicaAssignment.Action;
import dev.headstart.replication.replica.ReplicaContext;
import dev.headstart.replication.replica.ReplicaHandlers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicas on this broker: starts those that the topology or a leader assigns to it, and
 * deletes those that their group has dropped. Thread-safe; {@link #reconcile} runs on one thread
 * and blocks.
 */
final class LocalReplicas implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LocalReplicas.class);

  private final ReplicaContext context;
  private final TopologyStore topology;
  private final ReplicaHandlers handlers;
  private final Map<GroupId.Kind, StateMachineFactory> factories = new ConcurrentHashMap<>();
  private final Map<GroupId, Replica> replicas = new ConcurrentHashMap<>();
  private final Map<GroupId, ReplicaAssignment> assignments = new HashMap<>();

  LocalReplicas(ReplicaContext context, TopologyStore topology) {
    this.context = context;
    this.topology = topology;
    handlers = new ReplicaHandlers(context.transport(), this::getReplica);
  }

  void registerFactory(GroupId.Kind kind, StateMachineFactory factory) {
    factories.put(kind, factory);
  }

  Map<GroupId, Replica> getReplicas() {
    return Collections.unmodifiableMap(replicas);
  }

  Replica getReplica(GroupId group) {
    return Optional.ofNullable(replicas.get(group)).orElseThrow(() -> createAbsentFailure(group));
  }

  Optional<RaftNode> findNode(GroupId group) {
    return Optional.ofNullable(replicas.get(group)).flatMap(Replica::findNode);
  }

  List<RaftNode> getNodes() {
    return replicas.values().stream().flatMap(replica -> replica.findNode().stream()).toList();
  }

  /** Publishes committed member changes, saves the topology, and then acts on the saved copy. */
  void reconcile() throws IOException {
    publishMembers();
    for (Topology.Placement placement :
        topology.save().map(Topology::placements).orElse(List.of())) {
      GroupId group = placement.group();
      StateMachineFactory factory = factories.get(group.kind());
      long term =
          Math.max(placement.version().term(), findNode(group).map(RaftNode::getTerm).orElse(0L));
      Action action =
          assignments
              .computeIfAbsent(
                  group, key -> new ReplicaAssignment(context.brokerId(), group, context.groups()))
              .chooseAction(
                  placement.replicaIds(), term, replicas.containsKey(group), System.nanoTime());
      if (action == Action.RUN && factory != null) {
        replicas.computeIfAbsent(group, key -> Replica.start(context, group, factory));
      } else if (action == Action.STOP) {
        Objects.requireNonNull(replicas.remove(group)).close();
      } else if (action == Action.DELETE) {
        deleteReplica(group);
      }
    }
  }

  /** Copies the members that the local replicas have committed into the topology. */
  void publishMembers() {
    for (RaftNode node : getNodes()) {
      node.getCommittedMembers()
          .filter(members -> members.outgoingIds().isEmpty())
          .ifPresent(
              members ->
                  topology.update(
                      known ->
                          known
                                  .findPlacement(node.getId())
                                  .filter(
                                      placement ->
                                          placement.version().isAtLeast(members.position()))
                                  .isPresent()
                              ? known
                              : known.withPlacement(
                                  new Topology.Placement(
                                      node.getId(),
                                      members.brokerIds(),
                                      members.position(),
                                      Recovery.NONE))));
    }
  }

  /** Stops every replica. The next {@link #reconcile} starts them with new rejoin guards. */
  void stopReplicas() {
    replicas.values().forEach(Replica::close);
    replicas.clear();
  }

  @Override
  public void close() {
    stopReplicas();
    handlers.close();
  }

  private void deleteReplica(GroupId group) throws IOException {
    Path directory = context.getDirectory(group);
    // The rename is atomic, so a crash cannot leave half a replica.
    Path deleted = directory.resolveSibling(group + ".deleted");
    FileTrees.deleteRecursively(deleted);
    if (Files.exists(directory)) {
      Files.move(directory, deleted);
      DurableFiles.syncDirectory(context.directory());
      FileTrees.deleteRecursively(deleted);
      LOG.info(
          "Deleted the replica of {}, which is now on brokers {}",
          group,
          context.groups().getReplicaIds(group));
    }
  }

  private IllegalStateException createAbsentFailure(GroupId group) {
    return new IllegalStateException(
        "broker " + context.brokerId() + " runs no replica of " + group);
  }
}
