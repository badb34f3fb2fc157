package dev.headstart.broker.cluster.core;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.headstart.broker.cluster.disk.DiskRecord;
import dev.headstart.broker.cluster.disk.DiskReport;
import dev.headstart.broker.cluster.disk.DiskStamp;
import dev.headstart.broker.cluster.disk.DiskStatus;
import dev.headstart.broker.cluster.disk.KnownCommit;
import dev.headstart.broker.cluster.disk.KnownCommits;
import dev.headstart.broker.cluster.disk.PromiseTable;
import dev.headstart.broker.cluster.disk.StopProof;
import dev.headstart.broker.cluster.disk.StopProofHolder;
import dev.headstart.broker.cluster.topology.Recovery;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.net.Incarnation;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.LogState;
import dev.headstart.replication.RaftPromise;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the evidence on this broker's disk and its peers', and decides each replica's {@link
 * DiskStatus} from it. It also keeps the {@link DiskRecord} saved.
 */
final class DiskTracker {
  private static final long SAVE_INTERVAL_NS = SECONDS.toNanos(1);

  private final int selfId;
  private final Consumer<ClusterAction> actions;
  private final PromiseTable.Inheritance inheritance;
  private final Map<Integer, DiskStamp> witnessedStamps = new TreeMap<>();
  private final KnownCommits commits = new KnownCommits();
  private final StopProofHolder heldProofs = new StopProofHolder();
  private final Map<GroupId, StopProof> ownProofs = new HashMap<>();

  /** The claim under which each replica of this process has last rejoined. */
  private final Map<GroupId, Incarnation> rejoinedClaims = new HashMap<>();

  private DiskRecord saved;
  private @Nullable Incarnation verifiedClaim;
  private boolean saving;
  private long nextSaveNs;

  DiskTracker(
      int selfId,
      DiskRecord saved,
      PromiseTable.Inheritance inheritance,
      Consumer<ClusterAction> actions,
      long nowNs) {
    this.selfId = selfId;
    this.saved = saved;
    this.inheritance = inheritance;
    this.actions = actions;
    nextSaveNs = nowNs;
    saved.witnessedStamps().forEach(stamp -> recordStamp(stamp, nowNs));
    saved.commits().forEach(commits::addCommit);
    inheritance.commits().forEach(commits::addCommit);
  }

  KnownCommits getCommits() {
    return commits;
  }

  StopProofHolder getHeldProofs() {
    return heldProofs;
  }

  /** Returns the claim that supersedes {@code latest}. See {@link PromiseTable}. */
  Incarnation chooseClaim(Incarnation latest, long nonce) {
    Incarnation inherited = inheritance.claim();
    if (inherited != null && Incarnation.ORDER.compare(inherited, latest) > 0) {
      return inherited;
    }
    Incarnation claim = new Incarnation(selfId, latest.generation() + 1, nonce);
    actions.accept(new ClusterAction.RecordClaim(claim));
    return claim;
  }

  void recordResponse(PollResponse response, Incarnation claim, long nowNs) {
    DiskReport report = response.disk();
    if (report.stamp() != null) {
      recordStamp(report.stamp(), nowNs);
    }
    report.witnessedStamps().forEach(stamp -> recordStamp(stamp, nowNs));
    report.commits().forEach(commits::addCommit);
    for (StopProof proof : report.stopProofs()) {
      // Only a member that has rejoined is sure to have heard of every process that has voted.
      if (proof.incarnation().equals(claim)
          && response.sample().findReplica(proof.group()).isPresent()
          && report.getReplica(proof.group()).status() == DiskStatus.REJOINED
          && !proof.equals(ownProofs.put(proof.group(), proof))) {
        // The holder's copy ends with this process, which can crash before it has caught up.
        actions.accept(new ClusterAction.CompletePromise(proof.group(), proof.promise()));
      }
    }
  }

  /** {@code poll} is null for this broker's own view. */
  DiskReport createReport(
      List<DiskReport.ReplicaDisk> replicas, @Nullable Poll poll, @Nullable Topology topology) {
    if (poll == null || topology == null) {
      return new DiskReport(null, replicas, List.of(), List.of(), List.of());
    }
    int senderId = poll.sender().id();
    // After a new claim, only this broker may judge a disk that it has verified before.
    DiskStamp stamp =
        verifiedClaim == null || topology.incarnations().contains(verifiedClaim)
            ? saved.stamp()
            : null;
    if (poll.rejoining()) {
      return new DiskReport(
          stamp,
          replicas,
          List.copyOf(witnessedStamps.values()),
          commits.listCommits(),
          heldProofs.listProofs(senderId));
    }
    boolean sharesGroup =
        listOwnPlacements(topology).stream()
            .anyMatch(placement -> placement.replicaIds().contains(senderId));
    return new DiskReport(sharesGroup ? stamp : null, replicas, List.of(), List.of(), List.of());
  }

  /** Returns the promise that proves {@code firstLog}, with which this process began, current. */
  Optional<RaftPromise> findProof(GroupId group, Incarnation claim, LogState firstLog) {
    StopProof stopProof = ownProofs.get(group);
    RaftPromise promise = null;
    if (stopProof != null && stopProof.incarnation().equals(claim)) {
      promise = stopProof.promise();
    } else if (claim.equals(inheritance.claim()) && inheritance.completeGroups().contains(group)) {
      promise = inheritance.promises().get(group);
    }
    return Optional.ofNullable(promise)
        .filter(found -> firstLog.initialized() && found.isKeptBy(firstLog));
  }

  /** Judges a local replica that has no proof. */
  DiskStatus judgeOwnDisk(GroupId group, Incarnation claim, LogState log) {
    if (claim.equals(rejoinedClaims.get(group)) || claim.equals(verifiedClaim)) {
      return DiskStatus.UNPROVEN;
    }
    if (isOld(claim, saved.stamp())) {
      // A disk that was current in this process has been displaced by a duplicate, or the later
      // stamp has returned from a history that the group has left. Stopping would repair neither.
      return verifiedClaim == null ? DiskStatus.OLD : DiskStatus.DOUBTFUL;
    }
    StopProof stopProof = ownProofs.get(group);
    RaftPromise promise =
        stopProof == null ? inheritance.promises().get(group) : stopProof.promise();
    return saved.sealed() && (promise == null || promise.isKeptBy(log))
        ? DiskStatus.UNPROVEN
        : DiskStatus.DOUBTFUL;
  }

  /** The peer may not have heard yet what the witnesses have told this broker. */
  DiskStatus judgePeerDisk(GroupId group, PollResponse response) {
    DiskStatus reported = response.disk().getReplica(group).status();
    return reported != DiskStatus.REJOINED
            && reported != DiskStatus.PROVEN
            && isOld(response.incarnation(), response.disk().stamp())
        ? DiskStatus.OLD
        : reported;
  }

  void recordRejoin(GroupId group, Incarnation claim, RaftPromise floor) {
    rejoinedClaims.put(group, claim);
    actions.accept(new ClusterAction.CompletePromise(group, floor));
  }

  /** Runs after every event. */
  void saveIfDue(Topology topology, Incarnation claim, long nowNs) {
    heldProofs.observeClaims(topology);
    if (claim.isClaimed()
        && !claim.equals(verifiedClaim)
        && listOwnPlacements(topology).stream()
            .allMatch(placement -> claim.equals(rejoinedClaims.get(placement.group())))) {
      verifiedClaim = claim;
      nextSaveNs = nowNs;
    }
    if (saving || nowNs - nextSaveNs < 0) {
      return;
    }
    saving = true;
    nextSaveNs = nowNs + SAVE_INTERVAL_NS;
    commits.retainGroups(topology);
    for (Topology.Placement placement : listOwnPlacements(topology)) {
      commits.addCommit(new KnownCommit(placement.group(), placement.version()));
    }
    boolean isVerified = claim.equals(verifiedClaim);
    DiskStamp stamp = saved.stamp();
    actions.accept(
        new ClusterAction.SaveDiskRecord(
            new DiskRecord(
                isVerified
                    ? new DiskStamp(
                        findRecoveryTerm(topology), claim, stamp == null ? 0 : stamp.count() + 1)
                    : stamp,
                isVerified || saved.sealed(),
                List.copyOf(witnessedStamps.values()),
                commits.listCommits())));
  }

  /** {@code written} is null if the write failed. */
  void completeSave(@Nullable DiskRecord written) {
    saving = false;
    saved = written == null ? saved : written;
  }

  private static long findRecoveryTerm(Topology topology) {
    return Stream.of(GroupId.Kind.values())
        .flatMap(topology::streamRecoveries)
        .mapToLong(Recovery::term)
        .max()
        .orElse(0);
  }

  private List<Topology.Placement> listOwnPlacements(Topology topology) {
    return topology.placements().stream()
        .filter(placement -> placement.replicaIds().contains(selfId))
        .toList();
  }

  private void recordStamp(DiskStamp stamp, long nowNs) {
    int brokerId = stamp.incarnation().brokerId();
    DiskStamp previous = witnessedStamps.getOrDefault(brokerId, DiskStamp.NONE);
    if (DiskStamp.ORDER.compare(stamp, previous) > 0) {
      witnessedStamps.put(brokerId, stamp);
      nextSaveNs = stamp.incarnation().equals(previous.incarnation()) ? nextSaveNs : nowNs;
    }
  }

  /** A later stamp of the running process shows only that {@code stamp} was reported earlier. */
  private boolean isOld(Incarnation process, @Nullable DiskStamp stamp) {
    DiskStamp witnessed = witnessedStamps.get(process.brokerId());
    return stamp != null
        && witnessed != null
        && !witnessed.incarnation().equals(process)
        && DiskStamp.ORDER.compare(witnessed, stamp) > 0;
  }
}
