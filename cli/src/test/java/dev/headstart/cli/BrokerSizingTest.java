package dev.headstart.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.cli.local.LocalCluster;
import dev.headstart.core.config.HeadstartConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BrokerSizingTest {
  private static BrokerSizing computeSizing(int brokerCount, String ceiling) {
    return BrokerSizing.compute(
        LocalCluster.configureLoopback(HeadstartConfig.DEFAULTS, 7400, brokerCount)
            .with("admission.ceiling", ceiling));
  }

  /** The ranges cover the figures in docs/benchmarks.md. */
  @ParameterizedTest
  @CsvSource({
    "3, 600k/s, 0.8, 1.3, 4",
    "3, 1500k/s, 2.0, 2.5, 6",
    "12, 3000k/s, 1.7, 2.4, 6",
    "12, 6000k/s, 2.2, 2.7, 8"
  })
  void staysCloseToTheMeasuredCores(
      int brokerCount, String ceiling, double minCores, double maxCores, int expectedCores) {
    BrokerSizing sizing = computeSizing(brokerCount, ceiling);

    assertThat(sizing.busyCores()).isBetween(minCores, maxCores);
    assertThat(sizing.getCoresPerBroker()).isEqualTo(expectedCores);
  }

  @Test
  void namesThePriceSettingOnlyIfItDiffers() {
    assertThat(computeSizing(3, "600k/s").describeSize(24)).contains("prices.broker_cores to 12");
    assertThat(computeSizing(3, "40k/s").describeSize(6)).doesNotContain("prices.broker_cores");
  }

  @Test
  void recommendsLanesAboveTheRateOfOneLeader() {
    assertThat(computeSizing(3, "3000k/s").describeSize(24)).contains("six or more brokers");
    assertThat(computeSizing(6, "3000k/s").describeSize(24)).doesNotContain("six or more brokers");
  }
}
