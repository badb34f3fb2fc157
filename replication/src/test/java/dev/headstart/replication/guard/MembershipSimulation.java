package dev.headstart.replication.guard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupMembers;
import dev.headstart.replication.guard.SimulatedBroker.Storage;
import dev.headstart.replication.replica.ReplicaReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One group whose replicas move between four or five brokers, under the faults of {@link
 * GuardSimulation}. One broker at a time can also stay down, be replaced, and return with its stale
 * replica. A disk is rolled back only when the last victim has recovered.
 */
final class MembershipSimulation {
  private static final long STEP_NS = MILLISECONDS.toNanos(2);

  private final Random random;
  private final SimulatedBroker[] brokers;
  private final SimulatedNetwork network;
  private final SimulatedGroup group;
  private final List<List<Storage>> storageCopies = new ArrayList<>();
  private int rolledBackId = -1;
  private EntryPosition forgottenPosition = EntryPosition.NONE;
  private int stoppedId = -1;
  private long nowNs;

  MembershipSimulation(long seed) {
    random = new Random(seed);
    brokers = new SimulatedBroker[4 + (int) (seed % 2)];
    network = new SimulatedNetwork(random, brokers.length);
    group = new SimulatedGroup(seed, network, brokers.length);
    for (int id = 0; id < brokers.length; id++) {
      restartBroker(id, Storage.INITIAL);
      storageCopies.add(new ArrayList<>(List.of(Storage.INITIAL)));
    }
  }

  void runWithFaults(int stepCount) {
    int faultSpacing = 1000 << random.nextInt(5);
    for (int step = 0; step < stepCount; step++) {
      SimulatedBroker broker = brokers[random.nextInt(brokers.length)];
      switch (random.nextInt(faultSpacing)) {
        case 0, 1, 2 -> crashBroker(broker);
        case 3 -> Stream.of(brokers).forEach(this::crashBroker);
        case 4, 5, 6, 7, 8 -> rollBackStorage(broker.id);
        case 9, 10, 11, 12, 13 -> storageCopies.get(broker.id).add(broker.readStorage());
        case 14, 15, 16 -> network.blockRandomLinks();
        case 17, 18, 19 -> network.unblockLinks();
        case 20, 21 -> network.dropPackets();
        case 22, 23 -> network.duplicatePackets();
        case 24, 25 -> {
          crashBroker(broker);
          stoppedId = stoppedId < 0 ? broker.id : -1;
        }
        default -> runNormalStep(broker, true);
      }
    }
  }

  /** Ends all faults and moves, and requires that exactly the voters run and commit a new entry. */
  void runUntilRecovered(int maxStepCount) {
    network.unblockLinks();
    stoppedId = -1;
    int previousCount = group.committed.size();
    for (int step = 0; !isRecovered(previousCount); step++) {
      group.checkInvariant("RecoversWithoutOperator", step < maxStepCount);
      runNormalStep(brokers[random.nextInt(brokers.length)], false);
    }
  }

  long countCompletedMoves() {
    return IntStream.range(1, group.committed.size())
        .filter(index -> group.committed.get(index - 1).voters().isJoint())
        .filter(index -> !group.committed.get(index).voters().isJoint())
        .count();
  }

  private boolean isRecovered(int previousCount) {
    List<Integer> voterIds = getCommittedVoters().getAllIds();
    return Stream.of(brokers)
        .allMatch(
            broker -> {
              SimulatedReplica replica = broker.getReplica();
              return voterIds.contains(broker.id)
                  ? replica != null
                      && replica.guard.hasRejoined()
                      && replica.commitCount > previousCount
                  : replica == null && broker.readStorage().disk().log().isEmpty();
            });
  }

  private void runNormalStep(SimulatedBroker broker, boolean startsMoves) {
    nowNs += STEP_NS;
    int peerId = (broker.id + 1 + random.nextInt(brokers.length - 1)) % brokers.length;
    int choice = random.nextInt(100);
    if (choice < 50 || broker.id == stoppedId) {
      network.deliverPacket();
    } else if (choice < 60) {
      exchangeReports(broker, peerId);
    } else if (choice < 66) {
      broker.reconcileReplica(nowNs);
    } else if (choice < 74) {
      broker.updateGuard();
    } else if (broker.getReplica() != null && broker.getReplica().leader) {
      runLeaderStep(broker.getReplica(), peerId, startsMoves);
    } else if (broker.getReplica() != null) {
      runFollowerStep(broker);
    }
    group.checkCommittedPrefixes();
  }

  private void runLeaderStep(SimulatedReplica leader, int peerId, boolean startsMoves) {
    int choice = random.nextInt(100);
    if (choice < 2) {
      leader.stepDown();
    } else if (choice < 25 && startsMoves) {
      leader.startMove(leader.getVoters().newIds().get(random.nextInt(3)), peerId);
    } else if (choice < 50) {
      group.appendValue(leader);
    }
    leader.advanceMove();
    for (int followerId : leader.getFollowerIds()) {
      if (random.nextBoolean()) {
        int entryCount = leader.log.size();
        group.replicateLog(
            leader, followerId, random.nextInt(4) == 0 ? random.nextInt(entryCount) : entryCount);
      }
    }
    if (random.nextBoolean()) {
      leader.syncLog();
    }
  }

  private void runFollowerStep(SimulatedBroker broker) {
    int choice = random.nextInt(200);
    if (choice < 1) {
      broker.copyNewerLog(nowNs);
    } else if (choice < 25) {
      expireElectionTimeout(broker);
    } else if (choice < 50) {
      broker.getReplica().syncLog();
    }
  }

  /** Heartbeats prevent most elections. Ratis closes a candidate that its own log has removed. */
  private void expireElectionTimeout(SimulatedBroker broker) {
    SimulatedReplica replica = broker.getReplica();
    boolean hasLeader = Stream.of(group.replicas).anyMatch(other -> other != null && other.leader);
    if (!replica.voting || (hasLeader && random.nextInt(16) > 0)) {
      return;
    }
    if (replica.getVoters().newIds().contains(broker.id)) {
      group.startElection(replica);
    } else {
      broker.restartReplica(nowNs);
    }
  }

  private void exchangeReports(SimulatedBroker requester, int peerId) {
    long requestedAtNs = nowNs;
    GroupMembers sentPlacement = requester.placement;
    network.sendPacket(
        requester.id,
        peerId,
        () -> {
          if (peerId == stoppedId) {
            return;
          }
          brokers[peerId].mergePlacement(sentPlacement);
          ReplicaReport report = brokers[peerId].createReport();
          GroupMembers placement = brokers[peerId].placement;
          network.sendPacket(
              peerId,
              requester.id,
              () -> {
                requester.mergePlacement(placement);
                requester.directory.recordReport(peerId, report, requestedAtNs);
              });
        });
  }

  private void rollBackStorage(int id) {
    boolean othersHaveData =
        Stream.of(brokers).noneMatch(other -> other.id != id && isBlankVoter(other));
    if (othersHaveData && (rolledBackId < 0 || rolledBackId == id || hasVictimRecovered())) {
      rolledBackId = id;
      GroupMembers known = brokers[id].placement;
      if (known != null && known.position().isAtLeast(forgottenPosition)) {
        forgottenPosition = known.position();
      }
      List<Storage> copies = storageCopies.get(id);
      restartBroker(
          id, random.nextInt(4) == 0 ? Storage.EMPTY : copies.get(random.nextInt(copies.size())));
    }
  }

  /** A new voter, like a wiped one, counts as a lost disk until it has caught up. */
  private boolean isBlankVoter(SimulatedBroker broker) {
    return broker.readStorage().disk().blank()
        && (getCommittedVoters().getAllIds().contains(broker.id)
            || broker.hasVoter(broker.id)
            || (broker.placement != null && broker.placement.brokerIds().contains(broker.id)));
  }

  private boolean hasVictimRecovered() {
    SimulatedBroker victim = brokers[rolledBackId];
    if (victim.getReplica() != null) {
      return victim.getReplica().guard.hasRejoined();
    }
    GroupMembers saved = victim.readStorage().placement();
    return saved != null
        && saved.position().isAtLeast(forgottenPosition)
        && !saved.brokerIds().contains(victim.id)
        && Stream.of(brokers).noneMatch(broker -> broker.hasVoter(victim.id));
  }

  private Voters getCommittedVoters() {
    return group.committed.isEmpty()
        ? Voters.INITIAL
        : group.committed.get(group.committed.size() - 1).voters();
  }

  private void crashBroker(SimulatedBroker broker) {
    restartBroker(broker.id, broker.readStorage());
  }

  private void restartBroker(int id, Storage storage) {
    brokers[id] = new SimulatedBroker(id, storage, group);
  }
}
