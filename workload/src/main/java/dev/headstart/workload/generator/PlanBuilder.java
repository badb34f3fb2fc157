package dev.headstart.workload.generator;

import dev.headstart.core.message.MatchEventType;
import dev.headstart.report.GroundTruth;
import dev.headstart.workload.Names;
import dev.headstart.workload.trace.EventLine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;

/**
 * Collects a scenario's bursts, decoys and events, and keeps the ground truth consistent with them.
 */
final class PlanBuilder {
  static final double BASELINE = 40_000;
  static final double CEILING = 600_000;
  private static final int MAX_DENSE_MATCH_COUNT = 8;

  final SplittableRandom random;
  private final long seed;
  private final int durationS;
  private final double[] baselineRates;
  private final List<Episode> episodes = new ArrayList<>();
  private final List<EventLine> events = new ArrayList<>();
  private final List<GroundTruth.Burst> bursts = new ArrayList<>();
  private final List<GroundTruth.Decoy> decoys = new ArrayList<>();
  private final double baselineRate;
  private double maxRate = CEILING;

  PlanBuilder(long seed, int matchCount, int durationS) {
    this.seed = seed;
    this.durationS = durationS;
    random = new SplittableRandom(seed);
    baselineRate = BASELINE;
    double[] audiences = random.doubles(matchCount, 1, 2).toArray();
    double totalAudience = Arrays.stream(audiences).sum();
    baselineRates =
        Arrays.stream(audiences).map(audience -> BASELINE * audience / totalAudience).toArray();
  }

  /** Overlapping bursts are clipped to {@code maxRate} messages per second in all. */
  PlanBuilder(long seed, double[] baselineRates, double maxRate, int durationS) {
    this.seed = seed;
    this.durationS = durationS;
    this.baselineRates = baselineRates;
    this.maxRate = maxRate;
    random = new SplittableRandom(seed);
    baselineRate = Arrays.stream(baselineRates).sum();
  }

  /** Returns the messages per second of all matches outside bursts. */
  double getBaselineRate() {
    return baselineRate;
  }

  Incident drawIncident(int matchIndex, double peakS) {
    return new Incident(matchIndex, peakS, random);
  }

  /** Draws a goal whose burst rises linearly to the ceiling in 20 s. */
  Incident drawCeilingGoal(int matchIndex, double peakS, WarningKind warning, double leadS) {
    return drawIncident(matchIndex, peakS)
        .setGoalWarning(warning, leadS)
        .setRamp(CEILING, 20, RampShape.LINEAR);
  }

  void addBurst(Incident incident) {
    addWarning(incident);
    episodes.add(incident.createBurstEpisode(baselineRate));
    maxRate = Math.max(maxRate, incident.peakRate);
    bursts.add(
        new GroundTruth.Burst(
            TracePlan.formatMatchId(incident.matchIndex),
            incident.warning.name().toLowerCase(Locale.ROOT),
            toMillis(incident.getWarningS()),
            toMillis(incident.getOnsetS()),
            toMillis(incident.peakS),
            Math.rint(incident.peakRate),
            incident.hotKeyShare));
  }

  private void addWarning(Incident incident) {
    if (incident.warning.hasText()) {
      episodes.add(incident.createWarningEpisode(baselineRates[incident.matchIndex]));
    }
    if (incident.warning.hasEvent()) {
      addEvent(
          incident.matchIndex,
          incident.getWarningS(),
          incident.eventType != null
              ? incident.eventType
              : MatchEventType.valueOf(incident.topic.name()),
          TracePlan.formatPlayerId(incident.playerIndex));
    }
  }

  /** Adds decoy number {@code index} of a series in which every third one is a lookalike. */
  void addSeriesDecoy(int index, int matchIndex, double startS) {
    DecoyKind[] kinds = DecoyKind.values();
    addDecoy(
        index % 3 == 0 ? DecoyKind.LOOKALIKE : kinds[random.nextInt(1, kinds.length)],
        matchIndex,
        startS);
  }

  void addDecoy(DecoyKind kind, int matchIndex, double startS) {
    decoys.add(
        new GroundTruth.Decoy(
            TracePlan.formatMatchId(matchIndex),
            kind.name().toLowerCase(Locale.ROOT),
            toMillis(startS)));
    switch (kind) {
      case LOOKALIKE -> addLookalike(matchIndex, startS);
      case NEAR_MISS ->
          addTextDecoy(
              Topic.NEAR_MISS,
              matchIndex,
              startS,
              random.nextDouble(1, 4),
              random.nextDouble(0.1, 0.3),
              random.nextDouble(0.12));
      case SENTIMENT_DRIFT ->
          addTextDecoy(
              random.nextBoolean() ? Topic.GOOD_MOOD : Topic.BAD_MOOD,
              matchIndex,
              startS,
              random.nextDouble(5, 20),
              random.nextDouble(0.04, 0.12),
              0);
      case OFF_TOPIC ->
          addTextDecoy(
              Topic.OFF_TOPIC,
              matchIndex,
              startS,
              random.nextDouble(10, 30),
              random.nextDouble(0.03, 0.1),
              0);
      case SPAM ->
          addTextDecoy(
              Topic.SPAM,
              matchIndex,
              startS,
              5,
              random.nextDouble(0.1, 0.3),
              random.nextDouble(0.1));
      case VAR_REVIEW -> addEvent(matchIndex, startS, MatchEventType.VAR_REVIEW, "");
    }
  }

  private void addLookalike(int matchIndex, double startS) {
    double leadS = random.nextDouble(30, 90);
    Incident incident = drawIncident(matchIndex, startS + leadS);
    incident.leadS = leadS;
    addWarning(incident);
    if (incident.warning.hasEvent() && incident.topic == Topic.GOAL && random.nextBoolean()) {
      addEvent(matchIndex, startS + random.nextDouble(30, 70), MatchEventType.GOAL_DISALLOWED, "");
    }
  }

  private void addTextDecoy(
      Topic topic,
      int matchIndex,
      double startS,
      double plateauS,
      double share,
      double rateIncrease) {
    Envelope envelope =
        new Envelope(startS, random.nextDouble(0.5, 2), RampShape.LINEAR, plateauS, 1.5);
    episodes.add(
        new Episode(
            matchIndex,
            topic,
            envelope,
            share,
            rateIncrease * baselineRates[matchIndex],
            random.nextInt(MatchTexts.PLAYER_COUNT),
            0.3));
  }

  void addEvent(int matchIndex, double timeS, MatchEventType type, String player) {
    if (timeS < durationS) {
      events.add(new EventLine(toMillis(timeS), TracePlan.formatMatchId(matchIndex), player, type));
    }
  }

  TracePlan build(String scenario, Vocabulary vocabulary) {
    events.sort(Comparator.comparingLong(EventLine::timeMs));
    bursts.sort(Comparator.comparingLong(GroundTruth.Burst::onsetMs));
    decoys.sort(Comparator.comparingLong(GroundTruth.Decoy::timeMs));
    GroundTruth truth =
        new GroundTruth(
            GroundTruth.VERSION,
            scenario,
            seed,
            Names.formatName(vocabulary),
            List.copyOf(bursts),
            List.copyOf(decoys));
    TrafficModel model =
        new TrafficModel(
            durationS,
            Arrays.stream(baselineRates).boxed().toList(),
            maxRate,
            List.copyOf(episodes),
            vocabulary);
    return new TracePlan(
        durationS,
        events,
        truth,
        () ->
            baselineRates.length > MAX_DENSE_MATCH_COUNT
                ? new ManyMatchLines(model, events, seed)
                : new TraceGenerator(model, events, seed));
  }

  private static long toMillis(double seconds) {
    return Math.round(seconds * 1000);
  }
}
