package dev.headstart.broker.cluster.simulation;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.headstart.broker.cluster.core.BrokerHealth;
import dev.headstart.broker.cluster.core.BrokerSample;
import dev.headstart.broker.cluster.core.ClusterAction;
import dev.headstart.broker.cluster.core.ClusterCore;
import dev.headstart.broker.cluster.core.ClusterEvent;
import dev.headstart.broker.cluster.core.ClusterView;
import dev.headstart.broker.cluster.core.GroupTargets;
import dev.headstart.broker.cluster.core.Move;
import dev.headstart.broker.cluster.core.PollResponse;
import dev.headstart.broker.cluster.core.StopProofPlanner;
import dev.headstart.broker.cluster.disk.DiskRecord;
import dev.headstart.broker.cluster.disk.PromiseTable;
import dev.headstart.broker.cluster.disk.StopNotice;
import dev.headstart.broker.cluster.disk.StopProof;
import dev.headstart.broker.cluster.topology.Site;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.broker.rpc.PeerMembership;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.net.Incarnation;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.replica.ReplicaReport;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** One process: the real {@link ClusterCore}, whose actions take effect after random delays. */
final class SimulatedBroker {
  private static final long POLL_TIMEOUT_MS = 400;
  private static final long START_TIME_MS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
  private static final BrokerHealth HEALTH =
      new BrokerHealth(
          BrokerHealth.DiskState.WRITABLE,
          0,
          null,
          false,
          0,
          Map.of(),
          0,
          false,
          Set.of(),
          List.of());

  /** A runtime directory. */
  record Memory(Topology topology, ByteBuffer promises) {
    static final Memory EMPTY = new Memory(null, ByteBuffer.allocate(PromiseTable.computeSize(1)));
  }

  /**
   * A data directory, and the memory beside it. {@code topology} is null until the broker has heard
   * of the cluster.
   */
  record Storage(
      Topology topology,
      DiskRecord record,
      Map<GroupId, SimulatedReplica.Disk> disks,
      Memory memory) {
    static final Storage EMPTY = new Storage(null, DiskRecord.NONE, Map.of(), Memory.EMPTY);

    Storage withMemory(Memory other) {
      return new Storage(topology, record, disks, other);
    }

    Storage withBrokenSeal() {
      return new Storage(topology, record.withBrokenSeal(), disks, memory);
    }

    SimulatedReplica.Disk getDisk(GroupId group) {
      return disks.getOrDefault(group, SimulatedReplica.Disk.EMPTY);
    }
  }

  final int id;
  final BrokerAddress address;
  final int host;
  final CoreSimulation simulation;
  final PromiseTable promises;
  final Storage initialStorage;
  final Map<GroupId, SimulatedReplica> replicas = new LinkedHashMap<>();
  private final SimulatedNetwork network;
  private final ClusterCore core;
  private final Map<GroupId, SimulatedReplica.Disk> stoppedDisks;
  private final Queue<ClusterAction.ReplicaAction> replicaActions = new ArrayDeque<>();
  private final Map<Integer, StopNotice> receivedNotices = new HashMap<>();
  private final ByteBuffer promiseRows;
  private final ClusterConfig config;
  private Topology savedTopology;
  private Topology rememberedTopology;
  private DiskRecord savedRecord;

  SimulatedBroker(
      CoreSimulation simulation,
      ClusterConfig config,
      BrokerAddress address,
      int host,
      Storage storage) {
    this.simulation = simulation;
    this.address = address;
    this.host = host;
    id = address.id();
    this.config = config;
    network = simulation.network;
    savedTopology = storage.topology();
    stoppedDisks = new HashMap<>(storage.disks());
    initialStorage = storage;
    savedRecord = storage.record();
    rememberedTopology = storage.memory().topology();
    promiseRows = ByteBuffer.wrap(storage.memory().promises().array().clone());
    promises = new PromiseTable(promiseRows);
    core =
        new ClusterCore(
            config,
            CoreSimulation.REPLICATION,
            address,
            simulation.getRelease(id),
            savedTopology,
            savedRecord,
            promises.inheritPromises(id, savedTopology, rememberedTopology, savedRecord),
            network.random,
            network.getNowNs());
    network.schedule(this, network.drawDelayMs(), this::runTick);
  }

  ClusterView getView() {
    return core.getView();
  }

  PeerMembership getMembership() {
    return getView().getMembership();
  }

  /** Returns what survives a crash now. */
  Storage readStorage() {
    Map<GroupId, SimulatedReplica.Disk> disks = new HashMap<>(stoppedDisks);
    replicas.forEach((group, replica) -> disks.put(group, replica.readDisk()));
    return new Storage(
        savedTopology,
        savedRecord,
        disks,
        new Memory(rememberedTopology, ByteBuffer.wrap(promiseRows.array().clone())));
  }

  /** Leaves proofs with the peers. The caller must end the process at once. */
  void stopInOrder() {
    PromiseTable source =
        simulation.bug == PlantedBug.KEEPS_PROOF_THAT_A_PEER_HOLDS
            ? new PromiseTable(readStorage().memory().promises())
            : promises;
    StopProofPlanner.takeNotices(getView(), source)
        .forEach(
            (holderId, notice) -> {
              SimulatedBroker holder = network.findProcess(this, holderId);
              if (holder != null) {
                network.sendPacket(this, holder, () -> holder.receiveNotice(id, notice));
              }
            });
  }

  /** The peer RPC's check of a Raft message on a connection between the two incarnations. */
  boolean acceptsSession(Incarnation own, Incarnation remote) {
    PeerMembership membership = getMembership();
    return simulation.bug == PlantedBug.IGNORES_INCARNATIONS
        || (own.equals(membership.ownIncarnation())
            && !membership.uninformedIds().contains(remote.brokerId())
            && membership.latestIncarnations().containsAll(List.of(own, remote)));
  }

  void handleEvent(ClusterEvent event) {
    core.handleEvent(event, network.getNowNs()).forEach(this::startAction);
  }

  @Override
  public String toString() {
    return "%n%s: %s %s".formatted(address, getView().findProblem(), replicas.values());
  }

  private void receiveNotice(int senderId, StopNotice notice) {
    receivedNotices.put(senderId, notice);
    handleEvent(new ClusterEvent.StopNoticeReceived(senderId, notice, new CompletableFuture<>()));
  }

  /**
   * Passes the proofs of an earlier stop to the process that is about to claim {@code senderId}.
   */
  private void reuseStopProofs(int senderId) {
    StopNotice notice = receivedNotices.get(senderId);
    if (notice != null && savedTopology != null) {
      Incarnation latest = getView().findTopology().orElseThrow().getIncarnation(senderId);
      receiveNotice(
          senderId,
          new StopNotice(
              notice.topology(),
              notice.proofs().stream()
                  .map(proof -> new StopProof(proof.group(), latest, proof.promise()))
                  .toList()));
    }
  }

  private void runTick() {
    handleEvent(new ClusterEvent.Tick(START_TIME_MS + NANOSECONDS.toMillis(network.getNowNs())));
    network.schedule(this, ClusterCore.TICK_INTERVAL_MS + network.drawDelayMs(), this::runTick);
  }

  private void startAction(ClusterAction action) {
    if (action instanceof ClusterAction.SendPoll request) {
      sendPoll(request);
    } else if (action instanceof ClusterAction.TakeSample) {
      runLater(this::takeSample);
    } else if (action instanceof ClusterAction.SaveTopology save) {
      runLater(() -> saveTopology(save.topology()));
    } else if (action instanceof ClusterAction.SaveDiskRecord save) {
      runLater(
          () -> {
            savedRecord = save.record();
            submitEvent(new ClusterEvent.DiskRecordSaved(savedRecord));
          });
    } else if (action instanceof ClusterAction.RecordClaim record) {
      promises.recordClaim(record.claim());
    } else if (action instanceof ClusterAction.CompletePromise completion) {
      promises.completePromise(completion.group(), completion.floor());
    } else if (action instanceof ClusterAction.MarkDataLost lost) {
      simulation.histories.get(lost.group()).recordLossReport();
    } else if (action instanceof ClusterAction.StartMove start) {
      runLater(() -> startMove(start.move()));
    } else if (action instanceof ClusterAction.Reply<?> reply) {
      reply.completeReply();
    } else if (action instanceof ClusterAction.Reject rejection) {
      rejection.reply().completeExceptionally(rejection.failure());
    } else if (action instanceof ClusterAction.ReplicaAction replicaAction) {
      replicaActions.add(replicaAction);
      runLater(() -> changeReplica(replicaActions.remove()));
    }
  }

  private void sendPoll(ClusterAction.SendPoll request) {
    AtomicBoolean completed = new AtomicBoolean();
    Consumer<PollResponse> completion =
        response -> {
          if (!completed.getAndSet(true)) {
            handleEvent(new ClusterEvent.PollCompleted(request, response));
          }
        };
    network.schedule(this, POLL_TIMEOUT_MS, () -> completion.accept(null));
    SimulatedBroker peer = network.findProcess(this, request.brokerId());
    if (peer != null) {
      CompletableFuture<PollResponse> reply = new CompletableFuture<>();
      var unused =
          reply.thenAccept(
              response -> network.sendPacket(peer, this, () -> completion.accept(response)));
      network.sendPacket(
          this,
          peer,
          () -> {
            if (simulation.bug == PlantedBug.REUSES_STOP_PROOF && !request.poll().rejoining()) {
              peer.reuseStopProofs(id);
            }
            peer.handleEvent(new ClusterEvent.PollReceived(request.poll(), reply));
          });
    }
  }

  private void takeSample() {
    List<ReplicaReport> reports =
        replicas.values().stream().map(SimulatedReplica::createReport).toList();
    submitEvent(
        new ClusterEvent.SampleTaken(
            new BrokerSample(
                new Site("host-" + host, simulation.deployment.getZone(id)),
                new GroupTargets(config.replicas(), config.getLaneCount(getView().countBrokers())),
                HEALTH,
                reports,
                List.of())));
  }

  private void saveTopology(Topology topology) {
    savedTopology = topology;
    rememberedTopology = topology;
    simulation.recordLanes(topology);
    for (Topology.Placement placement : topology.placements()) {
      placement.recoveries().forEach(simulation.histories.get(placement.group())::recordRecovery);
    }
    submitEvent(new ClusterEvent.SaveCompleted(topology));
  }

  private void startMove(Move move) {
    Consumer<String> completion =
        failure -> submitEvent(new ClusterEvent.MoveCompleted(move, failure));
    SimulatedReplica replica = replicas.get(move.group());
    if (replica == null || replica.leader == null) {
      completion.accept("not the leader");
    } else {
      replica.leader.startMove(move, completion);
    }
  }

  private void changeReplica(ClusterAction.ReplicaAction action) {
    GroupId group = action.group();
    if (action instanceof ClusterAction.CommandReplica command) {
      Optional.ofNullable(replicas.get(group))
          .ifPresent(replica -> replica.runCommand(command.command()));
      return;
    }
    SimulatedReplica previous = replicas.remove(group);
    if (previous != null) {
      previous.reopenLog();
      stoppedDisks.put(group, previous.readDisk());
    }
    if (action instanceof ClusterAction.StartReplica start) {
      if (start.abandonsLog() && simulation.bug != PlantedBug.KEEPS_ABANDONED_LOG) {
        stoppedDisks.remove(group);
      }
      replicas.put(
          group, new SimulatedReplica(this, group, start.runId(), readStorage().getDisk(group)));
    } else if (action instanceof ClusterAction.StopReplica) {
      submitEvent(new ClusterEvent.ReplicaChanged(action));
    } else {
      stoppedDisks.remove(group);
    }
  }

  private void submitEvent(ClusterEvent event) {
    runLater(() -> handleEvent(event));
  }

  private void runLater(Runnable action) {
    network.schedule(this, network.drawDelayMs(), action);
  }
}
