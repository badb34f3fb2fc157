package dev.headstart.workload.generator;

import dev.headstart.core.message.MatchEventType;
import dev.headstart.report.GroundTruth;
import dev.headstart.workload.Names;
import dev.headstart.workload.generator.SearchTexts.Background;
import dev.headstart.workload.generator.SearchTexts.RecordedWindow;
import dev.headstart.workload.trace.EventLine;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * A night of warned bursts in two matches, with the reference night's leads, ramps and shares. Four
 * bursts follow each other closely, and the later ones after up to ten minutes. Its seed draws
 * everything else that must not matter: the texts, the warning's form and shape, what precedes a
 * warning, the feed's faults and the producers' timing. Immutable.
 */
public final class SearchNight {
  static final int MATCH_COUNT = 2;
  private static final int OPENING_BURST_COUNT = 4;
  private static final int LAST_DECAY_S = 60;
  private static final double PAUSE_S = 2;

  /** Texts of {@code form} that replace {@code share} of a match's; a null form is link spam. */
  record TextShift(int matchIndex, @Nullable WarningForm form, Envelope envelope, double share) {}

  private record Load(int matchIndex, Envelope envelope, double rate) {}

  private enum Shape {
    PULSE,
    SUSTAINED,
    /** Rises from nothing at the warning to its full share at the onset, over at least 25 s. */
    GRADUAL
  }

  private enum Distraction {
    NONE,
    EARLIER_LOOKALIKE,
    NEAR_MISS,
    SPAM,
    SMALL_RISE
  }

  private enum Feed {
    SINGLE,
    DUPLICATED,
    REVIEW_AFTER_PENALTY,
    REPEATED_REVERSAL,
    REVERSAL_FIRST,
    LEAGUE_WIDE
  }

  final long seed;
  final SearchOptions options;
  final Background background;
  final RecordedWindow recordedWindow;
  final int textRate;
  final boolean hasRecordedReactions;
  final boolean dilutesWarnings;
  final double chantShare;
  final long flushPeriodMs;
  final List<TextShift> shifts = new ArrayList<>();

  private final SplittableRandom random;
  private final boolean hasForeignIds;
  private final List<Load> loads = new ArrayList<>();
  private final List<Double> pausesS = new ArrayList<>();
  private final List<EventLine> events = new ArrayList<>();
  private final List<GroundTruth.Burst> bursts = new ArrayList<>();
  private final List<String> burstDescriptions = new ArrayList<>();

  public SearchNight(long seed, SearchOptions options) {
    this.seed = seed;
    this.options = options;
    random = new SplittableRandom(seed);
    boolean hasRecording = !options.recordedTexts().isEmpty();
    SplittableRandom driftRandom = new SplittableRandom(~seed);
    recordedWindow = new RecordedWindow(driftRandom.nextInt(800, 4000), driftRandom.nextInt(3, 7));
    Background any = drawElement(Background.values());
    Background drawn = hasRecording && driftRandom.nextBoolean() ? Background.RECORDED : any;
    background = drawn == Background.RECORDED && !hasRecording ? Background.DRIFTING : drawn;
    textRate = options.textRate().orElse(drawElement(50, 100, 200, 500));
    hasRecordedReactions = random.nextDouble() < 0.3 && hasRecording;
    dilutesWarnings = random.nextBoolean();
    chantShare = drawElement(0.0, 0.0, 0.1);
    flushPeriodMs = drawElement(0, 0, 0, 0, 500, 3000);
    hasForeignIds = random.nextDouble() < 0.1;
    double peakS = random.nextDouble(150, 260);
    while (peakS + LAST_DECAY_S <= options.durationS()) {
      addIncident(new Incident(random.nextInt(MATCH_COUNT), peakS, random));
      peakS += random.nextDouble(150, bursts.size() < OPENING_BURST_COUNT ? 260 : 600);
    }
    events.removeIf(event -> event.timeMs() < 0);
    events.sort(Comparator.comparingLong(EventLine::timeMs));
  }

  public TracePlan createPlan() {
    GroundTruth truth =
        new GroundTruth(
            GroundTruth.VERSION,
            "search-night",
            seed,
            Names.formatName(background),
            List.copyOf(bursts),
            List.of());
    return new TracePlan(options.durationS(), events, truth, () -> new SearchLines(this, events));
  }

  /**
   * Returns what was drawn for the night and its burst number {@code index}, as key=value pairs.
   */
  public List<String> describeBurst(int index) {
    String night =
        "background=%s text_rate=%d recorded_reactions=%s diluted=%s chant=%s flush_ms=%d foreign_ids=%s "
            .formatted(
                background,
                textRate,
                hasRecordedReactions,
                dilutesWarnings,
                chantShare > 0,
                flushPeriodMs,
                hasForeignIds);
    return List.of((night + burstDescriptions.get(index)).toLowerCase(Locale.ROOT).split(" ", -1));
  }

  double computeAddedRate(int matchIndex, double timeS) {
    double rate = 0;
    for (Load load : loads) {
      rate += load.matchIndex == matchIndex ? load.rate * load.envelope.computeHeight(timeS) : 0;
    }
    return rate;
  }

  boolean isPaused(double timeS) {
    return pausesS.stream().anyMatch(startS -> timeS >= startS && timeS < startS + PAUSE_S);
  }

  private void addIncident(Incident incident) {
    // Events are easier, so two thirds of the warnings are in the text alone.
    boolean byText = random.nextInt(3) > 0 || options.form().isPresent();
    int matchIndex = incident.matchIndex;
    double warningS = incident.getWarningS();
    double tailRatio = computeAddedRate(matchIndex, warningS) * MATCH_COUNT / PlanBuilder.BASELINE;
    String description = byText ? addTextWarning(incident) : addEventWarning(incident);
    Distraction distraction = drawElement(Distraction.values());
    addDistraction(distraction, incident);
    boolean paused = random.nextDouble() < 0.2;
    if (paused) {
      pausesS.add(random.nextDouble(warningS + 10, incident.peakS + 20));
    }
    Episode burst = incident.createBurstEpisode(PlanBuilder.BASELINE);
    loads.add(new Load(matchIndex, burst.envelope(), burst.addedRate()));
    bursts.add(
        new GroundTruth.Burst(
            TracePlan.formatMatchId(matchIndex),
            byText ? "text" : "event",
            toMillis(warningS),
            toMillis(incident.getOnsetS()),
            toMillis(incident.peakS),
            Math.rint(incident.peakRate),
            0));
    burstDescriptions.add(
        String.format(
            Locale.ROOT,
            "%s distraction=%s pause=%s lead_s=%.0f ramp_s=%.0f peak=%.0fk tail_ratio=%.1f",
            description,
            distraction,
            paused,
            incident.leadS,
            incident.rampS,
            incident.peakRate / 1000,
            tailRatio));
  }

  private String addTextWarning(Incident incident) {
    WarningForm form = options.form().orElse(drawElement(WarningForm.values()));
    double share = options.share().orElse(incident.warningShare);
    double onsetLeadS = incident.leadS - incident.rampS;
    Shape drawn = drawElement(Shape.values());
    Shape shape = drawn == Shape.GRADUAL && onsetLeadS < 25 ? Shape.SUSTAINED : drawn;
    double rampS = shape == Shape.GRADUAL ? onsetLeadS : incident.warningRampS;
    double durationS = shape == Shape.PULSE ? incident.transientWarningS : onsetLeadS;
    addShift(incident, form, incident.getWarningS(), rampS, durationS - rampS, share);
    return String.format(Locale.ROOT, "form=%s shape=%s share=%.2f", form, shape, share);
  }

  private String addEventWarning(Incident incident) {
    Feed feed = drawElement(Feed.values());
    String match = (hasForeignIds ? "feed-" : "") + TracePlan.formatMatchId(incident.matchIndex);
    double warningS = incident.getWarningS();
    boolean isReview = feed == Feed.REVIEW_AFTER_PENALTY;
    addEvent(match, warningS, isReview ? MatchEventType.VAR_REVIEW : MatchEventType.GOAL);
    switch (feed) {
      case SINGLE -> {}
      case DUPLICATED -> addEvent(match, warningS + random.nextDouble(20), MatchEventType.GOAL);
      case REVIEW_AFTER_PENALTY ->
          addEvent(match, warningS - random.nextDouble(5, 40), MatchEventType.PENALTY);
      case REPEATED_REVERSAL -> {
        addEvent(match, warningS - 55, MatchEventType.GOAL);
        addEvent(match, warningS - random.nextDouble(20, 50), MatchEventType.GOAL_DISALLOWED);
        addEvent(match, warningS + random.nextDouble(10), MatchEventType.GOAL_DISALLOWED);
      }
      case REVERSAL_FIRST ->
          addEvent(match, warningS - random.nextDouble(5), MatchEventType.GOAL_DISALLOWED);
      case LEAGUE_WIDE -> {
        for (int index = 0; index < 12 && !hasForeignIds; index++) {
          addEvent("league-" + index, warningS - random.nextDouble(120), MatchEventType.GOAL);
        }
      }
    }
    return "feed=" + feed;
  }

  private void addDistraction(Distraction distraction, Incident incident) {
    double warningS = incident.getWarningS();
    double share = random.nextDouble(0.12, 0.3);
    switch (distraction) {
      case NONE -> {}
      case EARLIER_LOOKALIKE ->
          addShift(
              incident,
              drawElement(WarningForm.values()),
              warningS - random.nextDouble(20, 80),
              2,
              random.nextDouble(6, 40),
              share);
      case NEAR_MISS ->
          addShift(incident, WarningForm.EXCITED, warningS - random.nextDouble(8, 25), 1, 1, share);
      case SPAM -> addShift(incident, null, warningS + random.nextDouble(-20, 10), 1, 5, share);
      case SMALL_RISE -> {
        // It follows the earliest possible onset, and leaves 20 s before the real one.
        double spanS = incident.getOnsetS() - 20 - (warningS + 20);
        if (spanS > 0) {
          Envelope envelope =
              new Envelope(warningS + 20 + random.nextDouble(spanS), 10, RampShape.LINEAR, 2, 15);
          loads.add(new Load(incident.matchIndex, envelope, random.nextDouble(20_000, 120_000)));
        }
      }
    }
  }

  private void addShift(
      Incident incident,
      @Nullable WarningForm form,
      double startS,
      double rampS,
      double plateauS,
      double share) {
    Envelope envelope = new Envelope(startS, rampS, RampShape.LINEAR, plateauS, 3);
    shifts.add(new TextShift(incident.matchIndex, form, envelope, share));
  }

  private void addEvent(String match, double timeS, MatchEventType type) {
    events.add(new EventLine(toMillis(timeS), match, "", type));
  }

  @SafeVarargs
  private <T> T drawElement(T... elements) {
    return elements[random.nextInt(elements.length)];
  }

  private static long toMillis(double seconds) {
    return Math.round(seconds * 1000);
  }
}
