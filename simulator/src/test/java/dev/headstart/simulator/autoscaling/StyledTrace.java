package dev.headstart.simulator.autoscaling;

import dev.headstart.core.message.MatchEventType;
import dev.headstart.report.GroundTruth;
import dev.headstart.workload.trace.EventLine;
import dev.headstart.workload.trace.LineSource;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.TraceLine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;

/**
 * A second trace generator that shares no code or words with the product's. Each trace has a random
 * {@link TraceStyle}, and the reference night's ranges and density of bursts and decoys.
 */
final class StyledTrace implements LineSource {
  private static final int MATCH_COUNT = 3;
  private static final int SLOT_S = 160;
  private static final double BASELINE = 40_000;
  private static final double CEILING = 600_000;
  private static final int CHATTER_TOPIC = 0;
  private static final List<DoubleUnaryOperator> RAMP_SHAPES =
      List.of(
          x -> x,
          x -> x * x,
          Math::sqrt,
          x -> x * (2 - x),
          x -> x * x * (3 - 2 * x),
          x -> (StrictMath.pow(15, x) - 1) / 14);

  /** The functions map seconds since {@code startS} to a share of texts and to an added rate. */
  private record Disturbance(
      int matchIndex,
      double startS,
      int topic,
      DoubleUnaryOperator textShare,
      DoubleUnaryOperator addedRate) {}

  private final long seed;
  private final Random random;
  private final TraceStyle style;
  private final int durationS;
  private final List<Disturbance> disturbances = new ArrayList<>();
  private final Deque<EventLine> events = new ArrayDeque<>();
  private final List<GroundTruth.Burst> bursts = new ArrayList<>();
  private final List<GroundTruth.Decoy> decoys = new ArrayList<>();
  private final double[] nextTimesS = new double[MATCH_COUNT];
  private final double[] noiseFactors;

  StyledTrace(long seed, int burstCount) {
    this.seed = seed;
    random = new Random(new SplittableRandom(seed).nextLong());
    style = TraceStyle.drawStyle(random);
    durationS = 60 + 4 * burstCount * SLOT_S;
    noiseFactors = new double[MATCH_COUNT * durationS];
    Arrays.setAll(noiseFactors, unused -> 1 + style.rateNoise() * random.nextGaussian());
    for (int slot = 0; slot < 4 * burstCount; slot++) {
      int matchIndex = random.nextInt(MATCH_COUNT);
      double startS = 40 + slot * SLOT_S + random.nextDouble(40);
      switch (slot % 4) {
        case 0 -> addIncident(matchIndex, startS, true);
        case 1 ->
            addDecoy(
                "brief",
                matchIndex,
                startS,
                style.warningShare() * random.nextDouble(0.5, 1),
                random.nextDouble(2, 5));
        case 2 -> addIncident(matchIndex, startS, false);
        default ->
            addDecoy(
                "weak",
                matchIndex,
                startS,
                style.warningShare() * random.nextDouble(0.15, 0.4),
                random.nextDouble(5, 20));
      }
    }
  }

  TraceStyle getStyle() {
    return style;
  }

  GroundTruth getTruth() {
    return new GroundTruth(GroundTruth.VERSION, "styled", seed, "synthetic", bursts, decoys);
  }

  @Override
  public TraceLine readLine() {
    int matchIndex = 0;
    for (int index = 1; index < MATCH_COUNT; index++) {
      matchIndex = nextTimesS[index] < nextTimesS[matchIndex] ? index : matchIndex;
    }
    double timeS = nextTimesS[matchIndex];
    if (!events.isEmpty() && events.getFirst().timeMs() <= toMillis(timeS)) {
      return events.removeFirst();
    }
    return toMillis(timeS) < durationS * 1000L ? drawMessage(matchIndex, timeS) : null;
  }

  private MessageLine drawMessage(int matchIndex, double timeS) {
    double rate = BASELINE / MATCH_COUNT;
    int topic =
        random.nextDouble() < style.backgroundShare() ? 1 + random.nextInt(2) : CHATTER_TOPIC;
    for (Disturbance disturbance : disturbances) {
      double ageS = timeS - disturbance.startS();
      if (disturbance.matchIndex() == matchIndex && ageS >= 0 && ageS < 3 * SLOT_S) {
        double textShare = disturbance.textShare().applyAsDouble(ageS);
        double addedRate = disturbance.addedRate().applyAsDouble(ageS);
        rate +=
            addedRate
                + BASELINE
                    / MATCH_COUNT
                    * style.warningRateIncrease()
                    * textShare
                    / style.warningShare();
        topic =
            random.nextDouble() < Math.max(textShare, 0.8 * addedRate / rate)
                ? disturbance.topic()
                : topic;
      }
    }
    rate =
        Math.min(
            rate * noiseFactors[MATCH_COUNT * (int) timeS + matchIndex],
            CEILING - BASELINE * 2 / MATCH_COUNT);
    boolean poisson = style.lineWeight() > 0;
    double weight = poisson ? style.lineWeight() : Math.rint(rate / style.linesPerSecond());
    nextTimesS[matchIndex] +=
        weight / rate * (poisson ? -StrictMath.log(1 - random.nextDouble()) : 1);
    return new MessageLine(toMillis(timeS), "m" + matchIndex, "", drawText(topic), weight);
  }

  private String drawText(int topic) {
    SplittableRandom words =
        new SplittableRandom(
            style.phraseCount() == 0
                ? random.nextLong()
                : seed * 1000 + topic * 100L + random.nextInt(style.phraseCount()));
    StringBuilder text = new StringBuilder();
    for (int remaining = words.nextInt(3, 9); remaining > 0; remaining--) {
      boolean topical = topic != CHATTER_TOPIC && remaining <= 2;
      int rank =
          topical
              ? words.nextInt(style.topicWordCount())
              : (int) StrictMath.pow(3000, words.nextDouble());
      text.append(topical ? topic : CHATTER_TOPIC).append('w').append(rank).append(' ');
    }
    return text.toString();
  }

  private void addIncident(int matchIndex, double startS, boolean real) {
    String match = "m" + matchIndex;
    boolean extreme = real && bursts.size() < 2;
    double leadS = extreme ? 30 : random.nextDouble(30, 90);
    double rampS =
        extreme ? 10 + 10 * Math.floorMod(seed + bursts.size(), 2) : random.nextDouble(10, 20);
    double peakRate = !real ? BASELINE : extreme ? CEILING : random.nextDouble(150_000, CEILING);
    double halfLifeS = random.nextDouble(15, 30);
    DoubleUnaryOperator shape = TraceStyle.drawElement(random, RAMP_SHAPES);
    String warning =
        TraceStyle.drawElement(random, List.of("text", "text", "event", "text_and_event"));
    double share =
        warning.contains("text") ? style.warningShare() * random.nextDouble(0.8, 1.2) : 0;
    double onsetAgeS = leadS - rampS;
    disturbances.add(
        new Disturbance(
            matchIndex,
            startS,
            1 + random.nextInt(2),
            ageS -> share * style.warningShape().computeHeight(ageS, onsetAgeS),
            ageS ->
                (peakRate - BASELINE)
                    * (ageS > leadS
                        ? StrictMath.pow(0.5, (ageS - leadS) / halfLifeS)
                        : shape.applyAsDouble(Math.max(0, ageS - onsetAgeS) / rampS))));
    if (warning.contains("event")) {
      events.add(new EventLine(toMillis(startS), match, "p1", MatchEventType.GOAL));
    }
    if (real) {
      bursts.add(
          new GroundTruth.Burst(
              match,
              warning,
              toMillis(startS),
              toMillis(startS + onsetAgeS),
              toMillis(startS + leadS),
              peakRate,
              0));
    } else {
      decoys.add(new GroundTruth.Decoy(match, "lookalike", toMillis(startS)));
    }
  }

  private void addDecoy(String kind, int matchIndex, double startS, double share, double lengthS) {
    disturbances.add(
        new Disturbance(
            matchIndex,
            startS,
            1 + random.nextInt(3),
            ageS -> ageS < lengthS ? share : 0,
            ageS -> 0));
    decoys.add(new GroundTruth.Decoy("m" + matchIndex, kind, toMillis(startS)));
  }

  private static long toMillis(double seconds) {
    return Math.round(seconds * 1000);
  }
}
