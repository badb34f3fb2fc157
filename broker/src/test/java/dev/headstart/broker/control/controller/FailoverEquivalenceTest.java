package dev.headstart.broker.control.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.control.state.ControlCodec;
import dev.headstart.broker.control.state.ControlEntry;
import dev.headstart.broker.control.state.ControlState;
import dev.headstart.broker.control.state.RecordedEvent;
import dev.headstart.core.control.MatchStatus;
import dev.headstart.core.message.MatchEvent;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares a night with and without a failover to a controller that has only the stored state. The
 * cluster is idle until a kickoff event, and then has steady traffic with goals and cancellations.
 */
@Execution(ExecutionMode.CONCURRENT)
class FailoverEquivalenceTest {
  private static final int NIGHT_S = 900;

  /** A successor's alerts may be later by the age of the checkpoint. */
  private static final int MAX_SHIFT_S = 3;

  /** A successor does not shrink the fleet for 15 s. */
  private static final int MAX_HOLD_S = 20;

  /** Covers the 3% by which a target may lag behind a falling demand. */
  private static final int MAX_HOT_DIFFERENCE = 2;

  /**
   * The rate history is not stored. While the averages still include the start of the traffic, a
   * successor's differ, by up to 15% of the 63 workers of the reserve.
   */
  private static final int MAX_HOT_DIFFERENCE_AFTER_STEP = 9;

  /** The first 45 s of traffic give a provisional volatility, which a successor keeps for 325 s. */
  private static final int STEP_MEMORY_S = 370;

  /** Only a successor that takes over during the step itself has too few hot workers. */
  private static final int STEP_DURATION_S = 45;

  private record Sample(boolean alerted, int hotCount, long coldStarts, int trafficAgeS) {}

  static IntStream listSeeds() {
    return IntStream.rangeClosed(1, 30);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void failoverAtAnyTimeLeavesLaterDecisionsTheSame(int seed) {
    int failoverS = new SplittableRandom(-seed).nextInt(NIGHT_S);
    List<Sample> expected = runNight(seed, -1);
    List<Sample> actual = runNight(seed, failoverS);

    for (int second = failoverS; second < NIGHT_S; second++) {
      int end = Math.min(NIGHT_S, second + MAX_SHIFT_S + 1);
      List<Sample> nearby = expected.subList(Math.max(0, second - MAX_SHIFT_S), end);
      Sample sample = actual.get(second);
      String description = "second %d after a failover at %d".formatted(second, failoverS);
      assertThat(nearby).as(description).extracting(Sample::alerted).contains(sample.alerted());
      assertThat(nearby)
          .as(description)
          .extracting(Sample::coldStarts)
          .contains(sample.coldStarts());
      IntSummaryStatistics hotCounts =
          nearby.stream().mapToInt(Sample::hotCount).summaryStatistics();
      assertThat(sample.hotCount())
          .as(description)
          .isGreaterThanOrEqualTo(hotCounts.getMin() - getTolerance(sample, STEP_DURATION_S));
      if (second >= failoverS + MAX_HOLD_S) {
        assertThat(sample.hotCount())
            .as(description)
            .isLessThanOrEqualTo(hotCounts.getMax() + getTolerance(sample, STEP_MEMORY_S));
      }
    }
  }

  private static int getTolerance(Sample sample, int stepEffectS) {
    return sample.trafficAgeS() >= 0 && sample.trafficAgeS() < stepEffectS
        ? MAX_HOT_DIFFERENCE_AFTER_STEP
        : MAX_HOT_DIFFERENCE;
  }

  private static List<Sample> runNight(int seed, int failoverS) {
    SplittableRandom random = new SplittableRandom(seed);
    ControllerHarness harness =
        new ControllerHarness(
            ControllerHarness.CONFIG
                .with("admission.ceiling", "60k/s")
                .with("autoscaler.idle_timeout", "5m"));
    harness.reportingAgents.forEach(agentId -> harness.slotCounts.put(agentId, 40));
    harness.offeredPerInterval = 0;
    harness.electController();
    harness.advanceTime(400_000);
    int kickoffS = 60 + random.nextInt(60);
    int trafficS = kickoffS + 60 + random.nextInt(100);
    List<Sample> samples = new ArrayList<>();
    for (int second = 0; second < NIGHT_S; second++) {
      if (second == kickoffS) {
        commitEvent(harness, "kickoff", null);
      } else if (second > trafficS + 60 && random.nextInt(40) == 0) {
        commitEvent(
            harness, random.nextBoolean() ? "goal" : "goal_disallowed", "p" + random.nextInt(2));
      }
      harness.offeredPerInterval = second < trafficS ? 0 : 1000;
      if (second == failoverS) {
        harness.state =
            ControlCodec.decodeValue(ControlCodec.encodeValue(harness.state), ControlState.class);
        harness.replaceWithStandby();
        harness.electController();
      }
      harness.advanceTime(1000);
      samples.add(
          new Sample(
              harness.update.matches().stream().anyMatch(MatchStatus::alert),
              harness.update.workers().hot(),
              harness.state.fleet().coldStarts(),
              second - trafficS));
    }
    return samples;
  }

  private static void commitEvent(ControllerHarness harness, String name, String player) {
    long index = harness.state.events().totalCount();
    harness.commitEntry(
        new ControlEntry.AddEvent(
            index,
            new RecordedEvent(
                harness.nowMs,
                new MatchEvent("m1", name, player, "e" + index),
                /* stale= */ false,
                /* retained= */ true)));
  }
}
