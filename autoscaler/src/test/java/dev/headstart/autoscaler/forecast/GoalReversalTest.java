package dev.headstart.autoscaler.forecast;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.autoscaler.feedback.SignalStatistics;
import dev.headstart.autoscaler.signal.SignalKind;
import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.message.MatchEvent;
import dev.headstart.core.message.MatchEventType;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GoalReversalTest {
  private final MatchAlert alert =
      new MatchAlert(AutoscalerConfig.DEFAULTS, new SignalStatistics());

  private void addEvent(MatchEventType type, @Nullable String player, long nowMs) {
    alert.addEvent(new MatchEvent("m1", type, player), nowMs);
  }

  /** Returns the start times of the warnings that remain open. */
  private List<Long> disallowGoal(@Nullable String player, long nowMs) {
    addEvent(MatchEventType.GOAL_DISALLOWED, player, nowMs);
    alert.updateActiveWarnings(nowMs);
    return alert.getActiveWarnings().stream().map(Warning::startMs).toList();
  }

  @ParameterizedTest
  @CsvSource({"p9,p9,0", "p9,,0", ",,0", "p9,p7,1", ",p7,1"})
  void reversesOnlyTheNamedPlayersGoal(
      @Nullable String scorer, @Nullable String disallowedPlayer, int expectedWarningCount) {
    addEvent(MatchEventType.GOAL, scorer, 0);
    assertThat(disallowGoal(disallowedPlayer, 10_000)).hasSize(expectedWarningCount);
  }

  @Test
  void keepsTheOtherOfTwoOpenGoals() {
    addEvent(MatchEventType.GOAL, "p7", 0);
    addEvent(MatchEventType.GOAL, "p9", 40_000);
    assertThat(disallowGoal(null, 45_000)).containsExactly(0L, 40_000L);
    assertThat(disallowGoal("p7", 50_000)).containsExactly(40_000L);
    assertThat(disallowGoal("p7", 51_000)).containsExactly(40_000L);
  }

  @ParameterizedTest
  @CsvSource({"p7,", "p9,p9"})
  void keepsAGoalIfTheReversalMayReferToAnEarlierOne(
      String earlierScorer, @Nullable String disallowedPlayer) {
    addEvent(MatchEventType.GOAL, earlierScorer, 0);
    alert.expireWarnings(100_000);
    addEvent(MatchEventType.GOAL, "p9", 120_000);
    assertThat(disallowGoal(disallowedPlayer, 125_000)).containsExactly(120_000L);
  }

  @Test
  void ignoresARepeatedReversal() {
    assertThat(disallowGoal(null, 0)).isEmpty();
    addEvent(MatchEventType.GOAL, "p9", 400_000);
    assertThat(disallowGoal(null, 415_000)).containsExactly(400_000L);
  }

  @Test
  void keepsTheWarningsOfOtherEventsAndOfText() {
    addEvent(MatchEventType.GOAL, "p7", 0);
    addEvent(MatchEventType.RED_CARD, "p9", 1000);
    alert.addConfirmedWarning(new Warning(SignalKind.KEYWORD, null, 2000, 2000), 2000);
    assertThat(disallowGoal("p7", 20_000)).containsExactly(1000L, 2000L);
  }
}
