package dev.headstart.workload.generator;

import dev.headstart.core.message.MatchEventType;
import dev.headstart.report.GroundTruth;
import dev.headstart.workload.trace.EventLine;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.TraceLine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A night for cost estimates at any scale. Match events stand for all warnings, so it needs no
 * texts and is simulated in a few seconds.
 *
 * <p>Bursts rise for 15 s to a quarter, a half, three quarters or all of the range up to {@code
 * ceilingRate}, 60 s after their warning, and decay with a half-life of 20 s. Decoys are warnings
 * at seeded random times that no burst follows.
 */
public record PlanningNight(
    int durationS, double baselineRate, double ceilingRate, int burstCount, int decoyCount) {
  private static final int MATCH_COUNT = 3;
  private static final int LINE_INTERVAL_MS = 250;
  private static final long LEAD_MS = 60_000;
  private static final long RAMP_MS = 15_000;
  private static final double HALF_LIFE_MS = 20_000;
  private static final long SEED = 1;

  public TracePlan createPlan() {
    List<GroundTruth.Burst> bursts = new ArrayList<>();
    List<EventLine> events = new ArrayList<>();
    for (int index = 0; index < burstCount; index++) {
      String match = TracePlan.formatMatchId(index % MATCH_COUNT);
      long warningMs = Math.round((index + 0.5) / burstCount * (1000.0 * durationS - LEAD_MS));
      long peakMs = warningMs + LEAD_MS;
      double peakRate = ceilingRate - (index % 4) * (ceilingRate - baselineRate) / 4;
      bursts.add(
          new GroundTruth.Burst(match, "event", warningMs, peakMs - RAMP_MS, peakMs, peakRate, 0));
      events.add(new EventLine(warningMs, match, "", MatchEventType.GOAL));
    }
    SplittableRandom random = new SplittableRandom(SEED);
    for (int index = 0; index < decoyCount; index++) {
      String match = TracePlan.formatMatchId(index % MATCH_COUNT);
      events.add(
          new EventLine(random.nextLong(1000L * durationS), match, "", MatchEventType.PENALTY));
    }
    events.sort(Comparator.comparingLong(EventLine::timeMs));
    List<TraceLine> lines = listLines(bursts, events);
    return new TracePlan(
        durationS,
        events,
        new GroundTruth(GroundTruth.VERSION, "planning-night", SEED, "none", bursts, List.of()),
        () -> new ArrayDeque<>(lines)::poll);
  }

  private List<TraceLine> listLines(List<GroundTruth.Burst> bursts, List<EventLine> events) {
    List<TraceLine> lines = new ArrayList<>(events);
    for (long timeMs = 0; timeMs < 1000L * durationS; timeMs += LINE_INTERVAL_MS) {
      double[] rates = new double[MATCH_COUNT];
      Arrays.fill(rates, baselineRate / MATCH_COUNT);
      for (int index = 0; index < bursts.size(); index++) {
        rates[index % MATCH_COUNT] += computeBurstRate(bursts.get(index), timeMs);
      }
      double ceilingFactor = Math.min(1, ceilingRate / Arrays.stream(rates).sum());
      for (int index = 0; index < MATCH_COUNT; index++) {
        double weight = rates[index] * ceilingFactor * LINE_INTERVAL_MS / 1000;
        lines.add(new MessageLine(timeMs, TracePlan.formatMatchId(index), "", "", weight));
      }
    }
    lines.sort(Comparator.comparingLong(TraceLine::timeMs));
    return lines;
  }

  private double computeBurstRate(GroundTruth.Burst burst, long timeMs) {
    double share =
        timeMs < burst.peakMs()
            ? Math.max(0, (double) (timeMs - burst.onsetMs()) / RAMP_MS)
            : Math.pow(0.5, (timeMs - burst.peakMs()) / HALF_LIFE_MS);
    return share * (burst.peakRate() - baselineRate);
  }
}
