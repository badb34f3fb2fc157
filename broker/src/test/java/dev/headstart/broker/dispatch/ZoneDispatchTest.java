package dev.headstart.broker.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** 60 workers of 1,000 messages/s and three brokers, in three zones. */
class ZoneDispatchTest {
  private static final int DURATION_S = 5;

  private record Result(double crossZoneShare, long p99Ms, long scoredCount) {}

  @ParameterizedTest
  @CsvSource({
    "0, 18000, 0.02",
    "0, 45000, 0.02",
    "0, 57000, 0.3",
    "1, 18000, 0.2",
    "1, 45000, 0.65",
    "1, 57000, 0.68"
  })
  void tasksStayInTheirZoneWhileItsWorkersKeepUp(
      double hotKeyShare, int rate, double maxCrossZoneShare) {
    Result spread = runLoad(false, hotKeyShare, rate);
    Result local = runLoad(true, hotKeyShare, rate);
    System.out.printf(
        "hot key %.0f, %d/s: %s, preferring the zone %s%n", hotKeyShare, rate, spread, local);

    assertThat(spread.crossZoneShare()).isGreaterThan(0.6);
    assertThat(local.crossZoneShare()).isLessThan(maxCrossZoneShare);
    assertThat(local.p99Ms()).isLessThan(spread.p99Ms() + 50);
  }

  @Test
  void aSaturatedFleetLosesNoThroughput() {
    assertThat((double) runLoad(true, 0.8, 90_000).scoredCount())
        .isGreaterThan(0.99 * (double) runLoad(false, 0.8, 90_000).scoredCount());
  }

  private static Result runLoad(boolean prefersZone, double hotKeyShare, int rate) {
    SharedFleet fleet = new SharedFleet(3, hotKeyShare);
    fleet.setZones(3, prefersZone);
    fleet.addWorkers(60, 1);
    fleet.runLoad(rate, 60_000, 1000);
    fleet.crossZoneCount = 0;
    fleet.latenciesMs.reset();
    fleet.runLoad(rate, 60_000, 1000L * DURATION_S);
    long scoredCount = fleet.latenciesMs.getTotalCount();
    return new Result(
        (double) fleet.crossZoneCount / (double) scoredCount,
        fleet.latenciesMs.getValueAtPercentile(99),
        scoredCount);
  }
}
