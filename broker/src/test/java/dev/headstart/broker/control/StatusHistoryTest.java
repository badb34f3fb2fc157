package dev.headstart.broker.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.CostStatus;
import dev.headstart.core.control.FleetStatus;
import dev.headstart.core.control.LoadStatus;
import dev.headstart.core.control.Readiness;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StatusHistoryTest {
  private final StatusHistory history = new StatusHistory();

  @Test
  void retainsOnlyTheLatestSamples() {
    IntStream.rangeClosed(1, 2000).forEach(this::addSample);

    assertThat(history.getSamples(0)).hasSize(StatusHistory.MAX_SAMPLES);
    assertThat(history.getSamples(1998))
        .extracting(StatusHistory.Sample::timeMs)
        .containsExactly(1999L, 2000L);
  }

  @Test
  void staysSortedAfterABackwardClockStep() {
    IntStream.of(10, 20, 30, 15).forEach(this::addSample);

    assertThat(history.getSamples(0))
        .extracting(StatusHistory.Sample::timeMs)
        .containsExactly(10L, 15L);
  }

  private void addSample(int timeMs) {
    history.addSample(
        new ClusterStatus(
            timeMs,
            0L,
            null,
            List.of(),
            new ClusterStatus.Workers(0, 0, 0),
            "signal",
            "quiet",
            1,
            LoadStatus.EMPTY,
            FleetStatus.EMPTY,
            CostStatus.ZERO,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            ClusterStatus.Parameters.fromConfig(HeadstartConfig.DEFAULTS),
            false,
            Readiness.fromReasons(List.of()),
            List.of()));
  }
}
