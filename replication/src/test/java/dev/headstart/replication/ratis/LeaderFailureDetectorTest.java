package dev.headstart.replication.ratis;

import static dev.headstart.replication.ratis.RaftRequests.createAppend;
import static dev.headstart.replication.ratis.RaftRequests.createConfiguration;
import static dev.headstart.replication.ratis.RaftRequests.createEntry;
import static dev.headstart.replication.ratis.RaftTestGroup.VOTER_IDS;
import static dev.headstart.replication.ratis.RaftTestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.replication.ReplicaMessage;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderFailureDetectorTest extends RaftTestBase {
  private final AtomicBoolean hasSeenPreVote = new AtomicBoolean();

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void followerWithTheLongerLogWinsTheNextTermAfterADisconnect(int longerLogId) throws Exception {
    startFollowersOfScriptedLeader();
    group.sendAppend(longerLogId, createAppend(0, 1, 0, createEntry(1, 2))).join();

    group.network.reportDisconnect(1, 0);
    group.network.reportDisconnect(2, 0);

    assertThat(group.awaitLeader()).isEqualTo(longerLogId);
    assertThat(group.getNode(longerLogId).getTerm()).isEqualTo(2);
    assertThat(hasSeenPreVote).isFalse();
  }

  @Test
  void followersWithEqualLogsDoNotSplitTheVote() throws Exception {
    startFollowersOfScriptedLeader();

    group.network.reportDisconnect(1, 0);
    group.network.reportDisconnect(2, 0);

    assertThat(group.getNode(group.awaitLeader()).getTerm()).isEqualTo(2);
    assertThat(hasSeenPreVote).isFalse();
  }

  @Test
  void oneFollowerAloneStartsNoElection() throws Exception {
    startFollowersOfScriptedLeader();
    AtomicInteger replyCount = new AtomicInteger();
    group.network.deliverOnly(
        packet -> {
          replyCount.addAndGet(packet.isReply() ? 1 : 0);
          return true;
        });

    for (int round = 1; round <= 3; round++) {
      int expectedCount = round;
      group.network.reportDisconnect(2, 0);
      waitUntil("broker 1 has answered", () -> replyCount.get() >= expectedCount);
    }

    assertThat(group.getNode(1).getTerm()).isEqualTo(1);
    assertThat(group.getNode(2).getTerm()).isEqualTo(1);
  }

  /** Their timeouts are too long to explain an election. */
  private void startFollowersOfScriptedLeader() throws Exception {
    group.network.deliverOnly(
        packet -> {
          hasSeenPreVote.compareAndSet(false, isPreVote(packet));
          return true;
        });
    for (int id : List.of(1, 2)) {
      group.startNode(id, RaftTestGroup.MAX_ELECTION_TIMEOUT);
      group
          .sendAppend(
              id,
              createAppend(
                  0, 1, 0, createConfiguration(1, 0, VOTER_IDS, List.of()), createEntry(1, 1)))
          .join();
    }
  }

  private static boolean isPreVote(InMemoryNetwork.Packet packet) {
    return packet.type() == ReplicaMessage.REQUEST_VOTE
        && !packet.isReply()
        && RatisTypes.parseMessage(RequestVoteRequestProto.parser(), packet.payload()).getPreVote();
  }
}
