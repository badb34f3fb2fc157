package dev.headstart.workload.heldout;

import dev.headstart.core.message.MatchEventType;
import dev.headstart.workload.trace.EventLine;
import dev.headstart.workload.trace.GroundTruth;
import dev.headstart.workload.trace.LineSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Draws the bursts, warnings and decoys of a night for final figures. It was written from the
 * requirements, without sight of the detectors: do not read this package when tuning them.
 */
public final class HeldOutNight {
  public static final int DURATION_S = 125 * 60;

  static final int MATCH_COUNT = 3;
  static final int PLAYER_COUNT = 22;
  static final double BASELINE_RATE = 40_000;
  static final double CEILING_RATE = 600_000;

  private static final int MIN_LEAD_S = 30;
  private static final int HALF_S = 47 * 60;
  private static final int SECOND_HALF_OFFSET_S = 62 * 60;
  private static final int MIN_PEAK_DISTANCE_S = 150;
  private static final int DECOYS_PER_BURST = 3;

  private record Warning(Surge surge, String kind, int leadS) {}

  private final long seed;
  private final SplittableRandom random;
  private final List<Surge> surges = new ArrayList<>();
  private final List<Trend> trends = new ArrayList<>();
  private final List<EventLine> events = new ArrayList<>();
  private final List<Warning> warnings = new ArrayList<>();
  private final List<GroundTruth.Decoy> decoys = new ArrayList<>();

  public HeldOutNight(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
    for (int matchIndex = 0; matchIndex < MATCH_COUNT; matchIndex++) {
      int kickoffS = getKickoffS(matchIndex);
      addEvent(matchIndex, kickoffS, MatchEventType.KICKOFF);
      addEvent(matchIndex, kickoffS + HALF_S, MatchEventType.HALF_TIME);
      addEvent(matchIndex, kickoffS + SECOND_HALF_OFFSET_S, MatchEventType.SECOND_HALF);
      addEvent(matchIndex, kickoffS + SECOND_HALF_OFFSET_S + HALF_S, MatchEventType.FULL_TIME);
    }
    int burstCount = random.nextInt(10, 15);
    for (int index = 0; index < burstCount; index++) {
      addBurst(index, index == burstCount - 1);
    }
    for (int index = 0; index < DECOYS_PER_BURST * burstCount; index++) {
      addDecoy(index % DECOYS_PER_BURST == 0);
    }
    events.sort(Comparator.comparingLong(EventLine::timeMs));
    decoys.sort(Comparator.comparingLong(GroundTruth.Decoy::timeMs));
  }

  public List<EventLine> getEvents() {
    return List.copyOf(events);
  }

  public GroundTruth getGroundTruth() {
    List<GroundTruth.Burst> sorted =
        warnings.stream()
            .map(this::describeBurst)
            .sorted(Comparator.comparingLong(GroundTruth.Burst::peakMs))
            .toList();
    return new GroundTruth(
        GroundTruth.VERSION, "held-out-night", seed, "background", sorted, List.copyOf(decoys));
  }

  public LineSource openLines(BackgroundTexts background) {
    return new HeldOutLines(surges, trends, events, background, new SplittableRandom(~seed));
  }

  static String formatMatch(int matchIndex) {
    return "m" + (matchIndex + 1);
  }

  static String formatPlayer(int playerIndex) {
    return "p" + (playerIndex + 1);
  }

  /**
   * Bursts 0 and 1 reach the ceiling with the minimum lead. An overlapping burst peaks in the decay
   * of burst 2, in another match.
   */
  private void addBurst(int index, boolean isOverlapping) {
    int matchIndex;
    int peakS;
    do {
      matchIndex = random.nextInt(MATCH_COUNT);
      peakS =
          isOverlapping
              ? (int) surges.get(2).peakS() + random.nextInt(15, 60)
              : drawTimeInPlayS(matchIndex);
    } while (isOverlapping
        ? matchIndex == surges.get(2).matchIndex()
        : isNearPeak(peakS, MIN_PEAK_DISTANCE_S));
    boolean isHardest = index < 2;
    int rampS = isHardest ? 10 + 10 * index : random.nextInt(10, 21);
    int leadS = isHardest ? MIN_LEAD_S : drawLeadS();
    double peakRate = isHardest ? CEILING_RATE : random.nextDouble(150_000, CEILING_RATE);
    double addedRate = Math.max(peakRate - computeRate(peakS), 100_000);
    Surge surge =
        new Surge(
            matchIndex,
            random.nextInt(PLAYER_COUNT),
            peakS,
            rampS,
            Math.exp(random.nextDouble(-0.4, 0.7)),
            random.nextDouble(15, 30),
            addedRate,
            random.nextDouble(0.25, 0.8));
    surges.add(surge);
    String kind = addWarning(matchIndex, surge.playerIndex(), peakS, leadS, rampS);
    warnings.add(new Warning(surge, kind, leadS));
  }

  private GroundTruth.Burst describeBurst(Warning warning) {
    Surge surge = warning.surge();
    return new GroundTruth.Burst(
        formatMatch(surge.matchIndex()),
        warning.kind(),
        Math.round((surge.peakS() - warning.leadS()) * 1000),
        Math.round((surge.peakS() - surge.rampS()) * 1000),
        Math.round(surge.peakS() * 1000),
        Math.min(CEILING_RATE, computeRate(surge.peakS())),
        surge.hotKeyShare());
  }

  private double computeRate(double timeS) {
    return BASELINE_RATE + surges.stream().mapToDouble(surge -> surge.computeRate(timeS)).sum();
  }

  /** Adds the signals that precede a peak at {@code peakS}, and returns their kind. */
  private String addWarning(int matchIndex, int playerIndex, int peakS, int leadS, int rampS) {
    String kind = drawElement(List.of("text", "text", "event", "text_and_event"));
    int startS = peakS - leadS;
    if (!kind.equals("event")) {
      // A gradual warning is complete by the minimum lead, so that it can be noticed in time.
      double riseS = random.nextBoolean() ? Math.max(2, leadS - MIN_LEAD_S) : 2;
      trends.add(
          new Trend(
              matchIndex,
              playerIndex,
              drawElement(Theme.WARNINGS),
              startS,
              riseS,
              peakS - rampS,
              random.nextDouble(0.1, 0.35)));
    }
    if (!kind.equals("text")) {
      int eventS = kind.equals("event") ? startS : random.nextInt(startS, peakS - MIN_LEAD_S + 1);
      MatchEventType type = random.nextInt(4) == 0 ? MatchEventType.RED_CARD : MatchEventType.GOAL;
      events.add(
          new EventLine(eventS * 1000L, formatMatch(matchIndex), formatPlayer(playerIndex), type));
    }
    return kind;
  }

  private void addDecoy(boolean isLookalike) {
    int matchIndex = random.nextInt(MATCH_COUNT);
    int playerIndex = random.nextInt(PLAYER_COUNT);
    int startS;
    do {
      startS = drawTimeInPlayS(matchIndex);
      // A decoy just before a burst would act as its warning.
    } while (isNearPeak(startS + 70, 110));
    String kind =
        isLookalike ? "lookalike" : drawElement(List.of("spam", "off_topic", "wobble", "review"));
    switch (kind) {
      case "lookalike" -> {
        int leadS = drawLeadS();
        addWarning(matchIndex, playerIndex, startS + leadS, leadS, random.nextInt(10, 21));
      }
      case "spam" -> addDecoyTrend(matchIndex, Theme.GIVEAWAY, startS, 0.2);
      case "off_topic" -> addDecoyTrend(matchIndex, Theme.OFF_TOPIC, startS, 0.12);
      case "wobble" ->
          addDecoyTrend(matchIndex, drawElement(List.of(Theme.HOPE, Theme.DREAD)), startS, 0.05);
      default -> addEvent(matchIndex, startS, MatchEventType.VAR_REVIEW);
    }
    decoys.add(new GroundTruth.Decoy(formatMatch(matchIndex), kind, startS * 1000L));
  }

  private void addDecoyTrend(int matchIndex, Theme theme, int startS, double maxShare) {
    double riseS = random.nextDouble(1, 20);
    trends.add(
        new Trend(
            matchIndex,
            random.nextInt(PLAYER_COUNT),
            theme,
            startS,
            riseS,
            startS + riseS + random.nextDouble(5, 40),
            maxShare * random.nextDouble(0.4, 1)));
  }

  private void addEvent(int matchIndex, int timeS, MatchEventType type) {
    events.add(new EventLine(timeS * 1000L, formatMatch(matchIndex), "", type));
  }

  private boolean isNearPeak(int timeS, int distanceS) {
    return surges.stream().anyMatch(surge -> Math.abs(surge.peakS() - timeS) < distanceS);
  }

  private int drawLeadS() {
    return random.nextInt(MIN_LEAD_S, 91);
  }

  private int drawTimeInPlayS(int matchIndex) {
    return getKickoffS(matchIndex)
        + random.nextInt(2) * SECOND_HALF_OFFSET_S
        + random.nextInt(120, HALF_S - 90);
  }

  private static int getKickoffS(int matchIndex) {
    return 120 + 300 * matchIndex;
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
