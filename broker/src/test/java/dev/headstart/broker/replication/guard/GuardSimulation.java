package dev.headstart.broker.replication.guard;

import dev.headstart.broker.replication.EntryPosition;
import dev.headstart.broker.replication.guard.SimulatedReplica.Check;
import dev.headstart.broker.replication.guard.SimulatedReplica.Disk;
import dev.headstart.broker.replication.guard.SimulatedReplica.Entry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Three replicas under delayed, lost, duplicated and reordered messages, partitions, power loss on
 * one or all, and old or empty disks. A disk is rolled back only when the last victim has rejoined.
 * A violation throws an {@link AssertionError} that names the invariant and the seed.
 */
final class GuardSimulation {
  private static final int REPLICA_COUNT = 3;

  private record Packet(int senderId, int receiverId, Consumer<SimulatedReplica> handler) {}

  private final long seed;
  private final Random random;
  private final Set<Check> checks;
  private final SimulatedReplica[] replicas = new SimulatedReplica[REPLICA_COUNT];
  private final List<List<Disk>> diskCopies = new ArrayList<>();
  private final List<Packet> network = new ArrayList<>();
  private final Map<Long, SimulatedReplica> leaderByTerm = new HashMap<>();
  private final List<Entry> committed = new ArrayList<>();
  private final List<Long> commitTerms = new ArrayList<>();
  private int rolledBackId = -1;

  /** One bit for each ordered pair of sender and receiver. */
  private int blockedLinks;

  private int lastValue;

  GuardSimulation(long seed, Set<Check> checks) {
    this.seed = seed;
    this.random = new Random(seed);
    this.checks = checks;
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
        case 10, 11, 12, 13 -> blockedLinks = random.ints(2).reduce(-1, (a, b) -> a & b);
        case 14, 15 -> network.removeIf(packet -> random.nextBoolean());
        case 16, 17 -> network.addAll(List.copyOf(network.subList(0, Math.min(3, network.size()))));
        default -> runNormalStep(replica);
      }
    }
  }

  /** Ends all faults, and requires that every replica rejoins and that a new entry commits. */
  void runUntilRecovered(int maxStepCount) {
    blockedLinks = 0;
    int previousCount = committed.size();
    for (int step = 0;
        committed.size() == previousCount
            || !Stream.of(replicas).allMatch(replica -> replica.guard.hasRejoined());
        step++) {
      checkInvariant("RecoversWithoutOperator", step < maxStepCount);
      runNormalStep(replicas[random.nextInt(REPLICA_COUNT)]);
    }
  }

  private void runNormalStep(SimulatedReplica replica) {
    int peerId = (replica.id + 1 + random.nextInt(REPLICA_COUNT - 1)) % REPLICA_COUNT;
    int choice = random.nextInt(100);
    if (choice < 3) {
      startElection(replica);
    } else if (choice < 4) {
      replica.stepDown();
    } else if (choice < 14) {
      replica.syncLog();
    } else if (choice < 45 && replica.leader) {
      replicateLog(replica, peerId);
    } else if (choice < 30 && !replica.guard.hasRejoined()) {
      requestReport(replica, peerId);
    } else if (!network.isEmpty()) {
      Packet packet = network.remove(random.nextInt(network.size()));
      if ((blockedLinks & (1 << (packet.senderId() * REPLICA_COUNT + packet.receiverId()))) == 0) {
        packet.handler().accept(replicas[packet.receiverId()]);
      }
    }
    Stream.of(replicas).forEach(this::checkCommittedPrefix);
    replica.updateGuard();
    if (replica.id == rolledBackId && replica.guard.hasRejoined()) {
      rolledBackId = -1;
    }
  }

  private void requestReport(SimulatedReplica replica, int peerId) {
    network.add(
        new Packet(
            replica.id,
            peerId,
            peer -> {
              LogState report = peer.createReport();
              sendReply(peer, replica, () -> replica.guard.recordReport(peerId, report));
            }));
  }

  private void startElection(SimulatedReplica candidate) {
    boolean passesPreVote =
        Stream.of(replicas)
            .anyMatch(
                voter ->
                    voter != candidate
                        && voter.grantPreVote(SimulatedReplica.getEnd(candidate.log)));
    if (!passesPreVote || !candidate.startElection()) {
      return;
    }
    long term = candidate.term;
    EntryPosition lastEntry = SimulatedReplica.getEnd(candidate.log);
    for (int offset = 1; offset < REPLICA_COUNT; offset++) {
      network.add(
          new Packet(
              candidate.id,
              (candidate.id + offset) % REPLICA_COUNT,
              voter -> {
                if (voter.grantVote(candidate.id, term, lastEntry)) {
                  sendReply(voter, candidate, () -> countVote(candidate, term));
                }
              }));
    }
  }

  private void countVote(SimulatedReplica candidate, long term) {
    if (candidate.receiveVote(term)) {
      checkInvariant("OneLeaderPerTerm", leaderByTerm.put(term, candidate) == null);
      for (int index = 0; index < committed.size() && commitTerms.get(index) < term; index++) {
        checkInvariant(
            "LeaderHoldsEveryCommittedEntry",
            index < candidate.log.size() && candidate.log.get(index).equals(committed.get(index)));
      }
      candidate.appendValue(++lastValue);
    }
  }

  private void replicateLog(SimulatedReplica leader, int followerId) {
    if (random.nextInt(3) == 0) {
      leader.appendValue(++lastValue);
    }
    long term = leader.term;
    List<Entry> log = leader.log;
    int commitCount = leader.commitCount;
    network.add(
        new Packet(
            leader.id,
            followerId,
            follower -> {
              if (follower.acceptLog(term, log, commitCount)) {
                sendReply(
                    follower,
                    leader,
                    () -> leader.receiveAcknowledgement(followerId, term, log.size()));
              }
            }));
  }

  /** A reply belongs to its request's connection, which a restart of the requester closes. */
  private void sendReply(SimulatedReplica sender, SimulatedReplica requester, Runnable handler) {
    network.add(
        new Packet(
            sender.id,
            requester.id,
            receiver -> {
              if (receiver == requester) {
                handler.run();
              }
            }));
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
    replicas[id] = new SimulatedReplica(id, disk, checks);
  }

  private void checkCommittedPrefix(SimulatedReplica replica) {
    int sharedCount = Math.min(replica.commitCount, committed.size());
    checkInvariant(
        "CommittedEntriesNeverChange",
        replica.commitCount <= replica.log.size()
            && replica.log.subList(0, sharedCount).equals(committed.subList(0, sharedCount)));
    while (committed.size() < replica.commitCount) {
      committed.add(replica.log.get(committed.size()));
      commitTerms.add(replica.term);
    }
  }

  private void checkInvariant(String name, boolean holds) {
    if (!holds) {
      throw new AssertionError(
          name
              + " is violated with seed "
              + seed
              + ": "
              + Stream.of(replicas)
                  .map(
                      replica ->
                          replica.createReport()
                              + " "
                              + (replica.guard.hasRejoined()
                                  ? "rejoined"
                                  : replica.guard.getWaitReason()))
                  .toList());
    }
  }
}
