package dev.headstart.workload.heldout;

import dev.headstart.core.message.MatchEventType;
import dev.headstart.report.GroundTruth;
import dev.headstart.workload.trace.EventLine;
import dev.headstart.workload.trace.LineSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;

/**
 * A seeded night for final figures only, written without knowledge of the detectors: three matches,
 * 10 to 12 warned bursts, and three decoys per burst. Immutable after construction.
 *
 * <p>A text warning has at least 5% of its match's messages from its start to the burst's onset.
 */
public final class HeldOutNight {
  public static final int DURATION_S = 125 * 60;
  static final double CEILING_RATE = 600_000;
  private static final double BASELINE_RATE = 40_000;
  private static final double MIN_PEAK_RATE = 150_000;
  private static final double MIN_WARNING_SHARE = 0.05;

  private enum Channel {
    TEXT,
    EVENT,
    TEXT_AND_EVENT
  }

  private enum MinorDecoy {
    NEAR_MISS,
    SENTIMENT_DRIFT,
    REPOST,
    REVIEW,
    SUBSTITUTION,
    PROMOTION
  }

  /** A warning and the burst that it announces, which a false warning omits. */
  private record Incident(
      MatchModel match,
      Channel channel,
      MatchEventType type,
      long warningMs,
      long onsetMs,
      long peakMs,
      int variant) {}

  private final long seed;
  private final long lineSeed;
  private final SplittableRandom random;
  private final List<MatchModel> matches = new ArrayList<>();
  private final List<Incident> burstIncidents = new ArrayList<>();
  private final List<EventLine> events = new ArrayList<>();
  private final List<GroundTruth.Burst> bursts = new ArrayList<>();
  private final List<GroundTruth.Decoy> decoys = new ArrayList<>();

  public HeldOutNight(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed).split();
    lineSeed = random.nextLong();
    addMatches();
    int burstCount = random.nextInt(10, 13);
    scheduleBursts(burstCount);
    List<Incident> ceilingIncidents = List.copyOf(burstIncidents.subList(0, 2));
    burstIncidents.forEach(this::addWarning);
    addDecoys(3 * burstCount);
    // A burst's amplitude depends on all signals and on the decay of earlier bursts.
    burstIncidents.sort(Comparator.comparingLong(Incident::peakMs));
    for (Incident incident : burstIncidents) {
      boolean reachesCeiling = ceilingIncidents.contains(incident);
      addBurst(
          incident, reachesCeiling ? CEILING_RATE : drawLogUniform(MIN_PEAK_RATE, CEILING_RATE));
    }
    events.sort(Comparator.comparingLong(EventLine::timeMs));
    decoys.sort(Comparator.comparingLong(GroundTruth.Decoy::timeMs));
  }

  public List<EventLine> getEvents() {
    return List.copyOf(events);
  }

  public GroundTruth getGroundTruth() {
    return new GroundTruth(
        GroundTruth.VERSION,
        "held-out-night",
        seed,
        "background",
        List.copyOf(bursts),
        List.copyOf(decoys));
  }

  /** Opens a stream of the night's lines. Streams with the same background are identical. */
  public LineSource openLines(BackgroundTexts background) {
    return new HeldOutLines(matches, events, background, lineSeed);
  }

  private void addMatches() {
    double[] audiences = {drawLogUniform(1, 3), drawLogUniform(1, 3), drawLogUniform(1, 3)};
    for (int index = 0; index < audiences.length; index++) {
      double rate = BASELINE_RATE * audiences[index] / (audiences[0] + audiences[1] + audiences[2]);
      long kickoffMs = random.nextLong(120_000, 660_000);
      long secondHalfMs = kickoffMs + MatchModel.SECOND_HALF_OFFSET_MS;
      String id = "m" + (index + 1);
      matches.add(new MatchModel(id, kickoffMs, rate, random));
      events.add(new EventLine(kickoffMs, id, "", MatchEventType.KICKOFF));
      events.add(new EventLine(kickoffMs + MatchModel.HALF_MS, id, "", MatchEventType.HALF_TIME));
      events.add(new EventLine(secondHalfMs, id, "", MatchEventType.SECOND_HALF));
      events.add(
          new EventLine(secondHalfMs + MatchModel.HALF_MS, id, "", MatchEventType.FULL_TIME));
    }
  }

  /** The first two bursts have the minimum lead. The last overlaps a burst of another match. */
  private void scheduleBursts(int burstCount) {
    int channelOffset = random.nextInt(5);
    while (burstIncidents.size() < burstCount) {
      int index = burstIncidents.size();
      Channel channel = selectChannel(channelOffset + index);
      Incident incident =
          index < 2 ? drawIncident(channel, 30_000, 10_000L * (index + 1)) : drawIncident(channel);
      long gapMs = Long.MAX_VALUE;
      for (Incident other : burstIncidents) {
        gapMs = Math.min(gapMs, Math.abs(other.peakMs - incident.peakMs));
      }
      if (isSchedulable(incident) && gapMs > 20_000 && (index < burstCount - 1 || gapMs < 60_000)) {
        burstIncidents.add(incident);
      }
    }
  }

  private static Channel selectChannel(int index) {
    return switch (index % 5) {
      case 0, 2 -> Channel.TEXT;
      case 1, 3 -> Channel.TEXT_AND_EVENT;
      default -> Channel.EVENT;
    };
  }

  private Incident drawIncident(Channel channel) {
    return drawIncident(channel, random.nextLong(30_000, 90_001), random.nextLong(10_000, 20_001));
  }

  private Incident drawIncident(Channel channel, long leadMs, long rampMs) {
    MatchModel match = matches.get(random.nextInt(matches.size()));
    long peakMs = random.nextLong(DURATION_S * 1000L);
    MatchEventType type =
        switch (random.nextInt(12)) {
          case 0, 1 -> MatchEventType.RED_CARD;
          case 2, 3 -> MatchEventType.SCORE_CHANGE;
          default -> MatchEventType.GOAL;
        };
    int variant = random.nextInt(1 << 20);
    return new Incident(match, channel, type, peakMs - leadMs, peakMs - rampMs, peakMs, variant);
  }

  /** Returns whether the incident is in play and at least 60 s from its match's bursts. */
  private boolean isSchedulable(Incident incident) {
    for (Incident other : burstIncidents) {
      if (other.match.equals(incident.match)
          && incident.warningMs < other.peakMs + 60_000
          && other.warningMs < incident.peakMs + 60_000) {
        return false;
      }
    }
    return incident.match.isInPlay(incident.warningMs) && incident.match.isInPlay(incident.peakMs);
  }

  private void addWarning(Incident incident) {
    if (incident.channel == Channel.EVENT) {
      addEvent(incident, incident.warningMs, incident.type);
      return;
    }
    if (incident.channel == Channel.TEXT_AND_EVENT) {
      addEvent(
          incident, random.nextLong(incident.warningMs, incident.peakMs - 29_999), incident.type);
    }
    PhraseSet play = random.nextInt(3) == 0 ? PhraseSet.SET_PIECE : PhraseSet.ATTACK;
    PhraseSet keywords = incident.type == MatchEventType.RED_CARD ? PhraseSet.FOUL : play;
    PhraseSet sentiment = drawSentiment();
    // A second sentiment, if it differs, represents the opposing supporters.
    List<PhraseSet> phraseSets =
        switch (random.nextInt(4)) {
          case 0 -> List.of(keywords);
          case 1 -> List.of(sentiment, sentiment, sentiment, sentiment, drawSentiment());
          case 2 -> List.of(keywords, sentiment);
          default -> List.of(keywords, keywords, keywords, sentiment, drawSentiment());
        };
    addSignal(
        incident, incident.onsetMs - incident.warningMs, drawLogUniform(0.12, 0.45), phraseSets);
  }

  private void addSignal(
      Incident incident, long durationMs, double maxShare, List<PhraseSet> phraseSets) {
    double minShare = Math.min(MIN_WARNING_SHARE, maxShare / 2);
    incident.match.signals.add(
        new TextSignal(
            incident.warningMs,
            (long) drawLogUniform(1500, 0.8 * durationMs),
            incident.warningMs + durationMs,
            minShare,
            maxShare,
            maxShare * random.nextDouble(0.5, 1),
            random.nextInt(3) == 0 ? 0 : random.nextDouble(),
            phraseSets,
            incident.variant));
  }

  /** Every third decoy is a false warning; every fifth starts within 20 s of another decoy. */
  private void addDecoys(int decoyCount) {
    while (decoys.size() < decoyCount) {
      Incident incident = drawIncident(selectChannel(random.nextInt(5)));
      if (isSchedulable(incident) && (decoys.size() % 5 != 4 || hasConcurrentDecoy(incident))) {
        String kind = decoys.size() % 3 == 0 ? addFalseWarning(incident) : addMinorDecoy(incident);
        decoys.add(new GroundTruth.Decoy(incident.match.id, kind, incident.warningMs));
      }
    }
  }

  private boolean hasConcurrentDecoy(Incident incident) {
    return decoys.stream()
        .anyMatch(decoy -> Math.abs(decoy.timeMs() - incident.warningMs) < 20_000);
  }

  private String addFalseWarning(Incident incident) {
    addWarning(incident);
    if (incident.channel != Channel.TEXT && incident.type != MatchEventType.RED_CARD) {
      addEvent(incident, incident.peakMs + random.nextLong(45_000), MatchEventType.GOAL_DISALLOWED);
    }
    return "false_warning";
  }

  private String addMinorDecoy(Incident incident) {
    MinorDecoy kind = MinorDecoy.values()[random.nextInt(MinorDecoy.values().length)];
    long durationMs = incident.peakMs - incident.warningMs;
    double share = drawLogUniform(0.03, 0.15);
    switch (kind) {
      case NEAR_MISS ->
          addSignal(incident, durationMs / 8, 3 * share, List.of(PhraseSet.MISS, drawSentiment()));
      case SENTIMENT_DRIFT -> addSignal(incident, durationMs, share, List.of(drawSentiment()));
      case REPOST -> addSignal(incident, durationMs, share, List.of());
      case SUBSTITUTION ->
          addSignal(incident, durationMs / 2, share, List.of(PhraseSet.SUBSTITUTION));
      case PROMOTION -> addSignal(incident, durationMs / 3, share, List.of(PhraseSet.PROMOTION));
      case REVIEW -> {
        addEvent(incident, incident.warningMs, MatchEventType.VAR_REVIEW);
        addSignal(incident, durationMs / 2, 2 * share, List.of(PhraseSet.REVIEW));
      }
    }
    return kind.name().toLowerCase(Locale.ROOT);
  }

  private void addBurst(Incident incident, double targetRate) {
    long peakMs = incident.peakMs;
    double existingRate = matches.stream().mapToDouble(match -> match.getRate(peakMs)).sum();
    double minRate = existingRate + MIN_PEAK_RATE - BASELINE_RATE;
    double peakRate = Math.min(CEILING_RATE, Math.max(targetRate, minRate));
    double hotKeyShare = random.nextDouble(0.25, 0.8);
    incident.match.bursts.add(
        new BurstCurve(
            incident.onsetMs,
            peakMs,
            (peakRate - existingRate) / incident.match.getNoiseFactor(peakMs),
            drawLogUniform(1, 2.2),
            drawLogUniform(1, 2),
            random.nextDouble(15_000, 30_000),
            hotKeyShare,
            incident.type == MatchEventType.RED_CARD ? PhraseSet.DISMISSAL : PhraseSet.GOAL,
            incident.variant));
    String warning = incident.channel.name().toLowerCase(Locale.ROOT);
    bursts.add(
        new GroundTruth.Burst(
            incident.match.id,
            warning,
            incident.warningMs,
            incident.onsetMs,
            peakMs,
            peakRate,
            hotKeyShare));
  }

  private void addEvent(Incident incident, long timeMs, MatchEventType type) {
    events.add(
        new EventLine(
            timeMs, incident.match.id, MatchModel.formatPlayerId(incident.variant), type));
  }

  private PhraseSet drawSentiment() {
    return random.nextBoolean() ? PhraseSet.POSITIVE : PhraseSet.NEGATIVE;
  }

  private double drawLogUniform(double minimum, double maximum) {
    return minimum * Math.pow(maximum / minimum, random.nextDouble());
  }
}
