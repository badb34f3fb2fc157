package dev.headstart.broker.cluster;

import static java.util.Objects.requireNonNull;

import dev.headstart.broker.cluster.core.ClusterAction;
import dev.headstart.broker.cluster.core.ClusterView;
import dev.headstart.broker.cluster.core.DiskReserve;
import dev.headstart.broker.cluster.core.Move;
import dev.headstart.broker.cluster.core.MovePlanner;
import dev.headstart.broker.cluster.disk.PromiseTable;
import dev.headstart.broker.rpc.PeerRpc;
import dev.headstart.broker.rpc.RpcReplicaTransport;
import dev.headstart.core.config.ReplicationConfig;
import dev.headstart.core.io.FileTrees;
import dev.headstart.core.io.ResourceStack;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.FileEraser;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.GroupMembers;
import dev.headstart.replication.NotLeaderException;
import dev.headstart.replication.RaftGuard;
import dev.headstart.replication.StateMachineFactory;
import dev.headstart.replication.ratis.RaftNode;
import dev.headstart.replication.ratis.SerialExecutor;
import dev.headstart.replication.replica.GroupDirectory;
import dev.headstart.replication.replica.Replica;
import dev.headstart.replication.replica.ReplicaContext;
import dev.headstart.replication.replica.ReplicaHandlers;
import dev.headstart.replication.replica.ReplicaReport;
import dev.headstart.replication.snapshot.SpaceReservations;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs this broker's replicas as the core directs, and decides nothing itself. Thread-safe. */
final class ReplicaHost implements GroupDirectory, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaHost.class);

  private final ResourceStack resources = new ResourceStack();
  private final SerialExecutor executor = resources.add(new SerialExecutor("replica-lifecycle"));
  private final Map<GroupId.Kind, StateMachineFactory> factories = new ConcurrentHashMap<>();
  private final Map<GroupId, Replica> replicas = new ConcurrentHashMap<>();
  private final Supplier<ClusterView> view;
  private final PromiseTable promises;
  private final ReplicaContext context;
  private volatile Consumer<GroupId> startListener = group -> {};

  ReplicaHost(
      ReplicationConfig config,
      Path directory,
      PeerRpc rpc,
      Supplier<ClusterView> view,
      PromiseTable promises,
      MeterRegistry meters) {
    this.promises = promises;
    this.view = view;
    int brokerId = rpc.getAddress().id();
    ScheduledExecutorService timer =
        Executors.newSingleThreadScheduledExecutor(
            new DefaultThreadFactory("replication-timer", true));
    resources.add(timer::shutdown);
    context =
        new ReplicaContext(
            brokerId,
            config,
            directory,
            new SpaceReservations(),
            new RpcReplicaTransport(rpc),
            this,
            timer,
            meters,
            () -> rpc.broadcast(ClusterMethods.ANNOUNCE_LEADERSHIP, brokerId));
    resources.add(new ReplicaHandlers(context.transport(), this::getReplica));
    resources.add(
        () ->
            executor
                .submit(Executors.callable(() -> replicas.keySet().forEach(this::stopReplica)))
                .join());
  }

  @Override
  public List<Integer> getReplicaIds(GroupId group) {
    return view.get().getReplicaIds(group);
  }

  @Override
  public Map<Integer, ReplicaReport> getPeerReports(GroupId group) {
    return view.get().collectSources(group);
  }

  @Override
  public boolean isFitToLead(GroupId group, int brokerId) {
    return new MovePlanner(view.get(), context.config()).isFitToLead(group, brokerId);
  }

  @Override
  public boolean keepsDiskReserve(GroupId group) {
    return DiskReserve.appliesTo(view.get(), group);
  }

  void setStartListener(Consumer<GroupId> listener) {
    startListener = listener;
  }

  void registerFactory(GroupId.Kind kind, StateMachineFactory factory) {
    factories.put(kind, factory);
  }

  /** Can wait for a log's lock. */
  List<ReplicaReport> createReports() {
    return replicas.values().stream().map(Replica::createReport).toList();
  }

  Optional<Replica> findReplica(GroupId group) {
    return Optional.ofNullable(replicas.get(group));
  }

  List<RaftNode> getNodes() {
    return replicas.values().stream().flatMap(replica -> replica.findNode().stream()).toList();
  }

  CompletableFuture<ClusterAction.ReplicaAction> applyAction(ClusterAction.ReplicaAction action) {
    return executor.submit(
        () -> {
          if (action instanceof ClusterAction.CommandReplica command) {
            Optional.ofNullable(replicas.get(action.group()))
                .ifPresent(replica -> replica.submitCommand(command.command()));
            return action;
          }
          stopReplica(action.group());
          if (action instanceof ClusterAction.StartReplica start) {
            startReplica(start);
          } else if (action instanceof ClusterAction.DeleteReplica) {
            deleteReplica(action.group());
          } else if (action instanceof ClusterAction.MarkDataLost) {
            LostDataMarkers.createMarker(context.getDirectory(action.group()));
          }
          return action;
        });
  }

  CompletableFuture<Void> startMove(Move move) {
    RaftNode node =
        Optional.ofNullable(replicas.get(move.group())).flatMap(Replica::findNode).orElse(null);
    if (node == null || !node.isLeaderOfTerm(move.term())) {
      return CompletableFuture.failedFuture(new NotLeaderException(move.group()));
    }
    if (move.kind() == Move.Kind.LEADERSHIP) {
      return node.getLeaderOperations().transferTo(move.toId());
    }
    List<Integer> currentIds =
        node.getCommittedMembers().map(GroupMembers::brokerIds).orElse(List.of());
    Optional<List<Integer>> newIds = move.applyTo(currentIds);
    if (newIds.isEmpty()) {
      return CompletableFuture.failedFuture(
          new IOException("the replicas are now on brokers " + currentIds));
    }
    return node.getLeaderOperations().changeMembers(currentIds, newIds.get());
  }

  @Override
  public void close() {
    resources.close();
  }

  private Replica getReplica(GroupId group) {
    Replica replica = replicas.get(group);
    if (replica == null) {
      throw new IllegalStateException(
          "broker " + context.brokerId() + " runs no replica of " + group);
    }
    return replica;
  }

  private void startReplica(ClusterAction.StartReplica start) {
    GroupId group = start.group();
    startListener.accept(group);
    RaftGuard guard = new ViewGuard(group, promises, () -> view.get().getRun(group, start.runId()));
    StateMachineFactory factory = requireNonNull(factories.get(group.kind()));
    replicas.put(
        group, Replica.start(context, group, factory, start.runId(), guard, start.abandonsLog()));
  }

  private void stopReplica(GroupId group) {
    Optional.ofNullable(replicas.remove(group)).ifPresent(Replica::close);
  }

  private void deleteReplica(GroupId group) {
    Path directory = context.getDirectory(group);
    // The rename is atomic, so a crash cannot leave half a replica.
    Path deleted = directory.resolveSibling(group + ".deleted");
    try {
      FileEraser.deleteTemporary(deleted);
      if (FileTrees.exists(directory)) {
        FileEraser.rename(directory, deleted);
        FileEraser.forCommittedDecision().delete(deleted);
        LOG.info(
            "Deleted the replica of {}, which is now on brokers {}", group, getReplicaIds(group));
      }
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("Cannot delete {} before this broker's next start: {}", directory, e.toString());
    }
  }

  /** Asks the latest view each time. */
  private record ViewGuard(GroupId group, PromiseTable promises, Supplier<RaftGuard> latest)
      implements RaftGuard {
    @Override
    public void recordPromise(long term, EntryPosition entry) {
      promises.recordPromise(group, term, entry);
    }

    @Override
    public void recordCommit(EntryPosition entry) {
      promises.recordCommit(group, entry);
    }

    @Override
    public boolean acceptsLeader(long term) {
      return latest.get().acceptsLeader(term);
    }

    @Override
    public boolean acceptsPreVote(EntryPosition candidateLastEntry) {
      return latest.get().acceptsPreVote(candidateLastEntry);
    }

    @Override
    public boolean acceptsCandidate(long term, EntryPosition candidateLastEntry) {
      return latest.get().acceptsCandidate(term, candidateLastEntry);
    }

    @Override
    public boolean hasRejoined() {
      return latest.get().hasRejoined();
    }
  }
}
