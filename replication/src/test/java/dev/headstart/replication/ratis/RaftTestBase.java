package dev.headstart.replication.ratis;

import static dev.headstart.replication.ratis.RaftRequests.createAppend;
import static dev.headstart.replication.ratis.RaftRequests.createConfiguration;
import static dev.headstart.replication.ratis.RaftRequests.createEntry;
import static dev.headstart.replication.ratis.RaftTestGroup.VOTER_IDS;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class RaftTestBase {
  RaftTestGroup group;

  @BeforeEach
  void createGroup(@TempDir Path directory) {
    group = new RaftTestGroup(directory);
  }

  @AfterEach
  void closeGroup() {
    group.close();
  }

  /** Starts broker 1, with two uncommitted entries of term 1 from the scripted leader 0. */
  RaftNode startScriptedFollower() throws Exception {
    RaftNode follower = group.startNode(1, RaftTestGroup.MAX_ELECTION_TIMEOUT);
    LogEntryProto first = createConfiguration(1, 0, VOTER_IDS, List.of());
    group.sendAppend(1, createAppend(0, 1, -1, first, createEntry(1, 1))).join();
    return follower;
  }

  static boolean isAcknowledged(CompletableFuture<AppendEntriesReplyProto> append) {
    return append
        .handle((reply, failure) -> failure == null && reply.getResult() == AppendResult.SUCCESS)
        .join();
  }
}
