package dev.headstart.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.headstart.broker.cluster.topology.TestSites;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.ClusterConfig;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DrainCheckTest {
  /** Every group is on brokers 0 to 2. */
  private final Topology topology =
      new Topology(
          "cluster",
          ClusterConfig.createLoopbackBrokers(1000, 5).stream()
              .map(address -> new Topology.Member(address, Topology.MemberState.ACTIVE, 0))
              .toList(),
          TestSites.placeGroups(Map.of(0, "a", 1, "b", 2, "c"), 1, 2),
          List.of());

  @ParameterizedTest
  @CsvSource({"100, 0, true", "60, 40, true", "59, 59, false", "99, 39, false"})
  void refusesALostBrokersDrainUnlessEveryReplicaFits(long spareOn3, long spareOn4, boolean fits) {
    Map<Integer, DrainCheck.DiskUsage> usageById =
        Map.of(
            1, new DrainCheck.DiskUsage(1000, Map.of("lane-0", 40L, "lane-1", 60L)),
            3, new DrainCheck.DiskUsage(spareOn3, Map.of()),
            4, new DrainCheck.DiskUsage(spareOn4, Map.of()));

    Throwable refusal = catchThrowable(() -> DrainCheck.requireSpace(topology, 0, usageById));

    if (fits) {
      assertThat(refusal).isNull();
    } else {
      assertThat(refusal)
          .isInstanceOf(InvalidInputException.class)
          .hasMessageContaining("do not fit");
    }
  }
}
