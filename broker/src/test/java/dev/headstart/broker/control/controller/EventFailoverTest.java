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
  private final ControllerHarness harness =
      new ControllerHarness(
          ControllerHarness.CONFIG.with("autoscaler.signals.ignored_events", "[pass]"));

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

  @Test
  void ignoredEventsDisplaceNoGoalThatMakesACancellationAmbiguous() {
    commitEvent("m1", "goal");
    commitIgnoredEvents();
    harness.advanceTime(600_000);
    replaceController();
    commitEvent("m1", "goal");

    commitEvent("m1", "goal_disallowed");

    assertThat(harness.update.phase()).isNotEqualTo(Phase.QUIET);
  }

  @Test
  void ignoredEventsDisplaceNoIdOfACancellation() {
    RecordedEvent cancellation =
        new RecordedEvent(
            harness.nowMs,
            new MatchEvent("m1", "goal_disallowed", null, "c1"),
            /* stale= */ false,
            /* retained= */ true);
    harness.commitEntry(new ControlEntry.AddEvent(-1, cancellation));
    commitIgnoredEvents();
    long eventCount = harness.state.events().totalCount();

    harness.commitEntry(new ControlEntry.AddEvent(-2, cancellation));

    assertThat(harness.state.events().totalCount()).isEqualTo(eventCount);
  }

  private void commitIgnoredEvents() {
    for (int index = 0; index < 2500; index++) {
      harness.commitEntry(
          new ControlEntry.AddEvent(
              harness.state.events().totalCount(),
              new RecordedEvent(
                  harness.nowMs, new MatchEvent("m1", "pass", null, null), false, false)));
    }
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
            new RecordedEvent(
                harness.nowMs,
                new MatchEvent(match, event, null, null),
                /* stale= */ false,
                /* retained= */ true)));
    harness.advanceTime(1000);
  }
}
