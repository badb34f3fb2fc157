package dev.headstart.workload.generator;

import dev.headstart.core.message.MatchEventType;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * A goal, red card or penalty: its warning and its burst. Every property starts as a random draw
 * from the reference ranges, and a scenario overrides those that it is about.
 */
final class Incident {
  final int matchIndex;
  final double peakS;
  final int playerIndex;
  final double warningShare;
  final double warningRampS;
  final double warningRateIncrease;
  final double transientWarningS;

  /** Whether the text warning lasts until the onset; otherwise it may fade well before it. */
  final boolean warningSustained;

  Topic topic;

  /** If null, the event has the name of the topic. */
  @Nullable MatchEventType eventType;

  WarningKind warning;
  double leadS;
  double peakRate;
  double rampS;
  RampShape shape;
  double plateauS;
  double halfLifeS;
  double hotKeyShare;

  Incident(int matchIndex, double peakS, SplittableRandom random) {
    this.matchIndex = matchIndex;
    this.peakS = peakS;
    playerIndex = random.nextInt(MatchTexts.PLAYER_COUNT);
    warningShare = random.nextDouble(0.12, 0.4);
    warningRampS = random.nextDouble(1, 4);
    warningRateIncrease = random.nextBoolean() ? 0 : random.nextDouble(0.1);
    transientWarningS = random.nextDouble(8, 20);
    warningSustained = random.nextBoolean();
    double topicDraw = random.nextDouble();
    topic = topicDraw < 0.7 ? Topic.GOAL : topicDraw < 0.88 ? Topic.RED_CARD : Topic.PENALTY;
    warning =
        List.of(WarningKind.TEXT, WarningKind.EVENT, WarningKind.TEXT_AND_EVENT)
            .get(random.nextInt(3));
    leadS = random.nextDouble(30, 90);
    peakRate = random.nextDouble(150_000, PlanBuilder.CEILING);
    rampS = random.nextDouble(10, 20);
    List<RampShape> shapes = List.of(RampShape.values());
    shape = shapes.get(random.nextInt(shapes.size()));
    plateauS = random.nextDouble(1, 3);
    halfLifeS = random.nextDouble(15, 30);
    hotKeyShare = random.nextDouble(0.25, 0.8);
  }

  /** Makes this a goal that is announced {@code leadS} before the peak. */
  Incident setGoalWarning(WarningKind warning, double leadS) {
    this.topic = Topic.GOAL;
    this.warning = warning;
    this.leadS = leadS;
    return this;
  }

  /** Sets the rise; {@code peakRate} includes the baseline of all matches. */
  Incident setRamp(double peakRate, double rampS, RampShape shape) {
    this.peakRate = peakRate;
    this.rampS = rampS;
    this.shape = shape;
    return this;
  }

  Incident setDecay(double plateauS, double halfLifeS) {
    this.plateauS = plateauS;
    this.halfLifeS = halfLifeS;
    return this;
  }

  Incident setHotKeyShare(double hotKeyShare) {
    this.hotKeyShare = hotKeyShare;
    return this;
  }

  double getWarningS() {
    return warning == WarningKind.NONE ? getOnsetS() : peakS - leadS;
  }

  double getOnsetS() {
    return peakS - rampS;
  }

  Episode createWarningEpisode(double matchRate) {
    double durationS =
        warningSustained ? Math.max(leadS - rampS, transientWarningS) : transientWarningS;
    Envelope envelope =
        new Envelope(getWarningS(), warningRampS, RampShape.LINEAR, durationS - warningRampS, 4);
    return new Episode(
        matchIndex,
        topic,
        envelope,
        warningShare,
        warningRateIncrease * matchRate,
        playerIndex,
        hotKeyShare);
  }

  Episode createBurstEpisode(double baselineRate) {
    Envelope envelope = new Envelope(getOnsetS(), rampS, shape, plateauS, halfLifeS);
    return new Episode(
        matchIndex, topic, envelope, 0, peakRate - baselineRate, playerIndex, hotKeyShare);
  }
}
