package dev.headstart.replication.ratis;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class NodeCloseTest extends RaftTestBase {
  @Test
  void closeWaitsForAWriteOfTheTerm() throws Exception {
    startScriptedFollower();
    RaftNode follower = group.getNode(1);
    FutureTask<?> closing = new FutureTask<>(follower::close, null);
    // Ratis holds this monitor while it writes the term and the vote.
    synchronized (follower.getDivision()) {
      new Thread(closing).start();
      assertThatThrownBy(() -> closing.get(2, SECONDS)).isInstanceOf(TimeoutException.class);
    }
    closing.get();
  }
}
