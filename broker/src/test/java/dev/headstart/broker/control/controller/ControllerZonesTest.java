package dev.headstart.broker.control.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.ZoneStatus;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The ceiling needs 11 workers, so three zones need 17. */
class ControllerZonesTest {
  private static final int PEAK_COUNT = 11;

  private ControllerHarness harness;

  @Test
  void spreadsEachPoolOverZonesThatHaveDifferentNumbersOfAgents() {
    startController(ControllerHarness.CONFIG.with("autoscaler.min_workers", "6"), "a1 a2 a3 b1 c1");
    harness.advanceTime(60_000);
    long coldStartCount = harness.update.fleet().coldStarts();
    harness.advanceTime(900_000);

    assertThat(listWorkerCounts()).containsExactlyInAnyOrder(6, 6, 5);
    assertThat(harness.update.fleet().zones()).extracting(ZoneStatus::hot).containsOnly(2);
    assertThat(harness.update.fleet().coldStarts()).isEqualTo(coldStartCount).isEqualTo(17);
  }

  @ParameterizedTest
  @CsvSource({"a1 a2 a3, warm", "a1 b1 c1, none"})
  void addsNoWorkerForOneZoneOrWithoutCover(String agentIds, String cover) {
    startController(ControllerHarness.CONFIG.with("autoscaler.zone_cover", cover), agentIds);
    harness.advanceTime(60_000);

    assertThat(harness.update.fleet().coldStarts()).isEqualTo(PEAK_COUNT);
  }

  @Test
  void keepsTheCoverHotWithoutAWarmPool() {
    startController(ControllerHarness.CONFIG.with("autoscaler.max_warm_workers", "0"), "a1 b1 c1");
    harness.advanceTime(600_000);

    assertThat(countSurvivors()).isGreaterThanOrEqualTo(PEAK_COUNT);
    assertThat(harness.update.fleet().coldStarts()).isEqualTo(17);
  }

  @Test
  void otherZonesReplaceOneThatRefusesLaunchesUntilItAcceptsThem() {
    startController(ControllerHarness.CONFIG, "a1 b1 c1");
    harness.refusingAgents.add("a1");
    harness.advanceTime(30_000);
    List<Integer> counts = listWorkerCounts();
    assertThat(counts.get(1) + counts.get(2)).isEqualTo(17);

    harness.refusingAgents.clear();
    harness.advanceTime(900_000);
    assertThat(countSurvivors()).isGreaterThanOrEqualTo(PEAK_COUNT);
    assertThat(listWorkerCounts()).allMatch(count -> count <= 7);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1000", "0"})
  void movesWorkersBackToAReturningZoneAtMaxWorkers(String maxWarmWorkers) {
    startController(
        ControllerHarness.CONFIG
            .with("autoscaler.max_workers", "17")
            .with("autoscaler.max_warm_workers", maxWarmWorkers),
        "a1 b1 c1");
    harness.advanceTime(60_000);
    harness.reportingAgents.remove("a1");
    harness.advanceTime(120_000);
    assertThat(listWorkerCounts()).containsExactlyInAnyOrder(9, 8);

    harness.commands.remove("a1");
    harness.incarnations.put("a1", 2);
    harness.reportingAgents.add("a1");
    for (int second = 0; second < 60; second++) {
      harness.advanceTime(1000);
      assertThat(harness.state.fleet().workers()).hasSizeBetween(PEAK_COUNT, 17);
    }
    assertThat(countSurvivors()).isEqualTo(PEAK_COUNT);
  }

  @Test
  void spreadsAHotPoolThatOneZoneHoldsAlone() {
    startController(ControllerHarness.CONFIG.with("autoscaler.min_workers", "4"), "a1 a2 b1");
    harness.reportingAgents.removeAll(List.of("a1", "a2"));
    harness.advanceTime(60_000);
    // New workers stay hot for a while, so the other zone's workers are suspended first.
    harness.launchesPending = true;
    harness.reportingAgents.addAll(List.of("a1", "a2"));
    harness.advanceTime(1000);
    harness.launchesPending = false;
    harness.advanceTime(300_000);
    long resumeCount = harness.update.fleet().resumes();
    harness.advanceTime(300_000);

    assertThat(harness.update.fleet().zones()).extracting(ZoneStatus::hot).containsExactly(2, 2);
    assertThat(harness.update.fleet().resumes()).isEqualTo(resumeCount);
  }

  @Test
  void fillsASmallZoneAndLevelsTheOthers() {
    startController(ControllerHarness.CONFIG, "a1 b1 c1");
    harness.slotCounts.put("a1", 2);
    harness.advanceTime(900_000);

    assertThat(listWorkerCounts()).containsExactly(2, 9, 9);
    assertThat(harness.update.fleet().coldStarts()).isEqualTo(20);
  }

  /** An agent's zone is the first letter of its id. */
  private void startController(HeadstartConfig config, String agentIds) {
    harness = new ControllerHarness(config);
    harness.reportingAgents.clear();
    for (String agentId : agentIds.split(" ", -1)) {
      harness.reportingAgents.add(agentId);
      harness.zonesByAgent.put(agentId, agentId.substring(0, 1));
      harness.slotCounts.put(agentId, 20);
    }
    harness.electController();
  }

  private List<Integer> listWorkerCounts() {
    return harness.update.fleet().zones().stream().map(zone -> zone.hot() + zone.warm()).toList();
  }

  private int countSurvivors() {
    List<Integer> counts = listWorkerCounts();
    return counts.stream().mapToInt(Integer::intValue).sum() - Collections.max(counts);
  }
}
