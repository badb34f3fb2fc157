package dev.headstart.broker.cluster.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterFormationTest {
  private final ViewBuilder cluster = new ViewBuilder(3, 1);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void everyBrokerReportsTooFewMachines(int brokerId) {
    cluster.brokers.get(2).machineId = "machine-1";
    assertThat(findProblemBeforeFormation(brokerId))
        .startsWith("the brokers must run on at least 3 machines");
  }

  @Test
  void problemNamesTheUnreachableBrokers() {
    cluster.brokers.get(2).silenceNs = ViewBuilder.HOUR_NS;
    assertThat(findProblemBeforeFormation(1))
        .isEqualTo("a new cluster forms once all of cluster.brokers answer, and [2] do not");
  }

  @Test
  void problemNamesTheFormingBrokerIfAllBrokersAnswer() {
    assertThat(findProblemBeforeFormation(1))
        .isEqualTo(
            "all of cluster.brokers answer, but broker 0 has not formed the cluster yet; if this lasts, read its log");
  }

  private String findProblemBeforeFormation(int brokerId) {
    ClusterView formed = cluster.buildView(brokerId);
    return new ClusterView(
            formed.incarnation,
            null,
            formed.brokers,
            formed.peers,
            null,
            Map.of(),
            ShardTable.EMPTY,
            formed.startedAtNs,
            formed.nowNs)
        .findProblem()
        .orElseThrow();
  }
}
