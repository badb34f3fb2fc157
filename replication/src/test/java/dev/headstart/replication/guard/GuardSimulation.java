package dev.headstart.replication.guard;

import dev.headstart.replication.guard.SimulatedReplica.Check;
import dev.headstart.replication.guard.SimulatedReplica.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Three replicas under delayed, lost, duplicated and reordered messages, partitions, power loss on
 * one or all, and old or empty disks. A disk is rolled back only when the last victim has rejoined.
 */
final class GuardSimulation {
  private static final int REPLICA_COUNT = 3;

  private final Random random;
  private final Set<Check> checks;
  private final SimulatedNetwork network;
  private final SimulatedGroup group;
  private final SimulatedReplica[] replicas;
  private final List<List<Disk>> diskCopies = new ArrayList<>();
  private int rolledBackId = -1;

  GuardSimulation(long seed, Set<Check> checks) {
    this.random = new Random(seed);
    this.checks = checks;
    network = new SimulatedNetwork(random, REPLICA_COUNT);
    group = new SimulatedGroup(seed, network, REPLICA_COUNT);
    replicas = group.replicas;
    for (int id = 0; id < REPLICA_COUNT; id++) {
      restartReplica(id, Disk.EMPTY);
      diskCopies.add(new ArrayList<>(List.of(Disk.EMPTY)));
    }
  }

  void runWithFaults(int stepCount) {
    int faultSpacing = 200 << random.nextInt(4);
    for (int step = 0; step < stepCount; step++) {
      SimulatedReplica replica = replicas[random.nextInt(REPLICA_COUNT)];
      switch (random.nextInt(faultSpacing)) {
        case 0, 1 -> restartReplica(replica.id, replica.readDisk());
        case 2 -> Stream.of(replicas).forEach(each -> restartReplica(each.id, each.readDisk()));
        case 3, 4, 5 -> rollBackDisk(replica.id);
        case 6, 7, 8, 9 -> diskCopies.get(replica.id).add(replica.readDisk());
        case 10, 11, 12, 13 -> network.blockRandomLinks();
        case 14, 15 -> network.dropPackets();
        case 16, 17 -> network.duplicatePackets();
        default -> runNormalStep(replica);
      }
    }
  }

  /** Ends all faults, and requires that every replica rejoins and that a new entry commits. */
  void runUntilRecovered(int maxStepCount) {
    network.unblockLinks();
    int previousCount = group.committed.size();
    for (int step = 0;
        group.committed.size() == previousCount
            || !Stream.of(replicas).allMatch(replica -> replica.guard.hasRejoined());
        step++) {
      group.checkInvariant("RecoversWithoutOperator", step < maxStepCount);
      runNormalStep(replicas[random.nextInt(REPLICA_COUNT)]);
    }
  }

  private void runNormalStep(SimulatedReplica replica) {
    int peerId = (replica.id + 1 + random.nextInt(REPLICA_COUNT - 1)) % REPLICA_COUNT;
    int choice = random.nextInt(100);
    if (choice < 3) {
      group.startElection(replica);
    } else if (choice < 4) {
      replica.stepDown();
    } else if (choice < 14) {
      replica.syncLog();
    } else if (choice < 45 && replica.leader) {
      if (random.nextInt(3) == 0) {
        group.appendValue(replica);
      }
      group.replicateLog(replica, peerId, replica.log.size());
    } else if (choice < 30 && !replica.guard.hasRejoined()) {
      requestReport(replica, peerId);
    } else {
      network.deliverPacket();
    }
    group.checkCommittedPrefixes();
    replica.updateGuard(Voters.INITIAL.newIds());
    if (replica.id == rolledBackId && replica.guard.hasRejoined()) {
      rolledBackId = -1;
    }
  }

  private void requestReport(SimulatedReplica replica, int peerId) {
    network.sendPacket(
        replica.id,
        peerId,
        () -> {
          LogState report = replicas[peerId].createReport();
          network.sendPacket(peerId, replica.id, () -> replica.guard.recordReport(peerId, report));
        });
  }

  private void rollBackDisk(int id) {
    boolean othersHaveData =
        Stream.of(replicas).allMatch(other -> other.id == id || !other.readDisk().blank());
    if (othersHaveData && (rolledBackId < 0 || rolledBackId == id)) {
      rolledBackId = id;
      List<Disk> copies = diskCopies.get(id);
      restartReplica(
          id, random.nextInt(4) == 0 ? Disk.EMPTY : copies.get(random.nextInt(copies.size())));
    }
  }

  private void restartReplica(int id, Disk disk) {
    replicas[id] = new SimulatedReplica(id, disk, Voters.INITIAL, checks);
  }
}
