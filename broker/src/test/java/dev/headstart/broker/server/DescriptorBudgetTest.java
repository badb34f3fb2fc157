package dev.headstart.broker.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.HeadstartConfig;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DescriptorBudgetTest {
  @ParameterizedTest
  @CsvSource({"1024, 64", "4096, 256"})
  void leavesAnEighthOfTheConnectionsBesideAllStreams(long descriptorLimit, int expectedConsumers) {
    assertThat(
            DescriptorBudget.limitConnections(HeadstartConfig.DEFAULTS, descriptorLimit)
                .limits()
                .maxConsumers())
        .isEqualTo(expectedConsumers);
  }

  @ParameterizedTest
  @CsvSource({"1024, 512", "10000, 5904", "65536, 8000"})
  void leavesDescriptorsForTheReplicas(long descriptorLimit, int expectedConnections) {
    HeadstartConfig config = HeadstartConfig.DEFAULTS.with("limits.max_connections", "8000");
    assertThat(DescriptorBudget.limitConnections(config, descriptorLimit).limits().maxConnections())
        .isEqualTo(expectedConnections);
  }
}
