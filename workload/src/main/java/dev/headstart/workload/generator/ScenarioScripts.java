package dev.headstart.workload.generator;

import dev.headstart.core.message.MatchEventType;

/** The bursts, decoys and events of each short {@link Scenario}. Times are in seconds. */
final class ScenarioScripts {
  private ScenarioScripts() {}

  static void addDemo(PlanBuilder plan) {
    plan.addDecoy(DecoyKind.NEAR_MISS, 0, 16);
    plan.addBurst(
        plan.drawCeilingGoal(0, 140, WarningKind.TEXT_AND_EVENT, 35)
            .setDecay(2, 15)
            .setHotKeyShare(0.8));
  }

  static void addSingleBurst(PlanBuilder plan, double hotKeyShare) {
    plan.addBurst(
        plan.drawCeilingGoal(0, 55, WarningKind.TEXT_AND_EVENT, 35)
            .setDecay(10, 15)
            .setHotKeyShare(hotKeyShare));
  }

  static void addSteepestBurst(PlanBuilder plan) {
    plan.addBurst(
        plan.drawCeilingGoal(0, 70, WarningKind.TEXT_AND_EVENT, 30)
            .setRamp(PlanBuilder.CEILING, 10, RampShape.CONCAVE)
            .setDecay(3, 30)
            .setHotKeyShare(0.8));
  }

  static void addFullScale(PlanBuilder plan) {
    plan.addBurst(
        plan.drawCeilingGoal(0, 75, WarningKind.TEXT_AND_EVENT, 30)
            .setDecay(5, 15)
            .setHotKeyShare(0.5));
    plan.addDecoy(DecoyKind.LOOKALIKE, 2, 130);
    plan.addDecoy(DecoyKind.NEAR_MISS, 1, 165);
    plan.addDecoy(DecoyKind.SPAM, 0, 195);
    plan.addDecoy(DecoyKind.SENTIMENT_DRIFT, 0, 220);
    plan.addBurst(
        plan.drawCeilingGoal(1, 300, WarningKind.TEXT, 45).setDecay(10, 15).setHotKeyShare(0.8));
  }

  static void addBacklog(PlanBuilder plan) {
    plan.addBurst(
        plan.drawCeilingGoal(0, 70, WarningKind.NONE, 0)
            .setRamp(300_000, 5, RampShape.LINEAR)
            .setDecay(5, 15));
    plan.addBurst(plan.drawCeilingGoal(1, 125, WarningKind.TEXT, 55));
  }

  static void addDecoyStorm(PlanBuilder plan, int endS) {
    int index = 0;
    for (int matchIndex = 0; matchIndex < 3; matchIndex++) {
      for (int startS = plan.random.nextInt(60, 120);
          startS < endS;
          startS += plan.random.nextInt(30, 90)) {
        plan.addSeriesDecoy(index++, matchIndex, startS);
      }
    }
  }

  static void addBurstAfterDecoys(PlanBuilder plan) {
    addDecoyStorm(plan, 900);
    plan.addBurst(
        plan.drawCeilingGoal(0, 960, WarningKind.TEXT, 30)
            .setRamp(PlanBuilder.CEILING, 10, RampShape.LINEAR));
  }

  static void addBackToBack(PlanBuilder plan) {
    plan.addBurst(plan.drawCeilingGoal(0, 120, WarningKind.TEXT_AND_EVENT, 45));
    plan.addBurst(plan.drawCeilingGoal(0, 200, WarningKind.EVENT, 30));
    Incident redCard =
        plan.drawCeilingGoal(0, 320, WarningKind.TEXT, 30)
            .setRamp(PlanBuilder.CEILING, 10, RampShape.LINEAR);
    redCard.topic = Topic.RED_CARD;
    plan.addBurst(redCard);
    plan.addBurst(plan.drawCeilingGoal(1, 380, WarningKind.TEXT, 30));
  }

  static void addSimultaneousGoals(PlanBuilder plan) {
    for (int matchIndex = 0; matchIndex < 3; matchIndex++) {
      plan.addBurst(
          plan.drawIncident(matchIndex, 150 + matchIndex).setRamp(230_000, 15, RampShape.S_CURVE));
    }
  }

  static void addFaultyEvents(PlanBuilder plan) {
    Incident goal = plan.drawCeilingGoal(0, 110, WarningKind.EVENT, 50);
    plan.addBurst(goal);
    plan.addEvent(0, 61, MatchEventType.GOAL, TracePlan.formatPlayerId(goal.playerIndex));
    plan.addEvent(0, 75, MatchEventType.GOAL, TracePlan.formatPlayerId(goal.playerIndex));
    plan.addEvent(1, 300, MatchEventType.GOAL, "p9");
    plan.addEvent(1, 304, MatchEventType.GOAL, "p9");
    plan.addEvent(1, 315, MatchEventType.VAR_REVIEW, "");
    plan.addEvent(1, 340, MatchEventType.GOAL_DISALLOWED, "p9");
    Incident lateGoal = plan.drawCeilingGoal(2, 520, WarningKind.TEXT, 40);
    plan.addBurst(lateGoal);
    plan.addEvent(2, 530, MatchEventType.GOAL, TracePlan.formatPlayerId(lateGoal.playerIndex));
  }

  static void addTextWarnings(PlanBuilder plan) {
    plan.addBurst(
        plan.drawCeilingGoal(0, 180, WarningKind.TEXT, 30)
            .setRamp(PlanBuilder.CEILING, 10, RampShape.LINEAR));
    for (int index = 1; index < 4; index++) {
      plan.addSeriesDecoy(index, (index + 1) % 3, 300 * index);
      Incident incident = plan.drawIncident(index % 3, 180 + 300 * index);
      incident.warning = WarningKind.TEXT;
      plan.addBurst(incident);
    }
  }

  static void addOverload(PlanBuilder plan) {
    plan.addBurst(
        plan.drawCeilingGoal(0, 100, WarningKind.TEXT_AND_EVENT, 50)
            .setRamp(2 * PlanBuilder.CEILING, 20, RampShape.LINEAR)
            .setDecay(20, 15));
  }

  static void addRepeatedBursts(PlanBuilder plan) {
    for (int index = 0; index < 4; index++) {
      plan.addBurst(
          plan.drawCeilingGoal(index % 3, 120 + 300 * index, WarningKind.TEXT_AND_EVENT, 30));
    }
  }

  /**
   * Ranges measured on public traces: events lead the onset by 16 to 25 s, and text does not lead.
   */
  static void addRealShapes(PlanBuilder plan) {
    for (int index = 0; index < 6; index++) {
      double rampS = 9 * StrictMath.pow(162.0 / 9, plan.random.nextDouble());
      double onsetS = 180 + 570 * index;
      plan.addBurst(
          plan.drawIncident(index % 3, onsetS + rampS)
              .setGoalWarning(WarningKind.EVENT, rampS + plan.random.nextDouble(16, 25))
              .setRamp(
                  PlanBuilder.BASELINE * plan.random.nextDouble(3, 15), rampS, RampShape.CONCAVE)
              .setDecay(2, plan.random.nextDouble(30, 120)));
      plan.addDecoy(DecoyKind.NEAR_MISS, (index + 1) % 3, onsetS + 300);
      plan.addDecoy(DecoyKind.VAR_REVIEW, (index + 2) % 3, onsetS + 400);
    }
  }

  static void addBotSpike(PlanBuilder plan) {
    Incident spike =
        plan.drawCeilingGoal(0, 90, WarningKind.NONE, 0)
            .setRamp(PlanBuilder.CEILING, 0.5, RampShape.LINEAR)
            .setDecay(4.5, 0.2);
    spike.topic = Topic.SPAM;
    plan.addBurst(spike);
  }
}
