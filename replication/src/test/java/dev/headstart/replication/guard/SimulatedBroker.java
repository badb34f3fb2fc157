package dev.headstart.replication.guard;

import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.GroupMembers;
import dev.headstart.replication.guard.SimulatedReplica.Check;
import dev.headstart.replication.guard.SimulatedReplica.Disk;
import dev.headstart.replication.replica.GroupDirectory;
import dev.headstart.replication.replica.InMemoryGroupDirectory;
import dev.headstart.replication.replica.InterruptedMove;
import dev.headstart.replication.replica.ReplicaAssignment;
import dev.headstart.replication.replica.ReplicaAssignment.Action;
import dev.headstart.replication.replica.ReplicaReport;
import java.util.EnumSet;
import java.util.List;

/** One run of a broker: its copy of the placement, and the real {@link ReplicaAssignment}. */
final class SimulatedBroker {
  /** A data directory. {@code placement} is null until the broker has heard of the cluster. */
  record Storage(GroupMembers placement, Disk disk) {
    static final Storage EMPTY = new Storage(null, Disk.EMPTY);
    static final Storage INITIAL =
        new Storage(
            new GroupMembers(EntryPosition.NONE, Voters.INITIAL.newIds(), List.of()), Disk.EMPTY);
  }

  final int id;
  final InMemoryGroupDirectory directory =
      new InMemoryGroupDirectory(() -> this.placement.brokerIds());
  GroupMembers placement;
  private final SimulatedGroup group;
  private final ReplicaAssignment assignment;
  private GroupMembers savedPlacement;
  private Disk stoppedDisk;
  private long guardedSinceNs;

  SimulatedBroker(int id, Storage storage, SimulatedGroup group) {
    this.id = id;
    this.group = group;
    assignment = new ReplicaAssignment(id, GroupId.CONTROL, directory);
    placement = storage.placement();
    savedPlacement = placement;
    stoppedDisk = storage.disk();
    group.replicas[id] = null;
  }

  /** Returns null while no replica runs. */
  SimulatedReplica getReplica() {
    return group.replicas[id];
  }

  /** Returns what survives a power loss now. */
  Storage readStorage() {
    return new Storage(
        savedPlacement, getReplica() == null ? stoppedDisk : getReplica().readDisk());
  }

  /** Returns null while no replica runs. */
  ReplicaReport createReport() {
    SimulatedReplica replica = getReplica();
    if (replica == null) {
      return null;
    }
    replica.findCommittedMembers().ifPresent(this::mergePlacement);
    return new ReplicaReport(
        GroupId.CONTROL,
        replica.createReport(),
        -1,
        -1,
        replica.leader,
        0,
        replica.getIncomingId(),
        null);
  }

  void mergePlacement(GroupMembers other) {
    if (other != null && (placement == null || other.position().isAtLeast(placement.position()))) {
      placement = other;
    }
  }

  /** Follows {@code LocalReplicas.reconcile}. */
  void reconcileReplica(long nowNs) {
    SimulatedReplica replica = getReplica();
    if (replica != null) {
      replica.findCommittedMembers().ifPresent(this::mergePlacement);
    }
    if (placement == null) {
      return;
    }
    savedPlacement = placement;
    long term = Math.max(placement.position().term(), replica == null ? 0 : replica.term);
    Action action = assignment.chooseAction(placement.brokerIds(), term, replica != null, nowNs);
    if (action == Action.RUN && replica == null) {
      restartReplica(nowNs);
    } else if (action == Action.STOP) {
      stoppedDisk = replica.readDisk();
      group.replicas[id] = null;
    } else if (action == Action.DELETE) {
      stoppedDisk = Disk.EMPTY;
    }
  }

  void restartReplica(long nowNs) {
    List<Integer> placedIds = placement.brokerIds();
    Voters initialVoters = placedIds.contains(id) ? Voters.of(placedIds) : Voters.NONE;
    group.replicas[id] =
        new SimulatedReplica(id, readStorage().disk(), initialVoters, EnumSet.allOf(Check.class));
    guardedSinceNs = nowNs;
  }

  /** True if the log on this broker, running or not, names {@code brokerId} as a voter. */
  boolean hasVoter(int brokerId) {
    var log = getReplica() == null ? stoppedDisk.log() : getReplica().log;
    return !log.isEmpty() && log.get(log.size() - 1).voters().getAllIds().contains(brokerId);
  }

  /** Follows {@code LogTransfer}, without its delay. */
  void copyNewerLog(long nowNs) {
    SimulatedReplica replica = getReplica();
    if (replica.guard.hasFloor()) {
      InterruptedMove.findLogSource(
              replica.createReport(),
              directory.getPeerReports(GroupId.CONTROL, nowNs - GroupDirectory.MAX_REPORT_AGE_NS))
          .map(sourceId -> group.replicas[sourceId])
          .ifPresent(source -> replica.replaceLog(source.readDisk().log()));
    }
  }

  /** Follows {@code Replica.checkHistory}. */
  void updateGuard() {
    SimulatedReplica replica = getReplica();
    if (replica != null && !replica.guard.hasRejoined()) {
      var reports = directory.getPeerReports(GroupId.CONTROL, guardedSinceNs);
      directory.updateGuardReports(GroupId.CONTROL, guardedSinceNs, replica.guard);
      replica.guard.discardStoppedReports(reports.keySet(), placement.brokerIds());
      replica.updateGuard(placement.brokerIds());
    }
  }
}
