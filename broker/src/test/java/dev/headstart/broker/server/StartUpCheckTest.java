package dev.headstart.broker.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StartUpCheckTest {
  private boolean reachesAllNodes;
  private long nowNs;
  private final StartUpCheck check = new StartUpCheck(() -> reachesAllNodes, () -> nowNs);

  @Test
  void passesOnceAllNodesAreConnectedAndIgnoresLaterDifferences() {
    assertThat(check.getAsBoolean()).isFalse();
    reachesAllNodes = true;
    assertThat(check.getAsBoolean()).isTrue();
    reachesAllNodes = false;
    assertThat(check.getAsBoolean()).isTrue();
  }

  @Test
  void passesWithoutANodeThatNeverConnects() {
    nowNs = StartUpCheck.TIMEOUT_NS - 1;
    assertThat(check.getAsBoolean()).isFalse();
    nowNs++;
    assertThat(check.getAsBoolean()).isTrue();
  }
}
