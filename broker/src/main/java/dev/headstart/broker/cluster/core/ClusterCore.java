package dev.headstart.broker.cluster.core;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.headstart.broker.cluster.disk.DiskRecord;
import dev.headstart.broker.cluster.disk.DiskReport;
import dev.headstart.broker.cluster.disk.PromiseTable;
import dev.headstart.broker.cluster.topology.Lane;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.config.ReplicationConfig;
import dev.headstart.core.membership.LaneStatus;
import dev.headstart.core.net.Incarnation;
import dev.headstart.core.version.VersionRange;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.GroupMembers;
import dev.headstart.replication.replica.ReplicaReport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes every decision of one broker about liveness, incarnations, replicas, moves and recovery. It
 * has no I/O, threads or clock, so the simulation runs it too. Not thread-safe.
 *
 * <p>The caller has one duty: after {@link #handleEvent} it puts {@link #getView} in force, and
 * only then starts the actions. Every other ordering that safety needs follows from an action and
 * the event that completes it.
 */
public final class ClusterCore {
  public static final long TICK_INTERVAL_MS = 100;

  private static final Logger LOG = LoggerFactory.getLogger(ClusterCore.class);
  private static final long WARNING_INTERVAL_NS = SECONDS.toNanos(15);

  /**
   * A poll that waits for a sample, and what was true when it arrived. {@code peerPoll} is null if
   * its sender is no peer.
   */
  private record PendingPoll(
      @Nullable Poll peerPoll,
      CompletableFuture<PollResponse> reply,
      boolean topologySaved,
      @Nullable BrokerAddress conflictingAddress) {}

  /** The sample in progress answers only the {@code polls} that arrived before it began. */
  private record PendingSample(List<PendingPoll> polls, long requestedAtNs) {}

  private final ClusterConfig clusterConfig;
  private final ReplicationConfig config;
  private final int selfId;
  private final VersionRange supportedVersions;
  private final RandomGenerator random;
  private final long startedAtNs;
  private final List<ClusterAction> actions = new ArrayList<>();
  private final TopologyTracker topology;
  private final PeerTracker peers;
  private final PollSchedule pollSchedule = new PollSchedule();
  private final DiskTracker disks;
  private final Map<GroupId, ReplicaLifecycle> replicas = new LinkedHashMap<>();
  private final MoveCoordinator moves;
  private final ClusterCommandQueue commands;

  /** A sender's next poll replaces one that has timed out, which bounds this map. */
  private final Map<BrokerAddress, PendingPoll> waitingPolls = new LinkedHashMap<>();

  private @Nullable PendingSample pendingSample;
  private @Nullable Set<Integer> pollerIdsSinceSuperseded;
  private boolean sampleDue;
  private Incarnation incarnation;
  private ShardTable shards = ShardTable.EMPTY;
  private ClusterView view;
  private long warnAtNs;
  private long wallClockMs;

  /** {@code savedTopology} and {@code diskRecord} are the content of this broker's disk. */
  public ClusterCore(
      ClusterConfig clusterConfig,
      ReplicationConfig config,
      BrokerAddress self,
      VersionRange supportedVersions,
      @Nullable Topology savedTopology,
      DiskRecord diskRecord,
      PromiseTable.Inheritance inheritance,
      RandomGenerator random,
      long nowNs) {
    this.clusterConfig = clusterConfig;
    this.config = config;
    this.random = random;
    this.supportedVersions = supportedVersions;
    selfId = self.id();
    startedAtNs = nowNs;
    topology = new TopologyTracker(clusterConfig, supportedVersions, savedTopology, actions::add);
    peers = new PeerTracker(self, clusterConfig.brokers(), actions::add);
    disks = new DiskTracker(selfId, diskRecord, inheritance, actions::add, nowNs);
    moves = new MoveCoordinator(config, actions::add, nowNs);
    commands = new ClusterCommandQueue(topology, actions::add);
    incarnation = Incarnation.createUnclaimed(selfId);
    warnAtNs = nowNs + WARNING_INTERVAL_NS;
    view = createView(nowNs);
  }

  public ClusterView getView() {
    return view;
  }

  /** {@code nowNs} is monotonic. */
  public List<ClusterAction> handleEvent(ClusterEvent event, long nowNs) {
    applyEvent(event, nowNs);
    reconcileReplicas(createView(nowNs));
    // A failed write is repeated at the next event, not at once.
    if (!(event instanceof ClusterEvent.SaveCompleted completed && completed.saved() == null)) {
      topology.saveIfChanged();
    }
    Topology current = topology.getCurrent();
    if (current != null) {
      disks.saveIfDue(current, incarnation, nowNs);
    }
    if (pendingSample == null && (sampleDue || !waitingPolls.isEmpty())) {
      pendingSample = new PendingSample(List.copyOf(waitingPolls.values()), nowNs);
      waitingPolls.clear();
      sampleDue = false;
      actions.add(new ClusterAction.TakeSample());
    }
    view = createView(nowNs);
    List<ClusterAction> result = List.copyOf(actions);
    actions.clear();
    return result;
  }

  private void applyEvent(ClusterEvent event, long nowNs) {
    if (event instanceof ClusterEvent.Tick tick) {
      wallClockMs = tick.wallClockMs();
      handleTick(createView(nowNs));
    } else if (event instanceof ClusterEvent.LeadershipChanged changed) {
      refreshBroker(changed.brokerId(), nowNs);
    } else if (event instanceof ClusterEvent.PollReceived received) {
      handlePoll(received.poll(), received.reply(), nowNs);
    } else if (event instanceof ClusterEvent.PollCompleted completed) {
      handleResponse(completed.request(), completed.response(), nowNs);
    } else if (event instanceof ClusterEvent.SampleTaken taken) {
      handleSample(taken.sample(), nowNs);
    } else if (event instanceof ClusterEvent.SaveCompleted completed) {
      topology.completeSave(completed.saved());
    } else if (event instanceof ClusterEvent.DiskRecordSaved completed) {
      disks.completeSave(completed.saved());
    } else if (event instanceof ClusterEvent.StopNoticeReceived received) {
      handleStopNotice(received);
    } else if (event instanceof ClusterEvent.ReplicaChanged changed
        && changed.action() instanceof ClusterAction.StopReplica stopped) {
      requireNonNull(replicas.get(stopped.group())).completeStop(nowNs);
    } else if (event instanceof ClusterEvent.MoveCompleted completed) {
      moves.completeMove(completed.move(), completed.failure(), selfId, nowNs);
    } else if (event instanceof ClusterEvent.MoveRequested request) {
      moves.requestMove(view, request.move(), request.reply());
    } else if (event instanceof ClusterEvent.RestoreChangeRequested request) {
      actions.add(
          new ClusterAction.Reply<>(
              request.reply(), topology.changeRestore(request.expected(), request.changed())));
    } else if (event instanceof ClusterEvent.VersionRequired request) {
      actions.add(VersionPlanner.requireVersion(request, topology));
    } else if (event instanceof ClusterEvent.MemberChangeRequested request) {
      commands.submitCommand(new MemberCommand(request));
    } else if (event instanceof ClusterEvent.RecoveryRequested request) {
      submitRecovery(request);
    }
  }

  private void submitRecovery(ClusterEvent.RecoveryRequested request) {
    commands.submitCommand(
        new RecoveryCommand(request, random.nextLong(), () -> wallClockMs, config));
  }

  private void recoverDoubtfulGroups() {
    Set<GroupId> groups = new HashSet<>(replicas.keySet());
    groups.removeIf(group -> !requireNonNull(replicas.get(group)).mustStartRecovery());
    if (!groups.isEmpty() && commands.isEmpty()) {
      submitRecovery(
          new ClusterEvent.RecoveryRequested(
              RecoveryScope.ofDoubtfulGroups(groups), new CompletableFuture<>()));
    }
  }

  private void handleStopNotice(ClusterEvent.StopNoticeReceived received) {
    boolean isPeer =
        topology.getCurrent() != null
            && topology.mergePeerTopology(received.senderId(), received.notice().topology());
    if (isPeer) {
      disks.getHeldProofs().acceptNotice(received.notice(), requireNonNull(topology.getCurrent()));
    }
    actions.add(new ClusterAction.Reply<>(received.reply(), isPeer));
  }

  private void handleTick(ClusterView current) {
    sampleDue = true;
    pollSchedule.advanceTick();
    for (BrokerAddress broker : current.brokers) {
      if (!commands.isEmpty() || pollSchedule.isPollDue(current, broker.id())) {
        refreshBroker(broker.id(), current.nowNs);
      }
    }
    current.findSample(selfId).ifPresent(own -> moves.advanceMoves(current, own));
    commands.advanceCommands(current);
    planLanes(current.nowNs);
    VersionPlanner.planActivation(current).ifPresent(topology::mergeTopology);
    recoverDoubtfulGroups();
    Optional<String> problem = current.findProblem();
    ClusterFormation.formCluster(clusterConfig, current, random).ifPresent(topology::mergeTopology);
    if (problem.isEmpty() || current.nowNs - warnAtNs >= 0) {
      problem.ifPresent(text -> LOG.warn("Broker {} is not ready: {}", selfId, text));
      warnAtNs = current.nowNs + WARNING_INTERVAL_NS;
    }
  }

  /** Takes a new view, because a command may just have changed the members. */
  private void planLanes(long nowNs) {
    LanePlanner.planChange(createView(nowNs), clusterConfig, config.rebalanceAfter())
        .ifPresent(topology::mergeTopology);
  }

  private void refreshBroker(int brokerId, long nowNs) {
    if (brokerId == selfId) {
      sampleDue = true;
    } else {
      boolean isRejoining = replicas.values().stream().anyMatch(ReplicaLifecycle::isRejoining);
      peers.pollBroker(brokerId, topology.getCurrent(), isRejoining, nowNs);
    }
  }

  private void handlePoll(Poll poll, CompletableFuture<PollResponse> reply, long nowNs) {
    BrokerAddress sender = poll.sender();
    // A broker without a topology joins only through the brokers that it polls itself, because
    // another cluster may still poll its address.
    boolean isPeer =
        sender.id() != selfId
            && topology.getCurrent() != null
            && topology.mergePeerTopology(sender.id(), poll.topology());
    BrokerAddress accepted = isPeer ? peers.acceptAddress(sender) : sender;
    // Peers poll one address for each id, so a process that claims its id only when it is polled
    // does not displace one that they still use.
    if (isPeer
        && accepted.equals(sender)
        && !incarnation.isClaimed()
        && recordPoller(sender.id())
        && peers.findDuplicateAddress(nowNs) == null) {
      Incarnation latest = requireNonNull(topology.getCurrent()).getIncarnation(selfId);
      incarnation = disks.chooseClaim(latest, random.nextLong());
      topology.updateTopology(known -> known.withIncarnation(incarnation));
    }
    PendingPoll replaced =
        waitingPolls.put(
            sender,
            new PendingPoll(
                isPeer ? poll : null,
                reply,
                isPeer && topology.hasSaved(poll.topology()),
                accepted.equals(sender) ? null : accepted));
    if (replaced != null) {
      actions.add(
          new ClusterAction.Reject(replaced.reply(), new IOException("a later poll has arrived")));
    }
  }

  /**
   * Returns whether enough peers use this process for it to claim its id. Once superseded it needs
   * a majority, or two processes on either side of a partition would supersede each other in turn.
   */
  private boolean recordPoller(int brokerId) {
    if (pollerIdsSinceSuperseded == null) {
      return true;
    }
    pollerIdsSinceSuperseded.add(brokerId);
    return 2 * pollerIdsSinceSuperseded.size() > view.brokers.size() - 1;
  }

  private void handleResponse(
      ClusterAction.SendPoll request, @Nullable PollResponse response, long nowNs) {
    int brokerId = request.brokerId();
    boolean isPollDue = peers.completePoll(brokerId);
    if (response != null && topology.mergePeerTopology(brokerId, response.topology())) {
      peers.recordResponse(response, request.poll().topology(), request.requestedAtNs(), nowNs);
      if (response.topology() != null) {
        disks.recordResponse(response, incarnation, nowNs);
      }
      shards = shards.withStatistics(response.sample().shards(), nowNs);
      if (isPollDue) {
        refreshBroker(brokerId, nowNs);
      }
    }
  }

  private void handleSample(BrokerSample taken, long nowNs) {
    PendingSample request = requireNonNull(pendingSample);
    pendingSample = null;
    List<ReplicaReport> reports = new ArrayList<>();
    replicas
        .values()
        .forEach(replica -> replica.acceptSample(taken, nowNs).ifPresent(reports::add));
    for (ReplicaReport report : reports) {
      GroupMembers members = report.committedMembers();
      if (members != null && members.outgoingIds().isEmpty()) {
        topology.updateTopology(known -> known.withVoters(report.group(), members));
      }
    }
    recordZone(taken.site().zone());
    BrokerSample own =
        new BrokerSample(taken.site(), taken.targets(), taken.health(), reports, taken.shards());
    shards = shards.withStatistics(own.shards(), nowNs);
    Topology current = topology.getCurrent();
    List<DiskReport.ReplicaDisk> replicaDisks =
        replicas.values().stream()
            .flatMap(replica -> replica.describeDisk(incarnation, requireNonNull(current)).stream())
            .toList();
    peers.recordResponse(
        createResponse(own, true, null, disks.createReport(replicaDisks, null, current)),
        topology.getSaved(),
        request.requestedAtNs(),
        nowNs);
    for (PendingPoll poll : request.polls()) {
      DiskReport disk = disks.createReport(replicaDisks, poll.peerPoll(), current);
      actions.add(
          new ClusterAction.Reply<>(
              poll.reply(),
              createResponse(own, poll.topologySaved(), poll.conflictingAddress(), disk)));
    }
  }

  /** Only the process that holds the id may, or two with one id would overwrite each other. */
  private void recordZone(@Nullable String zone) {
    Topology current = topology.getCurrent();
    if (current != null
        && incarnation.isClaimed()
        && incarnation.equals(current.getIncarnation(selfId))) {
      topology.updateTopology(known -> known.withZone(selfId, zone));
    }
  }

  private void reconcileReplicas(ClusterView current) {
    boolean isSuperseded =
        incarnation.isClaimed()
            && !incarnation.equals(requireNonNull(current.topology).getIncarnation(selfId));
    if (isSuperseded) {
      LOG.warn("Another process has claimed broker id {}; stopping this one's replicas", selfId);
      incarnation = Incarnation.createUnclaimed(selfId);
      pollerIdsSinceSuperseded = new HashSet<>();
    }
    Topology saved = topology.getSaved();
    if (isSuperseded || current.duplicateAddress != null || saved == null) {
      replicas.values().forEach(replica -> replica.stopReplica(current.nowNs));
      return;
    }
    for (Topology.Placement placement : saved.placements()) {
      if (!requireNonNull(current.topology).isRetired(placement.group())) {
        getLifecycle(placement.group(), current.nowNs).reconcileReplica(current, placement);
      }
    }
    for (Lane lane : saved.listLanes(LaneStatus.RETIRED)) {
      getLifecycle(lane.getGroup(), current.nowNs).retireReplica(current.nowNs);
    }
  }

  private ReplicaLifecycle getLifecycle(GroupId group, long nowNs) {
    return replicas.computeIfAbsent(
        group,
        unused -> new ReplicaLifecycle(selfId, group, config, disks, random, actions::add, nowNs));
  }

  private PollResponse createResponse(
      BrokerSample own,
      boolean topologySaved,
      @Nullable BrokerAddress conflictingAddress,
      DiskReport disk) {
    return new PollResponse(
        incarnation,
        topology.getCurrent(),
        topologySaved,
        conflictingAddress,
        own,
        moves.listMoves(),
        moves.getResignedKinds(),
        moves.getStalledIds(),
        view.listReachableIds(),
        view.listIneligibleIds(),
        commands.getRecoverySteps(),
        disk,
        supportedVersions);
  }

  private ClusterView createView(long nowNs) {
    Map<GroupId, ReplicaRun> runs = new HashMap<>();
    replicas.forEach((group, replica) -> runs.put(group, replica.getRun()));
    return new ClusterView(
        incarnation,
        topology.getCurrent(),
        peers.listBrokers(topology.getCurrent()),
        peers.getStates(),
        // A peer that was paused may still accept a replaced process. Only a higher incarnation
        // ends a claim.
        incarnation.isClaimed() ? null : peers.findDuplicateAddress(nowNs),
        runs,
        shards,
        startedAtNs,
        nowNs);
  }
}
