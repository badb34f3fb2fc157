package dev.headstart.broker.control.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Six hot workers of one remote agent fall silent, and the agent has too few free slots. */
class SilentWorkerReleaseTest {
  private static final int WORKER_COUNT = 6;

  @ParameterizedTest
  @CsvSource({
    "6, 6, 10k/s, 2",
    "7, 6, 10k/s, 2",
    "10, 6, 10k/s, 2",
    "10, 3, 10k/s, 2",
    "11, 5, 10k/s, 2",
    "7, 6, 500/s, 6"
  })
  void releasesOnlyAsManyAsTheReplacementsNeedSlots(
      int slotCount, int firstSilentCount, String ceiling, String minWorkers) {
    ControllerHarness harness =
        new ControllerHarness(
            ControllerHarness.CONFIG
                .with("autoscaler.max_workers", String.valueOf(WORKER_COUNT))
                .with("autoscaler.min_workers", minWorkers)
                .with("admission.ceiling", ceiling));
    harness.workersRemote = true;
    harness.reportingAgents.retainAll(Set.of("a"));
    harness.slotCounts.put("a", slotCount);
    harness.offeredPerInterval = 2250;
    harness.electController();
    harness.advanceTime(60_000);
    List<String> silentIds = List.copyOf(harness.state.fleet().workers().keySet());
    assertThat(silentIds).hasSize(WORKER_COUNT);

    int retainedCount = Math.max(WORKER_COUNT / 2, slotCount - WORKER_COUNT);
    harness.launchesPending = true;
    harness.unavailableWorkers.addAll(silentIds.subList(0, firstSilentCount));
    harness.advanceTime(1000);
    harness.unavailableWorkers.addAll(silentIds);
    harness.advanceTime(FleetTracker.REPLACEMENT_DELAY_MS + 750);
    assertThat(harness.state.fleet().workers().keySet())
        .filteredOn(silentIds::contains)
        .hasSize(retainedCount);

    harness.advanceTime(10_000);
    assertThat(harness.state.fleet().workers().keySet())
        .hasSize(slotCount)
        .filteredOn(silentIds::contains)
        .hasSize(retainedCount);

    harness.launchesPending = false;
    harness.advanceTime(2000);
    assertThat(harness.state.fleet().workers().keySet())
        .hasSize(WORKER_COUNT)
        .doesNotContainAnyElementsOf(silentIds);
  }
}
