package dev.headstart.autoscaler.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.headstart.autoscaler.feedback.LearnedValues;
import dev.headstart.core.config.HeadstartConfig;
import java.util.Map;
import java.util.OptionalLong;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class CapacityPlannerTest {
  private static final double CEILING = 600_000;
  private static final double BASELINE = 40_000;
  private static final double RESERVE = 630_000;
  private static final long MAX_WAIT_MS = 1600;
  private static final OptionalLong QUIET = OptionalLong.empty();
  private static final OptionalLong OLD_ALERT = OptionalLong.of(200_000);

  private static final HeadstartConfig NO_FAILOVER =
      HeadstartConfig.DEFAULTS.with("autoscaler.failover_stall", "0s");

  private static double[] planLevels(HeadstartConfig config, double load, OptionalLong alertAgeMs) {
    return planLevels(config, LearnedValues.fromConfig(config), load, alertAgeMs);
  }

  private static double[] planLevels(
      HeadstartConfig config, LearnedValues learned, double load, OptionalLong alertAgeMs) {
    return new CapacityPlanner(config)
        .planCover(
            Supply.create(config, learned, CEILING, MAX_WAIT_MS),
            BurstLimits.create(
                config.autoscaler(),
                learned,
                load,
                load,
                BASELINE,
                CEILING,
                BurstLimits.createExpected(config, load).peakRate()),
            alertAgeMs);
  }

  private static HeadstartConfig configureTiers(
      int fastSeconds, double fastPrice, int slowSeconds) {
    return NO_FAILOVER.with(
        "warm_pool.tiers",
        ("[{name: a, kind: frozen, resume: %ds, price: %s},"
                + " {name: b, kind: hibernated, resume: %ds, price: 0.1}]")
            .formatted(fastSeconds, fastPrice, slowSeconds));
  }

  @Test
  void holdsNoHeadroomInATierThatResumesAfterThePeak() {
    assertThat(planLevels(configureTiers(5, 0.35, 36), BASELINE, QUIET)[1]).isEqualTo(630_000);
  }

  /** Returns the longest wait on the design ramp, from cumulative counts in steps of 1 ms. */
  private static int simulateMaxWaitMs(
      double[] levels, double load, int rampSeconds, int... resumeSeconds) {
    double[] arrived = new double[60_000];
    double scored = 0;
    int oldestMs = 0;
    int maxWaitMs = 0;
    for (int timeMs = 1; timeMs < arrived.length; timeMs++) {
      double remaining = Math.max(0, 1 - timeMs / 1000.0 / rampSeconds);
      double rate = Math.min(CEILING, load + (CEILING - BASELINE) * (1 - remaining * remaining));
      arrived[timeMs] = arrived[timeMs - 1] + rate / 1000;
      int level = 0;
      while (level < resumeSeconds.length
          && timeMs >= PossibleBursts.ONSET_DETECTION_MS + 1000L * resumeSeconds[level]) {
        level++;
      }
      scored = Math.min(arrived[timeMs], scored + levels[level] / 1000);
      while (oldestMs < timeMs && arrived[oldestMs] <= scored) {
        oldestMs++;
      }
      maxWaitMs = Math.max(maxWaitMs, timeMs - oldestMs);
    }
    return maxWaitMs;
  }

  @Property(seed = "14", tries = 100)
  void usesExactlyTheAllowedWait(
      @ForAll @IntRange(min = 20, max = 150) int loadStep,
      @ForAll @IntRange(min = 5, max = 25) int rampSeconds,
      @ForAll @IntRange(min = 8, max = 40) int resumeSeconds) {
    HeadstartConfig config =
        NO_FAILOVER
            .with("autoscaler.min_lead", "60s")
            .with("autoscaler.min_ramp", rampSeconds + "s")
            .with("autoscaler.resume", resumeSeconds + "s");
    double load = 2000.0 * loadStep;
    assertThat(
            simulateMaxWaitMs(
                planLevels(config, load, OLD_ALERT), load, rampSeconds, resumeSeconds))
        .isCloseTo((int) MAX_WAIT_MS, within(10));
  }

  @Property(seed = "16", tries = 50)
  void mixesTiersWithinTheAllowedWait(
      @ForAll @IntRange(min = 1, max = 6) int fastSeconds,
      @ForAll @IntRange(min = 8, max = 20) int slowSeconds) {
    double[] levels =
        planLevels(configureTiers(fastSeconds, 0.35, slowSeconds), BASELINE, OLD_ALERT);
    assertThat(levels).isSorted();
    assertThat(levels[0]).isLessThan(levels[1]);
    assertThat(simulateMaxWaitMs(levels, BASELINE, 10, fastSeconds, slowSeconds))
        .isLessThanOrEqualTo((int) MAX_WAIT_MS + 10);
  }

  @Property(seed = "17", tries = 30)
  void leavesRoomForAFailover(
      @ForAll @IntRange(min = 200, max = 800) int stallMs,
      @ForAll @IntRange(min = 8, max = 25) int resumeSeconds) {
    HeadstartConfig config =
        HeadstartConfig.DEFAULTS
            .with("autoscaler.min_lead", "60s")
            .with("autoscaler.failover_stall", stallMs + "ms")
            .with("autoscaler.resume", resumeSeconds + "s");

    int waitMs =
        simulateMaxWaitMs(planLevels(config, BASELINE, OLD_ALERT), BASELINE, 10, resumeSeconds);

    assertThat(waitMs + stallMs).isBetween((int) MAX_WAIT_MS - stallMs, (int) MAX_WAIT_MS);
  }

  @Test
  void enlargesTheHedgeByTheShareOfFailedResumes() {
    HeadstartConfig config = NO_FAILOVER;
    LearnedValues failing = new LearnedValues(1000, 60_000, 10_000, Map.of(), 0.2, 0, null);
    double resumed = planLevels(config, failing, BASELINE, OLD_ALERT)[0] - 44_000;
    assertThat(44_000 + 0.8 * resumed)
        .isCloseTo(planLevels(config, BASELINE, OLD_ALERT)[0], within(1000.0));
  }

  @Test
  void usesAFastTierOnlyDuringAlerts() {
    HeadstartConfig config = configureTiers(1, 0.35, 10);
    assertThat(planLevels(config, BASELINE, QUIET))
        .containsExactly(new double[] {44_000, 44_000, RESERVE}, within(1.0));
    double[] alert = planLevels(config, BASELINE, OLD_ALERT);
    assertThat(alert[0]).isLessThan(50_000);
    assertThat(alert[1]).isBetween(380_000.0, 420_000.0);
  }

  @Test
  void leavesATierEmptyThatIsNotWorthItsPrice() {
    double[] levels = planLevels(configureTiers(9, 0.8, 10), BASELINE, OLD_ALERT);
    assertThat(levels[1]).isEqualTo(levels[0]);
  }

  @Test
  void neverHoldsMoreForASlowerRamp() {
    for (OptionalLong alertAgeMs : new OptionalLong[] {QUIET, OptionalLong.of(0), OLD_ALERT}) {
      double previous = RESERVE;
      for (int rampSeconds = 5; rampSeconds <= 60; rampSeconds += 5) {
        HeadstartConfig config =
            HeadstartConfig.DEFAULTS.with("autoscaler.min_ramp", rampSeconds + "s");
        double hot = planLevels(config, BASELINE, alertAgeMs)[0];
        assertThat(hot)
            .as("min_ramp %d s, %s", rampSeconds, alertAgeMs)
            .isLessThanOrEqualTo(previous);
        previous = hot;
      }
    }
  }

  @Test
  void keepsWhatACappedPoolCannotHoldHotUnlessAColdStartIsInTime() {
    HeadstartConfig capped = HeadstartConfig.DEFAULTS.with("autoscaler.max_warm_workers", "200");
    assertThat(planLevels(capped, BASELINE, QUIET)).containsExactly(430_000, RESERVE);
    HeadstartConfig longLead = capped.with("autoscaler.min_lead", "90s");
    assertThat(planLevels(longLead, BASELINE, QUIET)[1]).isCloseTo(244_000, within(1.0));
    assertThat(planLevels(longLead, BASELINE, OLD_ALERT)[1]).isGreaterThan(0.95 * CEILING);
  }
}
