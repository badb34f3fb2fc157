package dev.headstart.workload.generator;

import dev.headstart.core.InvalidInputException;
import dev.headstart.workload.Names;
import dev.headstart.workload.heldout.BackgroundTexts;
import dev.headstart.workload.heldout.HeldOutNight;
import dev.headstart.workload.independent.IndependentNight;

/** The synthetic workloads. The baseline is 40,000 messages/s over all matches, unless stated. */
public enum Scenario {
  DEMO(170, "one match: a decoy, then a warned goal with a 15x burst"),
  REFERENCE_NIGHT(ReferenceNight.DURATION_S, "10 to 14 bursts and three decoys per burst"),
  REFERENCE_NIGHT_20S(ReferenceNight.DURATION_S, "the same night with linear 20 s ramps only"),
  INDEPENDENT_NIGHT(IndependentNight.DURATION_S, "a night from a second generator"),
  SEARCH_NIGHT(
      SearchOptions.DEFAULT_DURATION_S,
      "about ten bursts whose warnings and texts vary with the seed"),
  HELD_OUT_NIGHT(
      HeldOutNight.DURATION_S, "a night for final figures, over the texts of --background"),
  STEADY(120, "the baseline alone"),
  HOT_KEY(100, "one burst to 600,000/s with 80% on one key"),
  EVEN_KEYS(100, "the same burst spread over 22 keys"),
  STEEPEST_BURST(110, "a 10 s ramp to 600,000/s with a 30 s lead and 80% on one key"),
  FULL_SCALE(360, "decoys and two bursts to 600,000/s"),
  BACKLOG(220, "a warning while an unwarned burst fills the queue"),
  DECOY_STORM(1200, "continuous decoys on three matches, no burst"),
  BURST_AFTER_DECOYS(1080, "14 minutes of decoys, then the steepest burst"),
  BACK_TO_BACK(480, "four bursts, each in the previous one's decay"),
  SIMULTANEOUS_GOALS(270, "three matches burst together"),
  LONG_WARNING(360, "a burst to 600,000/s with a 90 s lead"),
  FAULTY_EVENTS(720, "duplicated, reversed and late events"),
  UNLISTED_WORDS(1200, "text-only warnings in invented words"),
  SPANISH(1200, "text-only warnings in Spanish"),
  CHINESE(1200, "text-only warnings in Chinese"),
  UNWARNED(200, "a burst to 600,000/s with no warning"),
  OVERLOAD(220, "a warned burst to twice the ceiling"),
  REPEATED_BURSTS(1140, "four equal bursts, five minutes apart"),
  REAL_SHAPES(3600, "leads, rises and decays of public traces"),
  BOT_SPIKE(240, "an unwarned 15x spike of one text for 5 s"),
  MANY_MATCHES(2400, "200 matches, with bursts of up to 43 times their own rate"),
  LARGE_NIGHT(900, "1,000 matches at 200,000/s, with bursts to 3,000,000/s"),
  CRICKET_NIGHT(1200, "the same, but the largest match has a burst in every over");

  private final int durationS;
  private final String description;

  Scenario(int durationS, String description) {
    this.durationS = durationS;
    this.description = description;
  }

  public String getDescription() {
    return description;
  }

  /** Returns the vocabulary that this scenario is about, or else {@code fallback}. */
  public Vocabulary selectVocabulary(Vocabulary fallback) {
    return switch (this) {
      case UNLISTED_WORDS -> Vocabulary.UNLISTED;
      case SPANISH -> Vocabulary.SPANISH;
      case CHINESE -> Vocabulary.CHINESE;
      default -> fallback;
    };
  }

  public static TracePlan createHeldOutPlan(long seed, BackgroundTexts background) {
    HeldOutNight night = new HeldOutNight(seed);
    return new TracePlan(
        HeldOutNight.DURATION_S,
        night.getEvents(),
        night.getGroundTruth(),
        () -> night.openLines(background));
  }

  public TracePlan createPlan(long seed) {
    return createPlan(seed, selectVocabulary(Vocabulary.TUNING));
  }

  /** Draws the scenario. Rates and times depend on {@code seed} alone, not on the vocabulary. */
  public TracePlan createPlan(long seed, Vocabulary vocabulary) {
    PlanBuilder plan = new PlanBuilder(seed, this == DEMO ? 1 : 3, durationS);
    switch (this) {
      case DEMO -> ScenarioScripts.addDemo(plan);
      case REFERENCE_NIGHT -> ReferenceNight.addNight(plan, false);
      case REFERENCE_NIGHT_20S -> ReferenceNight.addNight(plan, true);
      case INDEPENDENT_NIGHT -> {
        IndependentNight night = new IndependentNight(seed);
        return new TracePlan(
            durationS,
            night.listPendingEvents(),
            night.getGroundTruth(),
            () -> new IndependentNight(seed));
      }
      case SEARCH_NIGHT -> {
        return new SearchNight(seed, SearchOptions.NONE).createPlan();
      }
      case HELD_OUT_NIGHT ->
          throw new InvalidInputException(
              "held-out-night needs --background TRACE, an option of generate, evaluate and backtest");
      case MANY_MATCHES ->
          plan =
              new LargeNight(seed, 200, PlanBuilder.BASELINE, PlanBuilder.CEILING, durationS)
                  .planFootball();
      case LARGE_NIGHT -> plan = createLargeNight(seed).planFootball();
      case CRICKET_NIGHT -> plan = createLargeNight(seed).planCricket();
      case STEADY -> {}
      case HOT_KEY -> ScenarioScripts.addSingleBurst(plan, 0.8);
      case EVEN_KEYS -> ScenarioScripts.addSingleBurst(plan, 1.0 / MatchTexts.PLAYER_COUNT);
      case STEEPEST_BURST -> ScenarioScripts.addSteepestBurst(plan);
      case FULL_SCALE -> ScenarioScripts.addFullScale(plan);
      case BACKLOG -> ScenarioScripts.addBacklog(plan);
      case DECOY_STORM -> ScenarioScripts.addDecoyStorm(plan, durationS - 60);
      case BURST_AFTER_DECOYS -> ScenarioScripts.addBurstAfterDecoys(plan);
      case BACK_TO_BACK -> ScenarioScripts.addBackToBack(plan);
      case SIMULTANEOUS_GOALS -> ScenarioScripts.addSimultaneousGoals(plan);
      case LONG_WARNING ->
          plan.addBurst(plan.drawCeilingGoal(0, 210, WarningKind.TEXT_AND_EVENT, 90));
      case FAULTY_EVENTS -> ScenarioScripts.addFaultyEvents(plan);
      case UNLISTED_WORDS, SPANISH, CHINESE -> ScenarioScripts.addTextWarnings(plan);
      case UNWARNED -> plan.addBurst(plan.drawCeilingGoal(0, 80, WarningKind.NONE, 0));
      case OVERLOAD -> ScenarioScripts.addOverload(plan);
      case REPEATED_BURSTS -> ScenarioScripts.addRepeatedBursts(plan);
      case REAL_SHAPES -> ScenarioScripts.addRealShapes(plan);
      case BOT_SPIKE -> ScenarioScripts.addBotSpike(plan);
    }
    return plan.build(Names.formatName(this), vocabulary);
  }

  private LargeNight createLargeNight(long seed) {
    return new LargeNight(seed, 1000, 200_000, 3_000_000, durationS);
  }
}
