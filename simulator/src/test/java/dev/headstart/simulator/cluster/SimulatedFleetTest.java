package dev.headstart.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.headstart.autoscaler.pool.PoolAction;
import dev.headstart.autoscaler.pool.PoolState;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.report.Report;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulatedFleetTest {
  private static final HeadstartConfig CONFIG =
      HeadstartConfig.DEFAULTS
          .with("simulation.command_delay", "0s")
          .with(
              "warm_pool.tiers",
              "[{name: memory, kind: frozen, resume: 1s, price: 0.5},"
                  + " {name: disk, kind: hibernated, resume: 20s, price: 0.25, suspend: 5s,"
                  + " min_billing: 60s, min_age: 2m}]");

  private static SimulatedFleet createFleet(
      HeadstartConfig config, int hotCount, int memoryCount, int diskCount) {
    return new SimulatedFleet(
        config, new ScalingPolicy.OpeningFleet(hotCount, List.of(memoryCount, diskCount)));
  }

  private static void applyAction(
      SimulatedFleet fleet, long nowMs, PoolAction.Type type, String tier, String... ids) {
    fleet.advanceTime(nowMs);
    fleet.applyAction(new PoolAction(type, Math.max(1, ids.length), List.of(ids), "", tier), nowMs);
  }

  private static int countWorkers(SimulatedFleet fleet, PoolState state, long nowMs) {
    fleet.advanceTime(nowMs);
    return fleet.getPools().getCount(state);
  }

  private static List<Integer> listHotCounts(SimulatedFleet fleet, long... timesMs) {
    return Arrays.stream(timesMs).mapToObj(ms -> countWorkers(fleet, PoolState.HOT, ms)).toList();
  }

  @Test
  void eachTierResumesAfterItsOwnDelay() {
    SimulatedFleet fleet = createFleet(CONFIG, 0, 1, 1);
    applyAction(fleet, 0, PoolAction.Type.RESUME, "", "w0", "w1");
    assertThat(listHotCounts(fleet, 999, 1000, 19_999, 20_000)).containsExactly(0, 1, 1, 2);
  }

  @Test
  void resumeWaitsForTheSuspension() {
    SimulatedFleet fleet = createFleet(CONFIG, 1, 0, 0);
    applyAction(fleet, 0, PoolAction.Type.SUSPEND, "disk", "w0");
    applyAction(fleet, 1000, PoolAction.Type.RESUME, "", "w0");
    assertThat(listHotCounts(fleet, 24_999, 25_000)).containsExactly(0, 1);
  }

  @Test
  void cancelledResumeCannotEnterAFasterTier() {
    SimulatedFleet fleet = createFleet(CONFIG, 0, 0, 1);
    applyAction(fleet, 0, PoolAction.Type.RESUME, "", "w0");
    assertThatIllegalStateException()
        .isThrownBy(() -> applyAction(fleet, 1000, PoolAction.Type.SUSPEND, "memory", "w0"));
  }

  @Test
  void minimumBillingOutlastsSuspensionAndTermination() {
    SimulatedFleet fleet = createFleet(CONFIG, 0, 0, 2);
    applyAction(fleet, 0, PoolAction.Type.RESUME, "", "w0", "w1");
    applyAction(fleet, 30_000, PoolAction.Type.SUSPEND, "disk", "w0");
    applyAction(fleet, 30_000, PoolAction.Type.TERMINATE, "", "w1");
    assertThat(fleet.closeBill(100))
        .isEqualTo(Report.Cost.sumParts(35 + 40, 2 * (60 + 20) + 5, 40 * 0.25, 2400));
  }

  @Test
  void newWorkerIsSuspendedOnlyAfterTheMinimumAge() {
    SimulatedFleet fleet = createFleet(CONFIG, 0, 0, 0);
    applyAction(fleet, 0, PoolAction.Type.LAUNCH, "");
    applyAction(fleet, 70_000, PoolAction.Type.SUSPEND, "disk", "w0");
    assertThat(countWorkers(fleet, PoolState.WARM, 124_999)).isZero();
    assertThat(countWorkers(fleet, PoolState.WARM, 125_000)).isOne();
  }

  @Test
  void startRateLimitsMachinesButNotFrozenProcesses() {
    SimulatedFleet fleet =
        createFleet(
            CONFIG.with("simulation.start_rate", "2/s").with("simulation.start_burst", "2"),
            0,
            1,
            4);
    applyAction(fleet, 0, PoolAction.Type.RESUME, "", "w1", "w2", "w3", "w4", "w0");
    assertThat(listHotCounts(fleet, 1000, 20_000, 20_500, 21_000)).containsExactly(1, 3, 4, 5);
  }

  @Test
  void failedMachineStopsScoringBeforeItsWorkersAreRemoved() {
    SimulatedFleet fleet =
        createFleet(
            CONFIG.with("simulation.machine_count", "3").with("simulation.machine_failure", "10s"),
            7,
            0,
            0);
    assertThat(countWorkers(fleet, PoolState.HOT, 10_000)).isEqualTo(7);
    assertThat(fleet.getPools().getHotCapacity()).isEqualTo(4000);
    assertThat(countWorkers(fleet, PoolState.HOT, 14_000)).isEqualTo(4);
  }
}
