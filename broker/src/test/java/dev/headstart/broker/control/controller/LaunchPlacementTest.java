package dev.headstart.broker.control.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.control.AgentReport;
import dev.headstart.core.control.LaunchFailures;
import dev.headstart.core.control.LogPosition;
import dev.headstart.core.control.WorkerReport;
import dev.headstart.core.control.WorkerState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LaunchPlacementTest {
  private static final int SLOT_COUNT = 30;

  @ParameterizedTest
  @CsvSource({"333, 3, 3", "1000, 3, 0", "1000, 0, 4"})
  void rebalancesOntoAMachineOnlyIfItLacksItsShareOfTheCapacity(
      double workerRate, int workerCount, int expectedCount) {
    FleetView fleet =
        new FleetView(
            List.of(),
            List.of(createReport("a", workerCount), createReport("b", 9)),
            Map.of("a", SLOT_COUNT - workerCount, "b", SLOT_COUNT - 9),
            Set.of(),
            List.of(),
            0,
            workerCount + 9);
    LaunchPlacement placement =
        new LaunchPlacement(
            fleet, new AgentTable(), workerId -> workerId.startsWith("a") ? workerRate : 333, 0);

    assertThat(placement.selectRebalancingAgents(fleet.existingCount(), SLOT_COUNT))
        .hasSize(expectedCount)
        .doesNotContain("b");
  }

  private static AgentReport createReport(String agentId, int workerCount) {
    List<WorkerReport> workers =
        IntStream.range(0, workerCount)
            .mapToObj(index -> new WorkerReport(agentId + index, WorkerState.HOT, true, false))
            .toList();
    return new AgentReport(
        agentId, agentId, 1, 1, SLOT_COUNT, 1, LogPosition.ORIGIN, 0, LaunchFailures.NONE, workers);
  }
}
