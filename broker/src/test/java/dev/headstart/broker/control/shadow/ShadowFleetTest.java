package dev.headstart.broker.control.shadow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.control.state.ControlEntry;
import dev.headstart.broker.control.state.ControlState;
import dev.headstart.broker.control.state.FleetChange;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.LogPosition;
import dev.headstart.core.control.ScalingDecision;
import dev.headstart.core.control.WorkerReport;
import dev.headstart.core.control.WorkerState;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShadowFleetTest {
  private static final long LAUNCH_MS = 1_800_000_000_000L;

  @ParameterizedTest
  @CsvSource({"1, 59000, STARTING", "1, 60000, HOT", "2, 59000, STARTING", "2, 60000, HOT"})
  void restartedBrokerCountsAColdStartFromItsLaunch(long epoch, long ageMs, WorkerState expected) {
    ScalingDecision launch =
        new ScalingDecision(
            1,
            0,
            LAUNCH_MS,
            "quiet",
            new ScalingDecision.Actions(1, 0, 0, 0),
            Map.of(),
            List.of(),
            "");
    FleetChange change =
        new FleetChange(
            List.of("shadow"), List.of(), List.of(), List.of(), List.of(), Map.of(), "");
    ControlState state =
        ControlState.INITIAL.applyEntry(
            new ControlEntry.Proposal(
                1, 0, change, List.of(launch), ControlState.INITIAL.checkpoint()),
            new LogPosition(1, 7));
    ShadowFleet fleet =
        new ShadowFleet(HeadstartConfig.DEFAULTS.with("autoscaler.cold_start", "60s"));

    assertThat(fleet.createReport(state, epoch, LAUNCH_MS + ageMs, 0).workers())
        .extracting(WorkerReport::state)
        .containsExactly(expected);
  }
}
