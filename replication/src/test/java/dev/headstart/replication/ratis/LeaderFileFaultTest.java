package dev.headstart.replication.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fails the file operations of a leader's append, while its disk is needed for the majority. */
class LeaderFileFaultTest extends RaftTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"write", "readAttributes", "force"})
  void acknowledgesNothingAfterAFailedOperationAndKeepsItsLog(String method) throws Exception {
    RaftNode leader = group.startWithStableLeader();
    group.getNode(2).close();
    assertThat(group.appendValue(0, "saved").join()).isTrue();

    try (FileFaults faults = new FileFaults(group.getLogDirectory(0))) {
      faults.failFrom(operation -> operation.startsWith(method + " log_inprogress_"), 1);
      assertThat(group.appendValue(0, "unknown").join()).isFalse();
      assertThat(faults.getFailedOperations()).hasSize(1);
      RaftTestGroup.waitUntil("the leader has failed", () -> leader.getFailure().isPresent());
      leader.close();

      // Broker 2 lacks the saved value, so only the former leader's log can supply it.
      group.getNode(1).close();
      group.startNode(0, RaftTestGroup.ELECTION_TIMEOUT);
      assertThat(faults.listFilesWithDroppedPages()).isEmpty();
    }
    group.startNode(2, RaftTestGroup.ELECTION_TIMEOUT);
    assertThat(group.awaitConvergence()).startsWith("saved");
  }
}
