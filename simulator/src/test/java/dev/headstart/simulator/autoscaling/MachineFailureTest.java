package dev.headstart.simulator.autoscaling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.report.Report;
import dev.headstart.simulator.Simulator;
import dev.headstart.simulator.Trial;
import dev.headstart.simulator.traffic.Workload;
import dev.headstart.workload.generator.Scenario;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("long")
class MachineFailureTest {
  /** A quiet minute, after three bursts have had the chance to concentrate the hot workers. */
  private static final int FAILURE_S = 930;

  @ParameterizedTest
  @ValueSource(ints = {4, 21})
  void lossOfTheBusiestMachineDelaysNothingAndResumesFewWorkers(int machineCount) {
    HeadstartConfig config =
        HeadstartConfig.DEFAULTS
            .with("simulation.machine_count", Integer.toString(machineCount))
            .with("simulation.machine_failure", FAILURE_S + "s");
    Workload workload = Workload.fromPlan(Scenario.REPEATED_BURSTS.createPlan(1), 1);

    Report report = Simulator.createReport(workload, Trial.ofConfiguredPolicy(config));

    assertThat(report.timeline().get(FAILURE_S).capacity())
        .isLessThan(report.timeline().get(FAILURE_S - 1).capacity());
    assertThat(report.totals().countLateOrRefused()).isZero();
    assertThat(report.timeline().subList(FAILURE_S, FAILURE_S + 60))
        .allMatch(row -> row.hot() < 100);
  }
}
