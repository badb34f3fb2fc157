package dev.headstart.broker.control.controller;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

class LearnedDelayTest {
  private final ControllerHarness harness = new ControllerHarness(ControllerHarness.CONFIG);

  @Test
  void learnsAColdStartThatItHasObservedThroughout() {
    harness.launchesPending = true;
    harness.electController();
    harness.advanceTime(20_000);

    assertThat(finishLaunches()).isBetween(15_000L, 25_000L);
  }

  @Test
  void learnsNothingFromLaunchesWhoseAgentsReconnectAfterTheElection() {
    harness.launchesPending = true;
    harness.electController();
    harness.advanceTime(20_000);
    Set<String> agentIds = Set.copyOf(harness.reportingAgents);
    harness.reportingAgents.clear();
    harness.replaceWithStandby();
    harness.electController();
    harness.advanceTime(1000);
    harness.reportingAgents.addAll(agentIds);
    harness.advanceTime(3000);

    assertThat(finishLaunches())
        .isEqualTo(ControllerHarness.CONFIG.autoscaler().coldStart().toMillis());
  }

  /** Returns the cold start that the controller has saved afterwards. */
  private long finishLaunches() {
    harness.launchesPending = false;
    harness.advanceTime(60_000);
    return requireNonNull(harness.state.checkpoint().autoscaler().learned()).coldStartMs();
  }
}
