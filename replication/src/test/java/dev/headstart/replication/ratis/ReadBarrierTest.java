package dev.headstart.replication.ratis;

import static dev.headstart.replication.ratis.RaftTestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.replication.NotLeaderException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class ReadBarrierTest extends RaftTestBase {
  @Test
  void leaderThatReceivesNothingLosesItsContactWithTheMajority() throws Exception {
    RaftNode leader = group.startWithStableLeader();
    leader.awaitMajorityContact().join();

    group.network.deliverOnly(packet -> packet.fromId() == 0 && !packet.isReply());
    AtomicReference<CompletableFuture<Void>> contact = new AtomicReference<>();
    waitUntil(
        "the last answer is too old",
        () -> {
          contact.set(leader.awaitMajorityContact());
          return !contact.get().isDone() || contact.get().isCompletedExceptionally();
        });

    assertThatThrownBy(contact.get()::join).hasCauseInstanceOf(NotLeaderException.class);
  }
}
