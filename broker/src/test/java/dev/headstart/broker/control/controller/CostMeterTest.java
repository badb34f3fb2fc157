package dev.headstart.broker.control.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.control.state.FleetIntent;
import dev.headstart.broker.control.state.WorkerAssignment;
import dev.headstart.core.config.ConfigLoader;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.AgentReport;
import dev.headstart.core.control.CostStatus;
import dev.headstart.core.control.LaunchFailures;
import dev.headstart.core.control.LogPosition;
import dev.headstart.core.control.TierStatus;
import dev.headstart.core.control.WorkerIntent;
import dev.headstart.core.control.WorkerReport;
import dev.headstart.core.control.WorkerState;
import dev.headstart.core.control.WorkerTarget;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CostMeterTest {
  private static final HeadstartConfig CONFIG =
      ConfigLoader.parseYaml(
          """
          prices: {hot: 1, starting: 0.5, broker_cores: 0}
          warm_pool:
            tiers:
              - {name: frozen, kind: frozen, resume: 1s, price: 0.25}
              - {name: stopped, kind: stopped, resume: 10s, price: 0.125, min_billing: 60s}
          """,
          HeadstartConfig.DEFAULTS);

  private final CostMeter meter = new CostMeter(CONFIG.prices());
  private long nowMs;

  @Test
  void billsEachTierAtItsOwnPrice() {
    assertThat(billSeconds(8, "frozen", WorkerState.SUSPENDING)).isEqualTo(4);
    assertThat(billSeconds(8, "frozen", WorkerState.WARM)).isEqualTo(2);
    assertThat(billSeconds(8, "frozen", WorkerState.HOT)).isEqualTo(8);
    assertThat(billSeconds(8, "stopped", WorkerState.WARM)).isEqualTo(1);
    assertThat(billSeconds(8, "removed", WorkerState.WARM)).isEqualTo(2);
  }

  @Test
  void billsTheMinimumTimeAfterAResumeAlsoWhenSuspendedOrTerminated() {
    billSeconds(1, "stopped", WorkerState.WARM);
    assertThat(billSeconds(10, "stopped", WorkerState.RESUMING)).isEqualTo(5);
    assertThat(billSeconds(58, "frozen", WorkerState.WARM)).isEqualTo(50 + 2);
    assertThat(billSeconds(10, "stopped", WorkerState.HOT)).isEqualTo(10);
    assertThat(billSeconds(100, "stopped")).isEqualTo(50);
  }

  @Test
  void billsASuspendedOrphanAsWarmForTheGapBeforeIt() {
    meter.addGap(createFleet(WorkerTarget.WARM), 0, 80_000);
    nowMs = 80_000;
    billSeconds(1, "stopped", WorkerState.STOPPING);

    assertThat(meter.getTotal().hot()).isZero();
    assertThat(meter.getTotal().warm()).isEqualTo(81 * 0.125);
  }

  @Test
  void billsARunningWorkerUntilItsAssignmentTimeoutOnlyIfAnotherOutlastedTheGap() {
    meter.addGap(createFleet(WorkerTarget.WARM, WorkerTarget.HOT, WorkerTarget.WARM), 0, 599_000);
    nowMs = 599_000;
    assertThat(billSeconds(1, "stopped")).isZero();

    assertThat(billSeconds(2, "stopped", WorkerState.WARM)).isEqualTo(602 * 0.125 + 115);

    billSeconds(1, "stopped", WorkerState.WARM, WorkerState.HOT);
    assertThat(meter.getTotal().hot()).isEqualTo(603);
  }

  @Test
  void countsEachTier() {
    assertThat(
            createPools("stopped", WorkerState.WARM, WorkerState.WARM, WorkerState.RESUMING)
                .describeTiers())
        .containsExactly(
            new TierStatus("frozen", 0.25, 0, 0, 0), new TierStatus("stopped", 0.125, 2, 0, 1));
  }

  private double billSeconds(int seconds, String tier, WorkerState... states) {
    CostStatus before = meter.getTotal();
    for (int second = 0; second < seconds; second++) {
      nowMs += 1000;
      meter.addInterval(createPools(tier, states), 1000, nowMs);
    }
    return meter.getTotal().minus(before).coreSeconds();
  }

  private static FleetIntent createFleet(WorkerTarget... targets) {
    Map<String, WorkerAssignment> assignments = new HashMap<>();
    for (WorkerTarget target : targets) {
      String id = "w" + assignments.size();
      assignments.put(
          id,
          new WorkerAssignment("a", new WorkerIntent(id, target, LogPosition.ORIGIN, "stopped")));
    }
    return new FleetIntent(assignments, 0, 0, 0);
  }

  private static PoolCounts createPools(String tier, WorkerState... states) {
    List<WorkerReport> workers = new ArrayList<>();
    Map<String, WorkerAssignment> assignments = new HashMap<>();
    for (WorkerState state : states) {
      String id = "w" + workers.size();
      workers.add(new WorkerReport(id, state, true, false));
      assignments.put(
          id,
          new WorkerAssignment(
              "a", new WorkerIntent(id, WorkerTarget.WARM, LogPosition.ORIGIN, tier)));
    }
    AgentTable agents = new AgentTable();
    agents.acceptReport(
        new AgentReport("a", "a", 1, 1, 8, 1, LogPosition.ORIGIN, 0, LaunchFailures.NONE, workers),
        0);
    return new PoolCounts(
        List.copyOf(agents.getEntries()),
        new FleetIntent(assignments, 0, 0, 0),
        CONFIG.listWarmTiers());
  }
}
