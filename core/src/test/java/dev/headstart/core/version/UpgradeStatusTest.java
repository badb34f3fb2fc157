package dev.headstart.core.version;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UpgradeStatusTest {
  private static final VersionRange OLD = new VersionRange(3, 4);
  private static final VersionRange NEW = new VersionRange(4, 5);

  @Test
  void everyKindOfNodeCanBlockAFinalization() {
    UpgradeStatus status =
        UpgradeStatus.fromNodes(
            List.of(
                createBroker(0, NEW, 4),
                createBroker(1, OLD, 4),
                new UpgradeStatus.Broker(2, null, null)),
            List.of(
                new UpgradeStatus.Agent("a", new AgentVersions(OLD, Map.of())),
                new UpgradeStatus.Agent("b", new AgentVersions(NEW, Map.of(5, 7, 4, 1)))));

    assertThat(status.targetVersion()).isEqualTo(5);
    assertThat(status.obstacles())
        .containsExactly(
            "broker 2 does not answer: start it, or remove it",
            "broker 1 supports no version above 4",
            "agent a supports no version above 4",
            "a worker of agent b supports no version above 4");
  }

  @Test
  void isFinalizedOnlyOnceEveryBrokerWritesTheTarget() {
    assertThat(
            UpgradeStatus.fromNodes(
                    List.of(createBroker(0, NEW, 5), createBroker(1, NEW, 4)), List.of())
                .isFinalized())
        .isFalse();
    assertThat(
            UpgradeStatus.fromNodes(
                    List.of(createBroker(0, NEW, 5), createBroker(1, NEW, 5)), List.of())
                .isFinalized())
        .isTrue();
  }

  @Test
  void showsAFinalizationThatWaitsForAFailedBroker() {
    UpgradeStatus.Broker failed = new UpgradeStatus.Broker(1, null, null);
    UpgradeStatus.Broker finalizing = new UpgradeStatus.Broker(0, NEW, new ClusterVersion(4, 5));

    assertThat(UpgradeStatus.fromNodes(List.of(finalizing, failed), List.of()).isFinalizing())
        .isTrue();
    for (int version : List.of(4, 5)) {
      assertThat(
              UpgradeStatus.fromNodes(List.of(createBroker(0, NEW, version), failed), List.of())
                  .isFinalizing())
          .isFalse();
    }
  }

  private static UpgradeStatus.Broker createBroker(int id, VersionRange supported, int version) {
    return new UpgradeStatus.Broker(id, supported, ClusterVersion.of(version));
  }
}
