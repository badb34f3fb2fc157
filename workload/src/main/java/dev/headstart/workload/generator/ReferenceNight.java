package dev.headstart.workload.generator;

import dev.headstart.core.message.MatchEventType;
import java.util.ArrayList;
import java.util.List;

/**
 * The night that the headline cost is measured on: 130 minutes, three overlapping matches, 10 to 14
 * bursts and three decoys per burst. Two bursts reach the ceiling with the minimum lead, one on a
 * 20 s ramp and one on a 10 s ramp. Bursts of different matches may overlap.
 */
final class ReferenceNight {
  static final int DURATION_S = 130 * 60;

  private static final int[] KICKOFFS_S = {3 * 60, 10 * 60, 17 * 60};
  private static final int HALF_S = 47 * 60;
  private static final int SECOND_HALF_OFFSET_S = HALF_S + 15 * 60;
  private static final int MIN_LEAD_S = 30;
  private static final int MAX_LEAD_S = 90;

  /** Keeps one match's decoys from acting as warnings of its bursts. */
  private static final int MIN_SEPARATION_S = 130;

  private record Slot(int matchIndex, double timeS) {}

  private final PlanBuilder plan;
  private final List<Slot> usedSlots = new ArrayList<>();

  private ReferenceNight(PlanBuilder plan) {
    this.plan = plan;
  }

  /** Adds the night; with {@code slowRampsOnly}, every ramp is linear and takes 20 s. */
  static void addNight(PlanBuilder plan, boolean slowRampsOnly) {
    ReferenceNight night = new ReferenceNight(plan);
    night.addFixtureEvents();
    int burstCount = plan.random.nextInt(10, 15);
    for (int index = 0; index < burstCount; index++) {
      Incident incident = night.drawIncident(index);
      plan.addBurst(
          slowRampsOnly ? incident.setRamp(incident.peakRate, 20, RampShape.LINEAR) : incident);
    }
    for (int index = 0; index < 3 * burstCount; index++) {
      Slot slot = night.drawSlot();
      plan.addSeriesDecoy(index, slot.matchIndex, slot.timeS);
    }
  }

  private void addFixtureEvents() {
    for (int matchIndex = 0; matchIndex < KICKOFFS_S.length; matchIndex++) {
      int kickoffS = KICKOFFS_S[matchIndex];
      plan.addEvent(matchIndex, kickoffS, MatchEventType.KICKOFF, "");
      plan.addEvent(matchIndex, kickoffS + HALF_S, MatchEventType.HALF_TIME, "");
      plan.addEvent(matchIndex, kickoffS + SECOND_HALF_OFFSET_S, MatchEventType.SECOND_HALF, "");
      plan.addEvent(
          matchIndex, kickoffS + SECOND_HALF_OFFSET_S + HALF_S, MatchEventType.FULL_TIME, "");
    }
  }

  private Incident drawIncident(int index) {
    Slot slot = drawSlot();
    Incident incident = plan.drawIncident(slot.matchIndex, slot.timeS);
    if (index < 2) {
      incident.leadS = MIN_LEAD_S;
      return incident.setRamp(PlanBuilder.CEILING, index == 0 ? 20 : 10, incident.shape);
    }
    if (index < 4) {
      incident.warning = index == 2 ? WarningKind.TEXT : WarningKind.EVENT;
    }
    return incident;
  }

  private Slot drawSlot() {
    while (true) {
      int matchIndex = plan.random.nextInt(KICKOFFS_S.length);
      double timeS =
          KICKOFFS_S[matchIndex]
              + (plan.random.nextBoolean() ? 0 : SECOND_HALF_OFFSET_S)
              + plan.random.nextDouble(MAX_LEAD_S, HALF_S);
      if (usedSlots.stream()
          .noneMatch(
              used ->
                  used.matchIndex == matchIndex
                      && Math.abs(used.timeS - timeS) < MIN_SEPARATION_S)) {
        Slot slot = new Slot(matchIndex, timeS);
        usedSlots.add(slot);
        return slot;
      }
    }
  }
}
