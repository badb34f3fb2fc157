package dev.headstart.autoscaler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.autoscaler.feedback.SignalOutcome;
import dev.headstart.autoscaler.forecast.Phase;
import dev.headstart.autoscaler.pool.PoolState;
import dev.headstart.autoscaler.signal.SignalKind;
import dev.headstart.core.Json;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.message.MatchEvent;
import dev.headstart.core.message.MatchEventType;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class AlertTest {
  /** More matches than the controller tracks. */
  private static final int UNTRACKED_MATCH_COUNT = 8200;

  private final AutoscalerDriver driver = new AutoscalerDriver(HeadstartConfig.DEFAULTS);

  @Test
  void hedgesAnUnlistedWordUntilTheLongestLeadHasPassed() {
    driver.sendWarningText(0.25, 2);
    assertThat(driver.decision.reason())
        .isEqualTo("alert on m1 (keyword): hedge against the steepest ramp");
    driver.sendWarningText(0.25, 6);
    assertThat(driver.decision.matches().get(0).alertTerms())
        .containsExactlyInAnyOrderElementsOf(driver.warningWords);
    assertThat(driver.runSeconds(73)).isEqualTo(Phase.ALERT);
    assertThat(driver.decision.matches().get(0).alertTerms())
        .containsExactlyInAnyOrderElementsOf(driver.warningWords);
    assertThat(driver.countWorkers(PoolState.HOT)).isBetween(470L, 500L);
    assertThat(driver.runSeconds(6)).isEqualTo(Phase.QUIET);
    assertThat(driver.countWorkers(PoolState.HOT)).isLessThan(56);
    assertThat(driver.decision.matches().get(0).alertTerms()).isEmpty();
    assertThat(driver.launchCount).isEqualTo(630);
  }

  @Test
  void detectsASentimentSwingWithoutTheKeywordDetector() {
    AutoscalerDriver sentimentOnly =
        new AutoscalerDriver(
            HeadstartConfig.DEFAULTS.with("autoscaler.signals.keyword_velocity", "false"));
    sentimentOnly.sendWarningText(0.5, 10);
    assertThat(sentimentOnly.decision.phase()).isEqualTo(Phase.QUIET);
    sentimentOnly.warningWords = List.of("terrible", "awful", "hate", "disaster");
    sentimentOnly.sendWarningText(0.5, 10);
    sentimentOnly.runSeconds(30);
    assertThat(sentimentOnly.decision.matches().get(0).alertSignals())
        .containsExactly(SignalKind.SENTIMENT);
  }

  @Test
  void dismissesBriefSignalsUntilABurstFollowsOne() {
    driver.sendWarningText(0.25, 2);
    assertThat(driver.runSeconds(20)).isEqualTo(Phase.QUIET);
    driver.runBurst();
    driver.runSeconds(60);
    assertThat(driver.getState().signalOutcomes())
        .extracting(SignalOutcome::dismissedHitCount)
        .containsExactly(1L);

    driver.sendWarningText(0.25, 2);
    assertThat(driver.runSeconds(60)).isEqualTo(Phase.ALERT);
  }

  @Test
  void dismissesBriefSignalsAgainAfterAReset() {
    driver.sendWarningText(0.25, 2);
    driver.runSeconds(20);
    driver.runBurst();
    driver.runSeconds(60);

    driver.settings = new RuntimeSettings(null, List.of(), null, null, 1);
    driver.sendWarningText(0.25, 2);

    assertThat(driver.runSeconds(20)).isEqualTo(Phase.QUIET);
    assertThat(driver.getState().signalOutcomes())
        .extracting(SignalOutcome::hitCount)
        .containsExactly(1L);

    driver.runBurst();
    driver.runSeconds(60);
    driver.failOver();
    assertThat(driver.getState().signalOutcomes())
        .extracting(SignalOutcome::dismissedHitCount)
        .containsExactly(1L);
  }

  @ParameterizedTest
  @CsvSource({"15, false, ALERT", "15, true, QUIET", "95, false, QUIET"})
  void successorKeepsAGoalThatPrecedesTheTrafficOfItsMatch(
      int ageSeconds, boolean disallowed, Phase expectedPhase) {
    driver.sendEvent("m1", "kickoff");
    driver.sendEvent("m2", "goal");
    if (disallowed) {
      driver.sendEvent("m2", "goal_disallowed");
    }
    driver.runSeconds(ageSeconds);
    driver.failOver();
    assertThat(driver.runSeconds(5)).isEqualTo(Phase.QUIET);

    driver.secondMatchRate = 100;

    assertThat(driver.runSeconds(2)).isEqualTo(expectedPhase);
  }

  @Test
  void successorWithTheFeedbackPolicyIgnoresARecentGoal() {
    AutoscalerDriver feedback =
        new AutoscalerDriver(HeadstartConfig.DEFAULTS.with("autoscaler.policy", "feedback"));
    feedback.sendEvent(MatchEventType.GOAL);
    feedback.runSeconds(15);

    feedback.failOver();

    assertThat(feedback.runSeconds(5)).isEqualTo(Phase.QUIET);
  }

  @Test
  void successorKeepsAnAlertAfterEventsOfMoreMatchesThanItTracks() {
    sendEventsOfOtherMatches(UNTRACKED_MATCH_COUNT);
    driver.sendEvent(MatchEventType.GOAL);
    assertThat(driver.runSeconds(5)).isEqualTo(Phase.ALERT);

    driver.failOver();

    assertThat(driver.runSeconds(5)).isEqualTo(Phase.ALERT);
  }

  @Test
  void successorCancelsAGoalAfterEventsOfMoreMatchesThanItTracks() {
    sendEventsOfOtherMatches(UNTRACKED_MATCH_COUNT);
    driver.sendEvent(MatchEventType.GOAL);
    driver.runSeconds(5);
    driver.failOver();
    assertThat(driver.runSeconds(5)).isEqualTo(Phase.ALERT);

    driver.sendEvent(MatchEventType.GOAL_DISALLOWED);

    assertThat(driver.runSeconds(2)).isEqualTo(Phase.QUIET);
  }

  @Test
  void successorKeepsAGoalThatPrecedesTrafficAfterEventsOfManyMatches() {
    assertThatSuccessorKeepsAGoalThatPrecedesTraffic(1000);
  }

  @Test
  @Tag("long")
  @ExpectedToFail(withExceptions = AssertionError.class)
  void successorKeepsAGoalThatPrecedesTrafficAfterEventsOfMoreMatchesThanItTracks() {
    assertThatSuccessorKeepsAGoalThatPrecedesTraffic(UNTRACKED_MATCH_COUNT);
  }

  private void assertThatSuccessorKeepsAGoalThatPrecedesTraffic(int otherMatchCount) {
    driver.sendEvent("m1", "kickoff");
    sendEventsOfOtherMatches(otherMatchCount);
    driver.runSeconds(130);
    driver.sendEvent("m2", "goal");
    driver.runSeconds(5);
    driver.failOver();
    driver.runSeconds(5);

    driver.secondMatchRate = 100;

    assertThat(driver.runSeconds(2)).isEqualTo(Phase.ALERT);
  }

  private void sendEventsOfOtherMatches(int matchCount) {
    for (int index = 0; index < matchCount; index++) {
      driver.sendEvent("other" + index, "half_time");
    }
  }

  @Test
  void endsATextAlertAfterTheConfiguredSilence() {
    AutoscalerDriver configured =
        new AutoscalerDriver(
            HeadstartConfig.DEFAULTS.with("autoscaler.signals.max_silence", "10s"));
    configured.sendWarningText(0.3, 20);
    assertThat(configured.runSeconds(9)).isEqualTo(Phase.ALERT);
    assertThat(configured.runSeconds(6)).isEqualTo(Phase.QUIET);
  }

  @Test
  void adoptsALastingChangeOfTopicAsTheBaseline() {
    driver.sendWarningText(0.3, 400);
    assertThat(driver.decision.phase()).isEqualTo(Phase.QUIET);
  }

  @Test
  void keepsAnAlertAfterItsBurstUntilTheLongestLeadHasPassed() {
    driver.sendEvent(MatchEventType.RED_CARD);
    driver.runSeconds(15);
    driver.runBurst();
    assertThat(driver.runSeconds(10)).isEqualTo(Phase.ALERT);
    assertThat(driver.runSeconds(45)).isEqualTo(Phase.QUIET);
    assertThat(driver.getState().signalOutcomes())
        .containsExactly(new SignalOutcome(SignalKind.EVENT, 1, 0, 0, 15_000));
  }

  @Test
  void feedbackPolicyHoldsNoHedgeBeforeOrAfterABurst() {
    AutoscalerDriver feedback =
        new AutoscalerDriver(
            HeadstartConfig.DEFAULTS
                .with("autoscaler.policy", "feedback")
                .with("autoscaler.unwarned_rise", "0"));
    feedback.sendEvent(MatchEventType.GOAL);
    feedback.sendWarningText(0.5, 20);
    assertThat(feedback.countWorkers(PoolState.HOT)).isLessThan(50);
    feedback.runBurst();
    feedback.runSeconds(10);
    assertThat(feedback.countWorkers(PoolState.HOT)).isLessThan(50);
  }

  @Test
  void feedbackPolicyAtItsDefaultsIgnoresWarningsAndCoversOnlyUnwarnedRises() {
    AutoscalerDriver feedback =
        new AutoscalerDriver(HeadstartConfig.DEFAULTS.with("autoscaler.policy", "feedback"));
    feedback.sendEvent(MatchEventType.GOAL);
    feedback.sendWarningText(0.5, 20);
    assertThat(feedback.countWorkers(PoolState.HOT)).isLessThan(50);
    feedback.runBurst();
    feedback.runSeconds(10);
    assertThat(feedback.countWorkers(PoolState.HOT)).isLessThanOrEqualTo(155);
  }

  @Test
  void defersTheHedgeOfASignalWithALongerLead() {
    AutoscalerDriver early =
        new AutoscalerDriver(
            HeadstartConfig.DEFAULTS.with("autoscaler.signal_leads", "{penalty: 60s}"));
    early.sendEvent(MatchEventType.PENALTY);

    assertThat(early.runSeconds(29)).isEqualTo(Phase.ALERT);
    assertThat(early.countWorkers(PoolState.WARM)).isGreaterThan(570);
    early.runSeconds(22);
    assertThat(early.countWorkers(PoolState.HOT)).isGreaterThan(470);
  }

  @Test
  void keepsAnAlertThroughABotSpike() {
    driver.sendEvent(MatchEventType.GOAL);
    driver.runSeconds(10);
    driver.rate = 600_000;
    driver.runSeconds(5);
    driver.rate = 40_000;
    assertThat(driver.runSeconds(40)).isEqualTo(Phase.ALERT);
  }

  @Test
  void opensOneAlertForADuplicatedAndReversedGoal() {
    for (int index = 0; index < 2; index++) {
      driver.sendEvent(new MatchEvent("m1", "goal", "p9", "g1"));
      driver.runSeconds(5);
      assertThat(driver.getState().warnings().get("m1")).hasSize(1);
    }
    driver.sendEvent(MatchEventType.GOAL_DISALLOWED);
    assertThat(driver.runSeconds(1)).isEqualTo(Phase.QUIET);
  }

  @Test
  void savesAWarningInBoundedSpaceAndStillRecognizesItsDuplicate() {
    String identifier = "\u0001".repeat(256);
    MatchEvent goal = new MatchEvent("m1", "goal", identifier, identifier);
    driver.sendEvent(goal);
    driver.runSeconds(1);
    assertThat(Json.encode(driver.getState().warnings())).hasSizeLessThan(300);

    driver.failOver();
    driver.sendEvent(goal);
    driver.sendEvent(new MatchEvent("m1", "goal", identifier, identifier + "2"));
    driver.runSeconds(1);

    assertThat(driver.getState().warnings().get("m1")).hasSize(2);
  }

  @Test
  void extendsAnAlertForAReviewOfItsEvent() {
    driver.sendEvent(MatchEventType.PENALTY);
    driver.runSeconds(25);
    driver.sendEvent(MatchEventType.VAR_REVIEW);
    assertThat(driver.runSeconds(80)).isEqualTo(Phase.ALERT);
  }

  @Test
  void appliesConfiguredEventNames() {
    AutoscalerDriver configured =
        new AutoscalerDriver(
            HeadstartConfig.DEFAULTS.with(
                "autoscaler.signals",
                "{warning_events: [Try], cancel_events: {no_try: try}, ignored_events: [scrum]}"));
    configured.sendEvent("m1", "scrum");
    assertThat(configured.runSeconds(1)).isEqualTo(Phase.QUIET);
    configured.sendEvent("m1", "TRY");
    assertThat(configured.runSeconds(1)).isEqualTo(Phase.ALERT);
    configured.sendEvent("m1", "no_try");
    assertThat(configured.runSeconds(1)).isEqualTo(Phase.QUIET);
  }

  @Test
  void hedgesUnmatchedIdsAgainOnTheNextNight() {
    for (int index = 0; index < 24; index++) {
      driver.sendEvent("other" + index, "goal");
      driver.runSeconds(30);
    }
    assertThat(driver.runSeconds(3700)).isEqualTo(Phase.QUIET);
    driver.sendEvent("next", "goal");
    assertThat(driver.runSeconds(1)).isEqualTo(Phase.ALERT);
  }

  @Test
  void ignoresSilentMatchesOnceTheFeedHasNamedTheLiveOne() {
    driver.sendEvent(MatchEventType.KICKOFF);
    driver.sendEvent("other", "goal");
    assertThat(driver.runSeconds(1)).isEqualTo(Phase.QUIET);
  }

  @ParameterizedTest
  @CsvSource({"1,24,ALERT", "40,12,ALERT", "40,24,QUIET"})
  void hedgesUnmatchedIdsUntilManyOfThemHaveWarnedWithoutABurst(
      int idCount, int eventCount, Phase expectedPhase) {
    for (int index = 0; index < eventCount; index++) {
      driver.sendEvent("other" + index % idCount, "goal");
      driver.runSeconds(60);
    }
    assertThat(driver.decision.matches())
        .filteredOn(match -> match.match().equals("m1"))
        .allMatch(match -> match.phase() == expectedPhase);
    assertThat(driver.decision.phase()).isEqualTo(expectedPhase);
  }

  @ParameterizedTest
  @CsvSource({
    "GOAL,ALERT",
    "OWN_GOAL,ALERT",
    "SCORE_CHANGE,ALERT",
    "WICKET,ALERT",
    "RED_CARD,ALERT",
    "PENALTY,ALERT",
    "VAR_REVIEW,ALERT",
    "KICKOFF,QUIET"
  })
  void hedgesTheWarningEventsOnly(MatchEventType type, Phase expectedPhase) {
    driver.sendEvent(type);
    assertThat(driver.runSeconds(60)).isEqualTo(expectedPhase);
  }

  @Test
  void successorContinuesTheAlertAndCommitsAtTheOnset() {
    driver.sendEvent(MatchEventType.GOAL);
    driver.runSeconds(1);
    driver.failOver();
    assertThat(driver.runSeconds(25)).isEqualTo(Phase.ALERT);
    driver.rate = 60_000;
    assertThat(driver.runSeconds(1)).isEqualTo(Phase.BURST);
    driver.failOver();
    assertThat(driver.runSeconds(5)).isEqualTo(Phase.BURST);
    assertThat(driver.countWorkers(PoolState.WARM)).isZero();
  }

  @Test
  void keepsTheAlertWhenOneOfTwoIdenticalGoalsIsDisallowed() {
    for (int index = 0; index < 2; index++) {
      driver.sendEvent("m1", "goal");
      driver.runSeconds(12);
    }
    driver.sendEvent("m1", "goal_disallowed");

    assertThat(driver.runSeconds(1)).isEqualTo(Phase.ALERT);
  }

  @Test
  void hedgesAGoalInAnAnnouncedMatchThatHasNoTrafficYet() {
    driver.sendEvent("m1", "kickoff");
    driver.sendEvent("m2", "kickoff");
    driver.runSeconds(60);
    driver.sendEvent("m2", "goal");

    assertThat(driver.runSeconds(1)).isEqualTo(Phase.ALERT);
  }

  @Test
  void ignoresAGoalInAMatchWithoutTrafficThatHasEnded() {
    driver.sendEvent("m1", "kickoff");
    driver.sendEvent("m2", "kickoff");
    driver.sendEvent("m2", "full_time");

    driver.sendEvent("m2", "goal");

    assertThat(driver.runSeconds(1)).isEqualTo(Phase.QUIET);
  }

  @Test
  void hedgesAWarningJustAfterADecoyUntilItsOwnLongestLeadHasPassed() {
    driver.sendWarningText(0.25, 2);
    driver.runSeconds(2);
    driver.warningWords = List.of("terrible", "awful", "hate", "disaster");
    driver.sendWarningText(0.5, 8);

    assertThat(driver.runSeconds(72)).isEqualTo(Phase.ALERT);
  }
}
