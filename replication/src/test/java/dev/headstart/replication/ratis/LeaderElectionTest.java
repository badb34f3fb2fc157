package dev.headstart.replication.ratis;

import static dev.headstart.replication.ratis.RaftRequests.createAppend;
import static dev.headstart.replication.ratis.RaftRequests.createConfiguration;
import static dev.headstart.replication.ratis.RaftRequests.createEntry;
import static dev.headstart.replication.ratis.RaftTestGroup.VOTER_IDS;
import static dev.headstart.replication.ratis.RaftTestGroup.waitUntil;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.Json;
import dev.headstart.replication.ReplicaMessage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class LeaderElectionTest extends RaftTestBase {
  private static final List<Integer> NEW_IDS = List.of(0, 1, 3);

  /** RATIS-2761: the election thread checks its term without the server's monitor. */
  @Test
  void delayedElectionThreadDoesNotLeadALaterTerm() throws Exception {
    RaftNode node = startScriptedFollower();
    RaftServer.Division division = node.getDivision();
    group.startNode(2, RaftTestGroup.MAX_ELECTION_TIMEOUT);
    var afterVotes = group.points.addBreakpoint(".*LeaderElection.*: result .*");
    group.forceElection(1, 0);
    Thread winner = afterVotes.awaitHit();
    group.network.setDelivery(packet -> new CompletableFuture<>());

    synchronized (division) {
      afterVotes.resumeThread();
      waitUntil(
          "the winner of term 2 awaits the monitor",
          () -> winner.getState() == Thread.State.BLOCKED);
      // Leader 0 of term 3 replicates an entry, and then transfers its leadership.
      var unused =
          division.getRaftServer().appendEntriesAsync(createAppend(0, 3, -1, createEntry(3, 9)));
      group.getLog(1).appendEntry(createEntry(3, 2)).join();
      group.forceElection(1, 0);
    }
    winner.join();

    assertThat(node.getFailure().map(Throwable::getMessage))
        .contains("no majority has elected this replica in term 4");
  }

  /** RATIS-2761: the election thread also increments the term without the monitor. */
  @Test
  void leaderAppendsNothingInATermThatADelayedElectionThreadStarted() throws Exception {
    RaftServer.Division division = group.startWithStableLeader().getDivision();
    Object state = InjectionPoints.openField(division.getClass(), "state").get(division);
    var term = (AtomicLong) InjectionPoints.openField(state.getClass(), "currentTerm").get(state);
    AtomicBoolean isAppended = new AtomicBoolean();
    group.points.runOnceAt(".*-submit.*receive client request.*", term::incrementAndGet);
    group.points.runOnceAt(".*-submit.*adds IO task.*", () -> isAppended.set(true));

    assertThat(group.appendValue(0, "value").join()).isFalse();
    assertThat(term).hasValue(3);
    assertThat(isAppended).isFalse();
  }

  @Test
  void newVotersNeitherCommitNorElectWithoutTheOldMajority() throws Exception {
    group.network.deliverOnly(packet -> false);
    LogEntryProto first = createConfiguration(1, 0, VOTER_IDS, List.of());
    LogEntryProto joint = createConfiguration(1, 2, NEW_IDS, VOTER_IDS);
    for (int id = 0; id < 4; id++) {
      group.startNode(
          id, id == 0 ? RaftTestGroup.ELECTION_TIMEOUT : RaftTestGroup.MAX_ELECTION_TIMEOUT);
      // A follower grants an early pre-vote only to the replica that it knows as the leader.
      group.sendAppend(id, createAppend(id == 0 ? 2 : 0, 1, 0, first, createEntry(1, 1))).join();
    }
    group.sendAppend(0, createAppend(2, 1, 0, joint)).join();
    group.sendAppend(3, createAppend(0, 1, 0, joint)).join();
    RaftNode candidate = group.getNode(0);
    assertThat(candidate.readLogState(true).voterSets()).containsExactly(NEW_IDS, VOTER_IDS);

    // Brokers 1 and 2 never learn of the move, so they can still elect a leader by themselves.
    group.network.deliverOnly(
        packet ->
            packet.isBetween(0, 3)
                || (packet.type() == ReplicaMessage.REQUEST_VOTE
                    && group.getLog(0).getNextIndex() == 3));
    waitUntil("broker 0 has led", () -> group.getLog(0).getNextIndex() > 3);
    TermIndex lastEntry = group.getLog(0).getLastEntryTermIndex();
    waitUntil("broker 3 has synced the entry", () -> group.getLog(3).getFlushIndex() == 3);
    AtomicLong replyCount = new AtomicLong();
    group.network.deliverOnly(
        packet -> {
          replyCount.addAndGet(packet.isReply() ? 1 : 0);
          return packet.isBetween(0, 3);
        });
    waitUntil("broker 0 has processed replies", () -> replyCount.get() > 10);
    assertThat(group.getLog(0).getLastCommittedIndex()).isZero();
    assertThat(candidate.readLogState(true).voterSets())
        .as("after the term's first entry, which lists only the new voters")
        .containsExactly(NEW_IDS, VOTER_IDS);

    candidate.getLeaderOperations().stepDown().join();
    waitUntil(
        "an election has ended",
        () -> candidate.getTerm() > lastEntry.getTerm() + 1 || group.getLog(0).getNextIndex() > 4);
    assertThat(group.getLog(0).getLastEntryTermIndex()).isEqualTo(lastEntry);

    group.getNode(2).close();
    group.network.deliverOnly(packet -> true);
    group.commitValue("value");
    waitUntil("broker 1 has the value", () -> group.getAppliedValues(1).contains("value"));
    assertThat(candidate.getCommittedMembers().orElseThrow().brokerIds()).isEqualTo(NEW_IDS);
    assertThat(candidate.readLogState(true).voterSets()).containsExactly(NEW_IDS);
  }

  /** Release 0.1 could leave a deposed leader in this state. */
  @Test
  void replicaWithAConflictingCommittedEntryIsToldToInstallASnapshot() throws Exception {
    group.network.deliverOnly(packet -> false);
    LogEntryProto first = createConfiguration(1, 0, VOTER_IDS, List.of());
    for (int id : VOTER_IDS) {
      long term = id == 0 ? 1 : 2;
      group.startNode(id, RaftTestGroup.ELECTION_TIMEOUT);
      group.sendAppend(id, createAppend(9, term, 1, first, createEntry(term, 1))).join();
    }
    CompletableFuture<byte[]> requirement = new CompletableFuture<>();
    group
        .network
        .createTransport(0)
        .registerHandler(
            ReplicaMessage.REQUIRE_SNAPSHOT,
            payload -> requirement.completeAsync(() -> payload, Runnable::run));
    group.network.deliverOnly(packet -> true);

    assertThat(
            Json.decode(requirement.get(30, SECONDS), ReplicaMessage.SnapshotRequirement.class)
                .minIndex())
        .isEqualTo(2);
  }

  /** RATIS-2883: the first transfer's timeout would end the second. */
  @Test
  @Tag("long")
  void transferStartsOnlyAfterTheTimeoutOfThePreviousOne() throws Exception {
    RaftNode first = group.startWithStableLeader();
    group.awaitConvergence();
    long startNs = System.nanoTime();
    first.getLeaderOperations().transferTo(1).join();
    waitUntil("broker 1 leads", group.getNode(1)::isLeader);
    group.getNode(1).getLeaderOperations().transferTo(0).join();
    waitUntil("broker 0 leads again", first::isLeader);

    first.getLeaderOperations().transferTo(2).join();
    // A transfer times out after two election timeouts, which are 2 s on broker 0.
    assertThat(Duration.ofNanos(System.nanoTime() - startNs)).isGreaterThan(Duration.ofSeconds(4));
  }
}
