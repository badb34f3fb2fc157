package dev.headstart.workload.generator;

import dev.headstart.core.message.MatchEventType;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Nights of hundreds of matches whose audiences follow Zipf's law. Each match has three incidents
 * and three decoys in 110 minutes. A burst peaks at 9 to 43 times its own match's baseline, and the
 * largest match always has one of 43 times, with the minimum lead and the steepest ramp.
 */
final class LargeNight {
  private static final double ZIPF_EXPONENT = 1.3;
  private static final double MEAN_INCIDENT_INTERVAL_S = 110 * 60 / 3.0;
  private static final double MIN_BURST_RATIO = 9;
  private static final double MAX_BURST_RATIO = 43;

  /** Messages per second from which the cluster promises to read a match's texts. */
  private static final double MIN_TEXT_WARNING_RATE = 100;

  private static final int FIRST_PEAK_S = 180;
  private static final int END_MARGIN_S = 45;
  private static final double OVER_S = 240;

  private final PlanBuilder plan;
  private final double[] baselineRates;
  private final int durationS;

  /** {@code baselineRate} and {@code maxRate} are messages per second over all matches. */
  LargeNight(long seed, int matchCount, double baselineRate, double maxRate, int durationS) {
    double[] audiences =
        IntStream.rangeClosed(1, matchCount)
            .mapToDouble(rank -> Math.pow(rank, -ZIPF_EXPONENT))
            .toArray();
    double totalAudience = Arrays.stream(audiences).sum();
    baselineRates =
        Arrays.stream(audiences).map(audience -> baselineRate * audience / totalAudience).toArray();
    plan = new PlanBuilder(seed, baselineRates, maxRate, durationS);
    this.durationS = durationS;
  }

  PlanBuilder planFootball() {
    Incident steepest = plan.drawIncident(0, plan.random.nextDouble(FIRST_PEAK_S, getLastPeakS()));
    steepest.leadS = 30;
    steepest.rampS = 10;
    addBurst(steepest, MAX_BURST_RATIO);
    return addOtherMatches();
  }

  /**
   * The largest match has a burst in every over. One in three is a wicket, which the feed reports.
   * The others are boundaries, which are smaller and show only in the texts.
   */
  PlanBuilder planCricket() {
    int overIndex = 0;
    for (double overS = FIRST_PEAK_S; overS < getLastPeakS(); overS += OVER_S) {
      Incident incident =
          plan.drawIncident(
              0, Math.min(getLastPeakS(), overS + plan.random.nextDouble(OVER_S / 3)));
      if (overIndex++ % 3 == 1) {
        incident.setGoalWarning(WarningKind.TEXT_AND_EVENT, incident.leadS);
        incident.eventType = MatchEventType.WICKET;
        addBurst(incident, plan.random.nextDouble(MAX_BURST_RATIO / 2, MAX_BURST_RATIO));
      } else {
        incident.setGoalWarning(WarningKind.TEXT, incident.leadS);
        addBurst(incident, plan.random.nextDouble(MIN_BURST_RATIO / 2, MAX_BURST_RATIO / 2));
      }
    }
    return addOtherMatches();
  }

  private PlanBuilder addOtherMatches() {
    int decoyCount = 0;
    for (int matchIndex = 0; matchIndex < baselineRates.length; matchIndex++) {
      plan.addEvent(matchIndex, 1, MatchEventType.KICKOFF, "");
      boolean hasTextWarnings = baselineRates[matchIndex] >= MIN_TEXT_WARNING_RATE;
      for (double timeS = drawNextTime(FIRST_PEAK_S);
          matchIndex > 0 && timeS < getLastPeakS();
          timeS = drawNextTime(timeS + FIRST_PEAK_S)) {
        Incident incident = plan.drawIncident(matchIndex, timeS);
        incident.warning = hasTextWarnings ? incident.warning : WarningKind.TEXT_AND_EVENT;
        addBurst(incident, plan.random.nextDouble(MIN_BURST_RATIO, MAX_BURST_RATIO));
      }
      for (double timeS = drawNextTime(60); timeS < getLastPeakS(); timeS = drawNextTime(timeS)) {
        plan.addSeriesDecoy(decoyCount++, matchIndex, timeS);
      }
    }
    return plan;
  }

  private void addBurst(Incident incident, double ratio) {
    incident.peakRate = plan.getBaselineRate() + (ratio - 1) * baselineRates[incident.matchIndex];
    plan.addBurst(incident);
  }

  private double drawNextTime(double timeS) {
    return timeS + MEAN_INCIDENT_INTERVAL_S * plan.random.nextExponential();
  }

  private double getLastPeakS() {
    return durationS - END_MARGIN_S;
  }
}
