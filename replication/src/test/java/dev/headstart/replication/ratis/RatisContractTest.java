package dev.headstart.replication.ratis;

import static dev.headstart.replication.ratis.RaftRequests.createAppend;
import static dev.headstart.replication.ratis.RaftRequests.createEntry;
import static dev.headstart.replication.ratis.RaftRequests.createVote;
import static dev.headstart.replication.ratis.RaftTestGroup.VOTER_IDS;
import static dev.headstart.replication.ratis.RaftTestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.core.io.FileTrees;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupMembers;
import dev.headstart.replication.ReplicaMessage;
import dev.headstart.replication.ReplicatedGroup;
import dev.headstart.replication.snapshot.SnapshotManifest;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.CommitInfoProto;
import org.apache.ratis.server.RaftServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The undocumented behaviour of Ratis on which this package relies. The other tests in this package
 * cover the defects that it works around.
 */
class RatisContractTest extends RaftTestBase {
  @Test
  void anyJarOfAnotherVersionIsRefused(@TempDir Path jarDirectory) throws IOException {
    Files.writeString(jarDirectory.resolve("ratis-version.properties"), "version=3.4.0\n");
    URL[] urls = {jarDirectory.toUri().toURL()};
    try (URLClassLoader mixed = new URLClassLoader(urls, RaftServer.class.getClassLoader())) {
      assertThatThrownBy(() -> RatisInternals.checkVersion(mixed))
          .hasMessage(
              "the class path has Apache Ratis [3.3.1, 3.4.0], but replication is safe only with 3.3.1");
    }
  }

  @Test
  void divisionIsTheMonitorOfVotes() throws Exception {
    RaftServer.Division division = startScriptedFollower().getDivision();
    AtomicBoolean holdsMonitor = new AtomicBoolean();
    group.points.runOnceAt(
        ".*-follow.*: read lock", () -> holdsMonitor.set(Thread.holdsLock(division)));

    assertThat(group.requestVote(1, createVote(2, 2, createEntry(1, 1))).join()).isTrue();
    assertThat(holdsMonitor).isTrue();
  }

  @Test
  void appendIsInTheLogOnReturnAndCompletesAfterItsSync() throws Exception {
    RaftServer server = startScriptedFollower().getDivision().getRaftServer();
    var beforeSync = group.points.addBreakpointBeforeSync(1);
    var append = server.appendEntriesAsync(createAppend(0, 1, -1, createEntry(1, 2)));
    assertThat(group.getLog(1).getNextIndex()).isEqualTo(3);

    beforeSync.awaitHit();
    assertThat(append).isNotDone();
    assertThat(group.getLog(1).getFlushIndex()).isEqualTo(1);
    beforeSync.resumeThread();
    assertThat(isAcknowledged(append)).isTrue();
    assertThat(group.getLog(1).getFlushIndex()).isEqualTo(2);
  }

  @Test
  void syncIncludesTheFlushHookOfTheStateMachine() throws Exception {
    startScriptedFollower();
    // The open segment stays writable, but the hook cannot sync its directory.
    Path logDirectory = group.getLogDirectory(1);
    Files.move(logDirectory, logDirectory.resolveSibling("renamed"));

    assertThat(isAcknowledged(group.sendAppend(1, createAppend(0, 1, -1, createEntry(1, 2)))))
        .isFalse();
    assertThat(group.getLog(1).getFlushIndex()).isEqualTo(1);
  }

  @Test
  void leaderCommitsOnlyWhatItHasSyncedAndSendsItsOwnCommitInfoFirst() throws Exception {
    group.startWithStableLeader();
    var beforeSync = group.points.addBreakpointBeforeSync(0);
    CompletableFuture<Boolean> append = group.appendValue(0, "value");
    waitUntil(
        "both followers have synced",
        () -> group.getLog(1).getFlushIndex() == 2 && group.getLog(2).getFlushIndex() == 2);
    CompletableFuture<byte[]> heartbeat = new CompletableFuture<>();
    group.network.deliverOnly(
        packet -> {
          if (packet.type() == ReplicaMessage.HEARTBEAT && !packet.isReply()) {
            heartbeat.complete(packet.payload());
          }
          return true;
        });

    CommitInfoProto first = AppendEntriesRequestProto.parseFrom(heartbeat.join()).getCommitInfos(0);
    assertThat(first.getServer().getId().toStringUtf8()).isEqualTo("0");
    assertThat(first.getCommitIndex()).isEqualTo(1);
    assertThat(append.getNow(false)).isFalse();
    beforeSync.awaitHit();
  }

  @Test
  void leaderAcceptsNoEntryBeforeTheConfigurationThatStartsItsTermCommits() throws Exception {
    RaftNode node = startScriptedFollower();
    group.startNode(2, RaftTestGroup.MAX_ELECTION_TIMEOUT);
    group.network.deliverOnly(packet -> packet.type() != ReplicaMessage.APPEND_SHARD);
    group.forceElection(1, 0);
    waitUntil("the term has an entry", () -> group.getLog(1).getNextIndex() == 3);

    assertThat(group.getLog(1).get(2).hasConfigurationEntry()).isTrue();
    assertThat(group.appendValue(1, "value").join()).isFalse();
    assertThatThrownBy(node.getLeaderOperations().changeMembers(VOTER_IDS, List.of(1, 2))::join)
        .hasMessageContaining("not ready");
  }

  @Test
  void voteOfAnEmptyLogCountsAndItsReplicaCatchesUp() throws Exception {
    RaftNode node = startScriptedFollower();
    group.sendAppend(1, createAppend(0, 1, 2, createEntry(1, 2))).join();
    group.startNode(2, RaftTestGroup.MAX_ELECTION_TIMEOUT);
    group.forceElection(1, 0);

    waitUntil("broker 2 catches up", () -> group.getAppliedValues(2).size() == 2);
    assertThat(node.getTerm()).isEqualTo(2);
  }

  @Test
  void matchIndexFallsWhenAFollowerLosesItsLog() throws Exception {
    RaftServer.Division leader = group.startWithStableLeader().getDivision();
    group.commitValue("value");
    waitUntil(
        "both followers match",
        () ->
            Arrays.stream(leader.getInfo().getFollowerMatchIndices())
                .allMatch(index -> index == 2));
    group.getNode(2).close();
    FileTrees.deleteRecursively(group.getLogDirectory(2));
    var beforeSync = group.points.addBreakpointBeforeSync(2);
    group.startNode(2, RaftTestGroup.MAX_ELECTION_TIMEOUT);

    beforeSync.awaitHit();
    assertThat(leader.getInfo().getFollowerMatchIndices()).containsExactlyInAnyOrder(2, -1);
  }

  /** RATIS-2834: a transfer that fails at once would block every later append. */
  @Test
  void transferWhoseRequestFailsTimesOut() throws Exception {
    RaftNode leader = group.startWithStableLeader();
    group.network.deliverOnly(packet -> packet.type() != ReplicaMessage.START_ELECTION);

    assertThatThrownBy(leader.getLeaderOperations().transferTo(1)::join)
        .hasMessageContaining("TIMED_OUT");
    assertThat(group.appendValue(0, "value").join()).isTrue();
  }

  @Test
  void ratisReadsTheTermAndMemberFilesThatThisPackageWrites() throws Exception {
    group.getLogFiles(1).raiseTerm(7);
    RaftNode node = group.startNode(1, RaftTestGroup.MAX_ELECTION_TIMEOUT);
    assertThat(node.getTerm()).isEqualTo(7);
    node.close();

    GroupMembers members = new GroupMembers(new EntryPosition(7, 3), List.of(1, 4, 5), List.of());
    group
        .getSnapshots(1)
        .saveManifest(new SnapshotManifest(members.position(), members, List.of(), new byte[0]));
    node = group.startNode(1, RaftTestGroup.MAX_ELECTION_TIMEOUT);
    assertThat(node.readLogState(true).memberIds()).containsExactlyInAnyOrder(1, 4, 5);
  }

  /** RATIS-2717: Ratis cannot read a record that is within a few bytes of its size limit. */
  @Test
  void largestEntryIsReadBackByRatisAndBySegmentFile() throws Exception {
    RaftNode leader = group.startWithStableLeader();
    var unused = leader.append(new byte[ReplicatedGroup.MAX_ENTRY_BYTES], Duration.ofSeconds(30));
    waitUntil("broker 1 has synced the entry", () -> group.getLog(1).getFlushIndex() == 2);
    group.network.deliverOnly(packet -> false);
    group.getNode(1).close();

    SegmentFile segment = SegmentFile.listSegments(group.getLogDirectory(1)).get(1);
    assertThat(segment.readValidPrefix())
        .isEqualTo(
            new SegmentFile.ValidPrefix(
                List.of(new EntryPosition(2, 1), new EntryPosition(2, 2)),
                (int) Files.size(segment.path()),
                null,
                false));
    group.startNode(1, RaftTestGroup.MAX_ELECTION_TIMEOUT);
    assertThat(group.getLog(1).getNextIndex()).isEqualTo(3);
  }
}
