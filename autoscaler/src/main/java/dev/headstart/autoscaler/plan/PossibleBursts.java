package dev.headstart.autoscaler.plan;

import dev.headstart.autoscaler.plan.LevelSolver.Case;
import dev.headstart.core.config.AutoscalerConfig;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Enumerates the bursts that have not begun, and returns the least levels that serve them all.
 *
 * <p>The controller learns of a burst twice: from its warning, and from its onset. The quiet levels
 * bridge the time until a reaction to the warning takes effect, and the alert levels the time until
 * a reaction to the onset does. Equal instances give equal levels.
 */
record PossibleBursts(AutoscalerConfig config, Supply supply, BurstLimits limits) {
  private static final long TEXT_DETECTION_MS = 3000;
  static final long ONSET_DETECTION_MS = 600;

  // Without an alert, an onset needs more significance and its ramp is shallower.
  private static final long UNWARNED_DETECTION_MS = 1500;
  // Capacity for a ramp is due this long after its onset. The design ramp would allow 4 s, but a
  // burst that begins with a step would then be refused.
  private static final long SATURATION_MS = 3000;
  private static final long ONSET_STEP_MS = 1000;
  private static final int MAX_ONSET_COUNT = 20;
  // Three matches raise an alert about this often.
  private static final long ALERT_INTERVAL_MS = 150_000;
  // Resuming a smaller remainder from a slow tier at every onset costs more than the tier saves.
  private static final double MAX_PARTIAL_LEVEL_OF_PEAK = 0.85;

  /** Returns the levels without an alert. A warning may have begun and not yet been detected. */
  double[] planQuiet() {
    LevelSolver solver = new LevelSolver(supply);
    double[] floors = new double[supply.getLevelCount()];
    Arrays.fill(floors, limits.getMinHotCapacity());
    double[] steady =
        solver.solveLevels(
            List.of(new Case(limits.createWarnedBurst(limits.rampMs()), ONSET_DETECTION_MS)),
            floors);
    List<Case> cases = new ArrayList<>();
    cases.add(new Case(limits.createUnwarnedBurst(), UNWARNED_DETECTION_MS));
    boolean usesSignals = config.policy() == AutoscalerConfig.Policy.SIGNAL;
    if (usesSignals) {
      for (long onsetMs : listOnsets(getSteepestOnsetMs())) {
        cases.add(new Case(createBurst(onsetMs), getWarningDelayMs() - onsetMs));
      }
    }
    for (int level = 0; level < floors.length; level++) {
      double floor = limits.load() + config.standingHedge() * (steady[level] - limits.load());
      if (usesSignals && !isRaisedPerAlert(level)) {
        floor = Math.max(floor, getPermanentLevel(level, steady[level]));
      }
      floors[level] = Math.max(floors[level], floor);
    }
    return fillReserve(solver.solveLevels(cases, floors));
  }

  /**
   * Returns the latest onset, as time since the warning, for which capacity must be ordered now. A
   * later decision is in time for the others.
   */
  long getDueOnsetMs(double[] quiet, long alertAgeMs) {
    long delayMs = 0;
    for (int level = 0; level < quiet.length && quiet[level] < limits.peakRate(); level++) {
      delayMs = supply.sources().get(supply.findNextSource(level)).delayMs();
    }
    long onsetMs = getWarningDelayMs() + alertAgeMs + delayMs - SATURATION_MS;
    return Math.min(
        getSteepestOnsetMs(), Math.round((double) onsetMs / ONSET_STEP_MS) * ONSET_STEP_MS);
  }

  /** Returns the levels for the bursts that begin up to {@code dueOnsetMs} after their warning. */
  double[] planAlert(double[] quiet, long dueOnsetMs) {
    LevelSolver solver = new LevelSolver(supply);
    List<Case> cases = new ArrayList<>();
    for (long onsetMs : listOnsets(dueOnsetMs)) {
      cases.add(
          new Case(
              createBurst(onsetMs),
              ONSET_DETECTION_MS,
              timeMs -> solver.getCapacity(quiet, onsetMs + timeMs - getWarningDelayMs())));
    }
    return fillReserve(solver.solveLevels(cases, quiet));
  }

  /** Returns the time after a warning from which the steepest burst may begin. */
  long getSteepestOnsetMs() {
    return Math.max(
        0, config.minLead().toMillis() - Math.min(limits.rampMs(), config.maxRamp().toMillis()));
  }

  /** An event is known as soon as an onset would be. */
  private long getWarningDelayMs() {
    return config.signals().sentiment() || config.signals().keywordVelocity()
        ? TEXT_DETECTION_MS
        : ONSET_DETECTION_MS;
  }

  private List<Long> listOnsets(long latestMs) {
    long earliestMs = Math.max(0, config.minLead().minus(config.maxRamp()).toMillis());
    List<Long> onsets = new ArrayList<>();
    long stepMs = Math.max(2 * ONSET_STEP_MS, (latestMs - earliestMs) / MAX_ONSET_COUNT);
    for (long onsetMs = latestMs; onsetMs > earliestMs; onsetMs -= stepMs) {
      onsets.add(onsetMs);
    }
    if (latestMs >= earliestMs) {
      onsets.add(earliestMs);
    }
    return onsets;
  }

  /** A burst peaks at least {@code min_lead} after its warning, so an early one ramps slowly. */
  private DesignBurst createBurst(long onsetMs) {
    return limits.createWarnedBurst(
        Math.max(limits.rampMs(), config.minLead().toMillis() - onsetMs));
  }

  /**
   * A level that queues at the peak includes the reserve's headroom, which drains the queue. The
   * hot level leaves it to a warm tier if there is one, but never to cold starts.
   */
  private double getPermanentLevel(int level, double steadyLevel) {
    if (steadyLevel <= MAX_PARTIAL_LEVEL_OF_PEAK * limits.peakRate()) {
      return steadyLevel;
    }
    return level > 0 || supply.findNextSource(level) == supply.getLevelCount()
        ? supply.getPeakCapacity(limits)
        : limits.peakRate();
  }

  /** Returns whether raising {@code level} for each alert is cheaper than keeping it raised. */
  private boolean isRaisedPerAlert(int level) {
    int nextIndex = supply.findNextSource(level);
    Supply.Source source = supply.sources().get(level);
    Supply.Source next = supply.sources().get(nextIndex);
    if (nextIndex == supply.getLevelCount()) {
      return getWarningDelayMs() + next.delayMs() <= config.minLead().toMillis();
    }
    return source.maxCapacity() <= 0
        || (source.price() - next.price()) * ALERT_INTERVAL_MS
            > supply.sources().get(0).price() * (source.cycleMs() + next.cycleMs());
  }

  private double[] fillReserve(double[] levels) {
    return supply.fillWarmTiers(levels, levels[0], supply.getPeakCapacity(limits));
  }
}
