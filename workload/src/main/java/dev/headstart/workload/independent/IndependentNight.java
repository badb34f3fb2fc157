package dev.headstart.workload.independent;

import dev.headstart.core.message.MatchEventType;
import dev.headstart.report.GroundTruth;
import dev.headstart.workload.trace.EventLine;
import dev.headstart.workload.trace.LineSource;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.TraceLine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * A seeded two-hour night of three matches, written from the product requirements alone. It shares
 * no code, vocabulary or burst shape with the other generator or with the detectors.
 *
 * <p>It is a held-out test set: do not tune on it, and do not change its output. Not thread-safe.
 */
public final class IndependentNight implements LineSource {
  public static final String NAME = "independent-night";
  public static final int DURATION_S = 7200;

  private static final List<String> MATCHES = List.of("harbour-mill", "north-vale", "city-rovers");
  private static final double BASELINE_RATE = 40_000;
  private static final double CEILING_RATE = 600_000;
  private static final int LINE_INTERVAL_MS = 20;
  private static final int HALF_S = 2820;
  private static final int BREAK_S = 900;
  private static final int PLAYER_COUNT = 22;

  /** Additional load: a smoothstep rise, a plateau, then a power-law decay. */
  private record LoadPulse(
      int matchIndex,
      double onsetS,
      double riseS,
      double plateauS,
      double decayS,
      double peakRate,
      TextCategory category,
      double hotKeyShare) {
    double computeRate(double timeS) {
      double rise = Math.min(1, Math.max(0, (timeS - onsetS) / riseS));
      double decay = 1 + Math.max(0, timeS - onsetS - riseS - plateauS) / decayS;
      return peakRate * rise * rise * (3 - 2 * rise) / (decay * decay * decay);
    }
  }

  /** A change of wording whose share of the messages grows from a third of its peak to its peak. */
  private record TextShift(
      int matchIndex, double startS, double endS, double peakShare, TextCategory category) {
    double computeShare(double timeS) {
      double progress = (timeS - startS) / (endS - startS);
      return progress < 0 || progress >= 1 ? 0 : peakShare * (1 + 2 * progress) / 3;
    }
  }

  private final long seed;
  private final SplittableRandom random;
  private final double[] audienceShares;
  private final double[] logNoise = new double[MATCHES.size()];
  private final List<LoadPulse> pulses = new ArrayList<>();
  private final List<TextShift> shifts = new ArrayList<>();
  private final List<EventLine> events = new ArrayList<>();
  private final List<GroundTruth.Burst> bursts = new ArrayList<>();
  private final List<GroundTruth.Decoy> decoys = new ArrayList<>();
  private final ArrayDeque<TraceLine> pendingLines = new ArrayDeque<>();
  private long timeMs;

  public IndependentNight(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
    double[] audiences = random.doubles(MATCHES.size(), 1, 2.5).toArray();
    double audienceSum = Arrays.stream(audiences).sum();
    audienceShares = Arrays.stream(audiences).map(audience -> audience / audienceSum).toArray();
    for (int matchIndex = 0; matchIndex < MATCHES.size(); matchIndex++) {
      scheduleMatch(matchIndex);
    }
    events.sort(Comparator.comparingLong(EventLine::timeMs));
  }

  /** Returns the events that {@link #readLine} has not returned yet. */
  public List<EventLine> listPendingEvents() {
    return List.copyOf(events);
  }

  /** Returns the bursts and decoys, each in time order. */
  public GroundTruth getGroundTruth() {
    return new GroundTruth(
        GroundTruth.VERSION,
        NAME,
        seed,
        "independent",
        bursts.stream()
            .map(this::withTotalPeakRate)
            .sorted(Comparator.comparingLong(GroundTruth.Burst::onsetMs))
            .toList(),
        decoys.stream().sorted(Comparator.comparingLong(GroundTruth.Decoy::timeMs)).toList());
  }

  private GroundTruth.Burst withTotalPeakRate(GroundTruth.Burst burst) {
    double totalRate = BASELINE_RATE;
    for (LoadPulse pulse : pulses) {
      totalRate += pulse.computeRate(burst.peakMs() / 1000.0);
    }
    return new GroundTruth.Burst(
        burst.match(),
        burst.warning(),
        burst.warningMs(),
        burst.onsetMs(),
        burst.peakMs(),
        Math.min(CEILING_RATE, totalRate),
        burst.hotKeyShare());
  }

  private void scheduleMatch(int matchIndex) {
    double kickoffS = random.nextDouble(180, 540);
    addEvent(matchIndex, kickoffS, MatchEventType.KICKOFF);
    addEvent(matchIndex, kickoffS + HALF_S, MatchEventType.HALF_TIME);
    addEvent(matchIndex, kickoffS + HALF_S + BREAK_S, MatchEventType.SECOND_HALF);
    addEvent(matchIndex, kickoffS + 2 * HALF_S + BREAK_S, MatchEventType.FULL_TIME);
    for (double startS : new double[] {kickoffS, kickoffS + HALF_S + BREAK_S}) {
      // About 15 incidents per match, at least 120 s apart; one in five is a burst.
      double onsetS = startS + 80 + 250 * random.nextExponential();
      for (; onsetS < startS + HALF_S; onsetS += 120 + 250 * random.nextExponential()) {
        if (random.nextDouble() < 0.2) {
          scheduleBurst(matchIndex, onsetS);
        } else {
          scheduleDecoy(matchIndex, onsetS);
        }
      }
    }
  }

  private void scheduleBurst(int matchIndex, double onsetS) {
    boolean isGoal = random.nextDouble() < 0.88;
    double riseS = random.nextDouble(12, 20);
    double warningS = onsetS + riseS - random.nextDouble(30, 90);
    double hotKeyShare = random.nextDouble(0.1, 0.4);
    double size = Math.min(1, random.nextDouble(0.3, 1.1) * 3 * audienceShares[matchIndex]);
    pulses.add(
        new LoadPulse(
            matchIndex,
            onsetS,
            riseS,
            random.nextDouble(5, 25),
            random.nextDouble(60, 150),
            size * (CEILING_RATE - BASELINE_RATE),
            isGoal ? TextCategory.GOAL_REACTION : TextCategory.CARD_REACTION,
            hotKeyShare));
    String warning =
        List.of("text", "event", "text_and_event", "text_and_event").get(random.nextInt(4));
    if (!warning.equals("event")) {
      addShift(matchIndex, warningS, onsetS, isGoal ? TextCategory.ATTACK : TextCategory.FOUL);
      addShift(matchIndex, warningS, onsetS, sampleSentiment());
    }
    addEvent(
        matchIndex,
        warning.equals("text") ? onsetS : warningS,
        isGoal ? MatchEventType.GOAL : MatchEventType.RED_CARD);
    bursts.add(
        new GroundTruth.Burst(
            MATCHES.get(matchIndex),
            warning,
            toMillis(warningS),
            toMillis(onsetS),
            toMillis(onsetS + riseS),
            0,
            hotKeyShare));
  }

  private void scheduleDecoy(int matchIndex, double endS) {
    double startS = endS - random.nextDouble(8, 50);
    String kind =
        List.of("sentiment", "sentiment", "keywords", "near_miss", "review").get(random.nextInt(5));
    switch (kind) {
      case "sentiment" -> addShift(matchIndex, startS, endS, sampleSentiment());
      case "keywords" -> addShift(matchIndex, startS, endS, TextCategory.ATTACK);
      case "near_miss" -> {
        addShift(matchIndex, startS, endS, TextCategory.ATTACK);
        addShift(matchIndex, startS, endS, sampleSentiment());
        double peakRate = BASELINE_RATE * audienceShares[matchIndex] * random.nextDouble(0.2, 0.8);
        pulses.add(new LoadPulse(matchIndex, endS, 8, 2, 30, peakRate, TextCategory.NEGATIVE, 0));
      }
      default -> {
        addShift(matchIndex, startS, endS, TextCategory.FOUL);
        addEvent(matchIndex, startS, MatchEventType.VAR_REVIEW);
      }
    }
    decoys.add(new GroundTruth.Decoy(MATCHES.get(matchIndex), kind, toMillis(startS)));
  }

  private TextCategory sampleSentiment() {
    return random.nextBoolean() ? TextCategory.POSITIVE : TextCategory.NEGATIVE;
  }

  private void addShift(int matchIndex, double startS, double endS, TextCategory category) {
    shifts.add(new TextShift(matchIndex, startS, endS, random.nextDouble(0.15, 0.4), category));
  }

  private void addEvent(int matchIndex, double timeS, MatchEventType type) {
    events.add(new EventLine(toMillis(timeS), MATCHES.get(matchIndex), "", type));
  }

  private static long toMillis(double timeS) {
    return Math.round(timeS * 1000);
  }

  @Override
  public @Nullable TraceLine readLine() {
    if (pendingLines.isEmpty() && timeMs < DURATION_S * 1000L) {
      generateInterval();
      timeMs += LINE_INTERVAL_MS;
    }
    return pendingLines.poll();
  }

  private void generateInterval() {
    while (!events.isEmpty() && events.get(0).timeMs() <= timeMs) {
      pendingLines.add(events.remove(0));
    }
    double[] rates = new double[MATCHES.size()];
    for (int matchIndex = 0; matchIndex < rates.length; matchIndex++) {
      if (timeMs % 1000 == 0) {
        // AR(1) with a standard deviation of 7% and a time constant of 50 s.
        logNoise[matchIndex] = 0.98 * logNoise[matchIndex] + 0.014 * random.nextGaussian();
      }
      rates[matchIndex] =
          BASELINE_RATE * audienceShares[matchIndex] * StrictMath.exp(logNoise[matchIndex]);
    }
    for (LoadPulse pulse : pulses) {
      rates[pulse.matchIndex] += pulse.computeRate(timeMs / 1000.0);
    }
    double ceilingFactor = Math.min(1, CEILING_RATE / Arrays.stream(rates).sum());
    for (int matchIndex = 0; matchIndex < rates.length; matchIndex++) {
      double weight = rates[matchIndex] * ceilingFactor * LINE_INTERVAL_MS / 1000;
      pendingLines.add(sampleMessage(matchIndex, rates[matchIndex], weight));
    }
  }

  private MessageLine sampleMessage(int matchIndex, double matchRate, double weight) {
    TextCategory category = sampleBackgroundCategory();
    int playerNumber = (int) (PLAYER_COUNT * random.nextDouble() * random.nextDouble());
    double remainingRate = random.nextDouble(matchRate);
    for (LoadPulse pulse : pulses) {
      remainingRate -= pulse.matchIndex == matchIndex ? pulse.computeRate(timeMs / 1000.0) : 0;
      if (remainingRate < 0) {
        category = pulse.category;
        if (random.nextDouble() < pulse.hotKeyShare) {
          playerNumber = (int) pulse.onsetS % PLAYER_COUNT;
        }
        break;
      }
    }
    for (TextShift shift : shifts) {
      double share = shift.matchIndex == matchIndex ? shift.computeShare(timeMs / 1000.0) : 0;
      if (share > 0 && random.nextDouble() < share) {
        category = shift.category;
      }
    }
    return new MessageLine(
        timeMs,
        MATCHES.get(matchIndex),
        "shirt-" + (playerNumber + 1),
        category.sampleText(random),
        weight);
  }

  private TextCategory sampleBackgroundCategory() {
    double quantile = random.nextDouble();
    if (quantile < 0.04) {
      return quantile < 0.03 ? TextCategory.ATTACK : TextCategory.FOUL;
    }
    return quantile < 0.3 ? sampleSentiment() : TextCategory.NEUTRAL;
  }
}
