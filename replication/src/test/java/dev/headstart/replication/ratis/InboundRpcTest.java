package dev.headstart.replication.ratis;

import static dev.headstart.replication.ratis.RaftRequests.createAppend;
import static dev.headstart.replication.ratis.RaftRequests.createConfiguration;
import static dev.headstart.replication.ratis.RaftRequests.createEntry;
import static dev.headstart.replication.ratis.RaftRequests.createVote;
import static dev.headstart.replication.ratis.RaftTestGroup.VOTER_IDS;
import static dev.headstart.replication.ratis.RaftTestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.junit.jupiter.api.Test;

/** Broker 1 is a real follower, and its peers are scripted. */
class InboundRpcTest extends RaftTestBase {
  @Test
  void syncsTheNameOfASegmentThatIsReplacedDuringItsFirstFlush() throws Exception {
    startScriptedFollower();
    var beforeSync = group.points.addBreakpointBeforeSync(1);
    var unused = group.sendAppend(1, createAppend(0, 2, -1, createEntry(2, 2)));
    beforeSync.awaitHit();
    var replacement = group.sendAppend(1, createAppend(2, 3, -1, createEntry(3, 2)));
    RaftTestGroup.waitUntil(
        "the truncation is queued", () -> group.getLog(1).getLastEntryTermIndex().getTerm() == 3);

    try (FileFaults faults = new FileFaults(group.getLogDirectory(1).resolve("..").normalize())) {
      beforeSync.resumeThread();
      assertThat(isAcknowledged(replacement)).isTrue();
      assertThat(faults.getOperations())
          .containsSubsequence("delete current/log_inprogress_2", "force current");
    }
  }

  @Test
  void voteCountsAnAppendThatHasPassedItsTermCheck() throws Exception {
    startScriptedFollower();
    var beforeLogAppend = group.points.addBreakpoint(".*-follow.*: write lock");
    var append = group.sendAppend(1, createAppend(0, 1, -1, createEntry(1, 2)));
    beforeLogAppend.awaitHit();

    RequestVoteRequestProto request = createVote(2, 2, createEntry(1, 1));
    CompletableFuture<Boolean> vote = group.requestVote(1, request);
    // A vote that bypassed the append would be decided before this pre-vote.
    group.requestVote(1, request.toBuilder().setPreVote(true).build()).join();
    beforeLogAppend.resumeThread();

    assertThat(vote.join())
        .as("vote, with the append acknowledged: %s", isAcknowledged(append))
        .isFalse();
  }

  @Test
  void appendIsRejectedIfTheTermRisesBeforeItIsSynced() throws Exception {
    startScriptedFollower();
    var beforeSync = group.points.addBreakpointBeforeSync(1);
    var append = group.sendAppend(1, createAppend(0, 1, -1, createEntry(1, 2)));
    beforeSync.awaitHit();
    assertThat(group.requestVote(1, createVote(2, 3, createEntry(2, 1))).join()).isTrue();
    beforeSync.resumeThread();

    assertThat(append.join().getResult()).isEqualTo(AppendResult.NOT_LEADER);
    assertThat(append.join().getTerm()).isEqualTo(3);
  }

  @Test
  void resentEntryIsAcknowledgedOnlyAfterItsSync() throws Exception {
    startScriptedFollower();
    var beforeSync = group.points.addBreakpointBeforeSync(1);
    var original = group.sendAppend(1, createAppend(0, 1, -1, createEntry(1, 2)));
    beforeSync.awaitHit();
    var resent = group.sendAppend(1, createAppend(0, 1, -1, createEntry(1, 2)));
    // These two requests queue behind the resent one, and behind its reply.
    group.requestVote(1, createVote(2, 0, createEntry(1, 1))).join();
    group.sendAppend(1, createAppend(0, 1, -1)).join();
    assertThat(resent).isNotDone();

    beforeSync.resumeThread();
    assertThat(List.of(original, resent)).allMatch(RaftTestBase::isAcknowledged);
  }

  /** RATIS-2906: Ratis completes a write at once if it has synced the same index before. */
  @Test
  void replacementOfATruncatedEntryIsAcknowledgedOnlyAfterItsSync() throws Exception {
    startScriptedFollower();
    var duringTruncation = group.points.addBreakpoint(".*Truncated log file.*");
    var beforeSync = group.points.addBreakpointBeforeSync(1);
    var replacement = group.sendAppend(1, createAppend(2, 2, -1, createEntry(2, 1)));
    duringTruncation.awaitHit();
    // A queued write makes Ratis defer the fsync of the one before it.
    var next = group.sendAppend(1, createAppend(2, 2, -1, createEntry(2, 1), createEntry(2, 2)));
    waitUntil("both writes are queued", () -> group.getLog(1).getNextIndex() == 3);
    duringTruncation.resumeThread();

    assertThat(isAcknowledged(replacement)).isFalse();
    beforeSync.resumeThread();
    assertThat(isAcknowledged(next)).isTrue();
  }

  /** RATIS-2902: Ratis ignores the failure of a truncation. */
  @Test
  void failedTruncationFailsTheNodeWithoutAnAcknowledgement() throws Exception {
    RaftNode follower = startScriptedFollower();
    Path segment = group.getLogDirectory(1).resolve("log_inprogress_0");
    Files.delete(segment);
    Files.createDirectory(segment);

    var append = group.sendAppend(1, createAppend(2, 2, -1, createEntry(2, 1)));
    waitUntil("the node fails", () -> follower.getFailure().isPresent());
    follower.close();
    assertThat(append.isDone() && isAcknowledged(append)).isFalse();
  }

  /** RATIS-2645: Ratis keeps the new term in memory, and never writes it again. */
  @Test
  void failedWriteOfTheTermFailsTheNodeWithoutAnAcknowledgement() throws Exception {
    RaftNode follower = startScriptedFollower();
    Files.createDirectories(group.getLogDirectory(1).resolve("raft-meta.tmp/child"));

    for (int attempt = 0; attempt < 2; attempt++) {
      var append = group.sendAppend(1, createAppend(2, 2, -1, createEntry(2, 2)));
      waitUntil("the append ends", () -> append.isDone() || follower.getFailure().isPresent());
      assertThat(append.isDone() && isAcknowledged(append)).isFalse();
    }
    waitUntil("the node fails", () -> follower.getFailure().isPresent());
  }

  @Test
  void delayedDuplicateKeepsALaterConfiguration() throws Exception {
    RaftNode follower = startScriptedFollower();
    LogEntryProto joint = createConfiguration(1, 2, List.of(0, 1, 3), VOTER_IDS);
    group.sendAppend(1, createAppend(0, 1, -1, joint)).join();

    assertThat(isAcknowledged(group.sendAppend(1, createAppend(0, 1, -1, createEntry(1, 1)))))
        .isTrue();
    assertThat(RatisTypes.toBrokerIds(follower.getDivision().getRaftConf().getAllPeers()))
        .containsExactlyInAnyOrder(0, 1, 2, 3);
  }
}
