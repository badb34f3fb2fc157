package dev.headstart.broker.control.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.autoscaler.forecast.Phase;
import dev.headstart.broker.control.state.ControlEntry;
import dev.headstart.broker.control.state.RecordedEvent;
import dev.headstart.core.message.MatchEvent;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a new controller knows of the events of its predecessors. Only match m1 has messages. */
class EventFailoverTest {
  private final ControllerHarness harness = new ControllerHarness(ControllerHarness.CONFIG);

  @BeforeEach
  void buildReserve() {
    harness.electController();
    harness.advanceTime(60_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"feed-1", "urn:feed/match/an-identifier-that-checkpoints-hash"})
  void cancelsAGoalWhoseMatchIdNoMessageHas(String feedMatch) {
    commitEvent(feedMatch, "goal");
    replaceController();
    assertThat(harness.update.phase()).isNotEqualTo(Phase.QUIET);

    commitEvent(feedMatch, "goal_disallowed");

    assertThat(harness.update.phase()).isEqualTo(Phase.QUIET);
  }

  @Test
  void routesNoOtherMatchsGoalToAMatchThatTheFeedHasNamed() {
    commitEvent("m1", "kickoff");
    replaceController();

    commitEvent("m2", "goal");

    assertThat(harness.update.phase()).isEqualTo(Phase.QUIET);
  }

  @Test
  void formerControllerDropsAWarningThatItsSuccessorHasCancelled() {
    commitEvent("m1", "goal");
    Controller former = harness.controller;
    former.acceptReplica(harness.state, OptionalLong.empty(), harness.nowMs);
    replaceController();
    commitEvent("m1", "goal_disallowed");

    harness.controller = former;
    harness.electController();
    harness.advanceTime(3000);

    assertThat(harness.update.phase()).isEqualTo(Phase.QUIET);
  }

  private void replaceController() {
    harness.replaceWithStandby();
    harness.electController();
    harness.advanceTime(3000);
  }

  private void commitEvent(String match, String event) {
    harness.commitEntry(
        new ControlEntry.AddEvent(
            harness.state.events().totalCount(),
            new RecordedEvent(harness.nowMs, new MatchEvent(match, event, null, null))));
    harness.advanceTime(1000);
  }
}
